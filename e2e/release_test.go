//go:build release

// These tests compile every dependency for three platforms, which takes minutes on
// two cores, so they need -tags=release. They build the committed tree.

package e2e

import (
	"debug/buildinfo"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"tuvalo.example/spectator/internal/node/version"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func cloneRepository(t *testing.T) string {
	checkout := t.TempDir()
	runInDirectory(t, checkout, testenv.RequireProgram(t, "git"), "clone", "file://"+testenv.Must(testenv.FindModuleRoot())(t), ".")
	return checkout
}

// requireStandaloneBinary runs tuvalo up, and fetches the start page and its files.
func requireStandaloneBinary(t *testing.T, binary string) {
	up := startUp(t, binary, t.TempDir(), "--matches=1")
	fetchPath := func(path string) string {
		response := testenv.Must(up.client.Do(t.Context(), http.MethodGet, testenv.Must(url.JoinPath("/", path))(t), "*"))(t)
		defer response.Body.Close()
		return string(testenv.Must(io.ReadAll(response.Body))(t))
	}
	references := regexp.MustCompile(`(assets/\w+/\w+\.js)`).FindAllStringSubmatch(fetchPath("/"), -1)
	if len(references) == 0 {
		t.Error("the start page references no script")
	}
	for _, reference := range references {
		if fetchPath(reference[1]) == "" {
			t.Errorf("%s is empty", reference[1])
		}
	}
	up.requireDemoMatches(t, 1)
}

func TestReleaseArchiveRunsWithoutTheCheckout(t *testing.T) {
	checkout, installDirectory := cloneRepository(t), t.TempDir()
	runInDirectory(t, checkout, "scripts/release.sh")
	prefix := "tuvalo-" + version.String()
	runInDirectory(t, filepath.Join(checkout, "dist"), "shasum", "--check", prefix+".sha256")
	for _, platform := range []string{"linux-amd64", "linux-arm64", "darwin-arm64"} {
		name := prefix + "-" + platform
		runInDirectory(t, installDirectory, "tar", "-xf", filepath.Join(checkout, "dist", name+".tar.gz"))
		requireValidLinks(t, filepath.Join(installDirectory, name))
		system, architecture, _ := strings.Cut(platform, "-")
		for _, program := range []string{"tuvalo", "tuvalo-bench"} {
			settings := testenv.Must(buildinfo.ReadFile(filepath.Join(installDirectory, name, program)))(t).String()
			for _, expected := range []string{"GOOS=" + system, "GOARCH=" + architecture, "CGO_ENABLED=0"} {
				if !strings.Contains(settings, expected) {
					t.Errorf("%s/%s was not built with %s", name, program, expected)
				}
			}
		}
	}
	testenv.RequireNoError(t, os.RemoveAll(checkout))

	binary := filepath.Join(installDirectory, prefix+"-"+runtime.GOOS+"-"+runtime.GOARCH, "tuvalo")
	if output := runInDirectory(t, installDirectory, binary, "version"); !strings.HasPrefix(output, "tuvalo "+version.String()+" ") {
		t.Errorf("version = %q, expected %s", output, version.String())
	}
	requireStandaloneBinary(t, binary)
}

func TestReleaseByGoInstallRunsWithoutTheCheckout(t *testing.T) {
	checkout, installDirectory := cloneRepository(t), t.TempDir()
	t.Setenv("GOBIN", installDirectory)
	runInDirectory(t, checkout, "go", "install", "./cmd/tuvalo")
	testenv.RequireNoError(t, os.RemoveAll(checkout))
	requireStandaloneBinary(t, filepath.Join(installDirectory, "tuvalo"))
}

func TestReleaseImageBuildsFromTheDockerContext(t *testing.T) {
	checkout, buildContext := cloneRepository(t), t.TempDir()
	for _, inclusion := range regexp.MustCompile(`(?m)^!(.*)$`).FindAllStringSubmatch(readText(t, checkout, ".dockerignore"), -1) {
		runInDirectory(t, checkout, "cp", "--recursive", "--parents", inclusion[1], buildContext)
	}
	buildCommand := regexp.MustCompile(`(?m)^RUN (.* go build .*) -o /tuvalo (\S+)`).FindStringSubmatch(readText(t, checkout, "deploy/Dockerfile"))
	if buildCommand == nil {
		t.Fatal("deploy/Dockerfile has no RUN instruction that builds /tuvalo")
	}
	runInDirectory(t, buildContext, "env", "TARGETARCH="+runtime.GOARCH, "sh", "-c", buildCommand[1]+" -o tuvalo "+buildCommand[2])
	if output := runInDirectory(t, buildContext, "./tuvalo", "version"); !strings.HasPrefix(output, "tuvalo "+version.String()+" ") {
		t.Errorf("version = %q, expected %s", output, version.String())
	}
}

func TestReleasePackageHasTheVersionOfTheSource(t *testing.T) {
	checkout, root := cloneRepository(t), testenv.Must(testenv.FindModuleRoot())(t)
	testenv.RequireProgram(t, filepath.Join(root, "node_modules/.bin/vite"))
	testenv.RequireNoError(t, os.Symlink(filepath.Join(root, "node_modules"), filepath.Join(checkout, "node_modules")))
	runInDirectory(t, checkout, "npm", "run", "package")
	testenv.Must(os.Stat(filepath.Join(checkout, "dist", "tuvalo-spectator-"+version.String()+".tgz")))(t)
}

// The module follows docs/go-client.md. GOPROXY=off proves that it needs no module beyond those of the checkout.
func TestReleaseClientBuildsInAnotherModule(t *testing.T) {
	module := t.TempDir()
	const source = "package main\n\nimport \"tuvalo.example/spectator/client\"\n\nfunc main() { _, _ = client.New(client.Options{}) }\n"
	testenv.RequireNoError(t, os.WriteFile(filepath.Join(module, "main.go"), []byte(source), 0o644))
	runInDirectory(t, module, "go", "mod", "init", "backend.example/app")
	runInDirectory(t, module, "go", "mod", "edit", "-replace", "tuvalo.example/spectator="+cloneRepository(t))
	runInDirectory(t, module, "env", "GOPROXY=off", "GONOSUMDB=*", "go", "run", "-mod=mod", ".")
}

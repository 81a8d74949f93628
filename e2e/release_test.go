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
	runInDirectory(t, checkout, "scripts/release.sh", "v9.9.9")
	runInDirectory(t, filepath.Join(checkout, "dist"), "shasum", "--check", "tuvalo-v9.9.9.sha256")
	for _, platform := range []string{"linux-amd64", "linux-arm64", "darwin-arm64"} {
		name := "tuvalo-v9.9.9-" + platform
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

	binary := filepath.Join(installDirectory, "tuvalo-v9.9.9-"+runtime.GOOS+"-"+runtime.GOARCH, "tuvalo")
	if output := runInDirectory(t, installDirectory, binary, "version"); !strings.HasPrefix(output, "tuvalo v9.9.9 ") {
		t.Errorf("version = %q, expected v9.9.9", output)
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

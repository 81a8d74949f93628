package e2e

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"tuvalo.example/spectator/internal/testing/testenv"
)

func runInDirectory(t *testing.T, directory string, commandLine ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), commandLine[0], commandLine[1:]...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", commandLine, err, output)
	}
	return string(output)
}

// checkPackage installs the packed tarball in testdata/vite, and runs its production build.
func checkPackage(s *browserSite) {
	t, root, project := s.t, testenv.Must(testenv.FindModuleRoot())(s.t), s.t.TempDir()
	vite := testenv.RequireProgram(t, filepath.Join(root, "node_modules/.bin/vite"))
	testenv.RequireNoError(t, os.CopyFS(project, os.DirFS("testdata/vite")))
	runInDirectory(t, root, "npm", "run", "package", "--", "1.2.3", project)
	runInDirectory(t, project, "npm", "install", "--offline", "--no-audit", "./tuvalo-spectator-1.2.3.tgz")
	const typesPath = "node_modules/@types"
	testenv.RequireNoError(t, os.Symlink(filepath.Join(root, typesPath), filepath.Join(project, typesPath)))
	runInDirectory(t, project, "node", "--input-type=module", "--eval",
		"import { TuvaloPlayer } from '@tuvalo/spectator/player'; import { CanvasPublisher } from '@tuvalo/spectator/publisher'")
	runInDirectory(t, project, filepath.Join(root, "node_modules/.bin/tsc"))
	runInDirectory(t, project, vite, "build", "--base=/dist/")

	server := httptest.NewServer(http.FileServer(http.Dir(project)))
	t.Cleanup(server.Close)
	s.runActions(chromedp.Navigate(server.URL + "/dist/#" + s.url))
	s.waitUntil("progress.state === 'playing' && progress.presentedCount > 10 && progress.savedSequence > 0")
}

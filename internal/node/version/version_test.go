package version

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"tuvalo.example/spectator/internal/testing/testenv"
)

// The tests with the tag release check the names of the archives and of the npm package.
func TestEveryCopyOfTheVersionEqualsTheSource(t *testing.T) {
	if !regexp.MustCompile(`^\d+\.\d+\.\d+(-[0-9A-Za-z.]+)?$`).MatchString(String()) {
		t.Fatalf("release.txt has %q; expected a semantic version that is also a valid image tag", String())
	}
	const imagePattern = `tuvalo:(\d[\w.-]*)`
	for path, pattern := range map[string]string{
		"deploy/helm/tuvalo/Chart.yaml": `(?m)^(?:appV|v)ersion: (.*)$`,
		"deploy/compose/compose.yaml":   imagePattern,
		"deploy/compose/example.env":    imagePattern,
		"deploy/Dockerfile":             imagePattern,
		"docs/containers.md":            imagePattern,
	} {
		content := testenv.Must(os.ReadFile(filepath.Join("../../..", path)))(t)
		copies := regexp.MustCompile(pattern).FindAllSubmatch(content, -1)
		if len(copies) == 0 {
			t.Errorf("%s has no match for %s", path, pattern)
		}
		for _, match := range copies {
			testenv.RequireEqual(t, "the version in "+path, string(match[1]), String())
		}
	}
}

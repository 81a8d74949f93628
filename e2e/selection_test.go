package e2e

import (
	"flag"
	"os"
	"slices"
	"testing"

	"tuvalo.example/spectator/internal/testing/testenv"
)

// defaultTests cover each role and each promise once. All tests together would exceed
// go test's default timeout on two cores, because they run in real time.
var defaultTests = []string{
	"TestBrowserPlaysThroughRelayKillAndPause",
	"TestCredentialsAreEnforced",
	"TestFFmpegDecodesPlaylistAndMP4ToThePublishedPictures",
	"TestFaultScenarios/archive_faults",
	"TestFaultScenarios/keyframes_and_bitrate",
	"TestFaultScenarios/relay_faults",
	"TestReleasedDataOpensWhole/upgrade",
	"TestSavedMatchesSurviveTheLossOfAllCoordinatorDisks",
	"TestUpServesDemoMatchesUntilInterrupted",
}

// skipUnlessSelected skips a test outside defaultTests, unless -run, LONG_TESTS=true or CI=true selects it.
func skipUnlessSelected(t *testing.T) {
	t.Helper()
	hasRunFlag := flag.Lookup("test.run").Value.String() != ""
	if !slices.Contains(defaultTests, t.Name()) && !hasRunFlag && os.Getenv("LONG_TESTS") != "true" && !testenv.IsCI() {
		t.Skip("this long test requires LONG_TESTS=true or -run")
	}
}

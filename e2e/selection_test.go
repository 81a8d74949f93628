package e2e

import (
	"slices"
	"testing"

	"tuvalo.example/spectator/internal/testing/testenv"
)

// defaultTests cover each role and each promise once. All tests together would exceed
// go test's default timeout on two cores, because they run in real time.
var defaultTests = []string{
	"TestCredentialsAreEnforced",
	"TestFFmpegDecodesPlaylistAndMP4ToThePublishedPictures",
	"TestFaultScenarios/archive_faults",
	"TestFaultScenarios/keyframes_and_bitrate",
	"TestFaultScenarios/relay_faults",
	"TestReleasedDataOpensWhole/3c65ee8_whole",
	"TestSavedMatchesSurviveTheLossOfAllCoordinatorDisks",
	"TestUpServesDemoMatchesUntilInterrupted",
}

// skipUnlessSelected skips a test outside defaultTests, unless -run, LONG_TESTS=true or CI=true selects it.
func skipUnlessSelected(t *testing.T) {
	t.Helper()
	if !slices.Contains(defaultTests, t.Name()) {
		testenv.RequireLongTests(t)
	}
}

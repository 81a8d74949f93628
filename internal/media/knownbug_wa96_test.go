//go:build knownbugs

package media

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugWA96FirstBurstOfAFileIsStretched(t *testing.T) {
	input := listBurstsAfterAStillPicture(60)
	frames, _ := requireFrames(t, buildIVF(t, input...))
	var failures []string
	if lead := frames[len(input)].Timestamp - input[len(input)-1]; lead > 2*time.Second {
		failures = append(failures, fmt.Sprint("the last frame leads the input by ", lead))
	}
	knownbug.Bug{ID: "WA96", Symptom: "leads the input"}.ExpectFailures(t, failures)
}

//go:build knownbugs

package archive

import ()

/* UNPORTED
func TestKnownBugHG35CrashDuringTheSecondCopyOfAReplacementPausesSaving(t *testing.T) {
	c := startReplacement(t)
	c.fencePredecessor()
	c.arePeersCut.Store(true) // stands for a slow second copy
	c.cutPower("b")
	w := c.openWriter(c.getMatch("m").Assignment, 50).appendFrames(51, 60)
	time.Sleep(2 * time.Second)
	var failures []string
	if err := w.checkState("[{51 60}]"); err != nil {
		failures = append(failures, err.Error())
	}
	c.arePeersCut.Store(false)
	c.reconcileReplacement()
	w.waitForState("[{51 60}]")
	knownbug.Bug{ID: "HG35", Symptom: `^saved frames are \[\];`}.ExpectFailures(t, failures)
}
*/

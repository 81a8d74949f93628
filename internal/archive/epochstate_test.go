package archive

import "testing"

func TestEpochContinuesInMidGOPIfOnlyOneVoterHoldsTheSavedFrames(t *testing.T) {
	c := startCluster(t, Config{})
	w := c.startEpoch("m", 0).appendFrames(1, 2).waitForState("[{1 2}]")
	c.cutPower("c")
	w.appendFrames(3, 14).waitForState("[{1 14}]").Close()
	c.cutPower("a")
	c.restorePower("c")
	c.openWriter(w.assignment, 14).appendFrames(15, 17).waitForState("[{15 17}]")
}

func TestEndFencesTheLaterFramesOfAnOpenWriter(t *testing.T) {
	c := startCluster(t, Config{})
	w := c.startEpoch("m", 0).appendFrames(1, 2).waitForState("[{1 2}]")
	c.openWriter(w.assignment, 2).finishMatch(2)
	w.appendFrames(3, 3).waitForState("[{1 2}] fenced")
}

//go:build knownbugs

package scheduler

import (
	"math/rand/v2"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugBP2FramesArriveLateBehindATokenBucket(t *testing.T) {
	const streamCount = 20
	var failures []string
	for seed := range uint64(streamCount) {
		g := generator{rand.New(rand.NewPCG(seed, 0))}
		stream := recordStream(streamOptions{seed: seed, duration: 45 * time.Second, bitrateKbps: 250})
		for range viewersPerStream {
			viewer := g.drawShapedViewer(stream)
			viewer.link, viewer.obeysDeadlines = link.NewConstant(g.drawLogUniform(75, 90), millisecond, 200*millisecond), false
			if result := simulateViewer(stream, viewer); result.err != nil {
				failures = append(failures, result.err.Error())
			} else if violation := findShapedViewerViolation(stream, &viewer, result); violation != "" {
				failures = append(failures, violation)
			}
		}
	}
	stream, g := recordStream(streamOptions{duration: 14 * time.Second}), generator{rand.New(rand.NewPCG(0, 0))}
	for range 100 {
		viewer := g.drawWeakResumer(stream)
		viewer.obeysDeadlines = false
		if violation := findStaleFrame(stream, &viewer, simulateViewer(stream, viewer)); violation != "" {
			failures = append(failures, violation)
		}
	}
	knownbug.Bug{ID: "BP2", Symptom: `^frame \d+ arrived at age `}.ExpectFailures(t, failures)
}

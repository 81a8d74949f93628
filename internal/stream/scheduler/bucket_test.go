package scheduler

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/tcplink"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// The two viewers differ only in the size of their token bucket. journal/bugs/bp2-late-frames.md has the argument for any sender.
func TestOnlyDeadlinePreventsALateFrameAtTheEndOfABurst(t *testing.T) {
	t.Parallel()
	stream := recordStream(streamOptions{duration: 12 * time.Second})
	simulateBucket := func(burstBytes int, obeysDeadlines bool) (viewer conditions, result *outcome, trace string) {
		var events strings.Builder
		viewer = conditions{
			link: link.NewConstant(500, 200*millisecond, 2*time.Second), tcp: &tcplink.Config{BurstBytes: burstBytes, OffloadBytes: offloadBytes},
			joinTime: 2 * time.Second, disconnections: []interval{{3500 * millisecond, 4500 * millisecond}},
			hasStandby: true, obeysDeadlines: obeysDeadlines, trace: &events,
		}
		result = simulateViewer(stream, viewer)
		testenv.RequireNoError(t, result.err)
		return viewer, result, events.String()
	}
	const finiteBurstBytes, endlessBurstBytes = 500_000, 1 << 30

	fastViewer, fast, fastTrace := simulateBucket(endlessBurstBytes, false)
	if missedCount := fast.countMissed(stream, &fastViewer); missedCount > 0 {
		t.Errorf("the fast viewer missed %d frames; expected 0", missedCount)
	}
	_, slow, slowTrace := simulateBucket(finiteBurstBytes, false)
	index := slices.IndexFunc(slow.receipts, func(frame receipt) bool { return frame.getAge() > protocol.MaxFrameAge })
	if index < 0 {
		t.Fatal("the slow viewer received no late frame; expected one")
	}
	// The relay's inputs and outputs up to the write that completes the late frame.
	listRelayEvents := func(trace string) []string {
		trace = trace[:strings.LastIndex(trace, fmt.Sprintf(" send %d ", slow.receipts[index].Sequence))]
		return slices.DeleteFunc(strings.Split(trace, "\n"), func(line string) bool { return strings.Contains(line, " receive ") })
	}
	if actual, expected := listRelayEvents(slowTrace), listRelayEvents(fastTrace); !slices.Equal(actual, expected) {
		t.Errorf("the relay could distinguish the slow viewer:\n%q\nfrom the fast one:\n%q", actual, expected)
	}
	viewer, result, _ := simulateBucket(finiteBurstBytes, true)
	if violation := findStaleFrame(stream, &viewer, result); violation != "" {
		t.Errorf("with Deadline, %s", violation)
	}
}

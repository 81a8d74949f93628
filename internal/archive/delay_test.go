package archive

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/origin/delay"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// delayedOutput records what a delay line releases.
type delayedOutput struct {
	subscriberCount int

	mutex sync.Mutex
	ages  []time.Duration // of each frame at its release
	last  protocol.FrameID
	end   *protocol.End
}

func (*delayedOutput) SetConfig(protocol.StreamConfig) {}
func (*delayedOutput) SetState(protocol.SourceState)   {}
func (o *delayedOutput) SubscriberCount() int          { return o.subscriberCount }

func (o *delayedOutput) Append(frame *protocol.Frame) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.ages, o.last = append(o.ages, clock.Now()-frame.CaptureTime), frame.FrameID
	return true
}

func (o *delayedOutput) End(end protocol.End) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.end = &end
}

func (o *delayedOutput) waitForEnd(t *testing.T) (end protocol.End) {
	t.Helper()
	testenv.WaitUntil(t, testTimeout, func() error {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		if o.end == nil {
			return errors.New("the output has no End")
		}
		end = *o.end
		return nil
	})
	return end
}

// startDelayedMatch returns the writer of match m, of which every node holds frameCount frames.
func startDelayedMatch(t *testing.T, spectatorDelay time.Duration, frameCount uint32) (*testCluster, *testWriter) {
	c := startCluster(t, Config{})
	c.updateMatch("m", func(match *cluster.MatchRecord) {
		match.Incarnation = cluster.NewMatchKey("m", time.Now()).WithDelay(protocol.ToMilliseconds(spectatorDelay))
	})
	w := c.startEpoch("m", 0).appendFrames(1, frameCount).waitForState(fmt.Sprintf("[{1 %d}]", frameCount))
	c.waitForRepair("m", frameCount, nodeIDs...)
	return c, w
}

func (w *testWriter) startDelayLine(output *delayedOutput) *delay.Line {
	nodes := nodeapi.NewClient(w.cluster.getView, nil)
	line := delay.NewLine(delay.Config{Budget: delay.NewBudget(1 << 30), Archive: nodes, Logger: discardLogger}, w.assignment.Key(), output)
	w.cluster.t.Cleanup(nodes.Close)
	w.cluster.t.Cleanup(line.Close)
	line.AddReplicaSet(w.assignment.ReplicaSet)
	return line
}

// setAge tells every node that frame sequence arrived age ago, and was captured lateness before that.
func (w *testWriter) setAge(sequence uint32, age, lateness time.Duration) {
	frame := archivetest.NewFrame("m", 1, sequence)
	for _, node := range w.cluster.nodes {
		node.store.AddArrivals(w.assignment.Key(), []nodeapi.Arrival{{
			Position: nodeapi.Position{FrameID: frame.FrameID, LastTimestamp: protocol.ToMicroseconds(frame.Timestamp)},
			Age:      protocol.ToMicroseconds(age), CaptureAge: protocol.ToMicroseconds(age + lateness),
		}})
	}
}

func (w *testWriter) waitForArrival(node string, isExpected func(nodeapi.Arrival) bool) {
	w.cluster.t.Helper()
	testenv.WaitUntil(w.cluster.t, testTimeout, func() error {
		arrivals, err := w.cluster.nodes[node].store.ListArrivals(nodeapi.ArrivalsQuery{Match: w.assignment.Key(), ListsAll: true})
		if slices.ContainsFunc(arrivals, isExpected) {
			return nil
		}
		return errors.Join(err, fmt.Errorf("%s has the arrivals %+v", node, arrivals))
	})
}

func TestReleasedFramesSurviveARestartOfEachNodeInTurn(t *testing.T) {
	c, w := startDelayedMatch(t, protocol.MaxDelay, 20)
	w.Close()
	w.setAge(10, protocol.MaxDelay, 0)
	for _, id := range nodeIDs {
		c.cutPower(id)
		c.restorePower(id)
		w.waitForArrival(id, func(arrival nodeapi.Arrival) bool {
			return arrival.Sequence == 10 && arrival.Age.Duration() >= protocol.MaxDelay
		})
	}
	c.waitForReplay("m", "map[1:[{1 10}]] [] complete")

	c.cutPower(nodeIDs...)
	c.restorePower(nodeIDs...)
	c.startRelay(64<<20, unlimitedCapacity{})
	c.requireReplay("m", "unavailable")
}

func TestReleasedInterruptionReplaysAfterARestartOfAllNodes(t *testing.T) {
	c, w := startDelayedMatch(t, protocol.MaxDelay, 20)
	w.Close()
	c.recordInterruption("m")
	c.waitForDecision("m")
	c.updateMatch("m", func(match *cluster.MatchRecord) { match.ReleasedEnd, match.IsInterruptionSettled = match.EndedAt, true })
	c.cutPower(nodeIDs...)
	c.restorePower(nodeIDs...)
	c.waitForReplay("m", "map[1:[{1 20}]] [] complete")
}

func TestOriginReportsCaptureTimesToEachProcessOfANode(t *testing.T) {
	const lateness = time.Minute
	c, w := startDelayedMatch(t, protocol.MaxDelay, 1)
	frame := archivetest.NewFrame("m", 1, 1)
	frame.CaptureTime = clock.Now() - lateness
	w.startDelayLine(new(delayedOutput)).AddFrame(&frame, &testConfig)
	for range 2 {
		for _, id := range nodeIDs {
			w.waitForArrival(id, func(arrival nodeapi.Arrival) bool {
				return arrival.Sequence == 1 && !arrival.IsUntimed && arrival.CaptureAge.Duration() >= lateness
			})
		}
		c.cutPower(nodeIDs...)
		c.restorePower(nodeIDs...)
	}
}

func TestFrameFromTheArchiveKeepsItsAge(t *testing.T) {
	const lateness = 7 * time.Second
	_, w := startDelayedMatch(t, protocol.MaxDelay, 100)
	output, sequence := &delayedOutput{subscriberCount: 1}, uint32(0)
	w.startDelayLine(output)
	// A frame is listed only until 2 s after its release, so each attempt offers another.
	for attempts := time.Tick(testTimeout / 100); ; <-attempts {
		output.mutex.Lock()
		ages := output.ages
		output.mutex.Unlock()
		if len(ages) > 0 {
			testenv.RequireEqual(t, fmt.Sprint("the age ", ages[0], " includes the lateness"), ages[0] >= lateness-time.Second, true)
			return
		} else if sequence++; sequence > 100 {
			t.Fatal("the line has released no frame")
		}
		w.setAge(sequence, protocol.MaxDelay, lateness)
	}
}

func TestDeletionDropsWaitingFramesWithoutSubscribers(t *testing.T) {
	c, w := startDelayedMatch(t, protocol.MaxDelay, 1)
	output, frame := new(delayedOutput), archivetest.NewFrame("m", 1, 1)
	line := w.startDelayLine(output)
	line.AddFrame(&frame, &testConfig)
	for _, node := range c.nodes {
		testenv.RequireNoError(t, node.store.Merge(t.Context(), record.NewMarker(record.TypeTombstone, w.assignment.Key(), protocol.FrameID{})))
	}
	output.waitForEnd(t)
	testenv.RequireEqual(t, "IsEmpty", line.IsEmpty(), true)
}

func TestOriginReleasesTheEndOfARequestWithoutCoordinators(t *testing.T) {
	c, w := startDelayedMatch(t, time.Second, 5)
	w.Close()
	output, requestedAt := &delayedOutput{subscriberCount: 1}, clock.Now()
	w.startDelayLine(output)
	c.recordEnd(5)
	testenv.RequireEqual(t, "End", output.waitForEnd(t), protocol.End{Last: protocol.FrameID{Epoch: 1, Sequence: 5}})
	testenv.RequireEqual(t, "the End has waited for the delay", clock.Now()-requestedAt >= time.Second, true)
}

func TestResumptionShortensNoPlaylistOfASpectator(t *testing.T) {
	c, w := startDelayedMatch(t, protocol.MaxDelay, 25)
	w.Close()
	w.setAge(25, protocol.MaxDelay, 0)
	c.grantEpoch("m", time.Minute)
	c.recordInterruption("m")
	c.waitForDecision("m", nodeIDs...)
	c.updateMatch("m", func(match *cluster.MatchRecord) { match.ReleasedEnd, match.IsInterruptionSettled = match.EndedAt, true })
	c.waitForReplay("m", "map[1:[{1 25}]] [] complete")
	countSegments := func() (count int) {
		c.startRelay(64<<20, unlimitedCapacity{})
		testenv.WaitUntil(t, testTimeout, func() error {
			response, err := c.fetchResource("media.m3u8")
			if err == nil {
				defer response.Body.Close()
				count = strings.Count(string(testenv.Must(io.ReadAll(response.Body))(t)), "#EXTINF")
			}
			return err
		})
		return count
	}
	interruptedCount := countSegments()
	c.grantEpoch("m", 2*time.Minute)
	if resumedCount := countSegments(); interruptedCount == 0 || resumedCount < interruptedCount {
		t.Errorf("the playlist has %d segments during the interruption, and %d after it", interruptedCount, resumedCount)
	}
}

func TestUnsavedFramesOfAReplacedEncoderAreNotReleased(t *testing.T) {
	c, w := startDelayedMatch(t, time.Second, 5)
	w.Close()
	c.grantEpoch("m", time.Minute)
	c.waitForDecision("m", nodeIDs...)
	unsaved := record.Record{Type: record.TypeFrame, Match: w.assignment.Key(), Frame: archivetest.NewFrame("m", 1, 6)}
	for _, node := range c.nodes { // whichever answers first
		testenv.RequireNoError(t, node.store.Merge(t.Context(), unsaved))
	}
	output := &delayedOutput{subscriberCount: 1}
	line := w.startDelayLine(output)
	c.recordEnd(0)
	output.waitForEnd(t)
	line.Close()
	testenv.RequireEqual(t, fmt.Sprint("the last released frame ", output.last, " is saved"), output.last.Sequence <= 5, true)
}

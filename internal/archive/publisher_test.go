package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/origin/replicator"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// observationPeriod is how long a test watches for an acknowledgement that must not come.
const observationPeriod = 700 * time.Millisecond

var testConfig = protocol.StreamConfig{Codec: "vp8", Width: 64, Height: 48}

// testWriter records what a writer reports.
type testWriter struct {
	*replicator.Writer
	cluster    *testCluster
	assignment cluster.Assignment

	mutex    sync.Mutex
	saved    record.RangeSet
	isFenced bool
	refusal  error
}

// startEpoch creates match or replaces its epoch.
func (c *testCluster) startEpoch(match string, timestampBase time.Duration) *testWriter {
	return c.openWriter(c.grantEpoch(match, timestampBase), 0)
}

func (c *testCluster) openWriter(assignment cluster.Assignment, savedThrough uint32) *testWriter {
	w := &testWriter{cluster: c, assignment: assignment}
	w.Writer = c.replicator.Open(assignment, testConfig, savedThrough, c.sentThrough, replicator.Hooks{
		OnSaved: func(saved protocol.Saved) {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			if saved.First <= savedThrough || saved.Epoch != assignment.Epoch {
				c.t.Errorf("received %+v after frame %d of epoch %d", saved, savedThrough, assignment.Epoch)
			}
			w.saved, savedThrough = w.saved.Add(record.Range{First: saved.First, Last: saved.Last}), saved.Last
		},
		OnRefused: func(err error) {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.refusal = err
		},
		OnFenced: func() {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.isFenced = true
		},
	})
	if !c.isOriginIsolated {
		c.reportingWriters.Store(w, nil)
	}
	return w
}

func (w *testWriter) Close() {
	w.cluster.reportingWriters.Delete(w)
	w.Writer.Close()
}

func (w *testWriter) appendFrames(first, last uint32) *testWriter {
	for sequence := first; sequence <= last; sequence++ {
		frame := archivetest.NewFrame(w.assignment.Match, w.assignment.Epoch, sequence)
		frame.Timestamp += w.assignment.TimestampBase.Duration()
		w.Append(&frame)
	}
	return w
}

// formatState returns, for example, "[{1 5} {11 20}] fenced".
func (w *testWriter) formatState() string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case w.isFenced:
		return fmt.Sprint(w.saved, " fenced")
	case w.refusal != nil:
		return fmt.Sprint(w.saved, " ", protocol.AsError(w.refusal).Code)
	}
	return fmt.Sprint(w.saved)
}

func (w *testWriter) checkState(expected string) error {
	if actual := w.formatState(); actual != expected {
		return fmt.Errorf("saved frames are %s; expected %s", actual, expected)
	}
	return nil
}

func (w *testWriter) waitForState(expected string) *testWriter {
	w.cluster.t.Helper()
	testenv.WaitUntil(w.cluster.t, testTimeout, func() error { return w.checkState(expected) })
	return w
}

// waitForVoters waits until the writer has the last ledger, and the running processes of ids vote in it.
func (w *testWriter) waitForVoters(ids ...string) {
	w.cluster.t.Helper()
	testenv.WaitUntil(w.cluster.t, testTimeout, func() error {
		var load cluster.MatchLoad
		w.Describe(&load)
		last := w.cluster.getMatch(w.assignment.Match).Ledgers.GetLast()
		for _, id := range ids {
			if load.Ledger != last.LedgerID || !last.IsVoter(id, w.cluster.nodes[id].store.GetMember().Process) {
				return fmt.Errorf("the writer has ledger %v; expected %+v with the voter %s", load.Ledger, last, id)
			}
		}
		return nil
	})
}

func (w *testWriter) requireUnchangedState(expected string) {
	w.cluster.t.Helper()
	time.Sleep(observationPeriod)
	testenv.RequireNoError(w.cluster.t, w.checkState(expected))
}

func (w *testWriter) finishMatch(last uint32) {
	w.cluster.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	defer cancel()
	testenv.RequireNoError(w.cluster.t, w.Finish(ctx, protocol.FrameID{Epoch: w.assignment.Epoch, Sequence: last}))
	w.Close()
	w.cluster.recordEndOf(w.assignment.Match, last)
}

// formatReplay verifies the content and order of a replay, and returns its frames
// by epoch, its gaps and its result, for example "map[1:[{1 5}]] [{1 6 9}] complete".
func (c *testCluster) formatReplay(match string, options client.ReplayOptions) string {
	frames, gaps := map[uint32]record.RangeSet{}, []string{}
	options.OnGap = func(gap protocol.ReplayGap) {
		gaps = append(gaps, strings.NewReplacer(" false", "", "true", "lost").Replace(fmt.Sprint(gap)))
	}
	reader, err := c.client.Replay(c.t.Context(), match, options)
	if err != nil {
		return string(protocol.AsError(err).Code)
	}
	defer reader.Close()
	var cursor protocol.Cursor
	for {
		frame, err := reader.ReadFrame()
		if errors.Is(err, io.EOF) {
			return fmt.Sprint(frames, gaps, " complete")
		} else if err != nil {
			return fmt.Sprint(frames, gaps, " ", protocol.AsError(err).Code)
		}
		expected := archivetest.NewFrame(match, frame.Epoch, frame.Sequence)
		if !bytes.Equal(frame.Payload, expected.Payload) || reader.Config().Epoch != frame.Epoch ||
			!cursor.Precedes(&frame.FrameHeader) || !cursor.CanDecode(&frame.FrameHeader) || frame.Timestamp > reader.Info().End.Duration() {
			c.t.Errorf("frame %+v after %+v has the wrong payload, configuration, timestamp or reference", frame.FrameHeader, cursor)
		}
		cursor.Advance(&frame.FrameHeader)
		frames[frame.Epoch] = frames[frame.Epoch].Add(record.Range{First: frame.Sequence, Last: frame.Sequence})
	}
}

func (c *testCluster) requireRange(match string, from, to time.Duration, expected string) {
	c.t.Helper()
	if actual := c.formatReplay(match, client.ReplayOptions{From: from, To: to}); actual != expected {
		c.t.Fatalf("replay of %s from %v to %v is %q; expected %q", match, from, to, actual, expected)
	}
}

func (c *testCluster) requireReplay(match, expected string) {
	c.t.Helper()
	c.requireRange(match, 0, 0, expected)
}

func (c *testCluster) waitForReplay(match, expected string) {
	c.t.Helper()
	testenv.WaitUntil(c.t, testTimeout, func() error {
		if actual := c.formatReplay(match, client.ReplayOptions{}); actual != expected {
			return fmt.Errorf("replay of %s is %q; expected %q", match, actual, expected)
		}
		return nil
	})
}

package encoder

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/runclock"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

type frameWriterFunc func(frame client.EncodedFrame) error

func (f frameWriterFunc) WriteFrame(frame client.EncodedFrame) (protocol.FrameHeader, error) {
	return protocol.FrameHeader{}, f(frame)
}

// runFrameLoop runs matches of the given frame counts. handleFrame gets each sent frame,
// and the log that the parent would have if the worker were killed then.
// Time is virtual, because the loop skips frames if a loaded host delays it by maxLag.
func runFrameLoop(t *testing.T, frameCounts []int, handleFrame func(matchIndex int, frame client.EncodedFrame, log *Log) error) []error {
	var matches []scenario.Match
	for index, frameCount := range frameCounts {
		matches = append(matches, scenario.Match{Index: index, Group: &scenario.MatchGroup{}, End: synthetic.GetFrameTime(frameCount)})
	}
	var output bytes.Buffer
	writer := newLogWriter(&output, func(err error) { t.Error(err) })
	var encoders []*matchEncoder
	for _, match := range matches {
		config := synthetic.DefaultConfig("match")
		config.Seed, config.BitrateKbps = uint64(match.Index), synthetic.MinBitrateKbps
		encoders = append(encoders, &matchEncoder{match: match, source: testenv.Must(synthetic.NewEncoder(config))(t)})
	}
	results := make([]error, len(matches))
	synctest.Test(t, func(t *testing.T) {
		loop := newFrameLoop(runclock.StartAt(time.Now()), writer)
		go loop.run(t.Context())
		var group sync.WaitGroup
		for index, encoder := range encoders {
			group.Go(func() {
				results[index] = loop.writeFrames(t.Context(), encoder, frameWriterFunc(func(frame client.EncodedFrame) error {
					log := NewLog(matches)
					return errors.Join(log.ReadEvents(bytes.NewReader(output.Bytes())), handleFrame(index, frame, log))
				}))
			})
		}
		group.Wait()
	})
	return results
}

func TestEveryFrameIsLoggedBeforeItIsSent(t *testing.T) {
	const refusedMatchIndex = 3
	var sentCounts [4]int
	results := runFrameLoop(t, []int{0, 1, 2, 100}, func(index int, frame client.EncodedFrame, log *Log) error {
		sentCounts[index]++
		logged := log.Matches[index].Frames
		if len(logged) != sentCounts[index] || logged[len(logged)-1].PayloadHash != checker.UpdateHash(0, frame.Payload) {
			t.Errorf("match %d sent frame %d with the log %v", index, sentCounts[index], logged)
		}
		if index == refusedMatchIndex {
			return io.ErrClosedPipe
		}
		return nil
	})
	if expected := [...]int{0, 1, 2, 1}; sentCounts != expected {
		t.Errorf("the matches sent %v frames; expected %v", sentCounts, expected)
	}
	if errors.Join(results[:refusedMatchIndex]...) != nil || !errors.Is(results[refusedMatchIndex], io.ErrClosedPipe) {
		t.Errorf("the results are %v; expected an error only for match %d", results, refusedMatchIndex)
	}
}

func TestDelayBeyondMaxLagIsLoggedAsAStall(t *testing.T) {
	var stalls []Stall
	runFrameLoop(t, []int{2}, func(_ int, frame client.EncodedFrame, log *Log) error {
		if stalls = log.Stalls; frame.Timestamp == 0 {
			time.Sleep(maxLag + synthetic.GetFrameTime(2))
		}
		return nil
	})
	if len(stalls) != 1 || stalls[0].Until-stalls[0].From <= maxLag {
		t.Errorf("the logged stalls are %v; expected one longer than %v", stalls, maxLag)
	}
}

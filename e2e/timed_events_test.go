package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// startScores writes the key "teams" once and then scores, whose data is the clock's reading. It returns
// a function that stops, and returns the scores.
func (f *delayFixture) startScores(t *testing.T) (stop func() []string) {
	ctx, cancel := context.WithCancel(t.Context())
	startedAt, scores := clock.Now(), []string(nil)
	testenv.RequireNoError(t, f.publisher.WriteEvent("teams", "red, blue", 0))
	var writer sync.WaitGroup
	writer.Go(func() {
		for wait.Sleep(ctx, 150*time.Millisecond) == nil {
			now := clock.Now()
			scores = append(scores, now.String())
			if err := f.publisher.WriteEvent("score", now.String(), now-startedAt); err != nil {
				t.Errorf("write a score: %v", err)
			}
		}
	})
	stop = func() []string {
		cancel()
		writer.Wait()
		return scores
	}
	t.Cleanup(func() { stop() })
	return stop
}

// collectEvents reads to the end, and returns the data by key. It fails for a score that is younger than delay.
func collectEvents(readFrame func() (protocol.Frame, error), delay time.Duration) (map[string][]string, error) {
	received := map[string][]string{}
	for {
		frame, err := readFrame()
		if errors.Is(err, io.EOF) {
			return received, nil
		} else if err != nil {
			return nil, err
		} else if event, err := protocol.ParseEvent(&frame); err == nil {
			received[event.Key] = append(received[event.Key], event.Data)
			if writtenAt, err := time.ParseDuration(event.Data); err == nil && clock.Now()-writtenAt < delay {
				return nil, fmt.Errorf("%+v arrived before its release", event)
			}
		}
	}
}

// watchEvents spends pictureTime on each picture. It returns a function that waits for the end.
func (f *delayFixture) watchEvents(t *testing.T, hasEvents bool, pictureTime time.Duration) (*client.Viewer, func() map[string][]string) {
	ctx := testcluster.NewContext(t)
	viewer := testenv.Must(f.spectator.Watch(ctx, "final", client.WatchOptions{Events: hasEvents}))(t)
	t.Cleanup(viewer.Close)
	var received map[string][]string
	var err error
	var reader sync.WaitGroup
	reader.Go(func() {
		received, err = collectEvents(func() (protocol.Frame, error) {
			frame, err := viewer.ReadFrame(ctx)
			if frame.Kind.IsVideo() {
				time.Sleep(pictureTime)
			}
			return frame.Frame, err
		}, f.delay)
	})
	return viewer, func() map[string][]string {
		reader.Wait()
		testenv.RequireNoError(t, err)
		return received
	}
}

func TestTimedEventsReachViewersAndReplaysThroughFailures(t *testing.T) {
	const delay = 2 * time.Second
	f := startDelayFixture(t, delay, nil)
	ctx := testcluster.NewContext(t)
	f.startPublisher(t, delay)
	viewer, waitForViewer := f.watchEvents(t, true, 0)
	weakViewer, waitForWeakViewer := f.watchEvents(t, true, 100*time.Millisecond)
	_, waitForUndeclared := f.watchEvents(t, false, 0)
	counting := testcluster.StartViewer(t, f.spectator, "final")
	counting.WaitForFrames(t, 1)
	stopScores := f.startScores(t)
	counting.WaitForFrames(t, 75)
	var origin string
	f.withLock(func() { origin = f.activeOrigin })
	for _, node := range []string{origin, viewer.Status().Relay, "archive-0"} {
		f.FindNode(node).Kill()
		counting.WaitForFrames(t, 45)
	}
	_, waitForJoiner := f.watchEvents(t, true, 0)
	if level := weakViewer.Status().Level; level == protocol.LevelFull {
		t.Errorf("the weak viewer has level %s", level)
	}
	f.stopFrames()
	scores := append(stopScores(), "final")
	testenv.RequireNoError(t, f.publisher.WriteEvent("score", "final", time.Hour))
	testenv.RequireNoError(t, f.publisher.Finish(ctx))

	replayEvents := func(options client.ReplayOptions) map[string][]string {
		reader := testenv.Must(f.spectator.Replay(ctx, "final", options))(t)
		defer reader.Close()
		return testenv.Must(collectEvents(reader.ReadFrame, delay))(t)
	}
	requireEvents := func(name string, received map[string][]string, isWhole bool) {
		count := len(received["score"])
		if count == 0 || isWhole != (count == len(scores)) || len(received["teams"]) != 1 ||
			!slices.Equal(received["score"], scores[max(len(scores)-count, 0):]) {
			t.Errorf("%s got %q; the scores are %q", name, received, scores)
		}
	}
	requireEvents("the viewer", waitForViewer(), true)
	requireEvents("the weak viewer", waitForWeakViewer(), true)
	requireEvents("the joiner", waitForJoiner(), false)
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		if seen, err := probeReplay(ctx, f.spectator); !seen.hasStopped {
			return errors.Join(errors.New("the replay has not ended"), err)
		}
		return nil
	})
	requireEvents("the replay", replayEvents(client.ReplayOptions{Events: true}), true)
	requireEvents("the replay from 7 s", replayEvents(client.ReplayOptions{Events: true, From: 7 * time.Second}), false)
	if count := len(waitForUndeclared()) + len(replayEvents(client.ReplayOptions{Audio: true})); count > 0 {
		t.Errorf("clients that declared no events got %d keys", count)
	}
	f.requireEventsOnlyInDeclaringSegments(t)
}

func (f *delayFixture) requireEventsOnlyInDeclaringSegments(t *testing.T) {
	ctx := testcluster.NewContext(t)
	recording := testenv.Must(f.spectator.OpenRecording(ctx, "final"))(t)
	readResource := func(name string) []byte {
		response := testenv.Must(recording.Get(ctx, name))(t)
		defer response.Body.Close()
		return testenv.Must(io.ReadAll(response.Body))(t)
	}
	lines := strings.Fields(string(readResource("media.m3u8")))
	segment := lines[len(lines)-2]
	for name, expected := range map[string]bool{segment + "?tracks=events": true, segment: false, "recording.mp4": false, "recording": false} {
		if bytes.Contains(readResource(name), []byte("red, blue")) != expected {
			t.Errorf("%s has an event: %t", name, !expected)
		}
	}
}

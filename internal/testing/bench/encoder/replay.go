package encoder

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/bench/checker"
)

const (
	replayConcurrency = 8
	// replayTimeout bounds both the retries of one match and the silence within one
	// response. A node that restarted at the end of the run needs a few seconds.
	replayTimeout = 20 * time.Second
)

// ReplayMatches adds each match's archive nodes and final replay to the log. A
// failed replay is a warning here; the checker counts the frames that it lacks.
func (l *Log) ReplayMatches(ctx context.Context, adminClient *client.Client) {
	// After one match has exhausted its retries, the others get one attempt each.
	var hasTimedOut atomic.Bool
	var group errgroup.Group
	group.SetLimit(replayConcurrency)
	for index, match := range l.Matches {
		if len(match.Frames) == 0 {
			continue
		}
		group.Go(func() error {
			err := replayMatch(ctx, adminClient, match)
			if err == nil {
				return nil
			}
			warning := fmt.Sprintf("the final replay was retried: %v", err)
			for deadline := time.Now().Add(replayTimeout); err != nil && ctx.Err() == nil && !hasTimedOut.Load(); {
				time.Sleep(retryInterval)
				if err = replayMatch(ctx, adminClient, match); err != nil && time.Now().After(deadline) {
					hasTimedOut.Store(true)
				}
			}
			if err != nil {
				warning = fmt.Sprintf("the final replay failed: %v", err)
			}
			l.applyEvent(&event{MatchIndex: index, Warning: warning})
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
}

func replayMatch(ctx context.Context, adminClient *client.Client, match *checker.MatchLog) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	idleTimer := time.AfterFunc(replayTimeout, func() { cancel(fmt.Errorf("no data for %v", replayTimeout)) })
	defer idleTimer.Stop()

	var record cluster.MatchRecord
	if err := adminClient.Call(ctx, http.MethodGet, "/v1/matches/"+match.Match+"/assignment", match.Match, &record); err != nil {
		return err
	}
	match.Archives, match.Replayed = record.Archives, nil
	reader, err := adminClient.Replay(ctx, match.Match, client.ReplayOptions{Audio: true, Events: true})
	if err != nil {
		return err
	}
	defer reader.Close()
	for {
		frame, err := reader.ReadFrame()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		match.AddReplayed(&frame)
		idleTimer.Reset(replayTimeout)
	}
}

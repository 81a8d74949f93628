package ingest

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/media/source"
	"tuvalo.example/spectator/protocol"
)

type backloggedSource struct {
	source.StreamSource
	backlog   time.Duration
	isFlushed bool
}

func (s *backloggedSource) MeasureBacklog() time.Duration { return s.backlog }

func (s *backloggedSource) Flush() { s.isFlushed = true }

func TestBacklogIsFlushedOnlyOnceTheMatchIsEnding(t *testing.T) {
	answers := []protocol.ErrorCode{protocol.CodeEncoderActive, protocol.CodeUnavailable, protocol.CodeMatchEnded}
	for backlog, expectedCount := range map[time.Duration]int{maxUnpolledBacklog: 0, 2 * time.Second: len(answers)} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			frames, requestCount := &backloggedSource{backlog: backlog}, 0
			flushOnEndRequest(ctx, frames, func() error {
				requestCount++
				return protocol.Errorf(answers[requestCount-1], "refused")
			})
			if requestCount != expectedCount || frames.isFlushed != (expectedCount > 0) {
				t.Errorf("with a backlog of %v, isFlushed is %v after %d requests; expected %d requests",
					backlog, frames.isFlushed, requestCount, expectedCount)
			}
		})
	}
}

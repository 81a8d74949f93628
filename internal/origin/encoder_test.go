package origin

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// frameBatch is a run of frames with one chunk each. The tests use synctest, so that no limiter refills.
type frameBatch struct {
	isBackfill            bool
	frameCount, frameSize uint32
}

// runWithFullBuffers runs test with a resend buffer that is full by count or by size, as live frames and as backfill.
func runWithFullBuffers(t *testing.T, test func(*testing.T, frameBatch)) {
	for name, batch := range map[string]frameBatch{
		"live count":     {false, protocol.MaxResendFrameCount, 1},
		"live bytes":     {false, protocol.MaxResendBytes / 16000, 16000},
		"backfill count": {true, protocol.MaxResendFrameCount, 1},
		"backfill bytes": {true, protocol.MaxResendBytes / 16000, 16000},
	} {
		t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { test(t, batch) }) })
	}
}

// chargeFrames charges one batch for each of firstSequences, and returns the first error.
func (b frameBatch) chargeFrames(limiter connectionLimiter, firstSequences ...uint32) error {
	backfill := protocol.Backfill{Chunk: protocol.Chunk{FrameSize: b.frameSize, Data: make([]byte, b.frameSize)}}
	var message protocol.Message = &backfill.Chunk
	if b.isBackfill {
		message = &backfill
	}
	for _, first := range firstSequences {
		for index := range b.frameCount {
			backfill.Sequence = first + index
			if err := limiter.chargeMessage(message); err != nil {
				return err
			}
		}
	}
	return nil
}

func TestResentBuffersAreAcceptedUntilARetryableLimit(t *testing.T) {
	runWithFullBuffers(t, func(t *testing.T, batch frameBatch) {
		limiter := newConnectionLimiter(func(uint32) bool { return true })
		for range 1 + maxRenewalCount {
			testenv.RequireNoError(t, batch.chargeFrames(limiter, 1))
		}
		testenv.RequireCode(t, batch.chargeFrames(limiter, 1, 1), protocol.CodeUnavailable)
	})
}

func TestExcessOfNewFramesIsRateLimitedWithAndWithoutAResend(t *testing.T) {
	runWithFullBuffers(t, func(t *testing.T, batch frameBatch) {
		limiter := newConnectionLimiter(func(uint32) bool { return true })
		testenv.RequireCode(t, batch.chargeFrames(limiter, 1, 10_000), protocol.CodeRateLimited)

		limiter = newConnectionLimiter(func(uint32) bool { return true })
		testenv.RequireNoError(t, batch.chargeFrames(limiter, 1, 1))
		testenv.RequireCode(t, batch.chargeFrames(limiter, 10_000, 20_000, 30_000), protocol.CodeRateLimited)
	})
}

func TestBackfillOfFramesThatTheOriginHasIsRateLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newConnectionLimiter(func(uint32) bool { return false })
		batch := frameBatch{isBackfill: true, frameCount: protocol.MaxResendFrameCount, frameSize: 1}
		testenv.RequireCode(t, batch.chargeFrames(limiter, 1, 1), protocol.CodeRateLimited)
	})
}

func TestAudioHasItsOwnFrameRateLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newEncoderLimiter()
		video := &protocol.Chunk{FrameSize: 1, Data: []byte{1}}
		audio := &protocol.Chunk{FrameHeader: protocol.FrameHeader{Kind: protocol.Audio}, FrameSize: 1, Data: []byte{1}}
		for range protocol.MaxResendFrameCount {
			testenv.RequireNoError(t, errors.Join(limiter.chargeMessage(video), limiter.chargeMessage(audio)))
		}
		var err error
		for count := 0; count < protocol.MaxResendFrameCount && err == nil; count++ {
			err = limiter.chargeMessage(audio)
		}
		testenv.RequireErrorContains(t, err, "110 audio frames per second")
	})
}

func TestEventFramesAreLimitedToTheirSustainedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newEncoderLimiter()
		event := &protocol.Chunk{FrameHeader: protocol.FrameHeader{Kind: protocol.EventFrame}, FrameSize: 1, Data: []byte{1}}
		for _, acceptedCount := range []int{maxMessageBurst, protocol.MaxEventFrameRate, protocol.MaxEventFrameRate} {
			for range acceptedCount {
				testenv.RequireNoError(t, limiter.chargeMessage(event))
			}
			err := limiter.chargeMessage(event)
			testenv.RequireCode(t, err, protocol.CodeRateLimited)
			testenv.RequireErrorContains(t, err, "50 event frames per second")
			time.Sleep(time.Second)
		}
	})
}

package source

import (
	"context"
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/media"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// Ctrl-C reaches a whole pipeline, and the sender's exit can overtake the signal.
func TestSignalJustAfterTheEndOfAPipeCountsAsTheSignal(t *testing.T) {
	for delay, expected := range map[time.Duration]error{50 * time.Millisecond: nil, time.Minute: ErrPipeClosed} {
		input, output, err := os.Pipe()
		testenv.RequireNoError(t, err)
		writer := testenv.Must(media.NewWriter(output, protocol.StreamConfig{Codec: "vp8"}))(t)
		testenv.RequireNoError(t, writer.WriteFrame(&protocol.Frame{Payload: []byte("\x30\x00\x00\x9d\x01\x2a\x10\x00\x10\x00\x00")}))
		testenv.RequireNoError(t, output.Close())
		synctest.Test(t, func(t *testing.T) {
			source := testenv.Must(openInput(t.Context(), "pipe", input, InputOptions{}))(t)
			defer source.Close()
			ctx, cancel := context.WithTimeout(t.Context(), delay)
			defer cancel()
			if err := CopyFrames(ctx, &recordingPublisher{}, source, 0, func(*protocol.Frame) {}); !errors.Is(err, expected) {
				t.Errorf("with a signal after %v, the error is %v, expected %v", delay, err, expected)
			}
		})
	}
}

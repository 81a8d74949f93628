package ingest

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestTimestampsInAnotherUnitAreRefused(t *testing.T) {
	for name, test := range map[string]struct {
		timestampStep, captureStep time.Duration
		expected                   protocol.ErrorCode
	}{
		"milliseconds":        {33 * time.Microsecond, time.Second / 30, protocol.CodeBadFrame},
		"90 kHz":              {3 * time.Millisecond, time.Second / 30, protocol.CodeBadFrame},
		"240 fps":             {time.Second / 240, time.Second / 240, ""},
		"slow encoder":        {time.Second / 240, time.Second, ""},
		"faster than 240 fps": {time.Second / 300, time.Second / 300, ""},
	} {
		t.Run(name, func(t *testing.T) {
			match, encoder, _ := activateMidGOP(t)
			var err error
			for index := 1; index < 3000 && err == nil; index++ {
				chunk := newChunkAt(time.Duration(index)*test.captureStep, protocol.Keyframe, 9+uint32(index))
				chunk.Timestamp = 9*time.Second + time.Duration(index)*test.timestampStep.Truncate(time.Microsecond)
				err = match.HandleMessage(chunk.CaptureTime, encoder, chunk)
			}
			testenv.RequireCode(t, err, test.expected)
		})
	}
}

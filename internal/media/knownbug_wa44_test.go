//go:build knownbugs

package media

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestKnownBugWA44MP4OutputIgnoresAChangeOfColorSpace(t *testing.T) {
	payload := encodeSynthetic(t, 1)[0]
	writeFile := func(matrices ...string) (content []byte, err error) {
		output := OutputFile{Path: filepath.Join(t.TempDir(), "final.mp4")}
		for index, matrix := range matrices {
			config := protocol.StreamConfig{Epoch: uint32(index + 1), Codec: "avc1.42c01f", ColorSpace: protocol.ColorSpace{Matrix: matrix}}
			frame := protocol.Frame{Payload: payload}
			frame.Epoch, frame.Sequence, frame.Timestamp = config.Epoch, 1, time.Duration(index)*time.Second
			err = errors.Join(err, output.WriteFrame(config, &frame))
		}
		testenv.RequireNoError(t, output.Close())
		return testenv.Must(os.ReadFile(output.Path))(t), err
	}
	unchanged := testenv.Must(writeFile("bt709", "bt709"))(t)
	var failures []string
	if changed, err := writeFile("bt709", "smpte170m"); err == nil && bytes.Equal(changed, unchanged) {
		failures = append(failures, "the file lacks the second color space")
	}
	knownbug.Bug{ID: "WA44", Symptom: "lacks the second color space"}.ExpectFailures(t, failures)
}

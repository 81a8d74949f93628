package media

import (
	"path/filepath"
	"testing"

	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestMP4OutputRefusesAChangeOfRotation(t *testing.T) {
	output := OutputFile{Path: filepath.Join(t.TempDir(), "final.mp4")}
	defer output.Close()
	config, frame := protocol.StreamConfig{Codec: "avc1.42c01f"}, protocol.Frame{Payload: encodeSynthetic(t, 1)[0]}
	testenv.RequireNoError(t, output.WriteFrame(config, &frame))
	config.Display.Rotation = 180
	testenv.RequireErrorContains(t, output.WriteFrame(config, &frame), "rotation")
}

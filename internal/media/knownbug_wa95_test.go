//go:build knownbugs

package media

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestKnownBugWA95ExportOfVP8LacksItsColorSpace(t *testing.T) {
	frames, _ := requireFrames(t, mediatest.EncodePattern(t, 1, "-c:v libvpx -f ivf"))
	exportKeyframe := func(colorSpace protocol.ColorSpace) []byte {
		output, config := OutputFile{Path: filepath.Join(t.TempDir(), "final")}, frames[0].Config
		config.ColorSpace = colorSpace
		testenv.RequireNoError(t, output.WriteFrame(config, &protocol.Frame{Payload: frames[0].Payload}))
		testenv.RequireNoError(t, output.Close())
		return testenv.Must(os.ReadFile(output.Path))(t)
	}
	var failures []string
	if bytes.Equal(exportKeyframe(protocol.ColorSpace{Matrix: "bt709", FullRange: true}), exportKeyframe(protocol.ColorSpace{Matrix: "smpte170m"})) {
		failures = append(failures, "full-range BT.709 and limited-range BT.601 give the same file")
	}
	knownbug.Bug{ID: "WA95", Symptom: "give the same file"}.ExpectFailures(t, failures)
}

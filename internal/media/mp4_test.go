package media

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestConcatenatedFragmentedMP4HasTheFramesOfEachFile(t *testing.T) {
	t.Parallel()
	for _, flags := range []string{"frag_keyframe", "frag_keyframe+empty_moov", "frag_keyframe+empty_moov+default_base_moof"} {
		var content []byte
		var expected []Frame
		for _, quality := range []string{"40", "20", "30"} {
			file := mediatest.EncodePattern(t, 12, "-c:v libx264 -preset ultrafast -g 5 -crf "+quality+" -movflags "+flags+" -f mp4")
			frames, _ := requireFrames(t, file)
			content, expected = append(content, file...), append(expected, frames...)
		}
		for name, input := range map[string]io.Reader{"file": bytes.NewReader(content), "pipe": bytes.NewBuffer(content)} {
			actual, warnings, err := readAllFrames(input)
			testenv.RequireNoError(t, err)
			if warnings != "" || !slices.EqualFunc(actual, expected, func(a, b Frame) bool { return bytes.Equal(a.Payload, b.Payload) }) {
				t.Errorf("%s with %s: the %d frames differ from the %d of its parts; warnings: %s", name, flags, len(actual), len(expected), warnings)
			}
		}
	}
}

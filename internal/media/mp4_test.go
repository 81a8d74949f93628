package media

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"tuvalo.example/spectator/internal/media/container"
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

func TestConcatenatedPlainMP4HasTheFramesOfEachFile(t *testing.T) {
	t.Parallel()
	source := mediatest.EncodePattern(t, 12, "-c:v libx264 -preset ultrafast -g 5 -f flv")
	plain := remuxToFile(t, source, "-c copy -movflags faststart -f mp4")
	indexLast := remuxToFile(t, source, "-c copy -f mp4")
	fragmented := remuxToFile(t, source, "-c copy -movflags frag_keyframe+empty_moov -f mp4")
	frames, _ := requireFrames(t, plain)
	unsized := slices.Clone(plain)
	clear(unsized[bytes.Index(plain, []byte("mdat"))-4:][:4])
	const largeBox = "\x00\x00\x00\x01free\x00\x00\x00\x00\x00\x00\x00\x11x"
	for name, test := range map[string]struct {
		parts       [][]byte
		fileCount   int
		isPipeError bool
		warning     string
	}{
		"plain":               {[][]byte{plain, plain, plain}, 3, false, ""},
		"mixed":               {[][]byte{fragmented, plain, fragmented}, 3, false, ""},
		"index last":          {[][]byte{plain, indexLast, indexLast, plain}, 4, true, ""},
		"box between":         {[][]byte{plain, []byte(largeBox), plain}, 2, false, ""},
		"trailing box":        {[][]byte{plain, []byte(largeBox)}, 1, false, ""},
		"partial header":      {[][]byte{plain, []byte(largeBox[:12])}, 1, false, "ignored 12 bytes"},
		"trailing text":       {[][]byte{plain, []byte("this is not a box")}, 1, false, "ignored 17 bytes"},
		"trailing zeros":      {[][]byte{plain, make([]byte, 20), {1}}, 1, false, "ignored 21 bytes"},
		"stray bytes":         {[][]byte{plain, []byte("stray bytes"), plain}, 2, false, "ignored 11 bytes"},
		"unsized mdat":        {[][]byte{unsized, plain}, 2, false, ""},
		"no ftyp":             {[][]byte{plain, bytes.Replace(plain, []byte("ftyp"), []byte("free"), 1)}, 2, false, ""},
		"no ftyp, index last": {[][]byte{plain, bytes.Replace(indexLast, []byte("ftyp"), []byte("free"), 1)}, 2, true, ""},
	} {
		content, expected := slices.Concat(test.parts...), slices.Repeat(frames, test.fileCount)
		for kind, input := range map[string]io.Reader{"file": bytes.NewReader(content), "pipe": bytes.NewBuffer(content)} {
			actual, warnings, err := readAllFrames(input)
			if kind == "pipe" && test.isPipeError {
				if err == nil || !strings.Contains(err.Error(), "follows its frames") {
					t.Errorf("%s, pipe: error = %v, expected one about the position of the index", name, err)
				}
			} else if err != nil || (warnings == "") != (test.warning == "") || !strings.Contains(warnings, test.warning) ||
				!slices.EqualFunc(actual, expected, func(a, b Frame) bool { return bytes.Equal(a.Payload, b.Payload) }) {
				t.Errorf("%s, %s: the %d frames differ from the expected %d; error: %v; warnings: %s", name, kind, len(actual), len(expected), err, warnings)
			}
		}
	}
}

// Only a truncation lets --end-at-eof end the match.
func TestCutNearTheStartOfALaterMP4IsATruncation(t *testing.T) {
	file := remuxToFile(t, mediatest.EncodePattern(t, 3, "-c:v libx264 -preset ultrafast -f flv"), "-c copy -movflags faststart -f mp4")
	for size := 8; size < 100; size++ {
		frames, _, err := readAllFrames(bytes.NewBuffer(slices.Concat(file, file[:size])))
		if len(frames) != 3 || !errors.Is(err, container.ErrTruncated) {
			t.Fatalf("a cut after %d bytes gives %d frames and the error %v", size, len(frames), err)
		}
	}
}

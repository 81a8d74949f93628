package media

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"tuvalo.example/spectator/internal/media/nal"
	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/protocol"
)

const x264Options = "-c:v libx264 -bf 0 -g 30 -f h264 "

var vp8Config = protocol.StreamConfig{Codec: "vp8", Width: 16, Height: 16}

// readAllFrames returns the frames before the first error, and that error unless it is io.EOF.
func readAllFrames(input io.Reader) (config protocol.StreamConfig, frames []Frame, err error) {
	reader, err := NewReader(input, 0)
	for err == nil {
		var frame Frame
		if frame, err = reader.ReadFrame(); err == nil {
			config, frames = reader.StreamConfig(), append(frames, frame)
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return config, frames, err
}

func writeAllFrames(t testing.TB, config protocol.StreamConfig, frames []Frame) []byte {
	t.Helper()
	var output bytes.Buffer
	writer, err := NewWriter(&output, config)
	if err != nil {
		t.Fatal(err)
	}
	for _, frame := range frames {
		header := protocol.FrameHeader{Timestamp: time.Hour + frame.Timestamp}
		if err := writer.WriteFrame(&protocol.Frame{FrameHeader: header, Payload: frame.Payload}); err != nil {
			t.Fatal(err)
		}
	}
	return output.Bytes()
}

func encodeSynthetic(t testing.TB, frameCount int) (payloads [][]byte) {
	t.Helper()
	encoder, err := synthetic.NewEncoder(synthetic.Config{BitrateKbps: 150, KeyframeInterval: time.Second, KeyframeSizeRatio: 4})
	if err != nil {
		t.Fatal(err)
	}
	for range frameCount {
		payloads = append(payloads, bytes.Clone(encoder.Encode(0).Payload))
	}
	return payloads
}

// buildIVF returns a file of VP8 frames that have headers only: a keyframe, then inter frames.
func buildIVF(t testing.TB, timestamps ...time.Duration) []byte {
	t.Helper()
	frames := []Frame{{Payload: []byte("\x30\x00\x00" + vp8StartCode + "\x10\x00\x10\x00\x00")}}
	for _, timestamp := range timestamps {
		frames = append(frames, Frame{Timestamp: timestamp, Payload: []byte("\x31\x00\x00\x00")})
	}
	return writeAllFrames(t, vp8Config, frames)
}

// checkSubsets checks that ffmpeg decodes each subset that a viewer can receive to
// exactly the corresponding pictures of content.
func checkSubsets(t *testing.T, content []byte, config protocol.StreamConfig, frames []Frame) {
	t.Helper()
	pictures := mediatest.DecodePictures(t, content)
	if len(pictures) != len(frames) {
		t.Fatalf("read %d frames, but ffmpeg decodes %d", len(frames), len(pictures))
	}
	for name, keep := range map[string]func(index int) bool{
		"all":        func(int) bool { return true },
		"base layer": func(index int) bool { return frames[index].Kind.IsBase() },
		"late join":  func(index int) bool { return index >= 30 },
		"weak link":  func(index int) bool { return index%30 < 17 && (frames[index].Kind.IsBase() || index%3 == 0) },
	} {
		var subset []Frame
		var expected []string
		for index, frame := range frames {
			if keep(index) {
				subset, expected = append(subset, frame), append(expected, pictures[index])
			}
		}
		output := writeAllFrames(t, config, subset)
		if actual := mediatest.DecodePictures(t, output); !slices.Equal(actual, expected) {
			t.Errorf("%s: %d decoded pictures differ from the source's %d", name, len(actual), len(expected))
		}
		if name == "weak link" {
			continue // A constant-rate output fills real gaps in time with duplicates.
		}
		raw := mediatest.RunFFmpeg(t, output, "-i - -s 2x2 -pix_fmt gray -f rawvideo -")
		if len(raw)/4 != len(expected) {
			t.Errorf("%s: constant-rate output has %d pictures, expected %d", name, len(raw)/4, len(expected))
		}
	}
}

func TestRealEncoders(t *testing.T) {
	for name, test := range map[string]struct {
		options, codecPrefix string
		t1Count              int
	}{
		"two-layer VP8":         {mediatest.TwoLayerVP8, "vp8", 45},
		"no error resilience":   {strings.Replace(mediatest.TwoLayerVP8, "-error-resilient default", "", 1), "vp8", 0},
		"no layering mode":      {strings.Replace(mediatest.TwoLayerVP8, ":ts_layering_mode=2", "", 1), "vp8", 0},
		"single-layer VP8":      {"-c:v libvpx -cpu-used 5 -g 30 -f ivf", "vp8", 0},
		"H.264 Baseline":        {x264Options + "-profile:v baseline", "avc1.42c0", 0},
		"slices and delimiters": {x264Options + "-x264-params slices=4:aud=1:cqm=jvt -vf setsar=7/5", "avc1.6400", 0},
		"H.264 4:4:4":           {x264Options + "-pix_fmt yuv444p -colorspace bt709", "avc1.f400", 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			content := mediatest.EncodePattern(t, 90, test.options)
			config, frames, err := readAllFrames(iotest.OneByteReader(bytes.NewReader(content)))
			if err != nil || len(frames) != 90 || !strings.HasPrefix(config.Codec, test.codecPrefix) || config.Width != 320 || config.Height != 180 {
				t.Fatalf("read %d frames with config %+v, error %v", len(frames), config, err)
			}
			var counts [3]int
			for _, frame := range frames {
				counts[frame.Kind]++
			}
			if counts != [3]int{3, 87 - test.t1Count, test.t1Count} || frames[60].Timestamp != 2*time.Second {
				t.Errorf("counts by kind are %v, and frame 61 has timestamp %v", counts, frames[60].Timestamp)
			}
			checkSubsets(t, content, config, frames)
		})
	}
}

func TestH264FrameRate(t *testing.T) {
	content := mediatest.EncodePattern(t, 2, x264Options+"-r 25")
	for frameRate, interval := range map[float64]time.Duration{0: 40 * time.Millisecond, 50: 20 * time.Millisecond} {
		reader, err := NewReader(bytes.NewReader(content), frameRate)
		if err != nil {
			t.Fatal(err)
		}
		for _, expected := range []time.Duration{0, interval} {
			if frame, err := reader.ReadFrame(); err != nil || frame.Timestamp != expected {
				t.Errorf("frameRate %v: timestamp %v, error %v, expected %v", frameRate, frame.Timestamp, err, expected)
			}
		}
	}
}

func TestKeyframesRegainParameterSets(t *testing.T) {
	payloads := encodeSynthetic(t, 90)
	parameterSets, _, _ := bytes.Cut(payloads[0], []byte(nal.StartCode+"\x06"))
	content := slices.Concat(parameterSets, bytes.ReplaceAll(slices.Concat(payloads...), parameterSets, nil))
	config, frames, err := readAllFrames(bytes.NewReader(content))
	if err != nil {
		t.Fatal(err)
	}
	for index, frame := range frames {
		if tag, _ := synthetic.ParseTag(payloads[index]); frame.Kind != tag.Kind || !bytes.Equal(frame.Payload, payloads[index]) {
			t.Errorf("frame %d of kind %v differs from the encoder's %v", index, frame.Kind, tag.Kind)
		}
	}
	checkSubsets(t, content, config, frames)
}

func TestFrameWithNewParameterSetIsNotDroppable(t *testing.T) {
	payloads := encodeSynthetic(t, 4)
	pps := []byte(nal.StartCode + "\x68\x53\x8f\x20") // ID 1
	_, frames, err := readAllFrames(bytes.NewReader(slices.Concat(payloads[0], pps, payloads[1], payloads[2], pps, payloads[3])))
	if err != nil || len(frames) != 4 || frames[1].Kind != protocol.T0 || frames[3].Kind != protocol.T1 {
		t.Errorf("expected T0 for a new PPS and T1 for a repeated one; error %v", err)
	}
}

func TestFrameNeedsMinimalLookahead(t *testing.T) {
	payloads := encodeSynthetic(t, 3)
	for _, content := range [][]byte{buildIVF(t, time.Second), slices.Concat(payloads[0], payloads[1], payloads[2][:6])} {
		_, frames, err := readAllFrames(io.MultiReader(bytes.NewReader(content), iotest.ErrReader(os.ErrDeadlineExceeded)))
		if len(frames) != 2 || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("read %d frames before error %v, expected 2", len(frames), err)
		}
	}
}

func TestInvalidInput(t *testing.T) {
	ivf, h264 := buildIVF(t, time.Second), encodeSynthetic(t, 2)
	parameterSets, _, _ := bytes.Cut(h264[0], []byte(nal.StartCode+"\x06"))
	for _, test := range []struct {
		content    []byte
		frameCount int
		message    string
	}{
		{nil, 0, "empty"},
		{[]byte("text"), 0, "unknown format"},
		{ivf[:20], 0, "truncated within the IVF file header"},
		{ivf[:32], 0, "no frames"},
		{ivf[:len(ivf)-4], 1, "frame 2: input is truncated within a frame of 4 bytes"},
		{ivf[:len(ivf)-5], 1, "truncated within an IVF frame header"},
		{slices.Concat(ivf, bytes.Repeat([]byte{0xff}, 12)), 2, "exceeds the limit"},
		{slices.Concat(ivf, make([]byte, 12)), 2, "shorter than its header"},
		{slices.Concat(ivf[:32], ivf[len(ivf)-16:]), 0, "not a keyframe"},
		{bytes.Replace(ivf, []byte(vp8FourCC), []byte("VP90"), 1), 0, `codec is "VP90"`},
		{buildIVF(t, time.Second, time.Second), 2, "does not exceed"},
		{h264[1], 0, "precedes its SPS"},
		{slices.Concat(parameterSets, h264[1]), 0, "not a keyframe"},
		{h264[0][:10], 0, "SPS is truncated"},
		{slices.Concat(h264[0], h264[1][:30]), 1, "has no slice"},
		{slices.Concat(h264[0], h264[1], bytes.Repeat([]byte{7}, 3<<20)), 1, "exceeds the limit"},
	} {
		_, frames, err := readAllFrames(bytes.NewReader(test.content))
		if len(frames) != test.frameCount || err == nil || !strings.Contains(err.Error(), test.message) {
			t.Errorf("read %d frames with error %v, expected %d with %q", len(frames), err, test.frameCount, test.message)
		}
	}
}

func TestUnsupportedInput(t *testing.T) {
	for message, options := range map[string]string{
		"B-frames":         "-c:v libx264 -f h264",
		"interlaced":       x264Options + "-flags +ildct",
		"MP4":              "-c:v libx264 -movflags empty_moov -f mp4",
		"WebM":             "-c:v libvpx -f webm",
		"transport stream": "-c:v libx264 -f mpegts",
	} {
		_, _, err := readAllFrames(bytes.NewReader(mediatest.EncodePattern(t, 10, options)))
		if !errors.Is(err, ErrUnsupported) || !strings.Contains(err.Error(), message) {
			t.Errorf("error is %v, expected %q", err, message)
		}
	}
}

func TestOutputFileHoldsOneCodec(t *testing.T) {
	output := OutputFile{Path: filepath.Join(t.TempDir(), "output.ivf")}
	frame := &protocol.Frame{Payload: []byte("abc")}
	for _, codec := range []string{"hvc1", "vp8", "avc1.42c01f"} {
		if err := output.WriteFrame(protocol.StreamConfig{Codec: codec}, frame); (err == nil) != (codec == "vp8") {
			t.Errorf("codec %s: error %v", codec, err)
		}
	}
	closeErr := output.Close()
	if content, err := os.ReadFile(output.Path); closeErr != nil || len(content) != 32+12+3 {
		t.Errorf("file has %d bytes, errors %v and %v", len(content), closeErr, err)
	}
}

func FuzzReader(f *testing.F) {
	f.Add(buildIVF(f, time.Second, 2*time.Second))
	var h264 []byte
	for unit := range bytes.SplitSeq(slices.Concat(encodeSynthetic(f, 3)...)[len(nal.StartCode):], []byte(nal.StartCode)) {
		h264 = slices.Concat(h264, []byte(nal.StartCode), unit[:min(len(unit), 32)])
	}
	f.Add(h264)
	f.Fuzz(func(t *testing.T, content []byte) {
		_, frames, _ := readAllFrames(bytes.NewReader(content))
		_, streamed, _ := readAllFrames(iotest.OneByteReader(bytes.NewReader(content)))
		if !slices.EqualFunc(frames, streamed, func(a, b Frame) bool { return bytes.Equal(a.Payload, b.Payload) }) {
			t.Fatal("frames depend on the size of reads")
		}
		for index, frame := range frames {
			if len(frame.Payload) == 0 || index == 0 && frame.Kind != protocol.Keyframe || index > 0 && frame.Timestamp <= frames[index-1].Timestamp {
				t.Fatalf("frame %d is invalid: %+v", index, frame)
			}
		}
	})
}

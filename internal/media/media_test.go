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
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

const (
	x264Options = "-c:v libx264 -bf 0 -g 30 -f h264 "
	av1Options  = "-c:v libaom-av1 -usage realtime -cpu-used 8 -lag-in-frames 0 -g 30 "
)

var twoLayerVP9 = strings.Replace(mediatest.TwoLayerVP8, "libvpx", "libvpx-vp9", 1)

var vp8Config = protocol.StreamConfig{Codec: "vp8", Width: 16, Height: 16}

// readAllFrames returns the frames and warnings before the first error. It omits the audio, and
// the warning of an unproven end, which intact input gets too.
func readAllFrames(input io.Reader) (frames []Frame, warnings string, err error) {
	frames, warnings, err = readWithOptions(input, ReadOptions{OmitsAudio: true})
	return frames, strings.Replace(warnings, unprovenEndWarning+"\n", "", 1), err
}

func readWithOptions(input io.Reader, options ReadOptions) (frames []Frame, warnings string, err error) {
	options.OnWarning = func(message string) { warnings += message + "\n" }
	options.OnFrame = func(frame Frame) error {
		frames = append(frames, frame)
		return nil
	}
	err = ReadFrames(input, options)
	return frames, warnings, err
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
	frames := []Frame{{Payload: []byte("\x30\x00\x00\x9d\x01\x2a\x10\x00\x10\x00\x00")}}
	for _, timestamp := range timestamps {
		frames = append(frames, Frame{Timestamp: timestamp, Payload: []byte("\x31\x00\x00\x00")})
	}
	return writeAllFrames(t, vp8Config, frames)
}

// checkSubsets checks that ffmpeg decodes each subset that a viewer can receive to
// exactly the corresponding pictures.
func checkSubsets(t *testing.T, pictures []string, frames []Frame) {
	t.Helper()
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
		output := writeAllFrames(t, frames[0].Config, subset)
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
	testenv.RequireLongTests(t)
	for name, test := range map[string]struct {
		options, codecPrefix string
		t1Count              int
	}{
		"two-layer VP8":          {mediatest.TwoLayerVP8, "vp8", 45},
		"no error resilience":    {strings.Replace(mediatest.TwoLayerVP8, "-error-resilient default", "", 1), "vp8", 0},
		"no layering mode":       {strings.Replace(mediatest.TwoLayerVP8, ":ts_layering_mode=2", "", 1), "vp8", 0},
		"single-layer VP8":       {"-c:v libvpx -cpu-used 5 -g 30 -f ivf", "vp8", 0},
		"two-layer VP9":          {twoLayerVP9, "vp09.00.11.08", 45},
		"VP9 without resilience": {strings.Replace(twoLayerVP9, "-error-resilient default", "", 1), "vp09", 0},
		"real-time AV1":          {av1Options + "-f ivf", "av01.0.00M.08", 0},
		"interlaced H.264":       {x264Options + "-flags +ildct", "avc1.6400", 0},
		"H.264 Baseline":         {x264Options + "-profile:v baseline", "avc1.42c0", 0},
		"slices and delimiters":  {x264Options + "-x264-params slices=4:aud=1:cqm=jvt -vf setsar=7/5", "avc1.6400", 0},
		"H.264 4:4:4":            {x264Options + "-pix_fmt yuv444p -colorspace bt709", "avc1.f400", 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			content := mediatest.EncodePattern(t, 90, test.options)
			frames, _, err := readAllFrames(iotest.OneByteReader(bytes.NewReader(content)))
			if err != nil || len(frames) != 90 {
				t.Fatalf("read %d frames, error %v", len(frames), err)
			}
			if config := frames[0].Config; !strings.HasPrefix(config.Codec, test.codecPrefix) || config.Width != 320 || config.Height != 180 {
				t.Errorf("config is %+v", config)
			}
			var counts [3]int
			for _, frame := range frames {
				counts[frame.Kind]++
			}
			if counts != [3]int{3, 87 - test.t1Count, test.t1Count} || frames[60].Timestamp != 2*time.Second {
				t.Errorf("counts by kind are %v, and frame 61 has timestamp %v", counts, frames[60].Timestamp)
			}
			checkSubsets(t, mediatest.DecodePictures(t, content), frames)
		})
	}
}

func TestH264FrameRate(t *testing.T) {
	content := mediatest.EncodePattern(t, 2, x264Options+"-r 25")
	for frameRate, interval := range map[float64]time.Duration{0: 40 * time.Millisecond, 50: 20 * time.Millisecond} {
		var timestamps []time.Duration
		frames, _, err := readWithOptions(bytes.NewReader(content), ReadOptions{FrameRate: frameRate})
		for _, frame := range frames {
			timestamps = append(timestamps, frame.Timestamp)
		}
		if err != nil || !slices.Equal(timestamps, []time.Duration{0, interval}) {
			t.Errorf("frameRate %v: timestamps %v, error %v, expected an interval of %v", frameRate, timestamps, err, interval)
		}
	}
}

func TestHierarchicalAV1HasDroppableFrames(t *testing.T) {
	content := mediatest.EncodePattern(t, 60, "-s 96x64 -c:v libaom-av1 -cpu-used 8 -g 30 -f ivf")
	frames, _, err := readAllFrames(bytes.NewReader(content))
	testenv.RequireNoError(t, err)
	var base []Frame
	var expected []string
	for index, picture := range mediatest.DecodePictures(t, content) {
		if frames[index].Kind.IsBase() {
			base, expected = append(base, frames[index]), append(expected, picture)
		}
	}
	if actual := mediatest.DecodePictures(t, writeAllFrames(t, frames[0].Config, base)); len(base) > 45 || !slices.Equal(actual, expected) {
		t.Errorf("%d of 60 frames are base frames, and decode to %v, expected %v", len(base), actual, expected)
	}
}

func TestKeyframesRegainParameterSets(t *testing.T) {
	payloads := encodeSynthetic(t, 90)
	parameterSets, _, _ := bytes.Cut(payloads[0], []byte(nal.StartCode+"\x06"))
	content := slices.Concat(parameterSets, bytes.ReplaceAll(slices.Concat(payloads...), parameterSets, nil))
	frames, _, err := readAllFrames(bytes.NewReader(content))
	if err != nil {
		t.Fatal(err)
	}
	for index, frame := range frames {
		if tag, _ := synthetic.ParseTag(payloads[index]); frame.Kind != tag.Kind || !bytes.Equal(frame.Payload, payloads[index]) {
			t.Errorf("frame %d of kind %v differs from the encoder's %v", index, frame.Kind, tag.Kind)
		}
	}
	checkSubsets(t, mediatest.DecodePictures(t, content), frames)
}

func TestFrameWithNewParameterSetIsNotDroppable(t *testing.T) {
	payloads := encodeSynthetic(t, 4)
	pps := []byte(nal.StartCode + "\x68\x53\x8f\x20") // ID 1
	frames, _, err := readAllFrames(bytes.NewReader(slices.Concat(payloads[0], pps, payloads[1], payloads[2], pps, payloads[3])))
	if err != nil || len(frames) != 4 || frames[1].Kind != protocol.T0 || frames[3].Kind != protocol.T1 {
		t.Errorf("expected T0 for a new PPS and T1 for a repeated one; error %v", err)
	}
}

func TestFrameNeedsMinimalLookahead(t *testing.T) {
	payloads := encodeSynthetic(t, 3)
	for _, content := range [][]byte{buildIVF(t, time.Second), slices.Concat(payloads[0], payloads[1], payloads[2][:6])} {
		frames, _, err := readAllFrames(io.MultiReader(bytes.NewReader(content), iotest.ErrReader(os.ErrDeadlineExceeded)))
		if len(frames) != 2 || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("read %d frames before error %v, expected 2", len(frames), err)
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

package media

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// writeMP4Files returns the paths of the file that a command writes, and of those that a relay's responses give.
func writeMP4Files(t *testing.T, frames []Frame) []string {
	directory, config := t.TempDir(), frames[0].Config
	output := OutputFile{Path: filepath.Join(directory, "last.MP4")}
	movie := testenv.Must(isobmff.NewMovie(config, frames[0].Payload))(t)
	dataOffset := movie.GetHeaderSize() + uint64(isobmff.GetFragmentHeaderSize(0, len(frames)))
	var samples []isobmff.Sample
	var data []byte
	for _, frame := range frames {
		stored := protocol.Frame{FrameHeader: protocol.FrameHeader{Kind: frame.Kind, Timestamp: frame.Timestamp}, Payload: frame.Payload}
		samples = append(samples, isobmff.DescribeSample(codec.FindName(config.Codec), &stored))
		movie.AddSample(samples[len(samples)-1], dataOffset+uint64(len(data)))
		data = isobmff.AppendSampleData(data, codec.FindName(config.Codec), frame.Payload)
		stored.Timestamp += time.Hour
		testenv.RequireNoError(t, output.WriteFrame(config, &stored))
	}
	testenv.RequireNoError(t, output.Close())
	end := frames[len(frames)-1].Timestamp + isobmff.DefaultFrameDuration
	fragment := append(testenv.Must(isobmff.EncodeFragmentHeader(1, samples, end))(t), data...)
	growingHeader, _, err := movie.EncodeFraming(false)
	testenv.RequireNoError(t, err)
	wholeHeader, trailer, err := movie.EncodeFraming(true)
	testenv.RequireNoError(t, err)
	paths := []string{output.Path}
	for name, content := range map[string][]byte{
		"segments.mp4": slices.Concat(testenv.Must(isobmff.EncodeInitialization(config, frames[0].Payload))(t), fragment),
		"growing.mp4":  slices.Concat(growingHeader, fragment),
		"resumed.mp4":  slices.Concat(growingHeader, fragment, trailer),
		"whole.mp4":    slices.Concat(wholeHeader, fragment, trailer),
	} {
		paths = append(paths, filepath.Join(directory, name))
		testenv.RequireNoError(t, os.WriteFile(paths[len(paths)-1], content, 0o600))
	}
	return paths
}

func TestMP4HasTheSourcePicturesAndTiming(t *testing.T) {
	testenv.RequireLongTests(t)
	for name, options := range map[string]string{"H.264": x264Options + "-slices 3", "VP9": twoLayerVP9, "AV1": av1Options + "-f ivf"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const frameCount, pause = 45, 5 * time.Second
			source := mediatest.EncodePattern(t, frameCount, options)
			frames, _, err := readAllFrames(bytes.NewReader(source))
			testenv.RequireNoError(t, err)
			for index := range frames {
				frames[index].Timestamp = frames[index].Timestamp.Truncate(time.Microsecond) + time.Duration(index/30)*pause
			}
			expected, expectedDuration := mediatest.DecodePictures(t, source), frameCount*time.Second/30+pause
			for _, path := range writeMP4Files(t, frames) {
				if actual := mediatest.DecodeInput(t, "-i "+path); len(actual) != frameCount || !slices.Equal(actual, expected) {
					t.Errorf("the %d pictures of %s differ from the source's", len(actual), path)
				}
				if duration := mediatest.ProbeDuration(t, "-i "+path); (duration - expectedDuration).Abs() > time.Millisecond {
					t.Errorf("%s lasts %v; expected %v", path, duration, expectedDuration)
				}
				if actual := mediatest.DecodeInput(t, "-ss 6.19 -i "+path); !slices.Equal(actual, expected[36:]) {
					t.Errorf("a seek in %s gives %d pictures; expected the last 9", path, len(actual))
				}
			}
		})
	}
}

func TestUnsuitableContainerIsRefusedBeforeTheFileChanges(t *testing.T) {
	for _, test := range []struct{ name, codec, expected string }{
		{"a.mp4", "vp8", "VP8 cannot be written as .mp4; use .ivf"},
		{"a.ivf", "avc1.42c01f", "use .mp4 or .h264"},
		{"a.webm", "vp09.00.10.08", "use .mp4 or .ivf"},
		{"a.mp4", "avc1.42c01f", "has no SPS"},
	} {
		output := OutputFile{Path: filepath.Join(t.TempDir(), test.name)}
		testenv.RequireNoError(t, os.WriteFile(output.Path, []byte("earlier"), 0o600))
		testenv.RequireErrorContains(t, output.WriteFrame(protocol.StreamConfig{Codec: test.codec}, &protocol.Frame{Payload: []byte{1}}), test.expected)
		testenv.RequireNoError(t, output.Close())
		if content := testenv.Must(os.ReadFile(output.Path))(t); string(content) != "earlier" {
			t.Errorf("%s with %s now holds %q", test.name, test.codec, content)
		}
	}
}

// Relays package payloads that no server has validated.
func FuzzPackageKeyframe(f *testing.F) {
	f.Add(encodeSynthetic(f, 1)[0][:80])
	f.Add([]byte("\x82\x49\x83\x42\x00\x13\xf0\x0b\x36"))
	f.Add([]byte("\x12\x00\x0a\x0b\x00\x00\x00\x04\x3c\xfe\xcc\xda\xf9\x00\x40"))
	f.Fuzz(func(t *testing.T, payload []byte) {
		for _, codecString := range []string{"avc1.42c01f", "vp8", "vp09.00.10.08", "av01.0.00M.08"} {
			_, _ = isobmff.EncodeInitialization(protocol.StreamConfig{Codec: codecString, Width: 16, Height: 16}, payload)
			if size := len(isobmff.AppendSampleData(nil, codec.FindName(codecString), payload)); size > 2*len(payload) {
				t.Errorf("%d bytes of %s became %d", len(payload), codecString, size)
			}
		}
	})
}

func TestMP4RefusesASecondColorSpace(t *testing.T) {
	for _, options := range []string{twoLayerVP9, x264Options + "-f h264", "-c:v libaom-av1 -usage realtime -f ivf"} {
		frames, _ := requireFrames(t, mediatest.EncodePattern(t, 1, options))
		output, config := OutputFile{Path: filepath.Join(t.TempDir(), "output.mp4")}, frames[0].Config
		keyframe := protocol.Frame{Payload: frames[0].Payload}
		testenv.RequireNoError(t, output.WriteFrame(config, &keyframe))
		config.ColorSpace.FullRange, keyframe.Timestamp = !config.ColorSpace.FullRange, time.Second
		testenv.RequireErrorContains(t, output.WriteFrame(config, &keyframe), "color space")
		testenv.RequireNoError(t, output.Close())
	}
}

func TestMP4AcceptsAnotherNameOfItsColorSpace(t *testing.T) {
	first := protocol.StreamConfig{ColorSpace: protocol.ColorSpace{Matrix: "bt470bg", Transfer: "bt709"}}
	second := protocol.StreamConfig{ColorSpace: protocol.ColorSpace{Matrix: "smpte170m", Transfer: "smpte170m"}}
	testenv.RequireNoError(t, CheckSameDisplay(first, second))
	testenv.RequireNoError(t, CheckSameDisplay(protocol.StreamConfig{}, second))
	testenv.RequireNoError(t, CheckSameDisplay(first, protocol.StreamConfig{}))
	testenv.RequireErrorContains(t, CheckSameDisplay(first, protocol.StreamConfig{Codec: "vp09.00.10.08"}), "color space")
	second.ColorSpace.Matrix = "bt709"
	testenv.RequireErrorContains(t, CheckSameDisplay(first, second), "color space")
}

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

// epochFrames is one epoch of a recording.
type epochFrames struct {
	config protocol.StreamConfig
	frames []protocol.Frame
}

// writeMP4Files returns the paths of every kind of MP4 file for frames.
func writeMP4Files(t *testing.T, frames []Frame) []string {
	epoch := epochFrames{config: frames[0].Config}
	for _, frame := range frames {
		header := protocol.FrameHeader{Kind: frame.Kind, Timestamp: frame.Timestamp}
		epoch.frames = append(epoch.frames, protocol.Frame{FrameHeader: header, Payload: frame.Payload})
	}
	return append(writeMovieFiles(t, epoch), writeSegmentFile(t, epoch))
}

// writeOutputFile returns the path of the file that a command writes.
func writeOutputFile(t *testing.T, epochs ...epochFrames) string {
	output := OutputFile{Path: filepath.Join(t.TempDir(), "command.MP4")}
	for index, epoch := range epochs {
		epoch.config.Epoch = uint32(index + 1)
		for _, frame := range epoch.frames {
			frame.Epoch, frame.Timestamp = epoch.config.Epoch, frame.Timestamp+time.Hour
			testenv.RequireNoError(t, output.appendFrame(epoch.config, &frame))
		}
	}
	testenv.RequireNoError(t, output.Close())
	return output.Path
}

// writeMovieFiles returns the paths of the file that a command writes, and of a relay's whole, growing and resumed files.
func writeMovieFiles(t *testing.T, epochs ...epochFrames) []string {
	name := codec.FindName(epochs[0].config.Codec)
	movie := testenv.Must(isobmff.NewMovie(epochs[0].config, &epochs[0].frames[0], isobmff.LayoutFragments))(t)
	var body []byte
	for _, epoch := range epochs {
		testenv.RequireNoError(t, movie.StartEpoch(epoch.config))
		for index, frame := range epoch.frames {
			sample := isobmff.DescribeSample(name, &frame)
			if movie.NeedsFormat(&sample) {
				movie.AddFormat(epoch.config, &frame)
			}
			if slot := testenv.Must(movie.AddSample(&sample))(t); !slot.IsOmitted {
				prefix := testenv.Must(movie.Framing.EncodePrefix(&slot, uint32(index+1), isobmff.DefaultFrameDuration))(t)
				body = isobmff.AppendSampleData(append(body, prefix...), name, &frame)
			}
		}
	}
	growingHeader, _, err := movie.EncodeFraming(false)
	testenv.RequireNoError(t, err)
	wholeHeader, trailer, err := movie.EncodeFraming(true)
	testenv.RequireNoError(t, err)
	return []string{
		writeOutputFile(t, epochs...), writeTestFile(t, "whole.mp4", wholeHeader, body, trailer),
		writeTestFile(t, "growing.mp4", growingHeader, body), writeTestFile(t, "resumed.mp4", growingHeader, body, trailer),
	}
}

// writeSegmentFile returns the path of an initialization segment that is followed by one segment.
func writeSegmentFile(t *testing.T, epoch epochFrames) string {
	name := codec.FindName(epoch.config.Codec)
	segment := isobmff.Segment{FirstSequence: 1, Audio: testenv.Must(isobmff.NewAudioFormat(epoch.config))(t)}
	for _, frame := range epoch.frames {
		segment.Samples = append(segment.Samples, isobmff.DescribeSample(name, &frame))
		segment.End = frame.Timestamp + isobmff.DefaultFrameDuration
	}
	layout := testenv.Must(segment.LayOut())(t)
	content := layout.NewBuffer()
	for index, offset := range layout.DataOffsets {
		isobmff.AppendSampleData(content[:offset], name, &epoch.frames[index])
	}
	initialization, err := isobmff.EncodeInitialization(epoch.config, epoch.frames[0].Payload, segment.Samples, segment.Audio)
	testenv.RequireNoError(t, err)
	return writeTestFile(t, "segments.mp4", initialization, content[:layout.Size])
}

func writeTestFile(t *testing.T, name string, parts ...[]byte) string {
	path := filepath.Join(t.TempDir(), name)
	testenv.RequireNoError(t, os.WriteFile(path, slices.Concat(parts...), 0o600))
	return path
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
		{"a.mp4", "vp8", "VP8 cannot be written as .mp4; use .webm or .ivf"},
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
			config := protocol.StreamConfig{Codec: codecString, Width: 16, Height: 16}
			_, _ = isobmff.EncodeInitialization(config, payload, nil, nil)
			_, _ = isobmff.DescribeFormat(config, payload, 30)
			if size := len(isobmff.AppendSampleData(nil, codec.FindName(codecString), &protocol.Frame{Payload: payload})); size > 2*len(payload) {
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

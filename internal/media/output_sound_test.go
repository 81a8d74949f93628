package media

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/at-wat/ebml-go"
	"github.com/at-wat/ebml-go/webm"

	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// placeClip returns clip as an epoch from start on.
func placeClip(clip *mediatest.Clip, start time.Duration) epochFrames {
	epoch := epochFrames{clip.Config, slices.Clone(clip.Frames)}
	for index := range epoch.frames {
		epoch.frames[index].Timestamp += start
	}
	return epoch
}

func TestMP4KeepsSoundAndBFramesInSyncAcrossGapsAndEpochs(t *testing.T) {
	testenv.RequireLongTests(t)
	surround := mediatest.AAC
	surround.Options, surround.Config.ChannelCount = "-c:a aac -af pan=5.1|FL=c0|FR=c0|FC=c0", 6
	for name, test := range map[string]struct {
		videoOptions string
		sound        mediatest.Sound
	}{"Opus": {"-bf 0", mediatest.Opus}, "AAC with B-frames": {"-bf 3", mediatest.AAC}, "AAC 5.1": {"-bf 0", surround}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			clip := mediatest.EncodeClip(t, 3, test.videoOptions+" -g 30", test.sound)
			silent := mediatest.EncodeClip(t, 3, test.videoOptions+" -g 30", mediatest.Sound{})
			withHole := placeClip(clip, 0)
			withHole.frames = slices.DeleteFunc(withHole.frames, func(frame protocol.Frame) bool {
				return frame.Kind == protocol.Audio && frame.Timestamp/time.Second == 1
			})
			mediatest.RequireSync(t, "-i "+writeSegmentFile(t, withHole), 2)
			later := []epochFrames{placeClip(silent, 4300*time.Millisecond), placeClip(clip, 19_777*time.Millisecond)}
			for _, path := range writeMovieFiles(t, append([]epochFrames{withHole}, later...)...) {
				mediatest.RequireSync(t, "-i "+path, 5)
				if actual := mediatest.DecodeInput(t, "-i "+path+" -an"); !slices.Equal(actual, slices.Repeat(clip.Pictures, 3)) {
					t.Errorf("the %d pictures of %s differ from the source's", len(actual), path)
				}
			}
			// Only an index can declare a track that the first epoch lacks.
			paths := writeMovieFiles(t, append([]epochFrames{placeClip(silent, 0), placeClip(clip, 3200*time.Millisecond)},
				placeClip(silent, 7*time.Second), placeClip(clip, 11*time.Second))...)
			mediatest.RequireSync(t, "-i "+paths[0], 6)
			mediatest.RequireSync(t, "-i "+paths[1], 6)
			if actual := mediatest.DecodeInput(t, "-i "+paths[3]); !slices.Equal(actual, slices.Repeat(clip.Pictures, 4)) {
				t.Errorf("the %d pictures of the resumed file differ from the source's", len(actual))
			}
		})
	}
}

// Each packet lasts 128 ms, so silence can fill neither the start of the track nor the pause exactly.
func TestMP4KeepsSyncWithAACAt8kHz(t *testing.T) {
	testenv.RequireLongTests(t)
	sound := mediatest.AAC
	sound.Config.SampleRate = 8000
	for videoOptions, secondStart := range map[string]time.Duration{"-bf 0": 2620 * time.Millisecond, "-bf 3": 2565 * time.Millisecond} {
		t.Run(videoOptions, func(t *testing.T) {
			t.Parallel()
			clip := mediatest.EncodeClip(t, 2, videoOptions, sound)
			for _, path := range writeMovieFiles(t, placeClip(clip, 0), placeClip(clip, secondStart)) {
				mediatest.RequireSync(t, "-i "+path, 4)
				if actual := mediatest.DecodeInput(t, "-i "+path+" -an"); !slices.Equal(actual, slices.Repeat(clip.Pictures, 2)) {
					t.Errorf("the %d pictures of %s differ from the source's", len(actual), path)
				}
			}
		})
	}
}

func TestSegmentKeepsSyncAfterAHoleInAACAt8kHz(t *testing.T) {
	sound := mediatest.AAC
	sound.Config.SampleRate = 8000
	clip := mediatest.EncodeClip(t, 2, "-bf 0", sound)
	epoch := placeClip(clip, 0)
	epoch.frames = append(epoch.frames, placeClip(clip, 2620*time.Millisecond).frames...)
	mediatest.RequireSync(t, "-i "+writeSegmentFile(t, epoch), 4)
}

// The first and last seconds have pictures. The sound's clock is off by 100 ppm, which is 360 ms in the hour.
func TestMP4KeepsSyncForAnHourOfADriftingAudioClock(t *testing.T) {
	testenv.RequireLongTests(t)
	sound := mediatest.Opus
	sound.Options += " -b:a 12k -application lowdelay"
	clip := mediatest.EncodeClip(t, 1, "-bf 0", sound)
	for _, drift := range []time.Duration{-100 * time.Microsecond, 100 * time.Microsecond} {
		t.Run(drift.String(), func(t *testing.T) {
			t.Parallel()
			epoch := epochFrames{config: clip.Config}
			for second := range 3601 {
				for _, frame := range placeClip(clip, time.Duration(second)*(time.Second+drift)).frames {
					if frame.Kind == protocol.Audio && second%600 != 0 {
						frame.Payload = []byte{0xf8, 0xff, 0xfe}
					}
					if frame.Kind == protocol.Audio || second%600 == 0 {
						epoch.frames = append(epoch.frames, frame)
					}
				}
			}
			mediatest.RequireSync(t, "-i "+writeOutputFile(t, epoch), 7)
		})
	}
}

func TestMP4ShortensBothTracksAtAPauseThatNoSampleCanCover(t *testing.T) {
	testenv.RequireLongTests(t)
	clip := mediatest.EncodeClip(t, 1, "-bf 0", mediatest.AAC)
	mediatest.RequireSync(t, "-i "+writeOutputFile(t, placeClip(clip, 0), placeClip(clip, 1000*time.Hour)), 2)
}

func TestOutputKeepsAudioThatOvertookTheFirstPicture(t *testing.T) {
	epoch := placeClip(mediatest.EncodeClip(t, 1, "-bf 0", mediatest.Opus), 0)
	slices.SortStableFunc(epoch.frames, func(a, b protocol.Frame) int { return int(b.Kind/protocol.Audio) - int(a.Kind/protocol.Audio) })
	mediatest.RequireSync(t, "-i "+writeOutputFile(t, epoch), 1)
}

func TestMP4RefusesASecondAudioFormatAndKeepsTheFirstPart(t *testing.T) {
	first, second := mediatest.EncodeClip(t, 1, "-bf 0", mediatest.Opus), mediatest.EncodeClip(t, 1, "-bf 0", mediatest.AAC)
	output := OutputFile{Path: filepath.Join(t.TempDir(), "output.mp4")}
	for _, frame := range first.Frames {
		testenv.RequireNoError(t, output.WriteFrame(first.Config, &frame))
	}
	second.Config.Epoch = 2
	testenv.RequireErrorContains(t, output.WriteFrame(second.Config, &second.Frames[0]), "epoch 2 changes the audio codec")
	testenv.RequireNoError(t, output.Close())
	mediatest.RequireSync(t, "-i "+output.Path, 1)
}

func TestOutputSaysWhatItsFormatCannotHold(t *testing.T) {
	for expected, config := range map[string]protocol.StreamConfig{
		"": {Codec: "vp8", ColorSpace: protocol.ColorSpace{Matrix: "smpte170m"}},
		"in_color_matrix=bt709:in_range=pc:out_color_matrix=bt601": {Codec: "vp8", ColorSpace: protocol.ColorSpace{Matrix: "bt709", FullRange: true}},
		"in_color_matrix=bt601:in_range=pc":                        {Codec: "vp8", ColorSpace: protocol.ColorSpace{FullRange: true}},
		"no sound, because .h264 cannot hold any; use .mp4":        {Codec: "avc1.42c01f", Audio: mediatest.Opus.Config},
		"no sound, because no file of VP8 can hold AAC":            {Codec: "vp8", Audio: mediatest.AAC.Config},
		"no sound, because .ivf cannot hold any; use .webm":        {Codec: "vp8", Audio: mediatest.Opus.Config},
	} {
		var warnings []string
		output := OutputFile{Path: filepath.Join(t.TempDir(), "final"), OnWarning: func(warning string) { warnings = append(warnings, warning) }}
		for config.Epoch = 1; config.Epoch <= 2; config.Epoch++ {
			testenv.RequireNoError(t, output.WriteFrame(config, &protocol.Frame{Payload: []byte("picture")}))
			audio := protocol.Frame{FrameHeader: protocol.FrameHeader{Kind: protocol.Audio}, Payload: []byte("packet")}
			testenv.RequireNoError(t, output.WriteFrame(config, &audio))
		}
		testenv.RequireNoError(t, output.Close())
		if len(warnings) != min(len(expected), 1) || !strings.Contains(strings.Join(warnings, ""), expected) {
			t.Errorf("the warnings for %+v are %q; expected %q", config, warnings, expected)
		}
		if content := string(testenv.Must(os.ReadFile(output.Path))(t)); strings.Count(content, "picture") != 2 || strings.Contains(content, "packet") {
			t.Errorf("the file for %+v is %q", config, content)
		}
	}
}

func TestWebMKeepsEveryPictureAndItsSoundAcrossGapsAndEpochs(t *testing.T) {
	clip := mediatest.EncodeVP8Clip(t, 2, mediatest.Opus)
	silent := placeClip(clip, 3*time.Second)
	silent.config.Audio = protocol.AudioConfig{}
	silent.frames = slices.DeleteFunc(silent.frames, func(frame protocol.Frame) bool { return frame.Kind == protocol.Audio })
	output := OutputFile{Path: filepath.Join(t.TempDir(), "output.webm")}
	for _, epoch := range []epochFrames{placeClip(clip, 70*time.Millisecond), silent, placeClip(clip, 45_077*time.Millisecond)} {
		for _, frame := range epoch.frames {
			testenv.RequireNoError(t, output.WriteFrame(epoch.config, &frame))
		}
	}
	surround := clip.Config
	surround.Audio.ChannelCount = 6
	testenv.RequireErrorContains(t, output.WriteFrame(surround, &clip.Frames[0]), "changes its format")
	testenv.RequireNoError(t, output.Close())
	mediatest.RequireSync(t, "-i "+output.Path, 4)
	if actual := mediatest.DecodeInput(t, "-i "+output.Path+" -an"); !slices.Equal(actual, slices.Repeat(clip.Pictures, 3)) {
		t.Errorf("the %d pictures differ from the source's", len(actual))
	}
	content := testenv.Must(os.ReadFile(output.Path))(t)
	mediatest.RequireWebMCues(t, content, 6)
	var file struct{ Segment webm.Segment }
	testenv.RequireNoError(t, ebml.Unmarshal(bytes.NewReader(content), &file))
	if durationMillis := file.Segment.Info.Duration; durationMillis < 47_000 || durationMillis > 47_100 {
		t.Errorf("the file declares %v ms; expected about 47,007", durationMillis)
	}
}

// Relays package descriptions and packets that no server has parsed.
func FuzzPackageAudio(f *testing.F) {
	f.Add("opus", "OpusHead\x01\x03\x00\x00\x80\xbb\x00\x00\x00\x00\x01\x02\x01\x00\x01\x02", []byte{0xfb, 0x3f})
	f.Add("mp4a.40.5", "\x2b\x11\x88\x00", []byte{0x21})
	f.Fuzz(func(t *testing.T, codecString, description string, packet []byte) {
		audio := protocol.AudioConfig{Codec: codecString, SampleRate: 48_000, ChannelCount: 2, Description: protocol.Bytes(description)}
		format, err := isobmff.NewAudioFormat(protocol.StreamConfig{Audio: audio})
		if err != nil {
			return
		}
		frame := protocol.Frame{FrameHeader: protocol.FrameHeader{Kind: protocol.Audio, Timestamp: time.Second}, Payload: packet}
		segment := isobmff.Segment{Samples: []isobmff.Sample{isobmff.DescribeSample("", &frame)}, End: 10 * time.Second, Audio: format}
		if layout := testenv.Must(segment.LayOut())(t); len(layout.NewBuffer()) > 1<<20+len(packet) {
			t.Errorf("10 s of silence have %d bytes", layout.BufferSize)
		}
	})
}

package media

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/at-wat/ebml-go"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/nal"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// remuxWithAudio writes a seekable file whose first track is audio, and returns its content.
func remuxWithAudio(t testing.TB, content []byte, options string) []byte {
	path := filepath.Join(t.TempDir(), "output")
	mediatest.RunFFmpeg(t, content, "-i - -f lavfi -i sine=d=1 -map 1 -map 0 -c:a aac -c:v copy "+options+" "+path)
	return testenv.Must(os.ReadFile(path))(t)
}

func decodeFrames(t *testing.T, frames []Frame) []string {
	return mediatest.DecodePictures(t, writeAllFrames(t, frames[0].Config, frames))
}

func TestContainersKeepPicturesAndTimestamps(t *testing.T) {
	testenv.RequireLongTests(t)
	const pause = ` -vf setpts=PTS+gte(N\,40)*15 -fps_mode vfr ` // of 500 ms
	h264 := mediatest.EncodePattern(t, 60, x264Options+pause+"-f nut")
	vp9, av1 := mediatest.EncodePattern(t, 60, twoLayerVP9+pause), mediatest.EncodePattern(t, 60, av1Options+pause+"-f ivf")
	for _, test := range []struct {
		name    string
		content []byte
		options string
	}{
		{"MP4 with a final index", h264, "-f mp4"},
		{"QuickTime", h264, "-f mov -movflags faststart"},
		{"fragmented MP4", h264, "-f mp4 -movflags frag_keyframe"},
		{"MP4 with implicit offsets", h264, "-f mp4 -movflags frag_keyframe+empty_moov+omit_tfhd_offset"},
		{"MP4 with a fragment per frame", h264, "-f mp4 -movflags frag_every_frame+empty_moov+default_base_moof"},
		{"MPEG-TS with padding and a wrapping clock", h264, "-f mpegts -muxrate 2M -output_ts_offset 95441.8"},
		{"MPEG-TS with two programs", h264, "-f mpegts -program st=0 -program st=1 -omit_video_pes_length 0"},
		{"M2TS", h264, "-f mpegts -mpegts_m2ts_mode 1 -c:a ac3"},
		{"Matroska", h264, "-f matroska"},
		{"FLV", h264, "-f flv"},
		{"VP9 in MP4", vp9, "-f mp4 -movflags faststart"},
		{"VP9 in live WebM", vp9, "-c:a libopus -f webm -live 1"},
		{"AV1 in MP4", av1, "-f mp4 -movflags faststart"},
		{"AV1 in Matroska", av1, "-f matroska"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			content := remuxWithAudio(t, test.content, test.options)
			frames, warnings, err := readWithOptions(bytes.NewReader(content), ReadOptions{OmitsAudio: true})
			if strings.Contains(test.options, "frag_every_frame") { // ffmpeg repeats one timestamp there
				warnings = strings.TrimPrefix(warnings, repeatWarning+"\n")
			} else if strings.Contains(test.options, "mpegts") { // the last packet may be full
				warnings = strings.TrimPrefix(warnings, unprovenEndWarning+"\n")
			}
			if err != nil || warnings != "" || len(frames) != 60 {
				t.Fatalf("read %d frames, warnings %q, error %v", len(frames), warnings, err)
			}
			if duration := frames[46].Timestamp - frames[1].Timestamp; (duration - 2*time.Second).Abs() > time.Millisecond {
				t.Errorf("45 frames and the pause last %v, expected 2s", duration)
			}
			if !slices.Equal(decodeFrames(t, frames[30:]), mediatest.DecodePictures(t, test.content)[30:]) {
				t.Error("the pictures after a join at the second keyframe differ from the source's")
			}
			piped, _, err := readAllFrames(iotest.OneByteReader(bytes.NewReader(content)))
			if test.options == "-f mp4" {
				testenv.RequireErrorContains(t, err, "faststart")
			} else if err != nil || !slices.EqualFunc(frames, piped, areFramesEqual) {
				t.Errorf("a pipe yields %d different frames, error %v", len(piped), err)
			}
		})
	}
}

func areFramesEqual(a, b Frame) bool {
	return a.Kind == b.Kind && a.Timestamp == b.Timestamp && bytes.Equal(a.Payload, b.Payload)
}

func TestMatroskaWithAnnexBFromMediaRecorder(t *testing.T) {
	payload := encodeSynthetic(t, 1)[0]
	content := bytes.NewBufferString("\x1a\x45\xdf\xa3\x80\x18\x53\x80\x67\xff") // a header, and a segment of unknown size
	for _, child := range []element{
		{"Tracks": element{"TrackEntry": element{"TrackNumber": uint64(1), "TrackType": uint64(1), "CodecID": "V_MPEG4/ISO/AVC"}}},
		{"Cluster": element{"SimpleBlock": ebml.Block{TrackNumber: 1, Data: [][]byte{payload}}}},
	} {
		testenv.RequireNoError(t, ebml.Marshal(&child, content))
	}
	if frames, _, err := readAllFrames(content); err != nil || len(frames) != 1 || !bytes.Equal(frames[0].Payload, payload) {
		t.Errorf("read %d frames, error %v; expected the keyframe", len(frames), err)
	}
}

func TestRatesAboveTheLimitsAreRefused(t *testing.T) {
	keyframe := buildIVF(t)[32+12:]
	for _, test := range []struct {
		frameRate, frameSize, frameCount int
		isRefused                        bool
	}{{240, 100, 5000, false}, {300, 100, 1800, true}, {1000, 100, 5000, true}, {30, 200_000, 100, false}, {30, 2_000_000, 25, true}} {
		frames := slices.Repeat([]Frame{{Payload: slices.Concat(keyframe, make([]byte, test.frameSize))}}, test.frameCount)
		for index := range frames {
			frames[index].Timestamp = time.Duration(index) * time.Second / time.Duration(test.frameRate)
		}
		if _, _, err := readAllFrames(bytes.NewReader(writeAllFrames(t, vp8Config, frames))); errors.Is(err, codec.ErrUnsupported) != test.isRefused {
			t.Errorf("%+v: error %v", test, err)
		}
	}
}

func TestRestartedEncoderContinues(t *testing.T) {
	for _, format := range []string{"h264", "mpegts", "flv", "matroska", "ivf -c:v libvpx", "mp4 -movflags empty_moov+default_base_moof"} {
		content := mediatest.EncodePattern(t, 10, x264Options+"-f "+format)
		frames, _, err := readAllFrames(bytes.NewReader(slices.Concat(content, content)))
		if err != nil || len(frames) != 20 || frames[18].Timestamp.Round(10*time.Millisecond) != 600*time.Millisecond {
			t.Errorf("%s: read %d frames, error %v; expected 20 at 30 per second", format, len(frames), err)
		}
	}
}

func TestCutStreamResumesAtKeyframe(t *testing.T) {
	for _, format := range []string{"h264", "mpegts"} {
		content := mediatest.EncodePattern(t, 90, x264Options+"-f "+format)
		whole, _, _ := readAllFrames(bytes.NewReader(content))
		for offset := len(content) / 10; offset < len(content)/2; offset += 1001 {
			packetOffset := offset - offset%188
			cuts := [][]byte{content[offset:]}
			if format == "mpegts" { // Annex B cannot show that a frame is incomplete
				cuts = append(cuts, slices.Concat(content[:packetOffset], content[packetOffset+7*188:]), slices.Concat(content[:offset], content[offset+3000:]))
			}
			for _, cut := range cuts {
				frames, warnings, err := readAllFrames(bytes.NewReader(cut))
				if err != nil || len(frames) < 30 {
					t.Fatalf("%s cut at %d: read %d frames, warnings %q, error %v", format, offset, len(frames), warnings, err)
				}
				requireDecodable(t, frames, whole)
			}
		}
	}
}

// requireDecodable requires that each frame is one of whole, and is a keyframe or follows its predecessor.
func requireDecodable(t *testing.T, frames, whole []Frame) {
	t.Helper()
	previous := -1
	for _, frame := range frames {
		index := slices.IndexFunc(whole, func(other Frame) bool { return bytes.Equal(frame.Payload, other.Payload) })
		if index < 0 || index != previous+1 && frame.Kind != protocol.Keyframe {
			t.Fatalf("source frame %d follows frame %d", index, previous)
		}
		previous = index
	}
}

func TestParameterSetAdviceRequiresAKeyframeWithoutThem(t *testing.T) {
	content := mediatest.EncodePattern(t, 90, x264Options+"-f mpegts")
	whole, _, err := readAllFrames(bytes.NewReader(content))
	testenv.RequireNoError(t, err)
	for offset := 1000; offset < len(content)/2; offset += len(content) / 23 {
		frames, warnings, err := readAllFrames(bytes.NewBuffer(content[offset:]))
		if err != nil || len(frames) != 30 && len(frames) != 60 || strings.Contains(warnings, "ffmpeg") ||
			!bytes.Equal(frames[0].Payload, whole[len(whole)-len(frames)].Payload) {
			t.Errorf("offset %d: read %d frames, warnings %q, error %v", offset, len(frames), warnings, err)
		}
	}
	_, _, err = readAllFrames(bytes.NewBuffer(mediatest.EncodePattern(t, 40, x264Options+"-bsf:v filter_units=remove_types=7|8 -f mpegts")))
	testenv.RequireErrorContains(t, err, "dump_extra")
}

func TestIrregularTimestamps(t *testing.T) {
	for name, test := range map[string]struct{ inputMillis, expectedMillis []time.Duration }{
		"repeated":  {[]time.Duration{40, 40, 80, 120}, []time.Duration{40, 60, 80, 120}},
		"coarse":    {[]time.Duration{40, 40, 80, 80, 120}, []time.Duration{40, 60, 80, 100, 120}},
		"wrapped":   {[]time.Duration{40, 80 - 1<<32, 120 - 1<<32}, []time.Duration{40, 80, 120}},
		"restarted": {[]time.Duration{40, 80, 120, 0, 40}, []time.Duration{40, 80, 120, 160, 200}},
		"outlier":   {[]time.Duration{40, 1 << 32, 120, 160}, []time.Duration{40, 80, 120, 160}},
		"stopped":   {[]time.Duration{40, 40, 40, 40}, []time.Duration{40, 80, 120, 160}},
		"paused":    {[]time.Duration{40, 20040, 20080}, []time.Duration{40, 20040, 20080}},
	} {
		var input, actual []time.Duration
		for _, millis := range test.inputMillis {
			input = append(input, millis*1e6)
		}
		frames, _, err := readAllFrames(bytes.NewReader(buildIVF(t, input...)))
		for _, frame := range frames[1:] {
			actual = append(actual, frame.Timestamp/time.Millisecond)
		}
		if err != nil || !slices.Equal(actual, test.expectedMillis) {
			t.Errorf("%s: timestamps are %d ms, expected %d; error %v", name, actual, test.expectedMillis, err)
		}
	}
}

func TestInvalidInput(t *testing.T) {
	ivf, h264 := buildIVF(t, time.Second), encodeSynthetic(t, 5)
	parameterSets, _, _ := bytes.Cut(h264[0], []byte(nal.StartCode+"\x06"))
	corruptFrame := slices.Concat(ivf[len(ivf)-16:len(ivf)-4], []byte("\xff\xff\xff\xff"))
	for _, test := range []struct {
		content          []byte
		frameCount       int
		message, warning string
	}{
		{nil, 0, "empty", ""},
		{[]byte("text"), 0, "unknown format", ""},
		{ivf[:20], 0, "truncated", ""},
		{ivf[:32], 0, "no frames", ""},
		{ivf[:len(ivf)-4], 1, "frame 2: input is truncated", ""},
		{ivf[:len(ivf)-5], 1, "frame 2: input is truncated", ""},
		{slices.Concat(ivf, bytes.Repeat([]byte{0xff}, 12)), 2, "exceeds the limit", ""},
		{slices.Concat(ivf, make([]byte, 12), ivf[32:]), 4, "", ""},
		{slices.Concat(ivf, corruptFrame, ivf[len(ivf)-16:], ivf[32:]), 4, "", "skipped frames 3 to 4, which cannot be decoded: VP8 frame"},
		{slices.Concat(ivf[:32], ivf[len(ivf)-16:], ivf[32:]), 2, "", "does not start with a keyframe"},
		{slices.Concat(ivf[:32], ivf[len(ivf)-16:]), 0, "does not start with a keyframe", ""},
		{bytes.Replace(ivf, []byte("VP80"), []byte("HEVC"), 1), 0, `codec "HEVC"`, ""},
		{h264[1], 0, "with an SPS", ""},
		{slices.Concat(parameterSets, h264[1]), 0, "does not start with a keyframe", ""},
		{h264[0][:10], 0, "truncated", ""},
		{slices.Concat(h264[0], h264[1][:30]), 1, "truncated", ""},
		{slices.Concat(h264[0], h264[4], h264[0]), 2, "", "a reference frame is missing"},
		{slices.Concat(h264[0], h264[1], bytes.Repeat([]byte{7}, 3<<20)), 1, "exceeds the limit", ""},
	} {
		frames, warnings, err := readAllFrames(bytes.NewReader(test.content))
		if len(frames) != test.frameCount || (err == nil) != (test.message == "") || err != nil && !strings.Contains(err.Error(), test.message) ||
			!strings.Contains(warnings, test.warning) {
			t.Errorf("read %d frames, error %v, warnings %q; expected %d, %q, %q", len(frames), err, warnings, test.frameCount, test.message, test.warning)
		}
	}
}

func TestUnsupportedInputNamesTheOptionToChange(t *testing.T) {
	for options, advice := range map[string]string{
		x264Options + "-intra-refresh 1":                         "intra-refresh=0",
		x264Options + "-bf 1 -x264-params open-gop=1:b-bias=-90": "open-gop=0",
		x264Options + "-f avi":                                   "AVI container; repackage it",
		"-c:v mpeg2video -f mpegts":                              "-c:v libx264",
		"-c:v mpeg4 -movflags empty_moov -f mp4":                 "-c:v libx264",
		"-c:v mjpeg -strict -1 -f matroska":                      "-c:v libx264",
	} {
		_, _, err := readAllFrames(bytes.NewReader(mediatest.EncodePattern(t, 70, "-s 64x64 "+options)))
		if !errors.Is(err, codec.ErrUnsupported) || !strings.Contains(err.Error(), advice) {
			t.Errorf("%s: error is %v, expected %q", options, err, advice)
		}
	}
}

func FuzzReadFrames(f *testing.F) {
	f.Add(buildIVF(f, time.Second, 2*time.Second))
	const h264 = x264Options + "-bsf:v filter_units=remove_types=6 "
	for _, options := range []string{
		h264 + "-bf 2 -x264-params b-adapt=0", h264 + "-bf 2 -x264-params b-adapt=0 -f flv",
		h264, h264 + "-f mpegts", h264 + "-f flv", h264 + "-f matroska", h264 + "-f mp4 -g 2 -movflags frag_keyframe", twoLayerVP9, av1Options + "-f ivf",
	} {
		f.Add(mediatest.EncodePattern(f, 4, "-s 16x16 "+options))
	}
	for _, content := range buildFLVVariants(mediatest.EncodePattern(f, 2, "-s 16x16 "+h264+"-f flv")) {
		f.Add(content)
	}
	f.Add(setEditList(f, remuxToFile(f, mediatest.EncodePattern(f, 4, "-s 16x16 -g 2 "+h264), "-c copy -aspect 2 -f mp4"), [2]int64{50, 60}))
	f.Add(bytes.Repeat(remuxToFile(f, mediatest.EncodePattern(f, 2, "-s 16x16 "+h264), "-c copy -movflags faststart -f mp4"), 2))
	f.Add(buildMatroska(f, element{"Video": element{"Projection": element{"ProjectionPoseRoll": 90.0}}}, buildIVF(f)[32+12:]))
	f.Add(buildEnhancedFLVAudio())
	for _, format := range []string{"mp4 -movflags faststart", "mp4 -movflags frag_keyframe", "matroska", "mpegts"} {
		for _, encoder := range []string{"aac", "libopus"} {
			f.Add(encodeBeep(f, "-t 0.1 -s 16x16 -bsf:v filter_units=remove_types=6 -b:a 8k -c:a "+encoder+" -f "+format))
		}
	}
	f.Add(mediatest.BuildFLV(mediatest.ListFLVTags(time.Second / 5)))
	f.Fuzz(func(t *testing.T, content []byte) {
		// A pipe reveals less damage if its data arrives late.
		frames, warnings, err := readAllFrames(struct{ io.Reader }{bytes.NewReader(content)})
		streamed, _, _ := readAllFrames(iotest.OneByteReader(bytes.NewReader(content)))
		if warnings == "" && err == nil && !slices.EqualFunc(frames, streamed, areFramesEqual) {
			t.Fatal("the frames of an intact pipe depend on the size of reads")
		}
		frames, _, _ = readAllFrames(bytes.NewReader(content))
		file := bytes.NewReader(content)
		streamed, _, _ = readAllFrames(struct {
			io.Reader
			io.Seeker
		}{iotest.OneByteReader(file), file})
		if !slices.EqualFunc(frames, streamed, areFramesEqual) {
			t.Fatal("the frames of a file depend on the size of reads")
		}
		frames, _, _ = readWithOptions(bytes.NewReader(content), ReadOptions{})
		latest := map[bool]time.Duration{false: -1, true: -1} // by IsVideo
		for index, frame := range frames {
			if len(frame.Payload) == 0 || index == 0 && frame.Kind != protocol.Keyframe || frame.Timestamp <= latest[frame.Kind.IsVideo()] ||
				frame.PresentationOffset != 0 && frame.Config.ReorderDepth == 0 || getPresentationTime(frame) < 0 ||
				frame.Kind == protocol.Audio && (len(frame.Payload) > protocol.MaxAudioFrameSize || frame.Config.Audio.Validate() != nil) {
				t.Fatalf("frame %d is invalid: %+v", index, frame)
			}
			latest[frame.Kind.IsVideo()] = frame.Timestamp
		}
	})
}

func TestBurstsWithOneTimestampKeepTheDuration(t *testing.T) {
	const frameCount, frameInterval = 900, 40 * time.Millisecond
	for _, burstSize := range []int{3, 6, 25} {
		for _, framesPerMillisecond := range []int{1, 2, 4, frameCount} {
			var input []time.Duration
			for index := 1; index <= frameCount; index++ {
				delay := time.Duration(index%burstSize/framesPerMillisecond) * time.Millisecond
				input = append(input, time.Duration(index-index%burstSize)*frameInterval+delay)
			}
			frames, _ := requireFrames(t, buildIVF(t, input...))
			if last := frames[frameCount].Timestamp; last != frameCount*frameInterval {
				t.Errorf("bursts of %d frames, %d per millisecond: the last timestamp is %v, expected %v",
					burstSize, framesPerMillisecond, last, frameCount*frameInterval)
			}
		}
	}
}

// ffmpeg holds its timestamps, or advances them by one tick, until a source that has stepped back catches up.
func TestStoppedTimestampsLeaveTheLaterSpeedUnchanged(t *testing.T) {
	const frameInterval = 20 * time.Millisecond
	for _, tick := range []time.Duration{0, 11 * time.Microsecond, time.Millisecond} {
		var input []time.Duration
		for index, timestamp := 0, time.Duration(0); index < 900; index++ {
			if timestamp += frameInterval; index/300 == 1 {
				timestamp += tick - frameInterval
			}
			input = append(input, timestamp)
		}
		frames, _ := requireFrames(t, buildIVF(t, input...))
		for index := 302; index < len(frames); index++ {
			if step := frames[index].Timestamp - frames[index-1].Timestamp; step.Round(time.Millisecond) != frameInterval {
				t.Errorf("with a tick of %v, frame %d follows after %v, expected %v", tick, index, step, frameInterval)
				break
			}
		}
	}
}

// Frames are stamped on arrival, in bursts that the network splits and sometimes stalls.
func TestTimestampsOfSplitBurstsStayNearTheInput(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		frameRate, burstSize := []int{25, 30, 60, 120}[random.IntN(4)], 1+random.IntN(60)
		period, splitChance := time.Duration(burstSize)*time.Second/time.Duration(frameRate), random.Float64()/5
		var input []time.Duration
		var arrival time.Duration
		for index := 1; index < 120*frameRate; index++ {
			arrival = max(arrival, time.Duration(index/burstSize)*period)
			if index == 30*frameRate {
				arrival += 5 * time.Second
			} else if random.Float64() < splitChance {
				arrival += time.Duration(1+random.IntN(10)) * time.Millisecond
			}
			input = append(input, arrival)
		}
		frames, _ := requireFrames(t, buildIVF(t, input...))
		if lead := frames[len(input)].Timestamp - arrival; lead < -time.Millisecond || lead > period+time.Second/2 {
			t.Errorf("seed %d, %d fps in bursts of %d: the last frame leads the input by %v", seed, frameRate, burstSize, lead)
		}
	}
}

// After each start, the source steps back by 4 s, and ffmpeg holds its timestamp.
func TestStoppedTimestampsAfterAnIrregularStartKeepTheRate(t *testing.T) {
	const interval = 40 * time.Millisecond
	listSteps := func(count int, step time.Duration) []time.Duration {
		return slices.Repeat([]time.Duration{step}, count)
	}
	steady := listSteps(100, interval)
	for name, start := range map[string][]time.Duration{
		"dropped frame": slices.Concat(steady, listSteps(1, 2*interval)),
		"jitter":        slices.Concat(steady, listSteps(1, 7*interval/4), listSteps(1, interval/4)),
		"lower rate":    slices.Concat(listSteps(200, interval/2), listSteps(50, interval)),
		"earlier stop":  slices.Concat(steady, listSteps(50, 0), listSteps(5, interval)),
		"pause":         slices.Concat(steady, listSteps(1, 6*time.Second), listSteps(15, interval)),
	} {
		var input []time.Duration
		var timestamp time.Duration
		for _, step := range slices.Concat(start, listSteps(100, 0), steady) {
			timestamp += step
			input = append(input, timestamp)
		}
		frames, _ := requireFrames(t, buildIVF(t, input...))
		if duration := frames[len(input)].Timestamp - frames[len(start)].Timestamp; (duration - 8*time.Second).Abs() > time.Second/2 {
			t.Errorf("%s: the last 200 frames last %v; expected 8s", name, duration)
		}
	}
}

package media

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/Eyevinn/mp4ff/mp4"

	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// readTracks omits the warning of an unproven end, which intact input gets too.
func readTracks(t testing.TB, input io.Reader) (video, audio []Frame, warnings string) {
	t.Helper()
	frames, warnings, err := readWithOptions(input, ReadOptions{})
	testenv.RequireNoError(t, err)
	for _, frame := range frames {
		if frame.Kind.IsVideo() {
			video = append(video, frame)
		} else {
			audio = append(audio, frame)
		}
	}
	return video, audio, strings.Replace(warnings, unprovenEndWarning+"\n", "", 1)
}

// encodeBeep returns 2 s of video and audio. The second keyframe and a beep are at 1 s.
func encodeBeep(t testing.TB, options string) []byte {
	const inputs = `-f lavfi -i testsrc2=s=64x64:r=30:d=2 -f lavfi -i aevalsrc=gte(t\,1)*cos(2*PI*500*t)/2:s=48000:d=2 `
	path := writeFile(t, nil)
	mediatest.RunFFmpeg(t, nil, inputs+"-pix_fmt yuv420p -threads 1 -c:v libx264 -bf 0 -g 30 "+options+" -y "+path)
	return testenv.Must(os.ReadFile(path))(t)
}

// measureBeepError returns by how much the beep of encodeBeep follows its picture.
func measureBeepError(t *testing.T, video, audio []Frame) time.Duration {
	t.Helper()
	var packets [][]byte
	audio = audio[5:] // a viewer starts anywhere
	for _, frame := range audio {
		packets = append(packets, frame.Payload)
	}
	config, decoder := audio[0].Config.Audio, "aac"
	if config.IsOpus() {
		decoder = "libopus"
	}
	samples := mediatest.DecodeAudio(t, decoder, config, packets)
	onset := slices.IndexFunc(samples, func(sample int16) bool { return sample > 5000 })
	return audio[0].Timestamp + time.Duration(onset)*time.Second/time.Duration(config.SampleRate) - video[30].Timestamp
}

func TestBeepCoincidesWithItsPicture(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	const aac, opus = "-c:a aac -ar 44100 ", "-c:a libopus "
	for _, options := range []string{
		aac + "-f mp4", aac + "-f mov -movflags faststart", aac + "-f mp4 -movflags frag_keyframe+empty_moov",
		aac + "-f matroska", aac + "-f flv", aac + "-f mpegts", "-c:a aac -ac 6 -f mpegts -output_ts_offset 95441.8",
		opus + "-f mp4 -movflags faststart", opus + "-f mp4 -movflags frag_keyframe+empty_moov",
		opus + "-ac 6 -f mp4 -movflags faststart", opus + "-frame_duration 60 -f matroska", opus + "-ac 2 -f mpegts",
		opus + "-c:v libvpx -deadline realtime -keyint_min 30 -f webm -live 1",
	} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			content := encodeBeep(t, options)
			video, audio, warnings := readTracks(t, bytes.NewReader(content))
			if len(video) != 60 || len(audio) < 32 || warnings != "" {
				t.Fatalf("read %d pictures and %d audio packets, with warnings %q", len(video), len(audio), warnings)
			}
			maxError := 2 * time.Millisecond
			if strings.HasPrefix(options, opus) && !strings.Contains(options, "-f mp") {
				maxError += 6500 * time.Microsecond // ffmpeg before 6.0 declares a CodecDelay, and also delays the video by it
			}
			if beepError := measureBeepError(t, video, audio); beepError.Abs() > maxError {
				t.Errorf("the beep follows its picture by %v", beepError)
			}
			if !strings.HasSuffix(options, "-f mp4") {
				_, piped, _ := readTracks(t, iotest.OneByteReader(bytes.NewReader(content)))
				requireSameFrames(t, piped, audio)
			}
		})
	}
}

// Apple's encoders prime AAC with 2,112 samples, where ffmpeg has 1,024.
func TestEditListRemovesAnyPriming(t *testing.T) {
	const extraSampleCount = 2112 - 1024
	content := encodeBeep(t, fmt.Sprintf("-af adelay=%dS -c:a aac -f mp4", extraSampleCount))
	file := testenv.Must(mp4.DecodeFile(bytes.NewReader(content)))(t)
	file.Moov.Traks[1].Edts.Elst[0].Entries[0].MediaTime += extraSampleCount
	var edited bytes.Buffer
	testenv.RequireNoError(t, file.Encode(&edited))
	video, audio, _ := readTracks(t, bytes.NewReader(edited.Bytes()))
	if beepError := measureBeepError(t, video, audio); beepError.Abs() > time.Millisecond {
		t.Errorf("the beep follows its picture by %v", beepError)
	}
}

func TestMatroskaCodecDelayIsSubtracted(t *testing.T) {
	content := encodeBeep(t, "-c:a libopus -f matroska")
	const codecDelay = "\x56\xaa\x83\x63\x2e\xa0" // 6.5 ms
	_, delayed, _ := readTracks(t, bytes.NewReader(content))
	_, audio, _ := readTracks(t, bytes.NewReader(bytes.Replace(content, []byte(codecDelay), []byte("\x56\xaa\x83\x00\x00\x00"), 1)))
	if difference := audio[len(audio)-1].Timestamp - delayed[len(delayed)-1].Timestamp; difference != 6500*time.Microsecond {
		t.Errorf("a CodecDelay of 6.5ms makes the audio %v earlier", difference)
	}
}

func TestMillisecondTimestampsGiveExactAACDurationsForAnHour(t *testing.T) {
	t.Parallel()
	tags := slices.DeleteFunc(mediatest.ListFLVTags(time.Hour), func(tag mediatest.FLVTag) bool {
		return strings.HasPrefix(tag.Body, mediatest.FLVDeltaFrame)
	})
	_, audio, warnings := readTracks(t, bytes.NewReader(mediatest.BuildFLV(tags)))
	if len(audio) != len(tags)-3601 || warnings != "" {
		t.Fatalf("read %d audio packets, with warnings %q", len(audio), warnings)
	}
	for index, frame := range audio {
		if expected := time.Duration(index) * 1024 * time.Second / 44100; (frame.Timestamp - expected).Abs() > time.Microsecond {
			t.Fatalf("packet %d has timestamp %v; expected %v", index, frame.Timestamp, expected)
		}
	}
}

// measureSyncError returns the largest distance of a packet from the last picture that was captured before it.
func measureSyncError(video, audio []Frame) (syncError time.Duration) {
	getDelay := func(frame Frame) time.Duration { return frame.Timestamp - mediatest.GetCaptureTime(frame.Payload) }
	for _, packet := range audio {
		for len(video) > 1 && mediatest.GetCaptureTime(video[1].Payload) <= mediatest.GetCaptureTime(packet.Payload) {
			video = video[1:]
		}
		syncError = max(syncError, (getDelay(packet) - getDelay(video[0])).Abs())
	}
	return syncError
}

func TestTimestampFaultsKeepSoundAndPictureTogether(t *testing.T) {
	t.Parallel()
	const second, omitted = time.Second, time.Duration(-1)
	type fault = func(captureTime time.Duration) (timestamp time.Duration)
	shiftRange := func(start, end, shift time.Duration) fault {
		return func(at time.Duration) time.Duration {
			if start <= at && at < end {
				return at + shift
			}
			return at
		}
	}
	omitRange := func(start, end time.Duration) fault {
		return func(at time.Duration) time.Duration {
			if start <= at && at < end {
				return omitted
			}
			return at
		}
	}
	restart, jump := shiftRange(10*second, time.Hour, -10*second), shiftRange(10*second, time.Hour, time.Hour)
	spike, none := shiftRange(10*second, 10*second+100*time.Millisecond, 30*second), shiftRange(0, 0, 0)
	stop := func(at time.Duration) time.Duration { return max(min(at, 10*second), at-4*second) }
	random := rand.New(rand.NewPCG(1, 2))
	for name, test := range map[string]struct{ video, audio fault }{
		"restart": {restart, restart}, "restart of the video": {restart, none}, "restart of the audio": {none, restart},
		"jump": {jump, jump}, "jump of the video": {jump, none}, "jump of the audio": {none, jump},
		"spike": {spike, spike}, "spike in the video": {spike, none}, "spike in the audio": {none, spike},
		"stop": {stop, stop}, "stop of the video": {stop, none}, "stop of the audio": {none, stop},
		"pause":           {omitRange(10*second, 15*second), omitRange(10*second, 15*second)},
		"still picture":   {omitRange(10*second, 80*second), none},
		"silence":         {none, omitRange(10*second, 80*second)},
		"late audio":      {none, omitRange(0, 70*second)},
		"one lost packet": {none, omitRange(10*second, 10*second+23*time.Millisecond)},
		"jitter": {none, func(at time.Duration) time.Duration {
			return max(at+time.Duration(random.Int64N(int64(40*time.Millisecond)))-20*time.Millisecond, 0)
		}},
	} {
		for _, audioDelay := range []time.Duration{0, 300 * time.Millisecond, -300 * time.Millisecond} {
			tags := mediatest.ListFLVTags(90 * second)
			for index := range tags[1:] {
				tag := &tags[1+index]
				tag.Timestamp = map[byte]fault{mediatest.FLVVideo: test.video, mediatest.FLVAudio: test.audio}[tag.Type](tag.CaptureTime)
			}
			tags = slices.DeleteFunc(tags, func(tag mediatest.FLVTag) bool { return tag.Timestamp == omitted })
			mediatest.SortFLVTags(tags, audioDelay)
			checkTracks := func(mode string, input io.Reader) {
				video, audio, warnings := readTracks(t, input)
				lostCount, syncError := len(tags)-1-len(video)-len(audio), measureSyncError(video, audio)
				if lostCount > 0 || syncError > 25*time.Millisecond {
					t.Errorf("%s, %s with the audio %v later: %d frames are lost, and the tracks are %v apart; warnings %q",
						name, mode, audioDelay, lostCount, syncError, warnings)
				}
			}
			checkTracks("file", bytes.NewReader(mediatest.BuildFLV(tags)))
			if audioDelay == 0 {
				synctest.Test(t, func(*testing.T) {
					input, output := io.Pipe()
					defer input.Close()
					go mediatest.WriteLiveFLV(output, tags)
					checkTracks("live", input)
				})
			}
		}
	}
}

// A sound card's clock differs from the one that stamps its samples.
func TestAudioWhoseSampleRateDriftsFollowsItsTimestamps(t *testing.T) {
	for _, permille := range []int64{999, 1001} {
		tags := mediatest.ListFLVTags(100 * time.Second)
		for index := range tags {
			tags[index].Timestamp = time.Duration(int64(tags[index].Timestamp) * permille / 1000)
		}
		video, audio, _ := readTracks(t, bytes.NewReader(mediatest.BuildFLV(tags)))
		if lostCount, syncError := len(tags)-1-len(video)-len(audio), measureSyncError(video, audio); lostCount > 5 || syncError > 17*time.Millisecond {
			t.Errorf("at %d permille, %d frames are lost, and the tracks are %v apart", permille, lostCount, syncError)
		}
	}
}

func TestConcatenatedFilesKeepSoundAndPictureTogether(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	for _, format := range []string{"mp4 -movflags faststart", "matroska", "flv", "mpegts"} {
		content := slices.Concat(encodeBeep(t, "-c:a aac -ar 44100 -f "+format), encodeBeep(t, "-c:a aac -f "+format))
		video, audio, _ := readTracks(t, bytes.NewBuffer(content))
		audio = slices.DeleteFunc(audio, func(frame Frame) bool { return frame.Config.Audio.SampleRate != 48000 })
		if beepError := measureBeepError(t, video[60:], audio); len(audio) < 90 || beepError.Abs() > 16*time.Millisecond {
			t.Errorf("%s: the second file has %d packets, and its beep follows its picture by %v", format, len(audio), beepError)
		}
	}
}

func TestAudioThatCannotBePublishedNamesTheOptionToChange(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	const advice = "; encode AAC or Opus (ffmpeg -c:v copy -c:a aac -ac 2), or pass --no-audio\n"
	for options, expected := range map[string]string{
		"-c:a libmp3lame -f mp4":                          "it has MP3 or MP2" + advice,
		"-c:a libmp3lame -ar 44100 -f flv":                `".mp3"` + advice,
		"-c:a flac -f matroska":                           `"A_FLAC"` + advice,
		"-c:a ac3 -f mpegts":                              advice,
		"-c:a pcm_s16le -f mov":                           `"sowt"` + advice,
		"-c:a aac -profile:a aac_main -f matroska":        "object type: 1" + advice,
		"-c:a libopus -frame_duration 5 -f matroska":      "-frame_duration 20",
		"-map 0 -map 1 -map 1 -c:a aac -c:a:0 ac3 -f mp4": "only track 1,",
		"-map 0 -map 1 -map 1 -c:a aac -f mpegts":         "only track 0,",
		"-map 0 -map 1 -map 1 -c:a libopus -f matroska":   "only track 0,",
		"-c:a aac -program st=0 -program st=1 -f mpegts":  "another MPEG-TS program",
	} {
		content := encodeBeep(t, options)
		video, audio, warnings := readTracks(t, bytes.NewReader(content))
		if len(video) != 60 || (len(audio) > 0) != strings.HasPrefix(expected, "only") ||
			!strings.Contains(warnings, expected) || strings.Count(warnings, "\n") != 1 {
			t.Errorf("%s: read %d pictures and %d audio packets, with warnings %q", options, len(video), len(audio), warnings)
		}
		if frames, warnings := requireFrames(t, content); len(frames) != 60 || warnings != "" || frames[0].Config.HasAudio() {
			t.Errorf("%s, without audio: read %d frames, with warnings %q", options, len(frames), warnings)
		}
	}
}

func TestFrameRateOmitsTheAudioWithAWarning(t *testing.T) {
	content := mediatest.BuildFLV(mediatest.ListFLVTags(time.Second))
	frames, warnings, err := readWithOptions(bytes.NewReader(content), ReadOptions{FrameRate: 50})
	if err != nil || len(frames) != 25 || frames[0].Config.HasAudio() || !strings.Contains(warnings, "--frame-rate") {
		t.Errorf("read %d frames, warnings %q, error %v", len(frames), warnings, err)
	}
}

// buildEnhancedFLVAudio returns an Opus track, and a second one that shares its tags.
func buildEnhancedFLVAudio() []byte {
	const head = "OpusHead\x01\x02\x38\x01\x80\xbb\x00\x00\x00\x00\x00"
	tags := []mediatest.FLVTag{
		{Type: mediatest.FLVVideo, Body: mediatest.FLVKeyframe}, {Type: mediatest.FLVAudio, Body: "\x90Opus" + head},
	}
	for index := range 10 {
		tags = append(tags, mediatest.FLVTag{
			Type: mediatest.FLVAudio, Timestamp: time.Duration(index) * 20 * time.Millisecond,
			Body: "\x95\x11Opus" + "\x00\x00\x00\x03\xfc\xff\xfe" + "\x01\x00\x00\x05other",
		})
	}
	return mediatest.BuildFLV(tags)
}

func TestEnhancedFLVWithOpus(t *testing.T) {
	_, audio, warnings := readTracks(t, bytes.NewReader(buildEnhancedFLVAudio()))
	expected := protocol.AudioConfig{
		Codec: "opus", SampleRate: 48000, ChannelCount: 2, Description: "OpusHead\x01\x02\x00\x00\x80\xbb\x00\x00\x00\x00\x00",
	}
	if len(audio) != 10 || audio[9].Config.Audio != expected || string(audio[9].Payload) != "\xfc\xff\xfe" ||
		audio[9].Timestamp != 180*time.Millisecond || !strings.Contains(warnings, "only track 0,") {
		t.Errorf("read %+v, with warnings %q", audio, warnings)
	}
}

func TestLostTransportPacketsCostOnlyTheirAudio(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"-c:a aac", "-c:a libopus"} {
		content := encodeBeep(t, "-af aeval=random(0)-0.5:c=same -f mpegts "+options)
		_, whole, _ := readTracks(t, bytes.NewReader(content))
		for offset := 0; offset < len(content); offset += 188 {
			if len(selectPackets(content[offset:offset+188], true, videoPID+1)) == 0 {
				continue
			}
			_, audio, _ := readTracks(t, bytes.NewReader(slices.Concat(content[:offset], content[offset+188:])))
			for _, frame := range audio {
				index := slices.IndexFunc(whole, func(other Frame) bool { return bytes.Equal(frame.Payload, other.Payload) })
				if index < 0 || (frame.Timestamp-whole[index].Timestamp).Abs() > 100*time.Millisecond || len(audio) < len(whole)-20 {
					t.Fatalf("%s without the packet at %d: one of %d packets is damaged or misplaced", options, offset, len(audio))
				}
			}
		}
	}
}

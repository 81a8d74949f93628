package mediatest

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/mp4"

	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// MaxSyncError is how far a flash and its beep may be apart.
const MaxSyncError = 45 * time.Millisecond

// Sound describes the audio track of a Clip.
type Sound struct {
	Options string // for ffmpeg
	Config  protocol.AudioConfig
	// PacketSize and PrimingSize count samples.
	PacketSize, PrimingSize int
}

// The sounds that tests use. The zero Sound is no track.
var (
	Opus = Sound{"-c:a libopus -ac 2", protocol.AudioConfig{Codec: "opus", SampleRate: 48_000, ChannelCount: 2}, 960, 312}
	AAC  = Sound{"-c:a aac -ac 2", protocol.AudioConfig{Codec: "mp4a.40.2", SampleRate: 44_100, ChannelCount: 2}, 1024, 1024}
)

// Clip is H.264 at 30 frames per second with a flash, and a beep at the same time, in the middle of each second.
type Clip struct {
	Config protocol.StreamConfig
	// Frames holds both tracks in the order of their timestamps. They have no ID and no reference.
	Frames []protocol.Frame
	// Pictures is the result of DecodePictures.
	Pictures []string
}

const flashFilter = "-vf scale=96:64,drawbox=c=white:t=fill:enable='between(mod(n,30),15,17)' "

// EncodeClip encodes a Clip with further options for libx264. It reads the result without the project's own parsers.
func EncodeClip(t testing.TB, seconds int, videoOptions string, sound Sound) *Clip {
	t.Helper()
	const fragmented = " -movflags frag_keyframe+empty_moov -f mp4"
	video := EncodePattern(t, 30*seconds, flashFilter+"-c:v libx264 -preset veryfast -x264-params repeat-headers=1:scenecut=0 "+videoOptions+fragmented)
	clip := &Clip{Config: protocol.StreamConfig{Codec: "avc1.64000a", Width: 96, Height: 64}, Pictures: DecodeFile(t, video)}
	track, samples := readSamples(t, video)
	convertTicks := func(ticks int64) time.Duration {
		return (time.Duration(ticks) * time.Second / time.Duration(track.Mdia.Mdhd.Timescale)).Truncate(time.Microsecond)
	}
	for _, sample := range samples {
		frame := protocol.Frame{Payload: avc.ConvertSampleToByteStream(sample.Data)}
		frame.Timestamp = convertTicks(int64(sample.DecodeTime))
		if frame.PresentationOffset = convertTicks(sample.PresentationTime()) - frame.Timestamp; frame.PresentationOffset != 0 {
			clip.Config.ReorderDepth = 2
		}
		if !sample.IsSync() {
			frame.Kind = protocol.T0
		}
		clip.Frames = append(clip.Frames, frame)
	}
	if sound == (Sound{}) {
		return clip
	}
	track, samples = readSamples(t, RunFFmpeg(t, nil, fmt.Sprintf(
		"-f lavfi -i aevalsrc='sin(2*PI*440*t)*between(mod(t,1),0.5,0.6)/2':s=%d:d=%d %s %s -",
		sound.Config.SampleRate, seconds, sound.Options, fragmented)))
	clip.Config.Audio = sound.Config
	if entry := track.Mdia.Minf.Stbl.Stsd.Mp4a; entry != nil {
		clip.Config.Audio.Description = protocol.Bytes(entry.Esds.DecConfigDescriptor.DecSpecificInfo.DecConfig)
	}
	for index, sample := range samples {
		frame := protocol.Frame{FrameHeader: protocol.FrameHeader{Kind: protocol.Audio}, Payload: sample.Data}
		frame.Timestamp = clip.Frames[0].PresentationOffset + convertTicks(int64(index*sound.PacketSize-sound.PrimingSize))
		if frame.Timestamp >= 0 && frame.Timestamp < time.Duration(seconds)*time.Second {
			clip.Frames = append(clip.Frames, frame)
		}
	}
	slices.SortStableFunc(clip.Frames, func(a, b protocol.Frame) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	return clip
}

// EncodeVP8Clip is EncodeClip for VP8 with a keyframe each second.
func EncodeVP8Clip(t testing.TB, seconds int, sound Sound) *Clip {
	t.Helper()
	const ivfHeaderSize, frameHeaderSize = 32, 12
	clip, video := EncodeClip(t, seconds, "-bf 0", sound), EncodePattern(t, 30*seconds, flashFilter+"-c:v libvpx -g 30 -keyint_min 30 -f ivf")
	clip.Config.Codec, clip.Pictures, video = "vp8", DecodeFile(t, video), video[ivfHeaderSize:]
	for index := range clip.Frames {
		if frame := &clip.Frames[index]; frame.Kind.IsVideo() {
			end := frameHeaderSize + binary.LittleEndian.Uint32(video)
			frame.Kind, frame.Payload, video = protocol.T0, video[frameHeaderSize:end], video[end:]
			if frame.Payload[0]&1 == 0 {
				frame.Kind = protocol.Keyframe
			}
		}
	}
	return clip
}

// DecodeFile is DecodePictures without repeating or dropping a picture for its timestamp.
func DecodeFile(t testing.TB, content []byte) []string {
	t.Helper()
	return hashPictures(t, content, "-i - -fps_mode passthrough")
}

func readSamples(t testing.TB, content []byte) (track *mp4.TrakBox, samples []mp4.FullSample) {
	file := testenv.Must(mp4.DecodeFile(bytes.NewReader(content)))(t)
	for _, segment := range file.Segments {
		for _, fragment := range segment.Fragments {
			samples = testenv.Must(fragment.AppendFullSamples(samples, file.Init.Moov.Mvex.Trex))(t)
		}
	}
	return file.Init.Moov.Trak, samples
}

var presentationTimePattern = regexp.MustCompile(`pts:(\d+)`)

// listFlashes returns when each flash of a Clip begins in the input.
func listFlashes(t testing.TB, inputOptions string) (flashes []time.Duration) {
	output := RunFFmpeg(t, nil, "-copyts "+inputOptions+" -an -vf settb=1/1000,scale=2:2:flags=area,signalstats,"+
		"metadata=select:key=lavfi.signalstats.YAVG:value=220:function=greater,metadata=print:file=- -f null -")
	previous := -time.Second
	for _, found := range presentationTimePattern.FindAllSubmatch(output, -1) {
		timestamp := testenv.Must(time.ParseDuration(string(found[1]) + "ms"))(t)
		if timestamp-previous > 200*time.Millisecond {
			flashes = append(flashes, timestamp)
		}
		previous = timestamp
	}
	return flashes
}

// listBeeps returns when each beep begins in the decoded samples of the input.
func listBeeps(t testing.TB, inputOptions, filter string) (beeps []time.Duration) {
	const sampleRate, threshold = 2000, 4000
	output := RunFFmpeg(t, nil, fmt.Sprintf("-copyts %s -vn -af %s -ac 1 -ar %d -f s16le -", inputOptions, filter, sampleRate))
	previous := -time.Second
	for index := range len(output) / 2 {
		if timestamp := time.Duration(index) * time.Second / sampleRate; int16(binary.LittleEndian.Uint16(output[2*index:])) > threshold {
			if timestamp-previous > 200*time.Millisecond {
				beeps = append(beeps, timestamp)
			}
			previous = timestamp
		}
	}
	return beeps
}

// RequireSync fails the test unless the input has beepCount beeps, each within MaxSyncError of a flash.
// It plays a file's samples without regard to their timestamps, as browsers do. A playlist has
// discontinuities, so there it follows the timestamps.
func RequireSync(t testing.TB, inputOptions string, beepCount int) {
	t.Helper()
	filter := "asetpts=N/SR/TB"
	if strings.Contains(inputOptions, ".m3u8") {
		filter = "aresample=async=1:min_hard_comp=0.005:first_pts=0"
	}
	flashes, beeps := listFlashes(t, inputOptions), listBeeps(t, inputOptions, filter)
	var maxError time.Duration
	for _, beep := range beeps {
		index, _ := slices.BinarySearch(flashes, beep-MaxSyncError)
		if index == len(flashes) || flashes[index] > beep+MaxSyncError {
			t.Fatalf("%s has a beep at %v, and flashes at %v", inputOptions, beep, flashes[max(index-1, 0):min(index+1, len(flashes))])
		}
		maxError = max(maxError, (flashes[index] - beep).Abs())
	}
	if len(beeps) != beepCount {
		t.Fatalf("%s has %d beeps; expected %d", inputOptions, len(beeps), beepCount)
	}
	t.Logf("%d beeps are within %v of their flashes in %s", beepCount, maxError, inputOptions[max(len(inputOptions)-40, 0):])
}

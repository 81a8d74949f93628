package media

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/Eyevinn/mp4ff/mp4"
	"github.com/at-wat/ebml-go"

	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func writeFile(t testing.TB, content []byte) string {
	path := filepath.Join(t.TempDir(), "input")
	testenv.RequireNoError(t, os.WriteFile(path, content, 0o600))
	return path
}

// remuxToFile gives ffmpeg a seekable output. options follow the input.
func remuxToFile(t testing.TB, content []byte, options string) []byte {
	path := writeFile(t, nil)
	mediatest.RunFFmpeg(t, content, "-i - "+options+" -y "+path)
	return testenv.Must(os.ReadFile(path))(t)
}

func TestTrackChoice(t *testing.T) {
	testenv.RequireLongTests(t)
	h264 := mediatest.EncodePattern(t, 20, smallX264Options+"-f nut")
	expected := mediatest.DecodePictures(t, h264)
	// The first track is an encode of a black picture, and the second is the source.
	const tracks = "-f lavfi -i color=s=64x64:r=30:d=%v -map 1 -map 0 -c:v:1 copy -bf 0 -strict -1 -c:v:0 %s"
	for name, content := range map[string][]byte{
		"MP4 with MJPEG first":        remuxToFile(t, h264, fmt.Sprintf(tracks, 1, "mjpeg -f mp4")),
		"MP4 with a still first":      remuxToFile(t, h264, fmt.Sprintf(tracks, 0.03, "libx264 -f mp4")),
		"MP4 with a disabled track":   remuxToFile(t, h264, fmt.Sprintf(tracks, 1, "libx264 -disposition:0 0 -disposition:1 default -f mp4")),
		"Matroska with MJPEG first":   remuxToFile(t, h264, fmt.Sprintf(tracks, 1, "mjpeg -f matroska")),
		"Matroska with a default":     remuxToFile(t, h264, fmt.Sprintf(tracks, 1, "libx264 -disposition:0 0 -disposition:1 default -f matroska")),
		"MPEG-TS with MPEG-2 first":   remuxToFile(t, h264, fmt.Sprintf(tracks, 1, "mpeg2video -f mpegts")),
		"MPEG-TS with two programs":   remuxToFile(t, h264, fmt.Sprintf(tracks, 1, "mpeg2video -program st=0 -program st=1 -f mpegts")),
		"MPEG-TS with an empty track": selectPackets(remuxToFile(t, h264, fmt.Sprintf(tracks, 1, "libx264 -f mpegts")), false, videoPID),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			frames, warnings := requireFrames(t, content)
			if !slices.Equal(decodeFrames(t, frames), expected) || !strings.Contains(warnings, "only track 1,") {
				t.Errorf("read %d frames with warnings %q, expected the second track", len(frames), warnings)
			}
		})
	}
	for _, format := range []string{"mp4", "matroska", "mpegts"} {
		_, _, err := readAllFrames(
			bytes.NewReader(remuxToFile(t, h264, "-f lavfi -i sine=d=1 -map 1 -c:a aac -f "+format)),
		)
		testenv.RequireErrorContains(t, err, "no video track")
	}
}

func TestIgnoredSubtitlesGetAWarning(t *testing.T) {
	t.Parallel()
	h264 := mediatest.EncodePattern(t, 10, smallX264Options+"-f nut")
	subtitles := "-f srt -i " + writeFile(t, []byte("1\n00:00:00,000 --> 00:00:00,200\nGoal\n"))
	for _, options := range []string{subtitles + " -c:s mov_text -f mp4", subtitles + " -f matroska"} {
		frames, warnings, err := readWithOptions(bytes.NewReader(remuxToFile(t, h264, options+" -c:v copy")), ReadOptions{})
		if err != nil || len(frames) != 10 || !strings.Contains(warnings, "subtitle track is not published") {
			t.Errorf("%s: read %d frames, warnings %q, error %v", options, len(frames), warnings, err)
		}
	}
}

type element = map[string]any

// buildMatroska returns a live stream of VP8 frames whose TrackEntry also has fields.
func buildMatroska(t testing.TB, fields element, frames ...[]byte) []byte {
	fields["TrackNumber"], fields["TrackType"], fields["CodecID"] = uint64(1), uint64(1), "V_VP8"
	content := bytes.NewBufferString("\x1a\x45\xdf\xa3\x80\x18\x53\x80\x67\xff")
	testenv.RequireNoError(t, ebml.Marshal(&element{"Tracks": element{"TrackEntry": fields}}, content))
	content.WriteString("\x1f\x43\xb6\x75\xff\xe7\x81\x00")
	for index, frame := range frames {
		block := ebml.Block{TrackNumber: 1, Timecode: int16(40 * index), Data: [][]byte{frame}}
		testenv.RequireNoError(t, ebml.Marshal(&element{"BlockGroup": element{"Block": block}}, content))
	}
	return content.Bytes()
}

func TestContainerDisplay(t *testing.T) {
	t.Parallel()
	square := mediatest.EncodePattern(t, 2, smallX264Options+"-f nut")
	anamorphic := mediatest.EncodePattern(t, 2, smallX264Options+"-vf scale=160:90,setsar=2 -f nut")
	movie, keyframe := remuxToFile(t, square, "-c copy -f mp4"), buildIVF(t)[32+12:]
	project := func(yaw, roll float64) []byte {
		pose := element{"ProjectionPoseYaw": yaw, "ProjectionPoseRoll": roll}
		return buildMatroska(t, element{"Video": element{"Projection": pose}}, keyframe)
	}
	withoutPasp := bytes.Replace(
		remuxToFile(t, square, "-c copy -aspect 8:3 -f mp4"),
		[]byte("pasp"),
		[]byte("free"),
		1,
	)
	cropped := element{"PixelWidth": uint64(16), "PixelHeight": uint64(16), "PixelCropTop": uint64(2)}
	type display = protocol.Display
	for name, test := range map[string]struct {
		content  []byte
		expected display
		warning  string
	}{
		"MP4":                          {movie, display{}, ""},
		"MP4 with pasp":                {remuxToFile(t, square, "-c copy -aspect 4:3 -f mp4"), display{PixelAspect: [2]uint16{3, 4}}, ""},
		"MP4 with a track size":        {withoutPasp, display{PixelAspect: [2]uint16{3, 2}}, ""},
		"MP4 with a scale":             {mediatest.SetMP4Matrix(movie, [4]float64{2, 0, 0, 1}), display{PixelAspect: [2]uint16{2, 1}}, ""},
		"MP4 that resets the aspect":   {remuxToFile(t, anamorphic, "-c copy -aspect 16:9 -f mp4"), display{PixelAspect: [2]uint16{1, 1}}, ""},
		"MP4 upside down":              {mediatest.SetMP4Matrix(movie, [4]float64{-1, 0, 0, -1}), display{Rotation: 180}, ""},
		"MP4 mirrored vertically":      {mediatest.SetMP4Matrix(movie, [4]float64{1, 0, 0, -1}), display{Rotation: 180, Mirrored: true}, ""},
		"MP4 at 45 degrees":            {mediatest.SetMP4Matrix(movie, [4]float64{0.7, 0.7, -0.7, 0.7}), display{}, "encode it again"},
		"Matroska":                     {remuxToFile(t, square, "-c copy -f matroska"), display{}, ""},
		"Matroska with a display size": {remuxToFile(t, square, "-c copy -aspect 4:3 -f matroska"), display{PixelAspect: [2]uint16{3, 4}}, ""},
		"Matroska with a roll":         {project(0, 90), display{Rotation: 270}, ""},
		"Matroska with a yaw":          {project(180, 0), display{Mirrored: true}, ""},
		"Matroska with both":           {project(180, 90), display{Rotation: 90, Mirrored: true}, ""},
		"Matroska with a crop":         {buildMatroska(t, element{"Video": cropped}, keyframe), display{}, "-vf crop"},
	} {
		frames, warnings := requireFrames(t, test.content)
		if actual := frames[0].Config.Display; actual != test.expected || (warnings == "") != (test.warning == "") ||
			!strings.Contains(warnings, test.warning) {
			t.Errorf(
				"%s: display is %+v with warnings %q, expected %+v and %q",
				name,
				actual,
				warnings,
				test.expected,
				test.warning,
			)
		}
	}
}

func TestMP4OutputIsRotatedAsItsInput(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	movie := remuxToFile(t, mediatest.EncodePattern(t, 2, smallX264Options+"-f nut"), "-c copy -f mp4")
	for index := range 8 {
		matrix := protocol.Display{Rotation: 90 * (index % 4), Mirrored: index >= 4}.GetMatrix()
		content := mediatest.SetMP4Matrix(
			movie,
			[4]float64{float64(matrix[0]), float64(matrix[1]), float64(matrix[2]), float64(matrix[3])},
		)
		frames, _ := requireFrames(t, content)
		if !slices.Equal(
			mediatest.DecodeInput(t, "-i "+writeMP4Files(t, frames)[0]),
			mediatest.DecodeInput(t, "-i "+writeFile(t, content)),
		) {
			t.Errorf("matrix %v: ffmpeg shows other pictures for the output than for the input", matrix)
		}
	}
}

func TestMatroskaContentEncodings(t *testing.T) {
	keyframe := buildIVF(t)[32+12:]
	buildEncoded := func(encoding element) []byte {
		return buildMatroska(t, element{"ContentEncodings": element{"ContentEncoding": encoding}}, keyframe[2:])
	}
	stripping := element{"ContentCompAlgo": uint64(3), "ContentCompSettings": keyframe[:2]}
	if frames, _ := requireFrames(
		t,
		buildEncoded(element{"ContentCompression": stripping}),
	); !bytes.Equal(
		frames[0].Payload,
		keyframe,
	) {
		t.Errorf("payload is %x, expected %x", frames[0].Payload, keyframe)
	}
	for expected, encoding := range map[string]element{
		"repackage it": {"ContentCompression": element{"ContentCompAlgo": uint64(0)}}, "encrypted": {"ContentEncodingType": uint64(1)},
	} {
		_, _, err := readAllFrames(bytes.NewReader(buildEncoded(encoding)))
		testenv.RequireErrorContains(t, err, expected)
	}
}

// setEditList takes a file whose index is last, and pairs of start and duration in milliseconds.
// A start of -1 is a pause.
func setEditList(t testing.TB, content []byte, edits ...[2]int64) []byte {
	file := testenv.Must(mp4.DecodeFile(bytes.NewReader(content)))(t)
	list := file.Moov.Trak.Edts.Elst[0]
	list.Entries = nil
	for _, edit := range edits {
		start := max(edit[0]*int64(file.Moov.Trak.Mdia.Mdhd.Timescale)/1000, -1)
		list.Entries = append(
			list.Entries,
			mp4.ElstEntry{MediaTime: start, SegmentDuration: uint64(edit[1]), MediaRateInteger: 1},
		)
	}
	var output bytes.Buffer
	testenv.RequireNoError(t, file.Encode(&output))
	return output.Bytes()
}

func TestMP4EditLists(t *testing.T) {
	testenv.RequireLongTests(t)
	movie := remuxToFile(t, mediatest.EncodePattern(t, 120, smallX264Options+"-f nut"), "-c copy -f mp4")
	for name, test := range map[string]struct {
		edits [][2]int64
		// skippedCount of ffmpeg's first pictures depend on frames that the list removes.
		skippedCount  int
		lastTimestamp time.Duration
	}{
		"a trimmed end":         {[][2]int64{{0, 1500}}, 0, 1467 * time.Millisecond},
		"a start at a keyframe": {[][2]int64{{1000, 3000}}, 0, 2967 * time.Millisecond},
		"a start in mid-GOP":    {[][2]int64{{500, 3500}}, 15, 2967 * time.Millisecond},
		"a delay":               {[][2]int64{{-1, 5000}, {0, 4000}}, 0, 3967 * time.Millisecond},
		"a removed middle":      {[][2]int64{{0, 700}, {3000, 1000}}, 0, 1667 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			content := setEditList(t, movie, test.edits...)
			frames, warnings := requireFrames(t, content)
			expected := mediatest.DecodeInput(t, "-i "+writeFile(t, content))[test.skippedCount:]
			if actual := decodeFrames(t, frames); !slices.Equal(actual, expected) {
				t.Errorf("%d pictures differ from ffmpeg's %d", len(actual), len(expected))
			}
			if actual := frames[len(frames)-1].Timestamp.Round(time.Millisecond); actual != test.lastTimestamp {
				t.Errorf("the last timestamp is %v, expected %v", actual, test.lastTimestamp)
			}
			if (warnings != "") != (test.skippedCount > 0) ||
				warnings != "" && !strings.Contains(warnings, "edit list") {
				t.Errorf("warnings %q", warnings)
			}
		})
	}
	// ffmpeg misreads a pause between two edits.
	frames, _ := requireFrames(t, setEditList(t, movie, [2]int64{0, 1000}, [2]int64{-1, 2000}, [2]int64{1000, 1000}))
	if len(frames) != 60 || frames[30].Timestamp != 3*time.Second {
		t.Errorf("read %d frames around a pause, expected 30 from 0s and 30 from 3s", len(frames))
	}
	for _, edits := range [][][2]int64{{{2000, 1000}, {0, 1000}}, {{1100, 500}}} {
		_, _, err := readAllFrames(bytes.NewReader(setEditList(t, movie, edits...)))
		testenv.RequireErrorContains(t, err, "edit list")
	}
}

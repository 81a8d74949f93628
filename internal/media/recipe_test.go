package media

import (
	"bytes"
	"os"
	"regexp"
	"strings"
	"testing"

	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestOutputOfOBSAndOfTheDocumentedVP8Command(t *testing.T) {
	manual := strings.ReplaceAll(string(testenv.Must(os.ReadFile("../../docs/media.md"))(t)), "\\\n", "")
	command := regexp.MustCompile(`(?m)^ffmpeg (.*) \| tuvalo publish`).FindStringSubmatch(manual)[1]
	obs := mediatest.RunFFmpeg(t, nil, "-f lavfi -i color=0x20c040:s=64x64:r=30:d=4,format=rgb24 -f lavfi -i sine=d=4 "+
		"-vf scale=out_color_matrix=bt709 -colorspace bt709 -pix_fmt yuv420p -c:v libx264 -preset veryfast "+
		"-b:v 2500k -maxrate 2500k -bufsize 2500k -nal-hrd cbr -c:a aac -f flv -flvflags no_duration_filesize -")
	for index, test := range []struct {
		content     []byte
		matrix      string
		countByKind [3]int
	}{
		{obs, "bt709", [3]int{1, 60, 59}},
		{mediatest.RunFFmpeg(t, obs, strings.Replace(command, "match.mov", "-", 1)), "smpte170m", [3]int{2, 58, 60}},
	} {
		frames, audio, warnings := readTracks(t, bytes.NewReader(test.content))
		if index == 0 { // OBS's default keyframe interval is 250 frames
			warnings = strings.TrimPrefix(warnings, slowJoinWarning+"\n")
		}
		var countByKind [3]int
		for _, frame := range frames[:min(len(frames), 120)] { // ffmpeg may add a frame to align with the audio
			countByKind[frame.Kind]++
		}
		if warnings != "" || len(audio) < 170 || countByKind != test.countByKind {
			t.Fatalf("command %d: counts by kind %v, %d audio packets, warnings %q; expected %v", index, countByKind, len(audio), warnings, test.countByKind)
		}
		pixel := mediatest.RunFFmpeg(t, writeAllFrames(t, frames[0].Config, frames[:1]), "-i - -pix_fmt rgb24 -f rawvideo -")[:3]
		if matrix := frames[0].Config.ColorSpace.Matrix; matrix != test.matrix || pixel[1] < 0xc0-4 || pixel[1] > 0xc0+4 {
			t.Errorf("command %d: color 20c040 became %x with matrix %s, expected %s", index, pixel, matrix, test.matrix)
		}
	}
}

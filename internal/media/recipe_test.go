package media

import (
	"bytes"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestDocumentedOBSCommands(t *testing.T) {
	const documentedAddress = "127.0.0.1:1935"
	manual := strings.ReplaceAll(string(testenv.Must(os.ReadFile("../../docs/media.md"))(t)), "\\\n", "")
	commands := regexp.MustCompile(`(?m)^ffmpeg (.*) \| tuvalo publish`).FindAllStringSubmatch(manual, -1)
	ffmpeg := testenv.RequireProgram(t, "ffmpeg")
	for index, test := range []struct {
		matrix      string
		countByKind [3]int
	}{{"bt709", [3]int{1, 60, 59}}, {"smpte170m", [3]int{2, 58, 60}}} {
		listener := testenv.Must(net.Listen("tcp", "127.0.0.1:0"))(t)
		testenv.RequireNoError(t, listener.Close())
		newCommand := func(arguments string) *exec.Cmd {
			return exec.CommandContext(t.Context(), ffmpeg, strings.Fields(strings.Replace(arguments, documentedAddress, listener.Addr().String(), 1))...)
		}
		var output bytes.Buffer
		receiver := newCommand(commands[index][1])
		receiver.Stdout = &output
		testenv.RequireNoError(t, receiver.Start())
		testenv.WaitUntil(t, time.Minute, func() error {
			return newCommand("-f lavfi -i color=0x20c040:s=64x64:r=30:d=4,format=rgb24 -f lavfi -i sine=d=4 -vf scale=out_color_matrix=bt709 -colorspace bt709 " +
				"-pix_fmt yuv420p -c:v libx264 -preset veryfast -b:v 2500k -maxrate 2500k -bufsize 2500k -nal-hrd cbr -c:a aac -f flv rtmp://" + documentedAddress + "/live").Run()
		})
		testenv.RequireNoError(t, receiver.Wait())

		frames, audio, warnings := readTracks(t, &output)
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

// Package mediatest encodes and decodes video with ffmpeg, for tests.
package mediatest

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"os/exec"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/testenv"
)

// TwoLayerVP8 and ThreeLayerVP8 hold the ffmpeg output options for VP8 with temporal layers.
const (
	layeredVP8 = "-c:v libvpx -deadline realtime -cpu-used 8 -lag-in-frames 0 -auto-alt-ref 0 " +
		"-error-resilient default -b:v 500k -g 30 -keyint_min 30 -f ivf -ts-parameters "
	TwoLayerVP8 = layeredVP8 +
		"ts_number_layers=2:ts_target_bitrate=300,500:ts_rate_decimator=2,1:ts_periodicity=2:ts_layer_id=0,1:ts_layering_mode=2"
	ThreeLayerVP8 = layeredVP8 +
		"ts_number_layers=3:ts_target_bitrate=200,300,500:ts_rate_decimator=4,2,1:ts_periodicity=4:ts_layer_id=0,2,1,2:ts_layering_mode=3"
)

// RunFFmpeg returns ffmpeg's standard output. It splits arguments at spaces, and
// fails the test if ffmpeg logs an error.
func RunFFmpeg(t testing.TB, input []byte, arguments string) []byte {
	t.Helper()
	testenv.RequireProgram(t, "ffmpeg")
	command := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-v error "+arguments)...)
	var log bytes.Buffer
	command.Stdin, command.Stderr = bytes.NewReader(input), &log
	output, err := command.Output()
	if err != nil || log.Len() > 0 {
		t.Fatalf("ffmpeg %s: error %v, log:\n%s", arguments, err, &log)
	}
	return output
}

// EncodePattern encodes frameCount pictures of a moving 320x180 pattern at 30 frames per second.
func EncodePattern(t testing.TB, frameCount int, outputOptions string) []byte {
	t.Helper()
	return RunFFmpeg(t, nil, fmt.Sprintf(
		"-f lavfi -i testsrc2=size=320x180:rate=30 -frames:v %d -pix_fmt yuv420p -threads 1 %s -", frameCount, outputOptions))
}

// HashPicture returns the hash that DecodePictures reports for an I420 picture.
func HashPicture(picture []byte) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE(picture)) }

// DecodePictures returns the hash of each picture in the content of a video file.
func DecodePictures(t testing.TB, content []byte) []string {
	t.Helper()
	return hashPictures(t, content, "-i -")
}

// DecodeInput is DecodePictures for the file or URL that ffmpeg's inputOptions name.
func DecodeInput(t testing.TB, inputOptions string) []string {
	t.Helper()
	return hashPictures(t, nil, inputOptions+" -fps_mode passthrough")
}

// ProbeDuration returns the duration that the container declares.
func ProbeDuration(t testing.TB, inputOptions string) time.Duration {
	t.Helper()
	arguments := strings.Fields("-v error -show_entries format=duration -of csv=p=0 " + inputOptions)
	output := testenv.Must(exec.CommandContext(t.Context(), "ffprobe", arguments...).CombinedOutput())(t)
	return testenv.Must(time.ParseDuration(strings.TrimSpace(string(output)) + "s"))(t)
}

func hashPictures(t testing.TB, content []byte, inputOptions string) (hashes []string) {
	t.Helper()
	output := RunFFmpeg(t, content, "-threads 1 -err_detect +bitstream+buffer+explode "+inputOptions+" -f framehash -hash crc32 -")
	for line := range strings.Lines(string(output)) {
		if !strings.HasPrefix(line, "#") {
			hashes = append(hashes, strings.TrimSpace(line[strings.LastIndex(line, ",")+1:]))
		}
	}
	return hashes
}

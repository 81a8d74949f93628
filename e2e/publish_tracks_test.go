package e2e

import (
	"encoding/binary"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// measureBeepDelay returns by how much a file's first sound follows its first bright picture.
func measureBeepDelay(t *testing.T, path string) time.Duration {
	t.Helper()
	// Both outputs start at the file's time 0, and have one value per millisecond or sample.
	luma := mediatest.RunFFmpeg(t, nil, "-i "+path+" -vf scale=1:1,fps=1000:start_time=0 -pix_fmt gray -f rawvideo -")
	sound := mediatest.RunFFmpeg(t, nil, "-i "+path+" -af aresample=48000:async=1:first_pts=0:min_hard_comp=0.001 -ac 1 -f s16le -")
	samples := make([]int16, len(sound)/2)
	testenv.Must(binary.Decode(sound, binary.LittleEndian, samples))(t)
	flash := slices.IndexFunc(luma, func(value byte) bool { return value > 200 })
	beep := slices.IndexFunc(samples, func(sample int16) bool { return sample > 5000 })
	if flash < 0 || beep < 0 {
		t.Fatalf("%s has its flash at index %d and its beep at index %d", path, flash, beep)
	}
	return time.Duration(beep)*time.Second/48000 - time.Duration(flash)*time.Millisecond
}

func TestDefaultX264OutputWithSoundReplaysUnchanged(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	cluster := testcluster.Start(t, localcluster.Spec{Archives: 3})
	const inputs = `-f lavfi -i testsrc2=s=160x90:r=30:d=2,drawbox=c=white:t=fill:enable=eq(n\,40) ` +
		`-f lavfi -i aevalsrc=gte(t\,4/3)*cos(2*PI*500*t)/2:s=48000:d=2 -pix_fmt yuv420p -c:v libx264 `
	for match, options := range map[string]string{"aac": "-c:a aac -ar 44100 -f flv", "opus": "-c:a libopus -f mpegts"} {
		content := mediatest.RunFFmpeg(t, nil, inputs+options+" -")
		testenv.Must(cluster.RunCommand(t, "publish", "--match", match, "--input", writeVideoInput(t, content)))(t)
		path := filepath.Join(t.TempDir(), "replay.mp4")
		testenv.Must(cluster.RunCommand(t, "replay", "--match", match, "--output", path))(t)
		if !slices.Equal(mediatest.DecodeInput(t, "-i "+path+" -an"), mediatest.DecodeInput(t, "-i "+writeVideoInput(t, content)+" -an")) {
			t.Errorf("%s: the replayed pictures differ from the input's", match)
		}
		if delay := measureBeepDelay(t, path); delay.Abs() > 5*time.Millisecond {
			t.Errorf("%s: the beep follows the flash by %v", match, delay)
		}
		output := testenv.Must(cluster.RunCommand(t, "publish", "--match", match+"-silent", "--no-audio", "--duration", "500ms",
			"--input", writeVideoInput(t, content)))(t)
		if !strings.Contains(output, " 160x90\n") {
			t.Errorf("%s: with --no-audio, the output is %q", match, output)
		}
	}
	output := testenv.Must(cluster.RunCommand(t, "publish", "--match", "synthetic", "--audio-kbps", "48", "--duration", "1s"))(t)
	if !strings.Contains(output, "opus 48000 Hz") || !strings.Contains(output, "published 80 frames, saved 80") {
		t.Errorf("with --audio-kbps, the output is %q", output)
	}
}

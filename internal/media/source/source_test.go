package source

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

type recordingPublisher struct{ frames []client.EncodedFrame }

func (p *recordingPublisher) Grant() protocol.Grant { return protocol.Grant{Epoch: 1} }

func (p *recordingPublisher) WriteFrame(frame client.EncodedFrame) (protocol.FrameHeader, error) {
	p.frames = append(p.frames, frame)
	return protocol.FrameHeader{}, nil
}

func TestPacingCatchesUpAfterStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, err := NewSynthetic(synthetic.DefaultConfig("test"))
		if err != nil {
			t.Fatal(err)
		}
		var publisher recordingPublisher
		startTime := time.Now()
		err = CopyFrames(t.Context(), &publisher, source, 5*time.Second, func(*protocol.Frame) {
			if len(publisher.frames) == 30 {
				time.Sleep(time.Until(startTime.Add(2 * time.Second)))
			}
		})
		if err != nil || len(publisher.frames) != 150 {
			t.Fatalf("copied %d frames, error %v", len(publisher.frames), err)
		}
		for index, expectedMillis := range map[int]int64{15: 500, 30: 2000, 60: 2500, 120: 4000} {
			if actual := publisher.frames[index].CapturedAt.Sub(startTime); actual.Milliseconds() != expectedMillis {
				t.Errorf("frame %d was written at %v, expected %d ms", index, actual, expectedMillis)
			}
		}
	})
}

func openContent(ctx context.Context, t *testing.T, content []byte, onWarning func(string)) (Source, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "input")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return OpenFile(ctx, path, InputOptions{OnWarning: onWarning})
}

func TestTruncatedFileWithLongGOP(t *testing.T) {
	content := mediatest.EncodePattern(t, 100, mediatest.TwoLayerVP8+" -g 90 -keyint_min 90")
	synctest.Test(t, func(t *testing.T) {
		warningCount := 0
		source, err := openContent(t.Context(), t, content[:len(content)-1], func(string) { warningCount++ })
		if err != nil {
			t.Fatal(err)
		}
		defer source.Close()
		var publisher recordingPublisher
		err = CopyFrames(t.Context(), &publisher, source, 0, func(*protocol.Frame) {})
		if len(publisher.frames) != 99 || err == nil || !strings.Contains(err.Error(), "frame 100: input is truncated") {
			t.Errorf("copied %d frames, error %v", len(publisher.frames), err)
		}
		if interval := source.GetOptions().Config.KeyframeIntervalMillis; interval != 3000 || warningCount != 1 {
			t.Errorf("keyframe interval is %d ms with %d warnings, expected 3000 ms with 1", interval, warningCount)
		}
	})
}

func TestUnsupportedInputIsRefusedBeforePublishing(t *testing.T) {
	_, err := openContent(t.Context(), t, mediatest.EncodePattern(t, 70, "-c:v libx264 -bf 0 -g 30 -intra-refresh 1 -f h264"), func(string) {})
	if !errors.Is(err, codec.ErrUnsupported) {
		t.Errorf("error is %v, expected ErrUnsupported", err)
	}
}

func TestOpeningAPipeWithoutAWriterEndsWithTheContext(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pipe")
	testenv.RequireNoError(t, syscall.Mkfifo(path, 0o600))
	openWriter := func() {
		if file, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
			file.Close()
		}
	}
	defer openWriter()
	timeout := time.AfterFunc(20*time.Second, openWriter)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if _, err := OpenFile(ctx, path, InputOptions{}); !timeout.Stop() || !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("OpenFile returned %v, expected the context's error before a writer appeared", err)
	}
}

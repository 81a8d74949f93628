package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// pipeSender writes live video into the pipe that a tuvalo publish reads.
type pipeSender struct {
	publisher *localcluster.Process
	pipe      *os.File
	// isSending suspends the video when it receives false, and continues it when it receives true.
	isSending chan bool
}

func startPipeSender(t *testing.T, c *testcluster.Cluster, match string, flags ...string) *pipeSender {
	path := filepath.Join(t.TempDir(), "pipe")
	testenv.RequireNoError(t, syscall.Mkfifo(path, 0o600))
	s := &pipeSender{pipe: testenv.Must(os.OpenFile(path, os.O_RDWR, 0))(t), isSending: make(chan bool, 1)}
	t.Cleanup(func() { _ = s.pipe.Close() }) // the test may have closed it
	config := synthetic.DefaultConfig(match)
	config.BitrateKbps = 300
	encoder := testenv.Must(synthetic.NewEncoder(config))(t)
	go func() {
		ticker, isSending := time.NewTicker(synthetic.GetFrameTime(1)), true
		for err := error(nil); err == nil && t.Context().Err() == nil; {
			select {
			case isSending = <-s.isSending:
			case <-ticker.C:
				if isSending {
					_, err = s.pipe.Write(encoder.Encode(0).Payload)
				}
			}
		}
	}()
	s.publisher = c.StartMatch(t, match, append(flags, "--input="+path)...)
	return s
}

func waitForMatchInfo(t *testing.T, c *testcluster.Cluster, match string, isExpected func(protocol.MatchInfo) bool) {
	t.Helper()
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		if info := getMatchInfo(t, c, match); !isExpected(info) {
			return fmt.Errorf("match = %+v", info)
		}
		return nil
	})
}

func isStalled(info protocol.MatchInfo) bool { return info.State == protocol.MatchLive && info.Stalled }

func isFlowing(info protocol.MatchInfo) bool {
	return info.State == protocol.MatchLive && !info.Stalled
}

func TestHungSenderIsReplacedAndAHealthyOneIsNot(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Origins: 2, Archives: 3})
	hung := startPipeSender(t, c, "final")
	viewer := testcluster.StartViewer(t, c.Client, "final")
	options := client.PublishOptions{Config: protocol.StreamConfig{Codec: "vp8", Width: 16, Height: 16}}
	for range 8 { // for longer than protocol.StallTimeout
		viewer.WaitForFrames(t, 15)
		_, err := c.Client.Publish(t.Context(), "final", options)
		testenv.RequireCode(t, err, protocol.CodeEncoderActive)
		if info := getMatchInfo(t, c, "final"); !isFlowing(info) {
			t.Fatalf("match = %+v, expected it to be live and not stalled", info)
		}
	}

	hung.isSending <- false
	waitForMatchInfo(t, c, "final", isStalled)
	waitForOutput(t, c, "Stalled", "status")
	replacement := startPipeSender(t, c, "final", "--end-at-eof")
	testenv.RequireErrorContains(t, hung.publisher.Wait(testcluster.NewContext(t)), "another encoder holds epoch 2")
	viewer.WaitForFrames(t, 30)
	waitForMatchInfo(t, c, "final", isFlowing)

	testenv.RequireNoError(t, replacement.pipe.Close())
	testenv.RequireNoError(t, replacement.publisher.Wait(testcluster.NewContext(t)))
	waitForMatchInfo(t, c, "final", func(info protocol.MatchInfo) bool {
		return info.State == protocol.MatchEnded && !info.Abandoned && !info.Stalled && info.Epoch == 2
	})
}

func TestCrashedSenderLeavesTheMatchOpen(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Archives: 3})
	crashed := startPipeSender(t, c, "final")
	viewer := testcluster.StartViewer(t, c.Client, "final")
	testenv.RequireNoError(t, crashed.pipe.Close())
	testenv.RequireNoError(t, crashed.publisher.Wait(testcluster.NewContext(t))) // it fails unless every frame is saved
	waitForMatchInfo(t, c, "final", isStalled)

	restarted := startPipeSender(t, c, "final")
	viewer.WaitForFrames(t, 30)
	testenv.RequireNoError(t, restarted.publisher.Stop(testcluster.NewContext(t)))
	waitForMatchInfo(t, c, "final", func(info protocol.MatchInfo) bool {
		return info.State == protocol.MatchEnded && !info.Abandoned && info.Epoch == 2
	})
}

func TestHungSenderInterruptsTheMatchUntilItContinues(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(
		t,
		localcluster.Spec{ConfigureNode: withFlags(cluster.RoleCoordinator, "--abandon-timeout=2s")},
	)
	sender := startPipeSender(t, c, "final")
	sender.isSending <- false
	waitForMatchInfo(t, c, "final", func(info protocol.MatchInfo) bool { return info.Abandoned })
	sender.isSending <- true
	waitForMatchInfo(t, c, "final", func(info protocol.MatchInfo) bool { return isFlowing(info) && info.Epoch == 1 })
	testcluster.StartViewer(t, c.Client, "final")
}

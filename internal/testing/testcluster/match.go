package testcluster

import (
	"fmt"
	"sync"
	"testing"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// StartMatch runs tuvalo publish with the synthetic encoder and further arguments,
// and returns once the match can be watched. Stopping the process ends the match.
func (c *Cluster) StartMatch(t testing.TB, match string, arguments ...string) *localcluster.Process {
	t.Helper()
	publisher := testenv.Must(c.StartClient("publish-"+match, append([]string{"publish", "--match=" + match}, arguments...)...))(t)
	t.Cleanup(publisher.Kill)
	testenv.WaitUntil(t, Timeout, func() error {
		if publisher.PID() == 0 {
			t.Fatalf("tuvalo publish exited early: %v", publisher.Wait(t.Context()))
		}
		_, err := c.Client.GetTicket(t.Context(), match)
		return err
	})
	return publisher
}

// Viewer reads a match continuously and counts what it misses.
type Viewer struct {
	*client.Viewer

	mutex                      sync.Mutex
	last                       protocol.FrameID
	receivedCount, missedCount int
	readError                  error
}

// StartViewer returns a viewer of match that has received its first frame.
func StartViewer(t testing.TB, watchClient *client.Client, match string) *Viewer {
	t.Helper()
	v := &Viewer{Viewer: testenv.Must(watchClient.Watch(NewContext(t), match, client.WatchOptions{}))(t)}
	t.Cleanup(v.Close)
	go func() {
		for isOpen := true; isOpen; {
			isOpen = v.recordFrame(v.ReadFrame(t.Context()))
		}
	}()
	v.WaitForFrames(t, 1)
	return v
}

func (v *Viewer) recordFrame(frame client.Frame, err error) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.readError = err; err != nil {
		return false
	}
	if frame.Epoch == v.last.Epoch {
		v.missedCount += int(frame.Sequence - v.last.Sequence - 1)
	}
	v.last = frame.FrameID
	v.receivedCount++
	return true
}

// WaitForFrames waits for frameCount further frames, and returns how many frames the
// viewer has missed since its first.
func (v *Viewer) WaitForFrames(t testing.TB, frameCount int) (missedCount int) {
	t.Helper()
	v.mutex.Lock()
	target := v.receivedCount + frameCount
	v.mutex.Unlock()
	testenv.WaitUntil(t, Timeout, func() error {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		if missedCount = v.missedCount; v.receivedCount >= target {
			return nil
		}
		testenv.RequireNoError(t, v.readError)
		return fmt.Errorf("viewer has %d frames, expected %d; status %+v", v.receivedCount, target, v.Status())
	})
	return missedCount
}

// RequireEveryFrame waits for frameCount further frames, and stops the test if the
// viewer has missed any since its first.
func (v *Viewer) RequireEveryFrame(t testing.TB, frameCount int) {
	t.Helper()
	if missedCount := v.WaitForFrames(t, frameCount); missedCount != 0 {
		t.Fatalf("viewer missed %d frames; status %+v", missedCount, v.Status())
	}
}

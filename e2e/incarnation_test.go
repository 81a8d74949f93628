package e2e

import (
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestLiveMatchesWithOneIDShareAnOriginAndARelayWithoutMixing(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{})
	startMatch := func(payload string) *client.Viewer {
		options := client.PublishOptions{Config: protocol.StreamConfig{Codec: "vp8", Width: 64, Height: 48}}
		publisher := testenv.Must(c.Client.Publish(testcluster.NewContext(t), "final", options))(t)
		t.Cleanup(publisher.Close)
		go func() {
			const frameInterval = 30 * time.Millisecond
			for timestamp := time.Duration(0); wait.Sleep(t.Context(), frameInterval) == nil; timestamp += frameInterval {
				_, _ = publisher.WriteFrame(client.EncodedFrame{Timestamp: timestamp, Payload: []byte(payload)}) // the viewer notices an error
			}
		}()
		viewer := testenv.Must(c.Client.Watch(testcluster.NewContext(t), "final", client.WatchOptions{}))(t)
		t.Cleanup(viewer.Close)
		return viewer
	}
	viewers := map[string]*client.Viewer{"first": startMatch("first")}
	wipeCoordinators(t, c)
	testenv.RequireNoError(t, c.Start(testcluster.NewContext(t)))
	viewers["second"] = startMatch("second")
	for expected, viewer := range viewers {
		for deadline := time.Now().Add(500 * time.Millisecond); time.Now().Before(deadline); {
			if frame := testenv.Must(viewer.ReadFrame(testcluster.NewContext(t)))(t); string(frame.Payload) != expected {
				t.Fatalf("a viewer of the %s match received frame %d of the %s", expected, frame.Sequence, frame.Payload)
			}
		}
	}
}

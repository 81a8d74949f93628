package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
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

func TestViewerWithoutAFrameFollowsItsIDFromAnEarlierMatch(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{})
	config := protocol.StreamConfig{Codec: "vp8", Width: 64, Height: 48}
	// takeFirstTicket returns a ticket for a match without frames, which is then replaced by another with its ID.
	takeFirstTicket := func(match string) (*client.Publisher, protocol.Ticket) {
		var ticket protocol.Ticket
		publisher := testenv.Must(c.Client.Publish(testcluster.NewContext(t), match, client.PublishOptions{Config: config}))(t)
		t.Cleanup(publisher.Close)
		testenv.RequireNoError(t, c.Client.Call(t.Context(), http.MethodPost, "/v1/matches/"+match+"/watch", match, &ticket))
		return publisher, ticket
	}
	// The relay holds the end of the first ticket's match, and the second's match is silent.
	endedPublisher, endedTicket := takeFirstTicket("ended")
	witness := testenv.Must(c.Client.Watch(testcluster.NewContext(t), "ended", client.WatchOptions{}))(t)
	t.Cleanup(witness.Close)
	waitOnRelay(t, witness, "")
	testenv.RequireNoError(t, endedPublisher.Finish(testcluster.NewContext(t)))
	readEpochs(t, witness)()
	_, staleTicket := takeFirstTicket("silent")
	staleTicket.Stale = true
	wipeCoordinators(t, c)
	testenv.RequireNoError(t, c.Start(testcluster.NewContext(t)))

	coordinator := httputil.NewSingleHostReverseProxy(testenv.Must(url.Parse(c.CoordinatorURLs()[0]))(t))
	for _, ticket := range []protocol.Ticket{endedTicket, staleTicket} {
		c.StartMatch(t, ticket.Match, "--bitrate-kbps=300")
		var hasAnswered atomic.Bool
		server := httptest.NewServer(refuseJoins(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if hasAnswered.Swap(true) {
				coordinator.ServeHTTP(w, request)
			} else {
				httpapi.WriteJSON(w, http.StatusOK, ticket)
			}
		})))
		t.Cleanup(server.Close)
		viewerClient := testenv.Must(client.New(client.Options{Coordinators: []string{server.URL}}))(t)
		options := client.WatchOptions{Wait: !ticket.Stale}
		viewer := testenv.Must(viewerClient.Watch(testcluster.NewContext(t), ticket.Match, options))(t)
		t.Cleanup(viewer.Close)
		if _, err := viewer.ReadFrame(testcluster.NewContext(t)); err != nil {
			t.Errorf("the viewer of match %s got no frame: %v", ticket.Match, err)
		}
	}
}

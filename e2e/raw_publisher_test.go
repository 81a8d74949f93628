package e2e

import (
	"net/http"
	"testing"

	"tuvalo.example/spectator/internal/netio/wsconn"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// rawPublisher sends exactly the messages that a test names, to a cluster without credentials.
type rawPublisher struct {
	*wsconn.Conn // the latest connection
	t            *testing.T
	cluster      *testcluster.Cluster
	grant        protocol.Grant
}

func newRawPublisher(t *testing.T, c *testcluster.Cluster, match string) *rawPublisher {
	p := &rawPublisher{t: t, cluster: c}
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		return c.Client.Call(t.Context(), http.MethodPost, "/v1/matches/"+match+"/publish?request_id=1", match, &p.grant)
	})
	return p
}

// activateOrigin opens a new connection, without Publish.Starting.
func (p *rawPublisher) activateOrigin(index int, savedThrough uint32) {
	publish := protocol.Publish{Match: p.grant.Match, Grant: p.grant.Signed, Backfill: true}
	publish.Config = protocol.StreamConfig{Codec: "vp8", Width: 64, Height: 48}
	p.Conn = (&secureFixture{Cluster: p.cluster}).openSocket(p.t, p.grant.Origins[index].URL, &publish, &protocol.Activate{SavedThrough: savedThrough})
}

func newFrameChunk(sequence uint32) *protocol.Chunk {
	return &protocol.Chunk{FrameHeader: archivetest.NewFrame("", 1, sequence).FrameHeader, FrameSize: 1, Data: []byte{1}}
}

func newEnd(sequence uint32) *protocol.End {
	return &protocol.End{Last: protocol.FrameID{Epoch: 1, Sequence: sequence}}
}

func (p *rawPublisher) sendFrames(first, last uint32) {
	for sequence := first; sequence <= last; sequence++ {
		p.Send(newFrameChunk(sequence))
	}
}

// waitForSaved returns nil once a Saved reaches sequence, or else the origin's Error.
func (p *rawPublisher) waitForSaved(sequence uint32) error {
	for {
		message, err := p.Receive()
		if saved, isSaved := message.(*protocol.Saved); err != nil || isSaved && saved.Last >= sequence {
			return err
		} else if refusal, isError := message.(*protocol.Error); isError {
			return refusal
		}
	}
}

func (p *rawPublisher) saveFrames(first, last uint32) {
	p.t.Helper()
	p.sendFrames(first, last)
	testenv.RequireNoError(p.t, p.waitForSaved(last))
}

// waitForMissingRange returns once the origin takes frames for the archive.
func (p *rawPublisher) waitForMissingRange() {
	for {
		if receipt, isReceipt := testenv.Must(p.Receive())(p.t).(*protocol.Receipt); isReceipt && receipt.MissingFirst > 0 {
			return
		}
		p.Send(&protocol.Heartbeat{})
	}
}

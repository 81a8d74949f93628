package origin

import (
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/internal/origin/ingest"
	"tuvalo.example/spectator/internal/stream/fanout"
	"tuvalo.example/spectator/internal/stream/streamhost"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// bitratePeer has the methods that an encoder without frames needs.
type bitratePeer struct {
	ingest.Peer
	hasBitrate atomic.Bool
}

func (*bitratePeer) LastSendTime() time.Duration       { return 0 }
func (*bitratePeer) CheckArchive() error               { return nil }
func (*bitratePeer) CheckVotes() error                 { return nil }
func (*bitratePeer) IsSavingSlow() bool                { return false }
func (*bitratePeer) HasLostPacket() bool               { return false }
func (*bitratePeer) StartSaving(_, _ uint32)           {}
func (*bitratePeer) FindMissing() (record.Range, bool) { return record.Range{}, true }

func (*bitratePeer) GetMovePreference(time.Duration) (none protocol.MovePreference) { return none }

func (p *bitratePeer) Send(message protocol.Message) {
	if _, isBitrate := message.(*protocol.Bitrate); isBitrate {
		p.hasBitrate.Store(true)
	}
}

func TestBitrateFallsOnceACoordinatorConfirmsThatASilentRelayHasDeparted(t *testing.T) {
	t.Parallel()
	routes := http.NewServeMux()
	routes.HandleFunc("POST "+membership.MatchesPath+"/final/departed-relays", func(w http.ResponseWriter, request *http.Request) {
		var relays membership.RelayList
		if err := httpapi.ReadJSON(request, 1<<10, &relays); err != nil {
			httpapi.WriteError(w, err)
			return
		}
		httpapi.WriteJSON(w, http.StatusOK, relays)
	})
	coordinator := httptest.NewServer(routes)
	defer coordinator.Close()
	o := new(origin)
	o.Host = testenv.Must(streamhost.New(&node.Runtime{
		Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
		PublicListener: coordinator.Listener.(*net.TCPListener), // only its address is read
		Membership:     membership.New(membership.Config{Coordinators: []string{coordinator.URL}}),
	}, fanout.Config{}, lingerPeriod, o.createMatch))(t)
	defer o.Engine.Close()

	m, peer := o.acquireMatch(&cluster.Assignment{Match: "final"}), new(bitratePeer)
	weak := protocol.Audience{Relay: "weak", ViewerCount: 480, StrugglingCount: 480, StrugglingRateKbps: 1500}
	m.withState(func(now time.Duration, state *ingest.Match) {
		publish := &protocol.Publish{Config: protocol.StreamConfig{BitrateKbps: 2500}}
		encoder := testenv.Must(state.Connect(now, peer, cluster.Assignment{Match: "final", Epoch: 1}, publish))(t)
		state.HandleReport(now, 1, &protocol.Report{Audience: []protocol.Audience{weak, {Relay: "silent", ViewerCount: 520, AgeMillis: 14_000}}})
		testenv.RequireNoError(t, state.HandleMessage(now, encoder, &protocol.Activate{}))
	})
	testenv.WaitUntil(t, 90*time.Second, func() error {
		m.withState(func(now time.Duration, state *ingest.Match) {
			state.HandleReport(now, 1, &protocol.Report{Audience: []protocol.Audience{weak}})
		})
		if o.tickMatches(false); !peer.hasBitrate.Load() {
			return errors.New("the encoder has got no Bitrate")
		}
		return nil
	})
}

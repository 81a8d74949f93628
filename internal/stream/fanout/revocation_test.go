package fanout

import (
	"math"
	"testing"

	"tuvalo.example/spectator/internal/cluster/revocation"
	"tuvalo.example/spectator/protocol"
)

func TestRevocationClosesEveryConnectionOfItsSubject(t *testing.T) {
	runVariants(t, Config{}, func(_ *testing.T, f *fixture) {
		other := f.subscribe(Viewers, protocol.Subscribe{Token: "other"})
		clients := []*testClient{
			f.subscribe(Viewers, protocol.Subscribe{Token: "removed"}),
			f.subscribe(Viewers, protocol.Subscribe{Token: "removed", Paused: true}),
			f.subscribe(Viewers, protocol.Subscribe{Token: "removed", Paused: true, Standby: true}),
		}
		endTimes := map[revocation.SubjectHash]int64{revocation.HashSubject("removed"): math.MaxUint32}
		f.revocations.Store(&revocation.List{EndTimes: endTimes})
		f.engine.CloseRevokedViewers()
		// checkTestToken ignores the list, as does a handshake that was authorized before the change.
		clients = append(clients, f.subscribe(Viewers, protocol.Subscribe{Token: "removed"}))
		for _, c := range clients {
			c.expectError(protocol.CodeRevoked, "until 2106")
		}
		f.waitForCloses(closedRevoked, uint64(len(clients)))
		other.exchangePing()
	})
}

package e2e

import (
	"net/http"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/netio/wsconn"
	"tuvalo.example/spectator/internal/testing/bench/kernellink"
	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/linktest"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// exchangePings sends up to pingCount Pings, two at a time, and reports whether an OriginStatus had
// HasLostPacket equal to expected.
func exchangePings(t *testing.T, socket *wsconn.Conn, pingCount int, expected bool) bool {
	t.Helper()
	for range pingCount / 2 {
		socket.Send(&protocol.Ping{})
		time.Sleep(5 * time.Millisecond) // each gets its own packet
		socket.Send(&protocol.Ping{})
		for pongCount := 0; pongCount < 2; {
			switch message := testenv.Must(socket.Receive())(t).(type) {
			case *protocol.Pong:
				pongCount++
			case *protocol.OriginStatus:
				if message.HasLostPacket == expected {
					return true
				}
			}
		}
	}
	return false
}

func TestOriginReportsPacketLossOnlyOnALossyStandby(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	linktest.RunIsolated(t, func() {
		c := testcluster.Start(t, localcluster.Spec{Origins: 2, Archives: 3})
		var grant protocol.Grant
		testenv.RequireNoError(t, c.Client.Call(t.Context(), http.MethodPost, "/v1/matches/final/publish", "final", &grant))
		connectStandby := func(origin protocol.Endpoint, lossPercent float64) *wsconn.Conn {
			profile := link.NewConstant(8000, 10*time.Millisecond, 100*time.Millisecond)
			config := kernellink.Config{Profile: profile, IsUplink: true, LossPercent: lossPercent}
			linktest.ShapePorts(t, config, c.FindNode(origin.Node).Public.Port)
			socket := testenv.Must(wsconn.Dial(t.Context(), origin.URL, nil))(t)
			t.Cleanup(socket.Close)
			testenv.RequireNoError(t, socket.SetReadDeadline(time.Now().Add(testcluster.Timeout)))
			socket.Send(&protocol.Publish{Match: "final", Grant: grant.Signed, Config: protocol.StreamConfig{Codec: "vp8", Width: 64, Height: 48}})
			return socket
		}
		if exchangePings(t, connectStandby(grant.Origins[0], 0), 40, true) {
			t.Error("the origin reported packet loss on a link without any")
		}
		lossy := connectStandby(grant.Origins[1], 10)
		if !exchangePings(t, lossy, 1000, true) {
			t.Fatal("the origin did not report the packet loss")
		}
		lossy.Send(&protocol.Activate{})
		if !exchangePings(t, lossy, 1000, false) {
			t.Error("the origin reported packet loss on the active connection")
		}
	})
}

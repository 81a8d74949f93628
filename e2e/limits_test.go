package e2e

import (
	"errors"
	"io"
	"net"
	"os"
	"strconv"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/netio/wsconn"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// limitViolation is what an accepted client sends, and the error that must follow.
type limitViolation struct {
	name         string
	message      []byte
	repeatCount  int
	expectedCode protocol.ErrorCode
	expectedText string
}

func (v limitViolation) requireRefusal(t *testing.T, conn *wsconn.Conn) {
	testenv.RequireNoError(t, readHandshakeResult(conn))
	for range v.repeatCount {
		conn.SendBytes(v.message)
	}
	err := readUntilError(conn)
	testenv.RequireCode(t, err, v.expectedCode)
	testenv.RequireErrorContains(t, err, v.expectedText)
}

func TestLimitsHarmOnlyTheClientThatExceedsThem(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	const maxViewers = 6
	f := startSecureFixture(t, localcluster.Spec{ConfigureNode: func(node *localcluster.NodeSpec) {
		if node.Role == cluster.RoleRelay {
			node.Environment = []string{"TUVALO_MAX_VIEWERS=" + strconv.Itoa(maxViewers)}
		}
	}})
	relayURL := f.ticket.Relays[0].URL
	silentConnections := map[string]net.Conn{} // their timeouts run during the other subtests
	for _, node := range f.Nodes {
		silentConnections[node.ID] = testenv.Must(net.Dial("tcp", node.Public.String()))(t)
		defer silentConnections[node.ID].Close()
	}

	for _, violation := range []limitViolation{
		{"viewer message size", make([]byte, protocol.MaxViewerMessageSize+1), 1, protocol.CodeBadRequest, "8192"},
		{"viewer message rate", protocol.Append(nil, &protocol.KeyframeRequest{}), 3000, protocol.CodeRateLimited, "per second"},
		{"false acknowledgement", protocol.Append(nil, &protocol.Ack{ByteCount: 1 << 40}), 1, protocol.CodeBadAck, "1099511627776"},
	} {
		t.Run(violation.name, func(t *testing.T) { violation.requireRefusal(t, f.openSocket(t, relayURL, f.newSubscribe(t))) })
	}
	for index, violation := range []limitViolation{
		{"encoder message size", make([]byte, protocol.MaxMessageSize+1), 1, protocol.CodeBadRequest, "16380"},
		{"encoder message rate", protocol.Append(nil, &protocol.Heartbeat{}), 12000, protocol.CodeRateLimited, "per second"},
		{"frame size", protocol.Append(nil, newKeyframeChunk(protocol.MaxFrameSize+1)), 1, protocol.CodeBadFrame, "2097152"},
	} {
		t.Run(violation.name, func(t *testing.T) {
			url, publish := f.newPublish(t, "limit-"+strconv.Itoa(index))
			violation.requireRefusal(t, f.openSocket(t, url, &publish, &protocol.Activate{}))
		})
	}
	t.Run("handshake time", func(t *testing.T) {
		for id, conn := range silentConnections {
			testenv.RequireNoError(t, conn.SetReadDeadline(time.Now().Add(testcluster.Timeout)))
			if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("%s kept a silent connection open", id)
			}
		}
	})
	t.Run("viewer count", func(t *testing.T) {
		for range maxViewers - 1 { // the fixture has one
			testenv.RequireNoError(t, readHandshakeResult(f.openSocket(t, relayURL, f.newSubscribe(t))))
		}
		testenv.RequireCode(t, readHandshakeResult(f.openSocket(t, relayURL, f.newSubscribe(t))), protocol.CodeOverloaded)
	})

	f.viewer.RequireEveryFrame(t, 30)
	if count := f.viewer.Status().ConnectionCount; count != 1 {
		t.Errorf("the other viewer connected %d times, expected once", count)
	}
}

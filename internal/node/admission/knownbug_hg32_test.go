//go:build knownbugs

package admission

import (
	"crypto/tls"
	"net"
	"net/http/httptest"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/protocol"
)

func TestKnownBugHG32ClientWithoutATokenDisplacesAnEncoder(t *testing.T) {
	turnBegan, release := make(chan struct{}), make(chan struct{})
	// The first turn lasts until release, as on a node without CPU.
	work := RunningWork{MaxDelay: time.Second, GetDelay: func() time.Duration {
		select {
		case <-turnBegan:
		default:
			close(turnBegan)
			<-release
		}
		return 0
	}}
	server := httptest.NewUnstartedServer(nil)
	server.TLS = NewQueue(Config{TurnCount: 1, MaxWait: time.Minute, RunningWork: work}).WrapTLS(new(tls.Config), func() {})
	server.Listener = rawsocket.Listener{Listener: server.Listener}
	server.StartTLS()
	defer server.Close()
	defer close(release)
	connectWithPriority := func() (failures []string) {
		config := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{protocol.PriorityALPN, "http/1.1"}}
		connection, err := tls.DialWithDialer(&net.Dialer{Timeout: time.Minute}, "tcp", server.Listener.Addr().String(), config)
		if err != nil {
			return []string{err.Error()}
		}
		_ = connection.Close()
		return nil
	}
	go connectWithPriority()
	<-turnBegan
	knownbug.Bug{ID: "HG32", Symptom: `connection reset by peer$`}.ExpectFailures(t, connectWithPriority())
}

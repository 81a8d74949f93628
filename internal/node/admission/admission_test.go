package admission

import (
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http/httptest"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestEntryIsRefusedAfterMaxWaitOrAtOnceBeyondMaxLength(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, start := NewQueue(Config{TurnCount: 1, MaxLength: 1, MaxWait: time.Second}), time.Now()
		q.callerCount.Add(1)
		q.turns <- struct{}{}
		for _, expected := range []time.Duration{time.Second, 0} {
			go func() {
				if ok := q.Acquire(); ok || time.Since(start) != expected {
					t.Errorf("Acquire = %v after %v, expected false after %v", ok, time.Since(start), expected)
				}
			}()
			synctest.Wait()
		}
		time.Sleep(2 * time.Second)
		<-q.turns
		q.callerCount.Add(-1)
		if !q.Acquire() || !q.IsIdle() {
			t.Errorf("the queue did not recover: %d callers", q.callerCount.Load())
		}
	})
}

func TestTurnsPauseOnlyWhileRunningWorkIsDelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for delay, expected := range map[time.Duration]time.Duration{0: 0, time.Second / 4: 0, time.Second / 2: nominalPause / 8, time.Second: nominalPause, time.Minute: maxPause} {
			work, start := RunningWork{GetDelay: func() time.Duration { return delay }, MaxDelay: time.Second}, time.Now()
			if NewQueue(Config{TurnCount: 1, MaxWait: time.Second, RunningWork: work}).Acquire(); time.Since(start) != expected {
				t.Errorf("pause at a delay of %v = %v, expected %v", delay, time.Since(start), expected)
			}
		}
	})
}

// serveTLS returns a function that fails t unless a handshake that offers protocols is reset as expected.
func serveTLS(t *testing.T, q *Queue, onReset func()) func(expectsReset bool, protocols ...string) {
	server := httptest.NewUnstartedServer(nil)
	server.TLS, server.Config.ErrorLog = q.WrapTLS(new(tls.Config), onReset), log.New(io.Discard, "", 0)
	server.Listener = rawsocket.Listener{Listener: server.Listener}
	server.StartTLS()
	t.Cleanup(server.Close)
	return func(expectsReset bool, protocols ...string) {
		t.Helper()
		config := &tls.Config{InsecureSkipVerify: true, NextProtos: append(protocols, "http/1.1")}
		connection, err := tls.Dial("tcp", server.Listener.Addr().String(), config)
		if err == nil {
			defer connection.Close()
		}
		if !expectsReset {
			testenv.RequireNoError(t, err)
		} else if !errors.Is(err, syscall.ECONNRESET) {
			t.Fatalf("error = %v, expected a connection reset", err)
		}
	}
}

func TestFullQueueResetsOnlyClientsWithoutPriority(t *testing.T) {
	var resetCount atomic.Int64
	q := NewQueue(Config{TurnCount: 1, MaxWait: time.Minute})
	requireHandshake := serveTLS(t, q, func() { resetCount.Add(1) })
	q.callerCount.Add(1)
	requireHandshake(true)
	requireHandshake(false, protocol.PriorityALPN)
	q.callerCount.Add(-1)
	requireHandshake(false)
	if resetCount.Load() != 1 {
		t.Errorf("onReset was called %d times, expected 1", resetCount.Load())
	}
}

func TestLongestIdleConnectionIsEvictedAtTheLimit(t *testing.T) {
	var set ConnectionSet
	active, _ := net.Pipe()
	oldest, oldestPeer := net.Pipe()
	newest, _ := net.Pipe()
	for _, connection := range []net.Conn{active, oldest, newest} {
		set.Add(connection)
	}
	set.SetIdle(active, false)
	set.EvictBeyond(2)
	set.SetIdle(oldest, true)
	if isMember := [...]bool{set.Remove(active), set.Remove(oldest), set.Remove(newest)}; isMember != [...]bool{true, false, true} {
		t.Fatalf("membership of the active, oldest and newest connection = %v, expected only the oldest to be evicted", isMember)
	}
	if _, err := oldestPeer.Read(nil); !errors.Is(err, io.EOF) {
		t.Errorf("read error of the evicted connection's peer = %v, expected EOF", err)
	}
}

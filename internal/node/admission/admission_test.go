package admission

import (
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestHigherPriorityGoesFirstButStarvesNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue(Config{CoreCount: 1, MaxLength: 10, MaxWait: time.Second})
		q.beginTurn(PriorityRequest)
		var order []string
		enqueue := func(name string, priority Priority) {
			go func() {
				q.beginTurn(priority)
				order = append(order, name)
				q.endTurn()
			}()
			time.Sleep(time.Millisecond)
		}
		enqueue("old handshake", PriorityHandshake)
		time.Sleep(2 * priorityStep)
		enqueue("handshake", PriorityHandshake)
		enqueue("request", PriorityRequest)
		enqueue("urgent", PriorityUrgent)
		q.endTurn()
		synctest.Wait()
		if expected := []string{"old handshake", "urgent", "request", "handshake"}; !slices.Equal(order, expected) || q.activeCount != 0 {
			t.Errorf("order = %v with %d active turns, expected %v and 0", order, q.activeCount, expected)
		}
	})
}

func TestEntryIsRefusedAfterMaxWaitOrAtOnceBeyondMaxLength(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, start := NewQueue(Config{CoreCount: 1, MaxLength: 1, MaxWait: time.Second}), time.Now()
		q.beginTurn(PriorityRequest)
		for _, expected := range []time.Duration{time.Second, 0} {
			go func() {
				if ok := q.WaitForTurn(PriorityHandshake); ok || time.Since(start) != expected {
					t.Errorf("WaitForTurn = %v after %v, expected false after %v", ok, time.Since(start), expected)
				}
			}()
			synctest.Wait()
		}
		for _, expected := range []float64{0, 1, 0} {
			if time.Sleep(750 * time.Millisecond); q.GetUtilization() != expected {
				t.Errorf("utilization after %v = %v, expected %v", time.Since(start), q.GetUtilization(), expected)
			}
		}
		if q.endTurn(); !q.WaitForTurn(PriorityHandshake) || q.activeCount != 0 {
			t.Errorf("the queue did not recover: %d active turns", q.activeCount)
		}
	})
}

func TestTurnsPauseOnlyWhileRunningWorkIsDelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for delay, expected := range map[time.Duration]time.Duration{0: 0, time.Second / 2: 0, time.Second: nominalPause, time.Minute: maxPause} {
			work, start := RunningWork{GetDelay: func() time.Duration { return delay }, MaxDelay: time.Second}, time.Now()
			if NewQueue(Config{CoreCount: 1, RunningWork: work}).WaitForTurn(PriorityHandshake); time.Since(start) != expected {
				t.Errorf("pause at a delay of %v = %v, expected %v", delay, time.Since(start), expected)
			}
		}
	})
}

func TestRefusalsLeaveNoDebt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue(Config{CoreCount: 2, IsFull: func() bool { return true }})
		for _, expectedCount := range []int{2*refusalsPerCore + 1, refusalsPerCore} {
			answeredCount := 0
			for range 8000 {
				if q.chargeHandshake() {
					answeredCount++
				}
				q.RecordRefusal()
			}
			if time.Sleep(time.Second / 2); answeredCount != expectedCount {
				t.Errorf("%d of 8,000 clients were answered, expected %d", answeredCount, expectedCount)
			}
		}
	})
}

// serveTLS returns a function that fails t unless a handshake that offers protocols is reset as expected.
func serveTLS(t *testing.T, q *Queue) func(expectsReset bool, protocols ...string) {
	server := httptest.NewUnstartedServer(nil)
	server.Listener, server.TLS, server.Config.ErrorLog = q.WrapListener(server.Listener), q.WrapTLS(new(tls.Config)), log.New(io.Discard, "", 0)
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

func TestFullPriorityResetsOnlyItsOwnClients(t *testing.T) {
	q := NewQueue(Config{CoreCount: 1, MaxLength: 1, MaxWait: time.Minute})
	requireHandshake := serveTLS(t, q)
	waitUntilFull := func(priority Priority) {
		for q.hasRoom(priority) && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}
	fillPriority := func(priority Priority) (isDone chan bool) {
		isDone = make(chan bool, 1)
		go func() { isDone <- q.WaitForTurn(priority) }()
		waitUntilFull(priority)
		return isDone
	}
	for range 50 { // the ClientHello may arrive before or after the accept
		q.beginTurn(PriorityRequest)
		isDone := fillPriority(PriorityHandshake)
		requireHandshake(true)
		go func() {
			waitUntilFull(PriorityUrgent)
			q.endTurn()
		}()
		requireHandshake(false, protocol.PriorityALPN)
		<-isDone
	}
	q.beginTurn(PriorityRequest)
	fillPriority(PriorityUrgent)
	requireHandshake(true, protocol.PriorityALPN)
	q.endTurn()
	requireHandshake(false)
}

func TestFullNodeResetsConnectionsThatItCannotAffordToAnswer(t *testing.T) {
	var roomCount, resetCount atomic.Int64
	q := NewQueue(Config{
		CoreCount: 1, MaxLength: 1, MaxWait: time.Minute,
		IsFull: func() bool { return roomCount.Add(-1) < 0 }, OnReset: func() { resetCount.Add(1) },
	})
	requireHandshake := serveTLS(t, q)
	requireHandshake(false)
	q.refusalBudget.SetBurst(0)
	// The node fills up before the accept, before the key exchange, and after both.
	for count, expectsReset := range []bool{true, true, false} {
		roomCount.Store(int64(count))
		q.RecordRefusal()
		requireHandshake(expectsReset)
	}
	if resetCount.Load() != 2 {
		t.Errorf("OnReset was called %d times, expected 2", resetCount.Load())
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

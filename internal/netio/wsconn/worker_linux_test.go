package wsconn

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

func TestDescheduledWorkerDelaysOnlyItsConnection(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		stalledClient, stalledServer := f.openConnection()
		client, server := f.openConnection()
		entered, released := make(chan struct{}, 2), make(chan struct{})
		f.startEcho(server)
		f.startServing(stalledServer, time.Hour, func(message []byte) error {
			entered <- struct{}{}
			<-released
			stalledServer.SendBytes(message)
			return nil
		})
		stalledClient.SendBytes([]byte("first"))
		<-entered
		stalledClient.SendBytes([]byte("second"))
		f.loop.mutex.Lock()
		f.loop.startWorker()
		f.loop.mutex.Unlock()
		for range 10 {
			client.SendBytes([]byte("request"))
			f.expectMessage(client, []byte("request"))
		}
		if len(entered) > 0 {
			f.Error("two workers visited one connection at once")
		}
		close(released)
		f.expectMessage(stalledClient, []byte("first"))
		f.expectMessage(stalledClient, []byte("second"))
	})
}

func TestLongPassAddsWorkersUpToTheCoreCount(t *testing.T) {
	const coreCount = 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(coreCount))
	runWithAndWithoutTLS(t, func(f *fixture) {
		var concurrentCount atomic.Int64
		var usedAllCores atomic.Bool
		var clients []*Conn
		for range 30 {
			client, server := f.openConnection()
			clients = append(clients, client)
			f.startServing(server, time.Hour, func(message []byte) error {
				defer concurrentCount.Add(-1)
				if count := concurrentCount.Add(1); count > coreCount {
					f.Errorf("%d visits ran at once; the limit is %d", count, coreCount)
				} else if count == coreCount {
					usedAllCores.Store(true)
				}
				time.Sleep(50 * workerInterval)
				server.SendBytes(message)
				return nil
			})
		}
		for _, client := range clients {
			client.SendBytes([]byte("request"))
		}
		for _, client := range clients {
			f.expectMessage(client, []byte("request"))
		}
		if !usedAllCores.Load() {
			f.Errorf("the loop never had %d workers", coreCount)
		}
	})
}

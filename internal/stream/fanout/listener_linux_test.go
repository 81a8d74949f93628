package fanout

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/stream/listener"
	"tuvalo.example/spectator/internal/stream/overload"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestConnectionThatWaitedTooLongInTheBacklogIsClosed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{}, false)
	tcp := listenOnLoopback(t)
	stale := f.connectTo(tcp.Addr().String())
	time.Sleep(listener.MaxAcceptDelay + 100*time.Millisecond) // the kernel measures the wait
	config := ListenerConfig{CheckRequest: checkTestOrigin, Admit: f.engine.findTestStream}
	testenv.RequireNoError(t, f.engine.StartListener(tcp, config))
	stale.expectEndOfInput()
	requireEqual(t, "refusals", f.engine.Controller.GetStatus().RefusalCounts[overload.CPU], 1)
	f.addresses[Viewers] = tcp.Addr().String()
	f.openWebSocket(Viewers)
}

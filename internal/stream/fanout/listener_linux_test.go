package fanout

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/stream/overload"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestConnectionThatWaitedTooLongInTheBacklogIsClosed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{}, false)
	listener := listenOnLoopback(t)
	stale := f.connectTo(listener.Addr().String())
	time.Sleep(maxAcceptDelay + 100*time.Millisecond) // the kernel measures the wait
	config := ListenerConfig{CheckRequest: checkTestOrigin, Admit: f.engine.findTestStream}
	testenv.RequireNoError(t, f.engine.StartListener(listener, config))
	stale.expectEndOfInput()
	requireEqual(t, "refusals", f.engine.Controller.GetStatus().RefusalCounts[overload.CPU], 1)
	f.addresses[Viewers] = listener.Addr().String()
	f.openWebSocket(Viewers)
}

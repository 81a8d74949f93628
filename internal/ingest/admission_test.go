package ingest

import (
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestPlainRTMPFromAnotherHostNeedsTheOperatorsConsent(t *testing.T) {
	local := net.ParseIP("192.0.2.1")
	for _, test := range []struct {
		requireTLS                *bool
		hasCredentials, isRefused bool
		remote                    string
	}{
		{nil, true, true, "192.0.2.2"}, {nil, true, false, "192.0.2.1"}, {nil, true, false, "127.0.0.1"}, {nil, true, false, "::1"},
		{nil, false, false, "192.0.2.2"}, {new(false), true, false, "192.0.2.2"}, {new(true), true, true, "127.0.0.1"},
	} {
		config := Config{RequireTLS: test.requireTLS}
		if err := config.checkPlaintext(test.hasCredentials, local, net.ParseIP(test.remote)); (err != nil) != test.isRefused {
			t.Errorf("%+v: the error is %v", test, err)
		}
	}
}

func TestEachPrefixOfATokenIsTruncated(t *testing.T) {
	token := "eyJhbGciOiJFUzI1NiJ9.e30." + strings.Repeat("s", 86)
	for length := len("eyJ"); length <= len(token); length++ {
		if isTruncatedToken(token[:length]) != (length < len(token)) {
			t.Errorf("%d of %d characters are misjudged", length, len(token))
		}
	}
	for _, other := range []string{"", "wrong", "eyJhbGciOiJIUzI1NiJ9.e30." + strings.Repeat("s", 43)} {
		if isTruncatedToken(other) {
			t.Errorf("%q counts as truncated", other)
		}
	}
}

func TestStreamsOfAMatchRequestTheirGrantsInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue grantQueue
		var mutex sync.Mutex
		var events []string
		addEvent := func(event string) {
			mutex.Lock()
			defer mutex.Unlock()
			events = append(events, event)
		}
		granted := make(chan struct{})
		for _, name := range []string{"a1", "a2", "b1", "a3"} {
			go func() {
				release := queue.waitForTurn(t.Context(), name[:1], func() { addEvent(name + " yields") })
				defer release()
				addEvent(name)
				<-granted
			}()
			synctest.Wait()
		}
		addEvent("outage ends")
		close(granted)
		synctest.Wait()
		if expected := []string{"a1", "b1", "outage ends", "a1 yields", "a2", "a2 yields", "a3"}; !slices.Equal(events, expected) || len(queue.latest) > 0 {
			t.Errorf("the events are %q, and %d turns remain; expected %q", events, len(queue.latest), expected)
		}
	})
}

func TestNodeThatIsCutOffOrFullAsksForNoEncoders(t *testing.T) {
	streams, stream := &streamSet{limit: 1}, new(streamStatus)
	testenv.RequireCode(t, checkNewEncoders(streams, false), protocol.CodeUnavailable)
	testenv.RequireNoError(t, streams.addStream(stream))
	testenv.RequireCode(t, checkNewEncoders(streams, true), protocol.CodeOverloaded)
	streams.removeStream(stream)
	testenv.RequireNoError(t, checkNewEncoders(streams, true))
}

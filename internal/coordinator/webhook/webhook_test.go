package webhook

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

type memoryOutbox struct {
	mutex   sync.Mutex
	events  []store.Event
	sentIDs []string
}

func (o *memoryOutbox) ListEvents(_ context.Context, limit int) ([]store.Event, int, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.Clone(o.events[:min(limit, len(o.events))]), len(o.events), nil
}

func (o *memoryOutbox) DeleteEvents(_ context.Context, firstID, lastID string) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.events = slices.DeleteFunc(o.events, func(event store.Event) bool { return firstID <= event.ID && event.ID <= lastID })
	return nil
}

// runDispatchers runs one dispatcher for each of ranks. The key of a match says how its events fail.
func (o *memoryOutbox) runDispatchers(t *testing.T, duration time.Duration, ranks ...int) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var group sync.WaitGroup
		for _, rank := range ranks {
			dispatcher := Dispatcher{Outbox: o, GetRank: func() int { return rank }, Logger: slog.New(slog.DiscardHandler)}
			dispatcher.Send = func(ctx context.Context, id string, event *protocol.Event) error {
				if event.Data.Incarnation == "hung" {
					<-ctx.Done()
					return ctx.Err()
				}
				o.mutex.Lock()
				defer o.mutex.Unlock()
				o.sentIDs = append(o.sentIDs, id)
				return nil
			}
			dispatcher.DescribeRecording = func(_ context.Context, key cluster.MatchKey) (protocol.Microseconds, int, error) {
				return 0, 0, map[cluster.MatchKey]error{"unsaved": errors.New("unsaved"), "deleted": &protocol.Error{Code: protocol.CodeUnknownMatch}}[key]
			}
			group.Go(func() { dispatcher.Run(ctx, prometheus.NewRegistry()) })
		}
		group.Wait()
	})
}

func TestEventsAreSentOnceInRevisionOrderWhileOtherMatchesFail(t *testing.T) {
	for _, ranks := range [][]int{{0, 1, 2}, {2}} {
		outbox := memoryOutbox{events: []store.Event{
			{ID: "a", Key: "hung"}, {ID: "b", Key: "unsaved", Type: protocol.EventSaved}, {ID: "c", Key: "deleted", Type: protocol.EventSaved},
			{ID: "d", Key: "final", Revision: 9}, {ID: "e", Key: "final", Revision: 9, Type: protocol.EventSaved}, {ID: "f", Key: "final", Revision: 8},
		}}
		outbox.runDispatchers(t, 3*time.Minute, ranks...)
		if !slices.Equal(outbox.sentIDs, []string{"f", "d", "e"}) || len(outbox.events) != 2 || outbox.events[1].ID != "b" {
			t.Errorf("ranks %v sent %v and left %+v; expected f, d and e, and a and b", ranks, outbox.sentIDs, outbox.events)
		}
	}
}

func TestFullOutboxDropsItsOldestEvents(t *testing.T) {
	var outbox memoryOutbox
	for index := range maxEventCount + 7 {
		outbox.events = append(outbox.events, store.Event{ID: fmt.Sprintf("%06d", index), Key: "hung"})
	}
	if outbox.runDispatchers(t, time.Second, 0, 1, 2); len(outbox.events) != maxEventCount || outbox.events[0].ID != "000007" {
		t.Errorf("%d events remain from ID %s, expected %d from 000007", len(outbox.events), outbox.events[0].ID, maxEventCount)
	}
}

func TestSenderRefusesWeakSecretsAndRedirectsWithoutQuotingCredentials(t *testing.T) {
	receiver := httptest.NewServer(http.RedirectHandler("/moved", http.StatusFound))
	defer receiver.Close()
	config := Config{URL: receiver.URL + "/private", SecretFiles: []string{filepath.Join(t.TempDir(), "secret")}}
	newSender := func(secret string) (*Sender, error) {
		testenv.RequireNoError(t, os.WriteFile(config.SecretFiles[0], []byte(secret), 0o600))
		return NewSender(config)
	}
	for _, secret := range []string{"", "whsec_c2hvcnQ=", strings.Repeat("not base64", 8)} {
		_, err := newSender(secret)
		testenv.RequireErrorContains(t, err, "at least 24 bytes")
	}
	sender := testenv.Must(newSender("\ufeff" + strings.Repeat("c2VjcmV0c2VjcmV0\r\n", 2)))(t)
	testenv.RequireErrorContains(t, sender.Send(t.Context(), "id", &protocol.Event{}), "status 302")
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	if err := sender.Send(cancelled, "id", &protocol.Event{}); err == nil || strings.Contains(err.Error(), "private") {
		t.Errorf("error = %v, expected one without the URL", err)
	}
}

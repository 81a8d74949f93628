package ingest

import (
	"context"
	"sync"
)

// grantQueue makes the streams of a match request their first epochs in the order of their first frames. Several wait
// if an encoder reconnects while no coordinator answers. The zero value is ready for concurrent use.
type grantQueue struct {
	mutex  sync.Mutex
	latest map[string]*grantTurn
}

type grantTurn struct {
	done chan struct{}
	// yield lets the stream publish its backlog at once if its encoder has disconnected.
	yield func()
}

// waitForTurn returns when the earlier streams of match have called release and have yielded, or when ctx ends.
// A stream calls release once it has a grant or has given up, and may do so repeatedly.
func (q *grantQueue) waitForTurn(ctx context.Context, match string, yield func()) (release func()) {
	turn := &grantTurn{done: make(chan struct{}), yield: yield}
	q.mutex.Lock()
	if q.latest == nil {
		q.latest = map[string]*grantTurn{}
	}
	previous := q.latest[match]
	q.latest[match] = turn
	q.mutex.Unlock()
	if previous != nil {
		select {
		case <-previous.done:
			previous.yield()
		case <-ctx.Done():
		}
	}
	return sync.OnceFunc(func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if close(turn.done); q.latest[match] == turn {
			delete(q.latest, match)
		}
	})
}

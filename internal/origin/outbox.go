package origin

import (
	"sync"
	"time"

	"tuvalo.example/spectator/protocol"
)

// savedIntervalPerMatch spaces each encoder's Saved messages by the origin's number
// of active matches, which caps them at 12,500 per second in total. Below about
// 400 matches the interval is shorter than a frame and delays nothing.
const savedIntervalPerMatch = 80 * time.Microsecond

// outbox sends one encoder's messages in order, and merges consecutive Saved
// messages. A held one leaves with the next message, at the latest with the next
// heartbeat. It is safe for concurrent use.
type outbox struct {
	send func(protocol.Message)

	mutex   sync.Mutex
	pending *protocol.Saved
	sentAt  time.Duration
}

// addSaved sends saved unless a message was sent less than interval ago.
func (o *outbox) addSaved(now time.Duration, saved protocol.Saved, interval time.Duration) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.pending != nil && o.pending.Last+1 == saved.First {
		o.pending.Last = saved.Last
	} else {
		o.flushSaved(now)
		o.pending = &saved
	}
	if now >= o.sentAt+interval {
		o.flushSaved(now)
	}
}

func (o *outbox) sendMessage(now time.Duration, message protocol.Message) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.flushSaved(now)
	o.send(message)
	o.sentAt = now
}

func (o *outbox) getLastSendTime() time.Duration {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.sentAt
}

func (o *outbox) flushSaved(now time.Duration) {
	if o.pending != nil {
		o.send(o.pending)
		o.pending, o.sentAt = nil, now
	}
}

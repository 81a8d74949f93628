package origin

import (
	"sync"
	"time"

	"tuvalo.example/spectator/protocol"
)

const (
	// maxUnmergedEncoderCount is the number of active encoders above which an origin merges
	// Saved messages. Below it they cost under half a core. See journal/decisions/wide-tree.md.
	maxUnmergedEncoderCount = 500
	// mergeInterval makes every second frame at 30 fps trigger a Saved. It is below
	// protocol.HeartbeatInterval, so no heartbeat is needed in between.
	mergeInterval = 50 * time.Millisecond
)

// encoderOutput orders the messages to one encoder. It is safe for concurrent use.
//
// A deferred Saved leaves when the encoder's input is next read after mergeInterval, while
// the connection's state is in the cache, or before any other message. So the heartbeat
// bounds its delay if the encoder sends nothing.
type encoderOutput struct {
	socket interface{ Send(protocol.Message) }

	mutex    sync.Mutex // guards the fields below
	sentAt   time.Duration
	deferred protocol.Saved // zero if there is none
}

func (o *encoderOutput) sendMessage(now time.Duration, message protocol.Message) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.sendDeferred(now)
	o.sentAt = now
	o.socket.Send(message)
}

// deferSaved merges only consecutive ranges, because a Saved must never cover a gap.
func (o *encoderOutput) deferSaved(now time.Duration, saved protocol.Saved) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if saved.Epoch == o.deferred.Epoch && saved.First == o.deferred.Last+1 {
		o.deferred.Last = saved.Last
		return
	}
	o.sendDeferred(now)
	o.deferred = saved
}

// flushSaved sends the deferred Saved if no message was sent for minSilence.
func (o *encoderOutput) flushSaved(now, minSilence time.Duration) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if max(now-o.sentAt, 0) >= minSilence {
		o.sendDeferred(now)
	}
}

// sendDeferred requires the mutex.
func (o *encoderOutput) sendDeferred(now time.Duration) {
	if o.deferred != (protocol.Saved{}) {
		o.socket.Send(&o.deferred)
		o.sentAt, o.deferred = now, protocol.Saved{}
	}
}

func (o *encoderOutput) getLastSendTime() time.Duration {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.sentAt
}

package fanout

import (
	"tuvalo.example/spectator/internal/node/prefetch"
	"tuvalo.example/spectator/internal/stream/scheduler"
	"tuvalo.example/spectator/internal/stream/socket"
)

// slotMemory has the addresses of a session's state. On a full core all of it has left the cache
// between two runs. See journal/decisions/relay-levers.md.
type slotMemory struct {
	subscriber *scheduler.Subscriber
	socket     socket.Memory
}

// prefetchNextSession starts to load the session that will probably follow the one that is about to run.
func (t *sessionTable) prefetchNextSession() {
	for p := priorityUrgent; p < priorityCount; p++ {
		if head := t.queue.getHead(p); head != nil {
			slot, memory := &t.slots[head.index], &t.memories[head.index]
			prefetch.LoadValue(slot.session)
			prefetch.LoadValue(memory.subscriber)
			memory.socket.Prefetch(slot.events != 0)
			return
		}
	}
}

// recordMemory must follow each change of the session's addresses.
func (t *sessionTable) recordMemory(index slotIndex) {
	t.memories[index] = slotMemory{}
	if s := t.slots[index].session; s != nil {
		t.memories[index] = slotMemory{subscriber: s.subscriber, socket: s.socket.GetMemory()}
	}
}

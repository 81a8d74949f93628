package simulation

import (
	"container/heap"
	"time"

	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/tcplink"
)

const (
	// maxClockSkew bounds the offset of each process's clock.
	maxClockSkew = 10 * time.Minute
	// timerResolution is the least delay of a timer.
	timerResolution = time.Millisecond
)

type event struct {
	at       time.Duration
	sequence int // orders simultaneous events
	process  *process
	action   func()
}

type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(a, b int) { h[a], h[b] = h[b], h[a] }
func (h eventHeap) Less(a, b int) bool {
	return h[a].at < h[b].at || h[a].at == h[b].at && h[a].sequence < h[b].sequence
}
func (h *eventHeap) Push(value any) { *h = append(*h, value.(*event)) }
func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// eventLoop holds true time, which no process can read.
type eventLoop struct {
	now        time.Duration
	events     eventHeap
	eventCount int
}

// scheduleEvent runs action at true time at, in target, or outside any process if target is nil.
func (l *eventLoop) scheduleEvent(at time.Duration, target *process, action func()) {
	l.eventCount++
	heap.Push(&l.events, &event{at: max(at, l.now), sequence: l.eventCount, process: target, action: action})
}

func (l *eventLoop) runUntil(end time.Duration) {
	for len(l.events) > 0 && l.events[0].at <= end {
		next := heap.Pop(&l.events).(*event)
		if l.now = next.at; next.process == nil {
			next.action()
		} else {
			next.process.runAction(next.action)
		}
	}
}

type role string

const (
	roleEncoder role = "encoder"
	roleOrigin  role = "origin"
	roleRelay   role = "relay"
	roleViewer  role = "viewer"
)

// process is one execution of a program. A restart is a new process with a new clock.
type process struct {
	world       *world
	id          string
	role        role
	site        string
	clockOffset time.Duration
	delay       time.Duration // one way, to the network's core
	// accessLink and uplink are a viewer's. They include delay.
	accessLink, uplink *tcplink.Link
	// throttle, if not nil, limits a node's input until throttleEnd, which empties its queue.
	throttle    *link.Link
	throttleEnd time.Duration
	sockets     []*socket
	accept      func(*socket)
	// afterEvent does the work that is due and returns the local time of the next.
	afterEvent func() time.Duration
	wakeAt     time.Duration

	dead, paused bool
	backlog      []func()
}

func (w *world) startProcess(id string, processRole role, delay time.Duration) *process {
	p := &process{
		world: w, id: id, role: processRole, site: w.sitesByID[id], delay: delay, wakeAt: transport.Never,
		clockOffset: w.drawDuration(time.Second, maxClockSkew), afterEvent: func() time.Duration { return transport.Never },
	}
	w.processes[id] = p
	return p
}

func (p *process) readClock() time.Duration { return p.world.now + p.clockOffset }

func (p *process) isRunning() bool { return !p.dead && !p.paused }

func (p *process) scheduleAfter(delay time.Duration, action func()) {
	p.world.scheduleEvent(p.world.now+delay, p, action)
}

func (p *process) repeatAction(interval time.Duration, action func()) {
	p.scheduleAfter(interval, func() {
		action()
		p.repeatAction(interval, action)
	})
}

func (p *process) runAction(action func()) {
	if p.paused {
		p.backlog = append(p.backlog, action)
	}
	if !p.isRunning() {
		return
	}
	action()
	if deadline := p.afterEvent(); deadline != transport.Never {
		p.armTimer(max(deadline-p.clockOffset, p.world.now+timerResolution))
	}
}

func (p *process) armTimer(at time.Duration) {
	if at >= p.wakeAt {
		return
	}
	p.wakeAt = at
	p.world.scheduleEvent(at, p, func() {
		if p.wakeAt == at {
			p.wakeAt = transport.Never
		}
	})
}

func (p *process) resumeProcess() {
	backlog := p.backlog
	p.paused, p.backlog = false, nil
	for _, action := range backlog {
		p.runAction(action)
	}
}

func (p *process) killProcess() {
	p.dead = true
	for _, s := range p.sockets {
		s.closeSocket()
	}
}

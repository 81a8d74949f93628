package fanout

import (
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/prefetch"
	"tuvalo.example/spectator/internal/tuning"
)

// sessionsPerLoopStep is the number of sessions for which one more loop is used.
// A loop without sessions never wakes, so a nearly idle node runs few timers.
const sessionsPerLoopStep = 16

// hugePageHeapSize covers the heap of a relay with 10,000 viewers. A storm makes the heap
// grow quickly, and with ordinary pages the faults are about a tenth of a handshake's cost.
const hugePageHeapSize = 256 << 20

// epollDriver spreads sessions over one event loop per core.
type epollDriver struct {
	engine *Engine
	loops  []*loop
	// While idleLoopCount is not 0, other goroutines have a core and no loop yields.
	idleLoopCount atomic.Int64
	yieldMutex    sync.Mutex
	// gateYielders has one element for each CPU token of the gate.
	gateYielders chan *yielder
	goroutines   sync.WaitGroup
}

func newEpollDriver(engine *Engine) (driver, error) {
	if err := tuning.ReserveFileTable(); err != nil {
		engine.logger.Warn("the first burst of connections will be accepted more slowly", "error", err)
	}
	if err := tuning.UseHugePages(hugePageHeapSize); err != nil {
		engine.logger.Debug("the heap uses ordinary pages", "error", err)
	}
	d := &epollDriver{engine: engine, gateYielders: make(chan *yielder, len(engine.workspaces))}
	for _, w := range engine.workspaces {
		if err := d.addCore(w); err != nil {
			d.stop()
			return nil, err
		}
	}
	for _, l := range d.loops {
		d.goroutines.Go(l.run)
	}
	engine.gate.yieldCore = d.yieldToNetwork
	return d, nil
}

func (d *epollDriver) addCore(w *workspace) error {
	y, err := newYielder()
	if err != nil {
		return err
	}
	d.gateYielders <- y
	l, err := newLoop(d, w)
	if err != nil {
		return err
	}
	d.loops = append(d.loops, l)
	return nil
}

// yieldToNetwork lets incoming frames, loops and older handshakes run, once a CPU token
// has been used for a time slice.
func (d *epollDriver) yieldToNetwork() {
	y := <-d.gateYielders
	if clock.Now() >= y.resumedAt+timeSlice {
		y.yield()
	}
	d.gateYielders <- y
}

// addSession gives s to the loop with the fewest sessions. That also spreads each
// match over the loops, so all cores share the burst of its keyframe.
func (d *epollDriver) addSession(s *session) error {
	if err := s.socket.detachFromRuntime(); err != nil {
		return err
	}
	s.socket.tlsState = prefetch.LocateTLSState(s.socket.tls)
	loopCount := min(int(s.engine.admission.countSessions()/sessionsPerLoopStep)+1, len(d.loops))
	target := d.loops[0].table
	for _, l := range d.loops[1:loopCount] {
		if l.table.sessionCount.Load() < target.sessionCount.Load() {
			target = l.table
		}
	}
	target.sessionCount.Add(1)
	target.updateInbox(func(inbox *tableInbox) { inbox.sessions = append(inbox.sessions, s) })
	return nil
}

func (d *epollDriver) stop() {
	for _, l := range d.loops {
		l.table.updateInbox(func(inbox *tableInbox) { inbox.stopped = true })
	}
	d.goroutines.Wait()
	for _, l := range d.loops {
		l.close()
	}
	for range len(d.gateYielders) {
		(<-d.gateYielders).close()
	}
}

// poller is an edge-triggered epoll instance that is polled and never waited on.
// Waking for each acknowledgement would cost more than reading it.
type poller struct {
	descriptor int
	events     [256]unix.EpollEvent
}

func newPoller() (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create an epoll instance: %w", err)
	}
	return &poller{descriptor: descriptor}, nil
}

// addSocket registers a socket until it is closed.
func (p *poller) addSocket(descriptor int, index slotIndex) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(index)}
	return unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &event)
}

// pollEvents calls handleEvent for the sockets whose state has changed, and stops
// after about socketCount of them.
func (p *poller) pollEvents(socketCount int, handleEvent func(slotIndex, readiness)) {
	for ; socketCount > 0; socketCount -= len(p.events) {
		events := rawsocket.PollEvents(p.descriptor, p.events[:])
		for _, event := range events {
			handleEvent(slotIndex(event.Fd), toReadiness(event.Events))
		}
		if len(events) < len(p.events) {
			return
		}
	}
}

func (p *poller) close() { _ = unix.Close(p.descriptor) }

func toReadiness(events uint32) (ready readiness) {
	if events&unix.EPOLLIN != 0 {
		ready |= readable
	}
	if events&unix.EPOLLOUT != 0 {
		ready |= writable
	}
	if events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		ready |= readable | mayBeClosed
	}
	return ready
}

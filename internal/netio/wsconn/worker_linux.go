package wsconn

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/node/clock"
)

const (
	// minPassInterval is the least time between the starts of two passes. A busy loop
	// thus wakes once for many messages, while an idle one answers at once.
	minPassInterval = time.Millisecond
	// workerInterval is how long a pass lasts before each additional worker starts.
	workerInterval = time.Millisecond

	// passReadBudget bytes are divided among the members of a pass, within the two bounds.
	// A backlog must not make a pass long: heartbeats leave only during visits, and an
	// encoder that receives nothing moves to another origin and resends.
	passReadBudget = 8 << 20
	minReadBudget  = 4 << 10
	maxReadBudget  = 64 << 10
)

var readBuffers = sync.Pool{New: func() any { return new([readBufferSize]byte) }}

// schedule is the state of a Loop's passes and workers. The workers are equals, and
// none waits for another, so the rest continue when the thread of one loses its core.
type schedule struct {
	// pass holds the visits of the current pass, of which takenCount have started.
	pass       []visit
	takenCount int
	passNumber uint64
	// requests are the members that need a visit whether or not they are readable.
	requests []*member

	nextPassAt, nextWorkerAt time.Duration
	// isIdle is true if the latest poll found nothing.
	isIdle                 bool
	workerCount, coreCount int
	// hasWaiter is true while a worker waits for the next pass. Others then exit.
	hasWaiter bool
}

type visit struct {
	member     *member
	isReadable bool
	readBudget int
	// usesAllCores is true if the workers leave no core to forward what they read.
	usesAllCores bool
}

// GetReadDelay returns how overdue the next pass is. It grows when the loop lacks CPU.
func (l *Loop) GetReadDelay() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isIdle {
		return 0
	}
	return max(clock.Now()-l.nextPassAt, 0)
}

// startWorker requires the mutex.
func (l *Loop) startWorker() {
	l.workerCount++
	go func() {
		buffer := readBuffers.Get().(*[readBufferSize]byte)
		defer readBuffers.Put(buffer)
		for isNeeded := true; isNeeded; isNeeded = l.waitForPass() {
			l.runVisits(buffer[:])
		}
	}()
}

// runVisits returns when no visit is due.
func (l *Loop) runVisits(buffer []byte) {
	yieldAt := clock.Now() + workerInterval
	for next := l.takeVisit(nil); next.member != nil; next = l.takeVisit(next.member) {
		now := clock.Now()
		if l.visitMember(now, next, buffer); next.usesAllCores && now >= yieldAt {
			runtime.Gosched()
			yieldAt = clock.Now() + workerInterval
		}
	}
}

// takeVisit ends the visit of previous, which may be nil, and returns the next visit or the zero value.
func (l *Loop) takeVisit(previous *member) (next visit) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if previous != nil {
		previous.hasVisit = false
	}
	now := clock.Now()
	if l.takenCount == len(l.pass) && now >= l.nextPassAt {
		l.startPass(now)
	}
	if l.takenCount == len(l.pass) {
		return visit{}
	}
	if now >= l.nextWorkerAt {
		if l.nextWorkerAt = now + workerInterval; l.workerCount < l.coreCount {
			l.startWorker()
		}
	}
	next, l.pass[l.takenCount] = l.pass[l.takenCount], visit{}
	next.readBudget = min(max(passReadBudget/len(l.pass), minReadBudget), maxReadBudget)
	next.usesAllCores = l.workerCount >= l.coreCount
	l.takenCount++
	return next
}

// startPass requires the mutex. It skips the members whose previous visit still runs.
func (l *Loop) startPass(now time.Duration) {
	events := l.poller.PollEvents(len(l.members))
	if l.isIdle = len(events)+len(l.requests) == 0; l.isIdle {
		return
	}
	l.pass, l.takenCount = l.pass[:0], 0
	l.nextPassAt, l.nextWorkerAt = now+minPassInterval, now+workerInterval
	l.passNumber, l.coreCount = l.passNumber+1, runtime.GOMAXPROCS(0)
	for _, event := range events {
		l.addVisit(l.members[int(event.Fd)], true)
	}
	l.requests = slices.DeleteFunc(l.requests, func(m *member) bool { return m.isRemoved || l.addVisit(m, false) })
}

// addVisit reports whether the new pass has a visit of m.
func (l *Loop) addVisit(m *member, isReadable bool) bool {
	if !m.hasVisit {
		// The TLS layer or the decoder may hold input from before Serve, so the first visit reads.
		l.pass = append(l.pass, visit{member: m, isReadable: isReadable || m.passNumber == 0})
		m.hasVisit, m.passNumber = true, l.passNumber
	}
	return m.passNumber == l.passNumber
}

// waitForPass returns false if the worker must exit.
func (l *Loop) waitForPass() (isNeeded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.hasWaiter || l.isClosed && len(l.members) == 0 {
		if l.workerCount--; l.workerCount == 0 {
			l.notifier.Close()
			l.poller.Close()
		}
		return false
	}
	l.hasWaiter = true
	isIdle, nextPassAt := l.isIdle, l.nextPassAt
	l.mutex.Unlock()
	if isIdle {
		l.notifier.RequestNotification()
		<-l.wake
	} else {
		time.Sleep(nextPassAt - clock.Now())
	}
	l.mutex.Lock()
	l.hasWaiter = false
	return true
}

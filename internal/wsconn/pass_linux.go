package wsconn

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/internal/clock"
)

// workerInterval is how long a worker runs before it starts another. A short pass thus
// stays on one core, and the workers of a long one double until they use all cores.
const workerInterval = time.Millisecond

var readBuffers = sync.Pool{New: func() any { return new([readBufferSize]byte) }}

// pass visits each of its members once.
type pass struct {
	visit   func(now time.Duration, m *member, buffer []byte)
	members []*member

	visitCount  atomic.Int64
	workerCount atomic.Int64
	workers     sync.WaitGroup
}

func (p *pass) addMember(m *member) {
	if !m.isInPass && !m.isRemoved {
		m.isInPass, p.members = true, append(p.members, m)
	}
}

// visitAll returns when every visit has ended, and leaves the pass empty.
func (p *pass) visitAll() {
	p.visitCount.Store(0)
	p.workerCount.Store(1)
	p.runWorker()
	p.workers.Wait()
	clear(p.members)
	p.members = p.members[:0]
}

func (p *pass) runWorker() {
	buffer := readBuffers.Get().(*[readBufferSize]byte)
	defer readBuffers.Put(buffer)
	for nextWorkerAt := clock.Now() + workerInterval; ; {
		index := int(p.visitCount.Add(1)) - 1
		if index >= len(p.members) {
			return
		}
		now := clock.Now()
		if now >= nextWorkerAt {
			nextWorkerAt = now + workerInterval
			if int(p.workerCount.Add(1)) <= runtime.GOMAXPROCS(0) {
				p.workers.Go(p.runWorker)
			} else {
				runtime.Gosched() // the pass has every core, and what it has read must be forwarded
			}
		}
		p.visit(now, p.members[index], buffer[:])
	}
}

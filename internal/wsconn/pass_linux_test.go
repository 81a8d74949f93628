package wsconn

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

func TestLongPassAddsWorkersAndVisitsEachMemberOnce(t *testing.T) {
	const coreCount = 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(coreCount))
	var visitCounts [100]atomic.Int64
	var concurrentCount atomic.Int64
	var usedAllCores atomic.Bool
	current := pass{visit: func(_ time.Duration, m *member, _ []byte) {
		defer concurrentCount.Add(-1)
		if count := concurrentCount.Add(1); count > coreCount {
			t.Errorf("%d visits ran at once; the limit is %d", count, coreCount)
		} else if count == coreCount {
			usedAllCores.Store(true)
		}
		time.Sleep(2 * workerInterval)
		visitCounts[m.descriptor].Add(1)
	}}
	for index := range visitCounts {
		m := &member{descriptor: index}
		current.addMember(m)
		current.addMember(m)
		current.addMember(&member{descriptor: index, isRemoved: true})
	}
	current.visitAll()
	for index := range visitCounts {
		if count := visitCounts[index].Load(); count != 1 {
			t.Errorf("member %d had %d visits; expected 1", index, count)
		}
	}
	if !usedAllCores.Load() {
		t.Errorf("the pass never had %d workers", coreCount)
	}
}

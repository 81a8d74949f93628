package utilization

import (
	"container/list"
	"sync"
	"sync/atomic"
)

// Reservation is one subscriber's entry in a Ledger. The zero value reserves nothing.
type Reservation struct {
	byteRate  atomic.Int64
	isRevoked atomic.Bool
	element   *list.Element // guarded by Ledger.mutex
}

// GetByteRate returns the reserved rate in bytes per second.
func (r *Reservation) GetByteRate() int64 { return r.byteRate.Load() }

// IsRevoked reports whether the subscriber has been shed.
func (r *Reservation) IsRevoked() bool { return r.isRevoked.Load() }

// Ledger sums what admitted subscribers will need, so that a burst of joins counts before
// its load can be measured. It is safe for concurrent use.
type Ledger struct {
	count, byteRate atomic.Int64

	mutex     sync.Mutex
	revocable list.List // of *Reservation, oldest first
}

// GetTotals returns the number of reservations, and their sum in bytes per second.
func (l *Ledger) GetTotals() (count, byteRate int64) { return l.count.Load(), l.byteRate.Load() }

// SetByteRate changes r, unless it is revoked. A byteRate of 0 releases it.
func (l *Ledger) SetByteRate(r *Reservation, byteRate int64, isRevocable bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if r.IsRevoked() {
		return
	}
	if l.updateTotals(r, byteRate); byteRate > 0 && isRevocable && r.element == nil {
		r.element = l.revocable.PushBack(r)
	}
}

// RevokeNewest revokes the latest reservations until they amount to share of the reserved rate.
func (l *Ledger) RevokeNewest(share float64) (revokedCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	targetRate := int64((1 - share) * float64(l.byteRate.Load()))
	for ; l.byteRate.Load() > targetRate && l.revocable.Len() > 0; revokedCount++ {
		r := l.revocable.Back().Value.(*Reservation)
		r.isRevoked.Store(true)
		l.updateTotals(r, 0)
	}
	return revokedCount
}

func (l *Ledger) updateTotals(r *Reservation, byteRate int64) {
	previous := r.byteRate.Swap(byteRate)
	l.byteRate.Add(byteRate - previous)
	l.count.Add(min(byteRate, 1) - min(previous, 1))
	if byteRate == 0 && r.element != nil {
		l.revocable.Remove(r.element)
		r.element = nil
	}
}

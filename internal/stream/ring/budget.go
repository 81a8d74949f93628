package ring

import "sync/atomic"

// Budget bounds the bytes of all rings of a process. While the total exceeds the
// limit, each ring that holds more than an equal share evicts its oldest frames
// at its next Append or Expire, so one large match cannot empty the others.
// It is safe for concurrent use.
type Budget struct {
	limit     int64
	usedBytes atomic.Int64
	// ringCount counts the rings that hold at least one frame.
	ringCount atomic.Int64
}

// NewBudget returns a budget of limit bytes.
func NewBudget(limit int64) *Budget { return &Budget{limit: limit} }

// UsedBytes returns the bytes that the rings hold.
func (b *Budget) UsedBytes() int64 { return b.usedBytes.Load() }

// requiresEviction reports whether a ring of byteCount bytes must shrink.
func (b *Budget) requiresEviction(byteCount int) bool {
	return b.usedBytes.Load() > b.limit && int64(byteCount)*b.ringCount.Load() > b.limit
}

package delay

import (
	"cmp"
	"sync"
	"time"

	"tuvalo.example/spectator/protocol"
)

const (
	// assumedBitrateKbps applies to a stream that declares no bitrate.
	assumedBitrateKbps = 2500
	// bytesPerKilobit has a margin of a quarter, for keyframes and the rounding of allocations.
	bytesPerKilobit = 1.25 * 1000 / 8
	// assumedFrameRate counts 60 pictures and 50 audio packets.
	assumedFrameRate = 110
)

// EstimateMemory returns the bytes that an origin reserves for a delayed match.
func EstimateMemory(delay time.Duration, config *protocol.StreamConfig) int64 {
	byteRate := float64(cmp.Or(config.GetTotalBitrateKbps(), assumedBitrateKbps))*bytesPerKilobit + assumedFrameRate*entryOverhead
	return int64(byteRate * delay.Seconds())
}

// Budget bounds the memory of an origin's delayed matches. It is safe for concurrent use.
type Budget struct {
	limit int64

	mutex         sync.Mutex
	reservedBytes int64 // guarded by mutex
}

// NewBudget returns a budget of limit bytes.
func NewBudget(limit int64) *Budget { return &Budget{limit: limit} }

// GetReservedBytes returns the sum of all reservations.
func (b *Budget) GetReservedBytes() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.reservedBytes
}

// resize changes *reservation to byteCount, unless it would grow beyond the limit.
func (b *Budget) resize(reservation *int64, byteCount int64) (fits bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	total := b.reservedBytes + byteCount - *reservation
	if fits = total <= b.limit; fits {
		b.reservedBytes, *reservation = total, byteCount
	}
	return fits
}

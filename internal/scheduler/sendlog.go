package scheduler

import "time"

// sendLogSize holds one second of writes at 30 frames per second.
const sendLogSize = 32

// write is the bytes of one Send.
type write struct {
	endOffset uint64
	sendTime  time.Duration
	// burstBytes counts the bytes sent at sendTime, up to endOffset.
	burstBytes uint32
	// merged is true if the entry stands for several writes.
	merged bool
}

// sendLog is a fixed-size queue of the writes that are not wholly acknowledged.
// Offsets count message bytes since the connection began.
type sendLog struct {
	// startOffset is where the oldest write begins.
	startOffset  uint64
	head, length int
	writes       [sendLogSize]write
}

func (l *sendLog) getWrite(index int) *write { return &l.writes[uint(l.head+index)%sendLogSize] }

// appendWrite records that the byteCount bytes before endOffset were sent at now.
func (l *sendLog) appendWrite(now time.Duration, endOffset uint64, byteCount int) {
	entry := write{endOffset: endOffset, sendTime: now, burstBytes: uint32(byteCount)}
	if previous := l.getWrite(l.length + sendLogSize - 1); l.length > 0 && previous.sendTime == now {
		entry.burstBytes += previous.burstBytes
	}
	if l.length == sendLogSize {
		l.mergeClosestWrites()
	}
	*l.getWrite(l.length) = entry
	l.length++
}

// mergeClosestWrites frees one entry at the least cost in precision.
func (l *sendLog) mergeClosestWrites() {
	closest, closestGap := 0, Never
	for index := range l.length - 1 {
		if gap := l.getWrite(index+1).sendTime - l.getWrite(index).sendTime; gap < closestGap {
			closest, closestGap = index, gap
		}
	}
	// The earlier time cannot make the round trip look shorter than it is.
	first, second := l.getWrite(closest), l.getWrite(closest+1)
	second.sendTime, second.burstBytes, second.merged = first.sendTime, first.burstBytes+uint32(second.endOffset-first.endOffset), true
	l.length--
	for index := closest; index < l.length; index++ {
		*l.getWrite(index) = *l.getWrite(index + 1)
	}
}

// findWrite returns the write that holds the byte before offset, and where it begins.
func (l *sendLog) findWrite(offset uint64) (found *write, startOffset uint64) {
	index, startOffset := 0, l.startOffset
	for ; l.getWrite(index).endOffset < offset; index++ {
		startOffset = l.getWrite(index).endOffset
	}
	return l.getWrite(index), startOffset
}

// removeWrites removes the writes that end at or before offset.
func (l *sendLog) removeWrites(offset uint64) {
	for l.length > 0 && l.getWrite(0).endOffset <= offset {
		l.startOffset = l.getWrite(0).endOffset
		l.head, l.length = (l.head+1)%sendLogSize, l.length-1
	}
}

package estimator

import (
	"math"
	"time"

	"tuvalo.example/spectator/protocol"
)

// sendLogSize holds one second of writes at 30 frames per second.
const sendLogSize = 32

// write is the bytes handed to the driver at one time.
type write struct {
	endOffset uint64
	sendTime  time.Duration
	// videoOffset is where the write's first video byte begins, or math.MaxUint64.
	videoOffset uint64
}

// sendLog is a fixed-size queue of the writes that are not wholly acknowledged.
// Offsets count message bytes since the connection began.
type sendLog struct {
	// startOffset is where the oldest write begins.
	startOffset  uint64
	head, length int
	// ackedSendTime is that of the write with the last acknowledged byte. heartbeatCount heartbeats
	// lie between that write and the newest, whose sendTime is lastSendTime.
	ackedSendTime, lastSendTime time.Duration
	heartbeatCount              int
	writes                      [sendLogSize]write
}

func (l *sendLog) getWrite(index int) *write { return &l.writes[uint(l.head+index)%sendLogSize] }

// appendWrite records that the bytes from startOffset to endOffset were sent at now. A full log extends its
// newest write, whose earlier sendTime cannot make the round trip look shorter than it is.
func (l *sendLog) appendWrite(now time.Duration, startOffset, endOffset uint64, isVideo bool) {
	if l.length == 0 || l.length < sendLogSize && l.getWrite(l.length-1).sendTime != now {
		*l.getWrite(l.length) = write{sendTime: now, videoOffset: math.MaxUint64}
		l.length++
		l.heartbeatCount, l.lastSendTime = l.countHeartbeats(now), now
	}
	newest := l.getWrite(l.length - 1)
	if newest.endOffset = endOffset; isVideo {
		newest.videoOffset = min(newest.videoOffset, startOffset)
	}
}

// hasVideoBefore reports whether a write in the log has video before offset.
func (l *sendLog) hasVideoBefore(offset uint64) bool {
	for index, start := 0, l.startOffset; start < offset; index++ {
		sent := l.getWrite(index)
		if start = sent.endOffset; sent.videoOffset < offset {
			return true
		}
	}
	return false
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
	for l.startOffset < offset {
		oldest := l.getWrite(0)
		l.heartbeatCount -= int((oldest.sendTime - l.ackedSendTime) / protocol.HeartbeatInterval)
		if l.ackedSendTime = oldest.sendTime; oldest.endOffset > offset {
			return
		}
		l.startOffset = oldest.endOffset
		l.head, l.length = (l.head+1)%sendLogSize, l.length-1
	}
}

// countHeartbeats returns how many heartbeats follow the last acknowledged byte, if the driver sends one in each idle interval.
func (l *sendLog) countHeartbeats(now time.Duration) int {
	return l.heartbeatCount + int((now-l.lastSendTime)/protocol.HeartbeatInterval)
}

// findLargestWrite returns the size in bytes of the largest write that begins before offset.
func (l *sendLog) findLargestWrite(offset uint64) (byteCount int) {
	for index, start := 0, l.startOffset; start < offset; index++ {
		end := l.getWrite(index).endOffset
		byteCount, start = max(byteCount, int(end-start)), end
	}
	return byteCount
}

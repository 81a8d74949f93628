package kernellink

import "math/bits"

const (
	// wheelSlotCount ticks are one turn. A packet that is due later stays for further turns.
	wheelSlotCount = 1024
	// maxPacketSize is that of the largest segmentation offload packet.
	maxPacketSize = ipOffset + 1<<16
)

type delayedPacket struct {
	dueTick int64
	data    packet
}

// timerWheel holds the packets of one direction until they are due. Packets with one
// due tick keep their order. In a steady state it does not allocate.
type timerWheel struct {
	slots    [wheelSlotCount][]delayedPacket
	nextTick int64
	// freeBuffers is indexed by the binary logarithm of their capacity.
	freeBuffers [bits.UintSize][][]byte
}

// getBuffer returns a buffer for addPacket with a capacity of at least size.
func (w *timerWheel) getBuffer(size int) []byte {
	class := bits.Len(uint(size - 1))
	free := w.freeBuffers[class]
	if len(free) == 0 {
		return make([]byte, 1<<class)
	}
	w.freeBuffers[class] = free[:len(free)-1]
	return free[len(free)-1]
}

func (w *timerWheel) getSlot(tick int64) *[]delayedPacket {
	return &w.slots[uint64(tick)%wheelSlotCount]
}

func (w *timerWheel) addPacket(dueTick int64, data packet) {
	dueTick = max(dueTick, w.nextTick)
	slot := w.getSlot(dueTick)
	*slot = append(*slot, delayedPacket{dueTick, data})
}

// releasePackets passes each packet that is due by tick to deliver, which must not retain it.
func (w *timerWheel) releasePackets(tick int64, deliver func(delayedPacket)) {
	for ; w.nextTick <= tick; w.nextTick++ {
		slot := w.getSlot(w.nextTick)
		remaining := (*slot)[:0]
		for _, entry := range *slot {
			if entry.dueTick > w.nextTick {
				remaining = append(remaining, entry)
				continue
			}
			deliver(entry)
			class := bits.Len(uint(cap(entry.data) - 1))
			w.freeBuffers[class] = append(w.freeBuffers[class], entry.data)
		}
		*slot = remaining
	}
}

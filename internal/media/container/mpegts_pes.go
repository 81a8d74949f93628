package container

import (
	"bytes"
	"errors"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/timeline"
)

const (
	transportClockRate = 90_000
	// maxTransportStepSeconds is the step above which ffmpeg, too, assumes an unmarked discontinuity.
	// The standard requires a timestamp every 0.7 s.
	maxTransportStepSeconds = 10
)

var errPacketLoss = errors.New("MPEG-TS packets are missing or damaged")

// pesHeader has the fields of ITU-T H.222.0 section 2.4.3.6 that a stream needs.
type pesHeader struct {
	isValid, hasTimestamp bool
	size                  int
	// dataSize is negative if the packet is unbounded.
	dataSize int
	ticks    int
}

// parsePESHeader returns isComplete false if data ends within the header.
func parsePESHeader(data []byte) (header pesHeader, isComplete bool) {
	const lengthEnd, fixedSize, timestampFlag, timestampSize = 6, 9, 0x80, 5
	if len(data) < fixedSize {
		return header, false
	}
	header.size = fixedSize + int(data[8])
	if len(data) < header.size {
		return header, false
	}
	header.isValid = bytes.HasPrefix(data, shortStartCode) && data[6]>>6 == 2
	header.dataSize = lengthEnd + readUint(data[4:lengthEnd]) - header.size
	header.hasTimestamp = data[7]&timestampFlag != 0 && header.size >= fixedSize+timestampSize
	if header.hasTimestamp {
		field := data[fixedSize:]
		header.ticks = int(field[0]>>1&7)<<30 | readUint(field[1:3])>>1<<15 | readUint(field[3:5])>>1
	}
	return header, true
}

// transportClock is shared by the streams of a program.
type transportClock struct {
	timeBase int
	ticks    int // the latest timestamp, which does not wrap
}

func (c *transportClock) convertTimestamp(header pesHeader) timeline.Input {
	const unusedBitCount = 64 - 33
	if !header.hasTimestamp {
		return timeline.Input{}
	}
	c.ticks += (header.ticks - c.ticks) << unusedBitCount >> unusedBitCount
	timestamp := newTimestamp(float64(c.ticks)/transportClockRate, c.timeBase)
	timestamp.MaxPause = maxTransportStepSeconds
	return timestamp
}

// pesAssembler turns the packets of one PID into access units. PES packets only carry the
// byte stream and its timestamps: one may hold several frames, or a part of one.
type pesAssembler struct {
	handle packetHandler
	clock  *transportClock

	previous      transportPacket // its payload is nil before the first, and after an interruption
	isCounterFree bool            // a discontinuity allows the next packet any counter
	// header collects a PES header that is incomplete. isInData is true from its end to the next one.
	header   []byte
	isInData bool
	// remainingSize is that of the PES packet's data, or negative if it is unbounded.
	remainingSize int
	// splitsFrames is true once a PES packet has started within a frame.
	splitsFrames bool

	splitter accessUnitSplitter
	// starts has the latest PES packets whose timestamps no access unit has taken.
	starts []pesStart
	// pending describes the access unit that splitter holds.
	pending Packet
}

// pesStart gives the timestamp of the first access unit that starts at or after a position of the splitter.
type pesStart struct {
	position int
	timeline.Input
}

func (a *pesAssembler) addPacket(packet transportPacket) error {
	a.isCounterFree = a.isCounterFree || packet.isDiscontinuous
	switch {
	case len(packet.payload) == 0:
		return nil
	case packet.isScrambled:
		return errEncrypted
	case packet.isDuplicateOf(&a.previous):
		return nil // a permitted duplicate
	}
	packet.isDiscontinuous = a.isCounterFree
	isLoss := !packet.follows(&a.previous) || packet.isStart && a.remainingSize > 0
	if isLoss && a.previous.payload != nil {
		if err := a.interrupt(packet.syncLossCount); err != nil {
			return err
		}
		if err := a.handle(Packet{Damage: errPacketLoss}); err != nil {
			return err
		}
	}
	packet.payload = append(a.previous.payload[:0], packet.payload...)
	a.previous, a.isCounterFree = packet, false
	switch {
	case packet.isStart:
		a.header, a.isInData = nil, false
	case a.isInData:
		return a.addData(packet.payload)
	case a.header == nil:
		return nil // the start of this PES packet is missing
	}
	return a.addHeaderPart(packet.payload)
}

func (a *pesAssembler) addHeaderPart(part []byte) error {
	a.header = append(a.header, part...)
	header, isComplete := parsePESHeader(a.header)
	if !isComplete {
		return nil
	}
	if !header.isValid {
		return a.discardFrame()
	}
	data := a.header[header.size:]
	a.header, a.isInData, a.remainingSize = nil, true, header.dataSize
	unit := findFirstUnit(data)
	a.splitsFrames = a.splitsFrames || len(unit) < 2 || !startsAccessUnit(unit)
	// The splitter recognizes an access unit within boundarySize bytes, so older starts cannot apply.
	a.starts = append(a.starts[max(0, len(a.starts)-boundarySize):], pesStart{
		a.splitter.getEndPosition(),
		a.clock.convertTimestamp(header),
	})
	return a.addData(data)
}

func (a *pesAssembler) addData(data []byte) error {
	// Some muxers pad a PES packet. Others let its length overflow, so other data beyond it is kept.
	if size := a.remainingSize; 0 <= size && size < len(data) && len(bytes.Trim(data[size:], "\xff")) == 0 {
		data = data[:size]
	}
	a.remainingSize -= len(data)
	return a.splitter.write(data, func(unit []byte, nextPosition int) error {
		err := a.emitFrame(unit)
		for len(a.starts) > 0 && a.starts[0].position <= nextPosition {
			a.pending.Input, a.starts = a.starts[0].Input, a.starts[1:]
		}
		return err
	})
}

func (a *pesAssembler) emitFrame(data []byte) error {
	packet := a.pending
	a.pending = Packet{}
	if data == nil {
		return nil
	}
	packet.Codec, packet.Data = codec.H264, data
	return a.handle(packet)
}

// interrupt ends the stream where packets may be missing, and keeps the pending frame only if it is
// known to be whole. After a loss of alignment, the end of the previous packet may be garbage.
func (a *pesAssembler) interrupt(syncLossCount int) error {
	isWhole := syncLossCount == a.previous.syncLossCount && a.isAtFrameEnd()
	a.previous.payload = nil
	if !isWhole {
		return a.discardFrame()
	}
	return a.finishStream()
}

// isAtFrameEnd reports whether the latest transport packet is known to complete a frame.
func (a *pesAssembler) isAtFrameEnd() bool {
	return !a.splitsFrames && (a.previous.isStuffed || a.remainingSize == 0)
}

// finishStream emits the pending frame, unless its PES packet is shorter than declared.
func (a *pesAssembler) finishStream() error {
	if a.remainingSize > 0 {
		return a.discardFrame()
	}
	a.header, a.isInData, a.starts = nil, false, nil
	return a.emitFrame(a.splitter.flush())
}

func (a *pesAssembler) discardFrame() error {
	a.header, a.isInData, a.starts, a.remainingSize = nil, false, nil, 0
	a.splitter.flush()
	return a.handle(Packet{Damage: errPacketLoss})
}

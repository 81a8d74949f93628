package container

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/asticode/go-astits"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/protocol"
)

// The layout of a transport packet is in ITU-T H.222.0 section 2.4.3.2.
const (
	transportPacketSize = astits.MpegTsPacketSize
	transportSyncByte   = 0x47
	transportClockRate  = 90_000
	// syncPacketCount sync bytes at equal distances identify a transport stream.
	syncPacketCount = 5
	// maxPESSize leaves room for the headers of a largest frame's packets.
	maxPESSize = protocol.MaxFrameSize * 9 / 8
)

// transportStrides are the distances of packets: plain, with M2TS timestamps, and with DVB parity.
var transportStrides = []int{transportPacketSize, 192, 204}

var (
	errPacketLoss  = errors.New("MPEG-TS packets are missing")
	errNeedsPacket = errors.New("no transport packet is waiting")
)

// findTransportStride returns 0 unless input starts within a transport stream.
func findTransportStride(input stream) int {
	prefix, _ := input.Peek(syncPacketCount * slices.Max(transportStrides))
	for _, stride := range transportStrides {
		for offset := range stride {
			if countSyncBytes(prefix[min(offset, len(prefix)):], stride) >= syncPacketCount {
				return stride
			}
		}
	}
	return 0
}

func countSyncBytes(data []byte, stride int) (count int) {
	for count*stride < len(data) && data[count*stride] == transportSyncByte {
		count++
	}
	return count
}

// transportDemuxer groups the video's packets itself and has astits parse each group. A
// single astits.Demuxer would drop a damaged frame silently, and buffer without limit.
type transportDemuxer struct {
	handle packetHandler

	tables      *astits.Demuxer
	tablePacket []byte // the next input of tables
	tableSize   int    // the bytes since tables last returned one
	programPIDs []uint16
	program     uint16 // the number of the program with videoPID, or 0
	videoPID    uint16

	pes                   []byte // the packets of the incomplete PES packet
	counter               byte   // continuity_counter of the latest video packet
	hasCounter, isStuffed bool
	lostSync              bool // since the latest video packet, whose end may be garbage
}

func readTransportStream(input stream, handle packetHandler) error {
	d := &transportDemuxer{handle: handle}
	d.tables = newPacketParser(d)
	stride, isAligned := findTransportStride(input), false
	for {
		packet, err := input.Peek(transportPacketSize)
		if err != nil {
			if errors.Is(err, io.EOF) && (len(packet) == 0 || !isAligned) {
				return d.finishPES()
			}
			return err
		}
		if isAligned = isAligned && packet[0] == transportSyncByte; !isAligned {
			packet, _ = input.Peek(2*stride + 1)
			isAligned = countSyncBytes(packet, stride)*stride >= len(packet)
		}
		skippedSize := 1
		if isAligned {
			if err := d.addPacket(packet[:transportPacketSize]); err != nil {
				return err
			}
			skippedSize = stride
		} else {
			d.lostSync = true
		}
		_, _ = input.Discard(skippedSize) // the next Peek repeats any error
	}
}

func newPacketParser(packets io.Reader) *astits.Demuxer {
	return astits.NewDemuxer(context.Background(), packets, astits.DemuxerOptPacketSize(transportPacketSize))
}

// Read feeds d.tables.
func (d *transportDemuxer) Read(buffer []byte) (int, error) {
	if len(d.tablePacket) == 0 {
		return 0, errNeedsPacket
	}
	count := copy(buffer, d.tablePacket)
	d.tablePacket = d.tablePacket[count:]
	return count, nil
}

func (d *transportDemuxer) addPacket(packet []byte) error {
	const errorFlag, payloadFlag = 0x80, 0x10
	switch pid := binary.BigEndian.Uint16(packet[1:]) & 0x1fff; {
	case packet[1]&errorFlag != 0 || packet[3]&payloadFlag == 0:
	case pid == astits.PIDPAT || slices.Contains(d.programPIDs, pid):
		return d.addTablePacket(packet)
	case pid == d.videoPID:
		return d.addVideoPacket(packet)
	}
	return nil
}

func (d *transportDemuxer) addTablePacket(packet []byte) error {
	if d.tablePacket, d.tableSize = packet, d.tableSize+len(packet); d.tableSize > maxPESSize {
		return errors.New("the MPEG-TS program tables are corrupt")
	}
	// An error is errNeedsPacket or a corrupt table, which will be repeated.
	for table, err := d.tables.NextData(); err == nil; table, err = d.tables.NextData() {
		d.tableSize = 0
		if table.PAT != nil {
			d.listPrograms(table.PAT.Programs)
		} else if table.PMT != nil && (d.program == 0 || d.program == table.PMT.ProgramNumber) {
			if err := d.selectVideo(table.PMT); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *transportDemuxer) listPrograms(programs []*astits.PATProgram) {
	d.programPIDs = nil
	for _, program := range programs {
		d.programPIDs = append(d.programPIDs, program.ProgramMapID)
	}
	if !slices.ContainsFunc(programs, func(program *astits.PATProgram) bool { return program.ProgramNumber == d.program }) {
		d.program = 0
	}
}

func (d *transportDemuxer) selectVideo(table *astits.PMTData) error {
	var types []string
	for _, track := range table.ElementaryStreams {
		if track.StreamType == astits.StreamTypeH264Video {
			d.program, d.videoPID = table.ProgramNumber, track.ElementaryPID
			return nil
		}
		types = append(types, track.StreamType.String())
	}
	if len(d.programPIDs) > 1 {
		return nil // another program may have H.264
	}
	return newCodecError(fmt.Sprintf("MPEG-TS with the streams %q and no H.264", types))
}

func (d *transportDemuxer) addVideoPacket(packet []byte) error {
	const startFlag, adaptationFlag, discontinuityFlag, counterMask = 0x40, 0x20, 0x80, 0x0f
	isStart, hasAdaptation, counter := packet[1]&startFlag != 0, packet[3]&adaptationFlag != 0, packet[3]&counterMask
	var adaptationFlags byte
	if hasAdaptation && packet[4] > 0 {
		adaptationFlags = packet[5]
	}
	if bytes.HasSuffix(d.pes, packet) {
		return nil // a permitted duplicate
	}
	isLoss := d.hasCounter && (d.lostSync || counter != (d.counter+1)&counterMask && adaptationFlags&discontinuityFlag == 0)
	if isLoss && (d.lostSync || !d.isStuffed) { // only the last packet of a frame is stuffed
		d.pes = nil
	}
	if isStart || isLoss {
		if err := d.finishPES(); err != nil {
			return err
		}
	}
	d.counter, d.hasCounter, d.lostSync, d.isStuffed = counter, true, false, hasAdaptation && adaptationFlags == 0
	if isStart || d.pes != nil {
		d.pes = append(d.pes, packet...)
	}
	switch {
	case len(d.pes) > maxPESSize:
		return ErrFrameTooLarge
	case isLoss:
		return d.handle(Packet{Track: Track{Codec: codec.H264}, Damage: errPacketLoss})
	}
	return nil
}

func (d *transportDemuxer) finishPES() error {
	if d.pes == nil {
		return nil
	}
	parsed, err := newPacketParser(bytes.NewReader(d.pes)).NextData()
	d.pes = nil
	packet := Packet{Track: Track{Codec: codec.H264}}
	if err != nil || parsed.PES == nil {
		packet.Damage = errors.New("an MPEG-TS PES packet is truncated or corrupt")
		return d.handle(packet)
	}
	if header := parsed.PES.Header.OptionalHeader; header != nil && header.PTS != nil {
		packet.Seconds, packet.HasTimestamp = float64(header.PTS.Base)/transportClockRate, true
	}
	return splitAccessUnits(bytes.NewReader(parsed.PES.Data), func(data []byte) error {
		packet.Data = data
		err := d.handle(packet)
		packet.HasTimestamp = false // it belongs to the first access unit
		return err
	})
}

package container

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/asticode/go-astits"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/nal"
)

// The layout of a transport packet is in ITU-T H.222.0 section 2.4.3.2.
const (
	transportPacketSize = astits.MpegTsPacketSize
	transportSyncByte   = 0x47
	// syncPacketCount sync bytes at equal distances identify a transport stream.
	syncPacketCount = 5
	// maxSyncOffset is how much other data may precede them.
	maxSyncOffset = 64 << 10

	// The search for the video ends after this many PES packets of one stream, which is
	// 5 s at 60 frames per second, or after this many transport packets, which is 19 MB.
	maxProbedPESCount    = 300
	maxProbedPacketCount = 100_000
	// maxAudioWaitCount is the number of PES packets of video for which the search waits for listed audio.
	maxAudioWaitCount = 45
)

// transportStrides are the distances of packets: plain, with M2TS timestamps, and with DVB parity.
var transportStrides = []int{transportPacketSize, 192, 204}

// findTransportStride returns the distance of packets, or 0 unless input is a transport stream.
func findTransportStride(input stream) int {
	maxOffset := maxSyncOffset
	if prefix, _ := input.Peek(len(nal.StartCode)); bytes.Contains(prefix, shortStartCode) {
		maxOffset = slices.Max(transportStrides) // probably Annex B, whose first frames must not wait
	}
	for offset := range maxOffset {
		prefix, _ := input.Peek(offset + (syncPacketCount-1)*slices.Max(transportStrides) + 1)
		if len(prefix) <= offset {
			break
		}
		for _, stride := range transportStrides {
			if countSyncBytes(prefix[offset:], stride) >= syncPacketCount {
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

type transportPacket struct {
	pid     uint16
	counter byte // continuity_counter
	payload []byte
	// isStuffed is true if the payload is too short to fill the packet, which happens at the end of a PES packet.
	isStart, isStuffed, isDiscontinuous, isScrambled bool
	// syncLossCount says how often the stream has lost its alignment before this packet.
	syncLossCount int
}

func (p *transportPacket) isDuplicateOf(previous *transportPacket) bool {
	return p.counter == previous.counter && bytes.Equal(p.payload, previous.payload)
}

// follows reports whether no packet is missing between previous and p.
func (p *transportPacket) follows(previous *transportPacket) bool {
	return (p.isDiscontinuous || p.counter == (previous.counter+1)&0x0f) && p.syncLossCount == previous.syncLossCount
}

// parseTransportPacket returns false for a packet that is marked or recognizable as corrupt.
func parseTransportPacket(data []byte) (packet transportPacket, isValid bool) {
	const errorFlag, startFlag, scramblingMask, adaptationFlag, payloadFlag = 0x80, 0x40, 0xc0, 0x20, 0x10
	packet = transportPacket{
		pid: binary.BigEndian.Uint16(data[1:]) & 0x1fff, counter: data[3] & 0x0f, payload: data[4:],
		isStart: data[1]&startFlag != 0, isScrambled: data[3]&scramblingMask != 0,
	}
	if data[3]&adaptationFlag != 0 {
		const discontinuityFlag, pcrFlag, otherFieldsMask, pcrSize = 0x80, 0x10, 0x0f, 6
		size, flags := int(data[4]), data[5]
		if size >= len(packet.payload) {
			return packet, false
		}
		if size == 0 {
			flags = 0
		}
		usedSize := 1
		if flags&pcrFlag != 0 {
			usedSize += pcrSize
		}
		packet.payload, packet.isDiscontinuous = packet.payload[1+size:], flags&discontinuityFlag != 0
		packet.isStuffed = flags == 0 || flags&otherFieldsMask == 0 && size > usedSize
	}
	if data[3]&payloadFlag == 0 {
		packet.payload = nil
	}
	return packet, data[1]&errorFlag == 0
}

// transportDemuxer holds packets back until it knows the video's PID, so the tables may be anywhere or absent.
type transportDemuxer struct {
	input         stream
	tables        programTables
	clock         transportClock
	video         pesAssembler
	audio         *audioAssembler // nil without an audio track
	syncLossCount int
	// pauseTicks is the timestamp of the first audio PES packet since the latest video data, if hasPauseTicks.
	pauseTicks    int
	hasPauseTicks bool

	// probe is nil once videoPID is chosen.
	probe    *transportProbe
	videoPID uint16
	// isListed is true while a table says that videoPID is H.264, and clockPID is then that of its program.
	isListed bool
	clockPID uint16
}

type transportProbe struct {
	packets   []transportPacket
	pesCounts map[uint16]int
	// h264PIDs have a PES packet that starts as H.264 does.
	h264PIDs []uint16
}

func readTransportStream(input stream, handle packetHandler) error {
	d := &transportDemuxer{input: input, probe: &transportProbe{}}
	d.video = pesAssembler{handle: handle, clock: &d.clock}
	stride, isAligned := findTransportStride(input), false
	for {
		packet, err := input.Peek(transportPacketSize)
		if err != nil {
			isTruncated := !errors.Is(err, io.EOF) || isAligned && len(packet) > 0
			if finishErr := d.finish(isTruncated); finishErr != nil || !isTruncated {
				return finishErr
			}
			return err
		}
		if input.canPeek(stride + 1) {
			packet, _ = input.Peek(stride + 1)
		}
		if isAligned && countSyncBytes(packet, stride)*stride < len(packet) {
			isAligned = false
			d.syncLossCount++
		}
		if !isAligned {
			packet, _ = input.Peek(2*stride + 1)
			isAligned = countSyncBytes(packet, stride)*stride >= len(packet)
		}
		skippedSize := 1
		if isAligned {
			if err := d.addPacket(packet[:transportPacketSize]); err != nil {
				return err
			}
			skippedSize = stride
		}
		_, _ = input.Discard(skippedSize) // the next Peek repeats any error
	}
}

func (d *transportDemuxer) finish(isTruncated bool) error {
	if d.probe != nil {
		if err := d.chooseVideo(true); err != nil {
			return err
		}
	}
	if isTruncated || d.syncLossCount != d.video.previous.syncLossCount {
		return d.video.interrupt(d.syncLossCount)
	}
	d.video.pending.IsEndUnproven = !d.video.isAtFrameEnd()
	return d.video.finishStream()
}

func (d *transportDemuxer) addPacket(data []byte) error {
	packet, isValid := parseTransportPacket(data)
	if !isValid || packet.pid == astits.PIDNull {
		return nil
	}
	packet.syncLossCount = d.syncLossCount
	if d.tables.addPacket(packet.pid, data) {
		if err := d.handleTable(); err != nil {
			return err
		}
	}
	if d.probe == nil {
		return d.routePacket(packet)
	}
	isExhausted := d.probe.addPacket(packet)
	if isExhausted || packet.isStart {
		return d.chooseVideo(isExhausted)
	}
	return nil
}

// handleTable searches for the video again if the tables no longer list it.
func (d *transportDemuxer) handleTable() error {
	wasListed := d.isListed
	d.clockPID, d.isListed = d.tables.findClockPID(d.videoPID)
	if d.probe == nil && d.isListed {
		d.chooseAudio(d.videoPID)
	}
	if d.probe != nil || d.isListed || !wasListed {
		return nil
	}
	d.probe = &transportProbe{}
	return d.video.interrupt(d.syncLossCount)
}

func (d *transportDemuxer) routePacket(packet transportPacket) error {
	if packet.isDiscontinuous && (packet.pid == d.videoPID || d.isListed && packet.pid == d.clockPID) {
		d.clock.timeBase++
	}
	switch {
	case packet.pid == d.videoPID:
		d.hasPauseTicks = d.hasPauseTicks && len(packet.payload) == 0
		return d.video.addPacket(packet)
	case d.audio != nil && packet.pid == d.audio.pid:
		if err := d.routeAudio(packet); err != nil || !packet.isStart {
			return err
		}
		return d.finishPausedFrame()
	}
	return nil
}

// finishPausedFrame emits the pending frame if it is whole, and the audio has advanced by maxPauseTicks without
// video data. That frame would otherwise wait for the next one, and be too late for its audio after a pause.
func (d *transportDemuxer) finishPausedFrame() error {
	const maxPauseTicks = transportClockRate / 2
	if !d.hasPauseTicks {
		d.pauseTicks, d.hasPauseTicks = d.clock.ticks, true
	}
	isWhole := d.video.isInData && d.video.isAtFrameEnd() && d.syncLossCount == d.video.previous.syncLossCount
	if !isWhole || d.clock.ticks-d.pauseTicks < maxPauseTicks {
		return nil
	}
	return d.video.finishStream()
}

// addPacket reports whether the probe has reached a limit.
func (p *transportProbe) addPacket(packet transportPacket) (isExhausted bool) {
	packet.payload = bytes.Clone(packet.payload)
	p.packets = append(p.packets, packet)
	if header, isComplete := parsePESHeader(packet.payload); packet.isStart && isComplete && header.isValid {
		if p.pesCounts == nil {
			p.pesCounts = map[uint16]int{}
		}
		p.pesCounts[packet.pid]++
		unit := findFirstUnit(packet.payload[header.size:])
		isH264 := len(unit) > 0 && (unit[0] == nal.TypeDelimiter || unit[0]&0x9f == nal.TypeSPS)
		if isH264 && !slices.Contains(p.h264PIDs, packet.pid) {
			p.h264PIDs = append(p.h264PIDs, packet.pid)
		}
	}
	return p.pesCounts[packet.pid] >= maxProbedPESCount || len(p.packets) >= maxProbedPacketCount
}

// chooseVideo ends the probe if isFinal, or if no later packet could change the choice.
func (d *transportDemuxer) chooseVideo(isFinal bool) error {
	pids, tracks, isComplete := d.tables.listVideoTracks()
	for index, pid := range pids {
		tracks[index].isStill = d.probe.pesCounts[pid] == 0
	}
	first := slices.IndexFunc(tracks, func(track videoTrack) bool { return track.codec != "" })
	isDecided := isComplete && len(tracks) > 0 && (first < 0 || !tracks[first].isStill)
	switch {
	case !isDecided && !isFinal:
		return nil
	case !isDecided && !slices.ContainsFunc(tracks, videoTrack.isPlayable):
		for _, pid := range d.probe.h264PIDs {
			pids, tracks = append(pids, pid), append(tracks, videoTrack{codec: codec.H264})
		}
	}
	if len(tracks) == 0 { // AV1, for one, is listed as private data
		return fmt.Errorf("%w: the MPEG-TS stream has no video track, or one that needs another container; %s",
			codec.ErrUnsupported, remuxAdvice)
	}
	index, err := d.input.chooseTrack(tracks)
	if err != nil {
		return err
	}
	// The audio's first packet declares its format, which should be known before the match starts.
	d.chooseAudio(pids[index])
	if !isFinal && d.audio != nil && d.probe.pesCounts[d.audio.pid] == 0 && d.probe.pesCounts[pids[index]] < maxAudioWaitCount {
		return nil
	}
	if !isComplete && len(d.probe.pesCounts) > len(pids) && d.audio == nil {
		d.input.warnOfUnusableAudio(errors.New("no MPEG-TS table describes it"))
	}
	packets := d.probe.packets
	d.videoPID, d.probe = pids[index], nil
	d.clockPID, d.isListed = d.tables.findClockPID(d.videoPID)
	for _, packet := range packets {
		if err := d.routePacket(packet); err != nil {
			return err
		}
	}
	return nil
}

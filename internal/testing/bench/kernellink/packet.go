package kernellink

import "encoding/binary"

// Field offsets in a packet.
const (
	offloadTypeOffset       = 1
	offloadHeaderSizeOffset = 2
	offloadSegmentOffset    = 4

	ipOffset                 = 10
	ipLengthOffset           = ipOffset + 2
	ipProtocolOffset         = ipOffset + 9
	ipChecksumOffset         = ipOffset + 10
	sourceAddressOffset      = ipOffset + 12
	destinationAddressOffset = ipOffset + 16

	tcpOffset             = ipOffset + 20
	sourcePortOffset      = tcpOffset
	destinationPortOffset = tcpOffset + 2
	sequenceOffset        = tcpOffset + 4
	ackOffset             = tcpOffset + 8
	tcpHeaderSizeOffset   = tcpOffset + 12
	flagsOffset           = tcpOffset + 13
	minHeaderSize         = tcpOffset + 20
)

const (
	ipv4WithoutOptions = 0x45
	protocolTCP        = 6

	flagFIN, flagSYN, flagRST, flagPSH = 1, 2, 4, 8
)

// packet is a virtio_net_hdr, an IPv4 header and a TCP header, followed by the payload
// of one segment or, with segmentation offload, of several.
type packet []byte

// isTCP must hold before any other method is called.
func (p packet) isTCP() bool {
	return len(p) >= minHeaderSize && p[ipOffset] == ipv4WithoutOptions && p[ipProtocolOffset] == protocolTCP &&
		minHeaderSize <= p.getHeaderSize() && p.getHeaderSize() <= len(p)
}

func (p packet) getUint16(offset int) uint16 { return binary.BigEndian.Uint16(p[offset:]) }
func (p packet) getUint32(offset int) uint32 { return binary.BigEndian.Uint32(p[offset:]) }
func (p packet) hasAnyFlag(flags byte) bool  { return p[flagsOffset]&flags != 0 }
func (p packet) getHeaderSize() int          { return tcpOffset + 4*int(p[tcpHeaderSizeOffset]>>4) }
func (p packet) getPayloadSize() int         { return len(p) - p.getHeaderSize() }

// getSegmentSize returns a positive size that no segment of p exceeds.
func (p packet) getSegmentSize() int {
	if size := binary.NativeEndian.Uint16(p[offloadSegmentOffset:]); size != 0 {
		return int(size)
	}
	return len(p)
}

// copyPart returns, in buffer, the packet with the payload bytes of p from start until end.
// It leaves the TCP checksum: that of an offload packet is unfinished, and not verified.
func (p packet) copyPart(buffer []byte, start, end int) packet {
	headerSize := p.getHeaderSize()
	part := packet(append(append(buffer[:0], p[:headerSize]...), p[headerSize+start:headerSize+end]...))
	if len(part) == len(p) {
		return part
	}
	binary.NativeEndian.PutUint16(part[offloadHeaderSizeOffset:], uint16(headerSize-ipOffset))
	if end-start <= p.getSegmentSize() {
		clear(part[offloadTypeOffset : offloadSegmentOffset+2])
	}
	if end < p.getPayloadSize() {
		part[flagsOffset] &^= flagFIN | flagPSH
	}
	binary.BigEndian.PutUint32(part[sequenceOffset:], p.getUint32(sequenceOffset)+uint32(start))
	binary.BigEndian.PutUint16(part[ipLengthOffset:], uint16(len(part)-ipOffset))
	// The checksum is the complement of a sum, so it grows by as much as the length shrank.
	checksum := int(p.getUint16(ipChecksumOffset)) + len(p) - len(part)
	binary.BigEndian.PutUint16(part[ipChecksumOffset:], uint16(checksum+checksum>>16))
	return part
}

package tlsrecord

import (
	"encoding/binary"
	"slices"
)

const (
	headerSize, tagSize = 5, 16
	maxContentSize      = 16 << 10
	// The assembly encrypts a group of vectorsPerGroup registers at once.
	narrowVectorSize, wideVectorSize, vectorsPerGroup = 32, 64, 4
	maxGroupSize                                      = vectorsPerGroup * wideVectorSize
)

var vectorSizes = listVectorSizes()

type narrowTail [vectorsPerGroup*narrowVectorSize + tagSize]byte

// contentType is that of RFC 8446, section 5.1.
type contentType uint8

const (
	typeAlert           contentType = 21
	typeHandshake       contentType = 22
	typeApplicationData contentType = 23
)

// gcmKey is an expanded AES-128-GCM key. _asm/main.go knows its layout.
type gcmKey struct {
	// powers are H^16 down to H^1.
	powers    [maxGroupSize / 16][16]byte
	roundKeys [11][16]byte //nolint:unused // the assembly uses it
	isWide    bool
}

// setKey takes one of vectorSizes.
func (k *gcmKey) setKey(key *[16]byte, vectorSize int) {
	k.isWide = vectorSize == wideVectorSize
	expandKey(k, key)
	// This is mulX_POLYVAL(ByteReverse(H)) of RFC 8452, appendix A.
	hashKey := k.powers[len(k.powers)-1][:]
	high, low := binary.BigEndian.Uint64(hashKey), binary.BigEndian.Uint64(hashKey[8:])
	carryMask := uint64(int64(high) >> 63)
	binary.LittleEndian.PutUint64(hashKey, (low<<1)^(carryMask&1))
	binary.LittleEndian.PutUint64(hashKey[8:], (high<<1|low>>63)^(carryMask&(0xc2<<56)))
	computePowers(k)
}

// appendRecord appends a TLSCiphertext without padding (RFC 8446, section 5.2). content must have at most
// maxContentSize bytes, and must not overlap the spare capacity of output.
func (k *gcmKey) appendRecord(output []byte, nonce [12]byte, kind contentType, content []byte) []byte {
	start, innerSize := len(output), len(content)+1
	header := encodeHeader(innerSize)
	output = slices.Grow(output, headerSize+innerSize+tagSize)[:start+headerSize+innerSize+tagSize]
	body := output[start+copy(output[start:], header[:]):]

	var blocks [3][16]byte
	fillBlocks(&blocks, nonce, header, innerSize)

	source := &body[0] // unused without a whole group
	if len(content) > 0 {
		source = &content[0]
	}
	// The tail always has the content type, so it is never empty.
	if k.isWide {
		groupCount, tailSize := len(content)/maxGroupSize, len(content)%maxGroupSize
		copy(body[groupCount*maxGroupSize:], content[groupCount*maxGroupSize:])
		body[len(content)] = byte(kind)
		sealRecord512(k, &blocks, &body[0], source, groupCount, tailSize+1)
	} else {
		const groupSize = vectorsPerGroup * narrowVectorSize
		groupCount, tailSize := len(content)/groupSize, len(content)%groupSize
		var tail narrowTail
		tail[copy(tail[:], content[groupCount*groupSize:])] = byte(kind)
		sealRecord256(k, &blocks, &body[0], source, groupCount, tailSize+1, &tail)
		copy(body[groupCount*groupSize:], tail[:])
	}
	return output
}

// fillBlocks sets the argument blocks of the assembly, which must be zero.
func fillBlocks(blocks *[3][16]byte, nonce [12]byte, header [headerSize]byte, innerSize int) {
	copy(blocks[0][:], nonce[:])
	blocks[0][15] = 1
	copy(blocks[1][:], header[:])
	binary.BigEndian.PutUint64(blocks[2][:], 8*headerSize)
	binary.BigEndian.PutUint64(blocks[2][8:], 8*uint64(innerSize))
}

func encodeHeader(innerSize int) [headerSize]byte {
	size := innerSize + tagSize
	return [headerSize]byte{byte(typeApplicationData), 3, 3, byte(size >> 8), byte(size)}
}

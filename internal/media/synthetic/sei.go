package synthetic

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"tuvalo.example/spectator/internal/media/nal"
	"tuvalo.example/spectator/protocol"
)

const (
	// TagPrefixSize is a length of payload prefix that always contains the tag.
	TagPrefixSize = 160

	// userDataHeader starts an SEI NAL unit with a user_data_unregistered message.
	// The message's size, a UUID and the data follow.
	userDataHeader = nal.StartCode + "\x06\x05"
	tagUUID        = "tuvalo-frame-tag"
	paddingUUID    = "tuvalo-frame-pad"
	tagSize        = 37
	tagMarker      = userDataHeader + string(rune(len(tagUUID)+tagSize)) + tagUUID
	trailingBits   = 0x80

	// paddingPoolSize far exceeds the windows of gzip and Snappy.
	paddingPoolSize = 1 << 20
)

var errNoTag = errors.New("payload has no complete synthetic frame tag")

// Tag identifies a frame from inside its payload, independently of the headers
// that servers forward. CaptureTime is the argument of Encode.
type Tag struct {
	MatchHash uint64
	protocol.FrameHeader
}

// HashMatch returns the MatchHash of a match ID.
func HashMatch(match string) uint64 { return xxhash.Sum64String(match) }

func appendTag(payload []byte, tag *Tag) []byte {
	fields := appendTagFields(make([]byte, 0, tagSize), tag)
	return append(nal.AppendEscaped(append(payload, tagMarker...), fields), trailingBits)
}

func appendTagFields(fields []byte, tag *Tag) []byte {
	fields = binary.BigEndian.AppendUint64(fields, tag.MatchHash)
	fields = binary.BigEndian.AppendUint32(fields, tag.Epoch)
	fields = binary.BigEndian.AppendUint32(fields, tag.Sequence)
	fields = binary.BigEndian.AppendUint32(fields, tag.Reference)
	fields = append(fields, byte(tag.Kind))
	fields = binary.BigEndian.AppendUint64(fields, uint64(tag.Timestamp))
	return binary.BigEndian.AppendUint64(fields, uint64(tag.CaptureTime))
}

// ParseTag reads the tag from a payload, or from its first TagPrefixSize bytes.
// It does not allocate.
func ParseTag(payload []byte) (Tag, error) {
	prefix := payload[:min(len(payload), TagPrefixSize)]
	_, escaped, _ := bytes.Cut(prefix, []byte(tagMarker))
	const maxEscapedSize = tagSize*3/2 + 1
	fields := nal.AppendUnescaped(make([]byte, 0, maxEscapedSize), escaped[:min(len(escaped), maxEscapedSize)])
	if bytes.HasPrefix(prefix, []byte(audioPacketHeader)) {
		_, fields, _ = bytes.Cut(prefix, []byte(audioTagMarker))
	}
	if len(fields) < tagSize {
		return Tag{}, errNoTag
	}
	return Tag{MatchHash: binary.BigEndian.Uint64(fields), FrameHeader: protocol.FrameHeader{
		FrameID: protocol.FrameID{
			Epoch: binary.BigEndian.Uint32(fields[8:]), Sequence: binary.BigEndian.Uint32(fields[12:]),
		},
		Reference:   binary.BigEndian.Uint32(fields[16:]),
		Kind:        protocol.FrameKind(fields[20]),
		Timestamp:   time.Duration(binary.BigEndian.Uint64(fields[21:])),
		CaptureTime: time.Duration(binary.BigEndian.Uint64(fields[29:])),
	}}, nil
}

// getPaddingPool returns pseudorandom bytes that all encoders copy from. None is
// zero, so padding needs no emulation prevention.
var getPaddingPool = sync.OnceValue(func() []byte {
	random := rand.New(rand.NewPCG(0, 0))
	pool := make([]byte, paddingPoolSize)
	for index := range pool {
		pool[index] = byte(1 + random.IntN(255))
	}
	return pool
})

// appendPadding appends an SEI NAL unit of at most size bytes, if one fits.
func appendPadding(payload []byte, size int, random *rand.Rand) []byte {
	// The size field takes one byte per 255, plus one. trailingBits takes another.
	messageSize := (size - len(userDataHeader) - 2) * 255 / 256
	if messageSize <= len(paddingUUID) {
		return payload
	}
	payload = append(payload, userDataHeader...)
	for range messageSize / 255 {
		payload = append(payload, 255)
	}
	payload = append(append(payload, byte(messageSize%255)), paddingUUID...)
	for remaining := messageSize - len(paddingUUID); remaining > 0; {
		data := getPaddingPool()[random.IntN(paddingPoolSize):]
		data = data[:min(len(data), remaining)]
		payload, remaining = append(payload, data...), remaining-len(data)
	}
	return append(payload, trailingBits)
}

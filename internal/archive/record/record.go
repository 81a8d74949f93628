// Package record defines the archive's unit of data and the summary of a set of
// records. A record has one encoding on the wire and on disk, so the checksum that
// an origin computes protects a frame until it is replayed.
package record

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// The encoding is big-endian. The CRC-32C covers every byte after it, and size
// counts the whole record. Each field in brackets is present if it is not 0, and a flag in kind says so.
//
//	crc u32 | size u32 | type u8 | kind u8 | match_size u8 | epoch u32 | sequence u32 | reference u32 |
//	timestamp_us i64 | [presentation_offset_us i32] | [received_at_us i64] | match | payload
const (
	// HeaderSize is the size of a record without its optional fields, its match ID and its payload.
	HeaderSize = 31
	// MaxSize is the size of the largest record.
	MaxSize = maxPrefixSize + protocol.MaxFrameSize

	maxKeySize             = 255
	checksumSize           = 4
	presentationOffsetSize = 4
	receivedAtSize         = 8
	maxPrefixSize          = HeaderSize + presentationOffsetSize + receivedAtSize + maxKeySize

	flagPresentationOffset = 0x80
	flagReceivedAt         = 0x40
)

// ErrCorrupt is wrapped by every error about an invalid encoding.
var ErrCorrupt = errors.New("corrupt record")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Type says what a record states about its match.
type Type uint8

// Record types.
const (
	// TypeFrame is one frame.
	TypeFrame Type = iota + 1
	// TypeEpoch starts Epoch and seals all lower epochs. Its payload is a Descriptor, whose ledgers count as in TypeLedgers.
	// From an origin, a Reference other than 0 is the sequence after the highest that the origin has received so far.
	TypeEpoch
	// TypeEnd says that Sequence is the last frame of Epoch and of the match.
	TypeEnd
	// TypeSeal comes from releases without ledgers. It seals Epoch and all lower epochs. A Timestamp other than 0 says that
	// all their acknowledged frames have lower timestamps. A Sequence other than 0 says
	// that all acknowledged frames of Epoch have lower sequences. With a Reference other than 0,
	// it instead says that no frame from Reference to Sequence was acknowledged.
	TypeSeal
	// TypeTombstone deletes the match permanently.
	TypeTombstone
	// TypeManifest is what releases without ledgers stored instead of TypeMatch. Its payload is a Manifest.
	TypeManifest
	// TypeLoss says that the frames from Reference to Sequence may have been acknowledged,
	// and that copies of them are gone. Those that no node holds are lost. Its Timestamp, in
	// microseconds, is an EpochSummary.TailLossVersion.
	TypeLoss
	// TypeMatch is a version of the coordinators' record. Its payload is a cluster.MatchRecord.
	TypeMatch
	// TypeLedgers fences every ledger but the last of its payload, which is a cluster.LedgerSet.
	TypeLedgers
)

// Record is an immutable fact about a match. Fields that its type does not use are zero.
type Record struct {
	Type  Type
	Match cluster.MatchKey
	protocol.Frame
	// ReceivedAt is when an origin received the frame, in Unix microseconds on its clock. It is 0 before segment
	// format 3. It is no part of the frame's content: two origins give one frame different times.
	ReceivedAt int64
}

// Descriptor holds the constants of an epoch.
type Descriptor struct {
	Config        protocol.StreamConfig `json:"config"`
	TimestampBase protocol.Microseconds `json:"timestamp_base_us"`
	// The remaining fields are those of the epoch's cluster.Assignment.
	cluster.ReplicaSet
	Origins []string `json:"origins,omitempty"`
	Nonce   uint32   `json:"nonce,omitempty"`
	// HadLedgers is true if the release that wrote the epoch has ledgers. Ledgers cannot show that: it is empty if
	// the match began without an archive quorum, and in a Summary, which merges the ledgers apart.
	HadLedgers bool `json:"had_ledgers,omitempty"`
	// AddedArchives and Disks are as in a Manifest.
	AddedArchives []string `json:"added_archives,omitempty"`
	Disks         []string `json:"archive_disks,omitempty"`
}

// ValidateKey returns a CodeBadRequest error unless a record can carry key.
func ValidateKey(key cluster.MatchKey) error {
	if len(key) > maxKeySize {
		return protocol.Errorf(protocol.CodeBadRequest, "match key has %d bytes; the limit is %d", len(key), maxKeySize)
	}
	return protocol.ValidateMatchID(key.Name())
}

// NewMarker returns a record without a payload.
func NewMarker(recordType Type, match cluster.MatchKey, id protocol.FrameID) Record {
	marker := Record{Type: recordType, Match: match}
	marker.FrameID = id
	return marker
}

// NewEpoch returns a record of TypeEpoch.
func NewEpoch(match cluster.MatchKey, epoch uint32, descriptor *Descriptor) Record {
	start := newJSONRecord(TypeEpoch, match, descriptor)
	start.Epoch = epoch
	return start
}

// NewSeal returns a record of TypeSeal.
func NewSeal(match cluster.MatchKey, epoch, sequenceLimit uint32, timestampLimit protocol.Microseconds) Record {
	seal := NewMarker(TypeSeal, match, protocol.FrameID{Epoch: epoch, Sequence: sequenceLimit})
	seal.Timestamp = timestampLimit.Duration()
	return seal
}

// NewGapSeal returns a record of TypeSeal that names unacknowledged sequences, of which none is 0.
func NewGapSeal(match cluster.MatchKey, epoch uint32, sequences Range) Record {
	seal := NewSeal(match, epoch, sequences.Last, 0)
	seal.Reference = sequences.First
	return seal
}

// ParseDescriptor decodes the payload of a record of TypeEpoch.
func (r *Record) ParseDescriptor() (*Descriptor, error) {
	var descriptor Descriptor
	if err := json.Unmarshal(r.Payload, &descriptor); err != nil {
		return nil, fmt.Errorf("%w: descriptor of epoch %d: %w", ErrCorrupt, r.Epoch, err)
	}
	return &descriptor, nil
}

// Size returns the length of the record's encoding.
func (r *Record) Size() int { return HeaderSize + r.GetOptionalSize() + len(r.Match) + len(r.Payload) }

// GetOptionalSize returns the length of the encoding's optional fields.
func (r *Record) GetOptionalSize() int { return getOptionalSize(r.getKindAndFlags()) }

func (r *Record) getKindAndFlags() byte {
	kindAndFlags := byte(r.Kind)
	if r.PresentationOffset.Microseconds() != 0 {
		kindAndFlags |= flagPresentationOffset
	}
	if r.ReceivedAt != 0 {
		kindAndFlags |= flagReceivedAt
	}
	return kindAndFlags
}

func getOptionalSize(kindAndFlags byte) (size int) {
	if kindAndFlags&flagPresentationOffset != 0 {
		size += presentationOffsetSize
	}
	if kindAndFlags&flagReceivedAt != 0 {
		size += receivedAtSize
	}
	return size
}

// ComputeContentChecksum returns the CRC that the record would have without ReceivedAt. It is equal for
// all copies of one frame, whichever origin sent them.
func (r *Record) ComputeContentChecksum() uint32 {
	content := *r
	content.ReceivedAt = 0
	var buffer [maxPrefixSize]byte
	return binary.BigEndian.Uint32(content.AppendPrefix(buffer[:0]))
}

// HasEqualContent reports whether two records of one frame differ at most in ReceivedAt.
func (r *Record) HasEqualContent(other *Record) bool {
	header := other.FrameHeader
	header.CaptureTime = r.CaptureTime // which is not stored
	return r.FrameHeader == header && bytes.Equal(r.Payload, other.Payload)
}

// Append appends the record's encoding to buffer.
func (r *Record) Append(buffer []byte) []byte { return append(r.AppendPrefix(buffer), r.Payload...) }

// AppendPrefix appends the part of the encoding that precedes the payload.
func (r *Record) AppendPrefix(buffer []byte) []byte {
	start, kindAndFlags := len(buffer), r.getKindAndFlags()
	buffer = slices.Grow(buffer, r.Size()-len(r.Payload))
	buffer = binary.BigEndian.AppendUint32(buffer, 0)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(r.Size()))
	buffer = append(buffer, byte(r.Type), kindAndFlags, byte(len(r.Match)))
	for _, field := range [...]uint32{r.Epoch, r.Sequence, r.Reference} {
		buffer = binary.BigEndian.AppendUint32(buffer, field)
	}
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(r.Timestamp.Microseconds()))
	if kindAndFlags&flagPresentationOffset != 0 {
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(r.PresentationOffset.Microseconds()))
	}
	if kindAndFlags&flagReceivedAt != 0 {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(r.ReceivedAt))
	}
	buffer = append(buffer, r.Match...)
	checksum := crc32.Checksum(buffer[start+checksumSize:], checksumTable)
	binary.BigEndian.PutUint32(buffer[start:], crc32.Update(checksum, checksumTable, r.Payload))
	return buffer
}

// ParseSize returns the size of the record whose first HeaderSize bytes are header.
func ParseSize(header []byte) (int, error) {
	size := binary.BigEndian.Uint32(header[checksumSize:])
	if size < HeaderSize || size > MaxSize {
		return 0, fmt.Errorf("%w: size %d is not between %d and %d", ErrCorrupt, size, HeaderSize, MaxSize)
	}
	return int(size), nil
}

// HasKnownType reports whether the first HeaderSize bytes of a record name a Type.
func HasKnownType(header []byte) bool {
	return Type(header[8]) >= TypeFrame && Type(header[8]) <= TypeLedgers
}

// Parse decodes and verifies exactly one record. Its payload aliases data.
func Parse(data []byte) (Record, error) {
	if len(data) >= HeaderSize && binary.BigEndian.Uint32(data) != crc32.Checksum(data[checksumSize:], checksumTable) {
		return Record{}, fmt.Errorf("%w: checksum mismatch", ErrCorrupt)
	}
	return ParseUnverified(data)
}

// ParseUnverified is Parse without the checksum, to tell which record is damaged.
func ParseUnverified(data []byte) (Record, error) {
	if len(data) < HeaderSize {
		return Record{}, fmt.Errorf("%w: %d bytes are less than a header", ErrCorrupt, len(data))
	}
	kindAndFlags := data[9]
	keyOffset := HeaderSize + getOptionalSize(kindAndFlags)
	payloadOffset := keyOffset + int(data[10])
	if size, err := ParseSize(data); err != nil || size != len(data) || payloadOffset > size {
		return Record{}, fmt.Errorf("%w: size fields do not match the length of %d bytes", ErrCorrupt, len(data))
	}
	parsed := Record{Type: Type(data[8]), Match: cluster.MatchKey(data[keyOffset:payloadOffset])}
	parsed.Kind = protocol.FrameKind(kindAndFlags &^ (flagPresentationOffset | flagReceivedAt))
	if kindAndFlags&flagPresentationOffset != 0 {
		parsed.PresentationOffset = protocol.Microseconds(int32(binary.BigEndian.Uint32(data[HeaderSize:]))).Duration()
	}
	if kindAndFlags&flagReceivedAt != 0 {
		parsed.ReceivedAt = int64(binary.BigEndian.Uint64(data[keyOffset-receivedAtSize:]))
	}
	if parsed.getKindAndFlags() != kindAndFlags { // Size would not be the length of data
		return Record{}, fmt.Errorf("%w: the flags %#x name a field that is 0", ErrCorrupt, kindAndFlags)
	}
	parsed.Epoch = binary.BigEndian.Uint32(data[11:])
	parsed.Sequence = binary.BigEndian.Uint32(data[15:])
	parsed.Reference = binary.BigEndian.Uint32(data[19:])
	timestamp := protocol.Microseconds(binary.BigEndian.Uint64(data[23:]))
	parsed.Timestamp, parsed.Payload = timestamp.Duration(), data[payloadOffset:]
	if !HasKnownType(data) || protocol.ToMicroseconds(parsed.Timestamp) != timestamp {
		return Record{}, fmt.Errorf("%w: type %d or timestamp %d is out of range", ErrCorrupt, parsed.Type, timestamp)
	}
	return parsed, nil
}

// Read returns the next record of a stream in newly allocated memory. It returns
// io.EOF only at a record boundary.
func Read(source *bufio.Reader) (Record, error) {
	header, err := source.Peek(HeaderSize)
	if errors.Is(err, io.EOF) && len(header) > 0 {
		return Record{}, io.ErrUnexpectedEOF
	} else if err != nil {
		return Record{}, err
	}
	size, err := ParseSize(header)
	if err != nil {
		return Record{}, err
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(source, data); err != nil {
		return Record{}, err
	}
	return Parse(data)
}

// frameFenceKind is the Kind of a seal that names EpochSummary.FencedFrames.
const frameFenceKind = 1

// NewFrameFence returns a record of TypeSeal that adds sequences to EpochSummary.FencedFrames.
func NewFrameFence(match cluster.MatchKey, epoch uint32, sequences Range) Record {
	marker := NewGapSeal(match, epoch, sequences)
	marker.Kind = frameFenceKind
	return marker
}

func (r *Record) isFrameFence() bool { return r.Reference != 0 && r.Kind == frameFenceKind }

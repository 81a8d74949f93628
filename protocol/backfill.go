package protocol

import "encoding/binary"

// These messages pass only between an origin and a publisher that set Publish.Backfill.

// Backfill is a Chunk of a frame that is only saved, not forwarded to viewers. The chunks
// of live frames may come between those of such a frame.
type Backfill struct{ Chunk }

func (b *Backfill) appendTo(buffer []byte) []byte {
	start := len(buffer)
	buffer = AppendChunk(buffer, &b.Chunk)
	buffer[start] = byte(TypeBackfill)
	return buffer
}

// Receipt tells a publisher what the origin has read and what it lacks. The first
// one precedes Accept.
type Receipt struct {
	// ByteCount is the total length of the Chunk and Backfill messages read on this connection.
	ByteCount uint64
	// ActivationCount is the number of Activate messages read on this connection.
	// The missing range belongs to the last.
	ActivationCount uint32
	// DeliveredThrough is the sequence after which live frames must start, for every relay to get them all.
	DeliveredThrough uint32
	// MissingFirst to MissingLast is the first range of sequences that the origin still needs
	// for the archive. It may include frames that do not exist yet. Both are 0 while it takes no Backfill.
	MissingFirst, MissingLast uint32
}

func (r *Receipt) appendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, byte(TypeReceipt)), r.ByteCount)
	buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, r.ActivationCount), r.DeliveredThrough)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, r.MissingFirst), r.MissingLast)
}

func (r *Receipt) parse(message []byte) error {
	fields := fieldReader{data: message[1:]}
	r.ByteCount, r.ActivationCount, r.DeliveredThrough = fields.readUint64(), fields.readUint32(), fields.readUint32()
	r.MissingFirst, r.MissingLast = fields.readUint32(), fields.readUint32()
	return fields.finish(message)
}

// Discard says that the publisher will not send the missing frames up to the sequence
// Through. They become a gap.
type Discard struct {
	Through uint32 `json:"through"`
}

package store

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"

	"github.com/klauspost/compress/zstd"
)

// A match record is stored as JSON, which is mostly field names. Zstandard with a dictionary of them shrinks the
// database and the raft log in memory to a third. See journal/decisions/record-compression.md.

// maxCompressedRecordSize bounds the memory of the codecs. A larger record is mostly packed ranges, and stays plain.
const maxCompressedRecordSize = 8 << 10

// recordDictionary is part of the stored format, and must never change. Another one needs another ID.
const (
	recordDictionaryID = 1
	recordDictionary   = `"title":"","starts_at":"","keep_version":1,"scheduled_kbps":2500,"state":"scheduled","state":"deleted",` +
		`"retiring_archives":["archive-"],"retired_archives":["archive-"],"archives_version":1,"abandoned":true,"closing_epoch":1,` +
		`"ledgers":{"open":[{"epoch":1,"number":1,"nonce":,"members":[{"node":"archive-1","process":"","disk":""},` +
		`{"node":"archive-2","process":"","disk":""}],"floor":{"epoch":1,"sequence":0}},{"epoch":1,"number":2,"nonce":,` +
		`"members":[{"node":"archive-1"},{"node":"archive-2"},{"node":"archive-3"}],"floor":{"epoch":1,"sequence":0}}],` +
		`"floor":{"epoch":1,"sequence":0}},"incarnation":"","origin_instances":[],"record_version":1,"state":"live",` +
		`{"match":"","epoch":1,"timestamp_base_us":0,"origins":["origin-1","origin-2"],` +
		`"archives":["archive-1","archive-2","archive-3"],"ledgers":{"decided_through":{"epoch":1,"number":2,"nonce":},` +
		`"floor":{"epoch":4294967295,"sequence":4294967295}},"incarnation":"","nonce":,"record_version":3,` +
		`"decision":{"through":{"epoch":1,"number":2,"nonce":},"floor":{"epoch":4294967295,"sequence":4294967295},` +
		`"epochs":[{"epoch":1,"frames":"","last_timestamp_us":,"digest":""}]},"state":"ended","started_at":"20Z","ended_at":"20` +
		`Z","last_sequence":,"duration_us":,"request_id":"","end_mark":{"ended_at":"20Z","uptime_ns":}}`
)

// Neither constructor fails with these options, and both results are safe for concurrent use.
var (
	recordEncoder, _ = zstd.NewWriter(nil,
		zstd.WithEncoderDictRaw(recordDictionaryID, []byte(recordDictionary)), zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(2*maxCompressedRecordSize), zstd.WithLowerEncoderMem(true))
	recordDecoder, _ = zstd.NewReader(nil,
		zstd.WithDecoderDictRaw(recordDictionaryID, []byte(recordDictionary)), zstd.WithDecoderMaxMemory(2*maxCompressedRecordSize))
)

func encodeRecord(match *Match) ([]byte, error) {
	value, err := json.Marshal(match)
	if err != nil || len(value) > maxCompressedRecordSize {
		return value, err
	}
	return recordEncoder.EncodeAll(value, nil), nil
}

// entryMarker begins a value in which an index entry precedes the record. It is followed by the entry's size as a varint.
const entryMarker = 1

// prependEntry returns the value of a key with historyPrefix, given the result of encodeRecord.
func prependEntry(match *Match, record []byte) string {
	entry := newEntry(match).Encode()
	return string(binary.AppendUvarint([]byte{entryMarker}, uint64(len(entry)))) + string(entry) + string(record)
}

// splitEntry returns no entry for a value that has none.
func splitEntry(value []byte) (entry, record []byte) {
	if len(value) > 0 && value[0] == entryMarker {
		if size, length := binary.Uvarint(value[1:]); length > 0 && size <= uint64(len(value)-1-length) {
			return value[1+length:][:size], value[1+length:][size:]
		}
	}
	return nil, value
}

// decodeRecord also accepts plain JSON.
func decodeRecord(value []byte, record any) (err error) {
	if _, value = splitEntry(value); !bytes.HasPrefix(value, []byte("{")) {
		value, err = recordDecoder.DecodeAll(value, nil)
	}
	return errors.Join(err, json.Unmarshal(value, record))
}

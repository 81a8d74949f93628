package store

import (
	"encoding/hex"
	"encoding/json"
	"strings"
	"testing"

	"tuvalo.example/spectator/internal/testing/testenv"
)

const decidedRecord = `{"match":"ranked-48211","epoch":1,"timestamp_base_us":0,"origins":["origin-7","origin-3"],` +
	`"archives":["archive-11","archive-4","archive-16"],"ledgers":{"decided_through":{"epoch":1,"number":2,"nonce":2985066356},` +
	`"floor":{"epoch":4294967295,"sequence":4294967295}},"incarnation":"ranked-48211@mypdmp1h-EID5LUHAIA","nonce":3841402183,` +
	`"record_version":3,"decision":{"through":{"epoch":1,"number":2,"nonce":2985066356},` +
	`"floor":{"epoch":4294967295,"sequence":4294967295},"epochs":[{"epoch":1,"last_timestamp_us":599966666,` +
	`"digest":"17842665378114925065"}]},"state":"ended","started_at":"2027-01-10T04:52:37.829770492Z",` +
	`"ended_at":"2027-01-10T05:02:38.112503639Z","last_sequence":18000,"duration_us":599966666,` +
	`"request_id":"MGQOX6IRJKUMGOOYRD7HPWAS2X","end_mark":{"ended_at":"2027-01-10T05:02:38.112503639Z","uptime_ns":86412345678901}}`

// storedRecord is decidedRecord as cluster version 2 has stored it.
const storedRecord = "" +
	"28b52ffd4500013e02150700120b2320408d8b012c56b8c66a306a6625866c865463e7c0a6cc4f4952681e8661180604938969358f67e5bb" +
	"3eeaa049285864a2a1f03c0a866340a0e1fcf118281844a45ebb1196bda831450cd61e656ee992c61432470864c5a464e1096bcfd634fceb" +
	"34fdffdf5d3475d1f9d41aa759380830e104280d964420928808c0d17e42ddbacfd22e3d05c2e0f0b000111b0033c580896980180533fee4" +
	"98cf18a19ee8747822ed531bb89a9807bac4bba684219d44b2a90459ef6631a791407d1208a92430432c0eeac80ce2bd4eb435422230588d" +
	"e00c2c96466c4269c4c92eb00002148cc378"

func TestStoredRecordsDecode(t *testing.T) {
	for _, value := range [][]byte{[]byte(decidedRecord), testenv.Must(hex.DecodeString(storedRecord))(t)} {
		var decoded json.RawMessage
		if err := decodeRecord(value, &decoded); err != nil || string(decoded) != decidedRecord {
			t.Errorf("decoded %s with error %v; expected %s", decoded, err, decidedRecord)
		}
		if err := decodeRecord(value[:len(value)-1], &decoded); err == nil {
			t.Error("a truncated record was decoded")
		}
	}
}

func TestRecordsOfAnySizeRoundTrip(t *testing.T) {
	var match Match
	testenv.RequireNoError(t, json.Unmarshal([]byte(decidedRecord), &match))
	if size := len(testenv.Must(encodeRecord(&match))(t)); size > len(decidedRecord)/2 {
		t.Errorf("%d bytes of JSON take %d; expected at most half", len(decidedRecord), size)
	}
	for length := 0; length < 2*maxCompressedRecordSize; length += 61 {
		match.Title = strings.Repeat("x", length)
		var decoded Match
		if err := decodeRecord(testenv.Must(encodeRecord(&match))(t), &decoded); err != nil || decoded.Title != match.Title {
			t.Fatalf("a title of %d bytes has %d after decoding, with error %v", length, len(decoded.Title), err)
		}
	}
}

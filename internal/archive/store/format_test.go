package store

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// Each fixture was written by its format version. Never regenerate one: add one per version.
const (
	fixturePath         = "testdata/format-v1/segments/0000000001.segment"
	version2FixturePath = "testdata/format-v2/segments/0000000001.segment"
	version3FixturePath = "testdata/format-v3/segments/0000000001.segment"
	firstSegmentPath    = archivetest.SegmentDirectory + "/0000000001.segment"
)

func TestOpensFormatVersion1(t *testing.T) {
	disk := archivetest.NewDisk()
	disk.WriteFile(t, firstSegmentPath, testenv.Must(os.ReadFile(fixturePath))(t))
	s := openStore(t, disk)
	newDescriptor := func(epoch uint32, base protocol.Microseconds) *record.Descriptor {
		return &record.Descriptor{Config: protocol.StreamConfig{Epoch: epoch, Codec: "vp8", Width: 64, Height: 48}, TimestampBase: base}
	}
	requireEqual(t, "summary", testenv.Must(s.GetSummary("final"))(t), record.Summary{SealedEpoch: 1, FrameBytes: 3*(8+31+5) + (31+32+20)*12, Epochs: []record.EpochSummary{
		{Epoch: 1, Descriptor: newDescriptor(1, 0), Frames: record.RangeSet{{First: 11, Last: 13}}, LastTimestamp: 1_200_000, TimestampLimit: 1_200_001,
			Digest: 2019501847482166583, // decisions store digests, so this one must never change
		},
		{Epoch: 2, Descriptor: newDescriptor(2, 2_000_000), Ended: true},
	}})
	requireEqual(t, "readable frames", s.countReadable("final", 11), 3)
	requireEqual(t, "keyframe", testenv.Must(s.FindKeyframe("final", 1, 1_100_000))(t), 11)
	requireEqual(t, "deleted match", testenv.Must(s.GetSummary("deleted"))(t), record.Summary{Deleted: true})
}

func TestOpensFormatVersion2AfterVersion1(t *testing.T) {
	disk := archivetest.NewDisk()
	disk.WriteFile(t, firstSegmentPath, testenv.Must(os.ReadFile(fixturePath))(t))
	disk.WriteFile(t, archivetest.SegmentDirectory+"/0000000002.segment", testenv.Must(os.ReadFile(version2FixturePath))(t))
	s := openStore(t, disk)
	summary := testenv.Must(s.GetSummary("final@1-A"))(t)
	requireEqual(t, "manifest", summary.Manifest, record.Manifest{
		ReplicaSet:    cluster.ReplicaSet{Archives: []string{"d", "b", "c"}, RetiringArchives: []string{"a"}, Version: 3},
		AddedArchives: []string{"d"}, AddedVersions: map[string]uint32{"d": 2},
		StartedAt: time.Unix(10, 0).UTC(), EndedAt: time.Unix(20, 0).UTC(), LastFrame: protocol.FrameID{Epoch: 1, Sequence: 12},
	})
	requireEqual(t, "lost frames", summary.GetEpoch(1).ListLost(), record.RangeSet{{First: 9, Last: 10}})
	requireEqual(t, "readable frames", s.countReadable("final@1-A", 11), 2)
	requireEqual(t, "readable frames of version 1", s.countReadable("final", 11), 3)
	requireEqual(t, "deleted incarnation", testenv.Must(s.GetSummary("final@2-B"))(t), record.Summary{Deleted: true})
}

// listVersion3Frames returns the frames of version3FixturePath, which have every combination of the optional fields.
func listVersion3Frames() []record.Record {
	frames := make([]record.Record, 4)
	for index := range frames {
		frames[index] = record.Record{Type: record.TypeFrame, Match: "a", Frame: archivetest.NewFrame("a", 1, uint32(11+index))}
	}
	frames[0].PresentationOffset, frames[0].ReceivedAt = 200*time.Millisecond, 1_800_000_000_500_000
	frames[1].PresentationOffset = -100 * time.Millisecond
	frames[3].Kind, frames[3].Reference, frames[3].Timestamp = protocol.Audio, 0, 1100*time.Millisecond
	frames[3].ReceivedAt = 1_800_000_002_000_000
	return frames
}

// newVersion3Match returns the record in version3FixturePath, and the later ledgers that follow it there.
func newVersion3Match() (*cluster.MatchRecord, cluster.LedgerSet) {
	match := &cluster.MatchRecord{State: protocol.MatchLive, RecordVersion: 7, StartedAt: time.Unix(10, 0).UTC()}
	match.Match, match.Epoch, match.Archives = "a", 1, []string{"x", "y"}
	members := []cluster.Member{{Node: "x", Process: "P", Disk: "D"}, {Node: "y"}}
	match.Ledgers = match.Ledgers.Append(1, 5, members).Append(1, 6, members)
	match.ApplyDecision(cluster.Decision{
		Through: match.Ledgers.Open[0].LedgerID, Floor: protocol.FrameID{Epoch: 1, Sequence: 10}, IsRecovered: true,
		Epochs: []cluster.DecidedEpoch{{
			Epoch: 1, Frames: cluster.NewRangeSet(11, 12), Lost: cluster.NewRangeSet(1, 3), HasLostTail: true, LastTimestamp: 9, Digest: 1 << 63,
		}},
	})
	return match, match.Ledgers.Append(1, 7, members)
}

func TestOpensFormatVersion3(t *testing.T) {
	disk, expected := archivetest.NewDisk(), listVersion3Frames()
	disk.WriteFile(t, firstSegmentPath, testenv.Must(os.ReadFile(version3FixturePath))(t))
	s := openStore(t, disk).restart() // which reads the locations from the index
	sequences := record.Range{First: 11, Last: 14}
	sizes := testenv.Must(s.ListPayloadSizes("a", 1, sequences))(t)
	index := 0
	testenv.RequireNoError(t, s.ReadFrames(t.Context(), "a", 1, record.RangeSet{sequences}, func(encoded []byte) error {
		requireEqual(t, "frame", testenv.Must(record.Parse(encoded))(t), expected[index])
		requireEqual(t, "payload size", sizes[index], len(expected[index].Payload))
		index++
		return nil
	}))
	requireEqual(t, "keyframes", testenv.Must(s.ListKeyframes("a", 1, 0, 10))(t),
		[]record.Keyframe{{Sequence: 11, Timestamp: 1_000_000, IndexedAt: 1_800_000_001}})
	replica := testenv.Must(s.GetReplica("a"))(t)
	match, ledgers := newVersion3Match()
	requireEqual(t, "record", replica.Summary.Record, match)
	requireEqual(t, "ledgers", replica.Summary.Ledgers, ledgers)
	requireEqual(t, "last timestamp", replica.Summary.GetEpoch(1).LastTimestamp, 1_200_000)
	requireEqual(t, "last frames", replica.LastFrames, []record.CaptureBound{{Frame: expected[3].FrameID, UnixTime: 1_800_000_003}})
}

func TestIndexOfFormatVersion1YieldsMatchSizes(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(1, 600, "a")
	s = s.restart()
	expected := testenv.Must(s.GetSummary("a"))(t)
	released := expected
	released.FrameBytes = 0
	testenv.RequireNoError(t, writeJSON(s.index.database, newMatchKey(prefixSummary, "a"), released, nil))
	requireEqual(t, "summary", testenv.Must(s.GetSummary("a"))(t), expected)
}

func TestRefusesALaterFormatVersion(t *testing.T) {
	disk, content := archivetest.NewDisk(), testenv.Must(os.ReadFile(fixturePath))(t)
	binary.BigEndian.PutUint32(content[len(segmentMagic):], 4)
	binary.BigEndian.PutUint32(content[checksumOffset:], crc32.ChecksumIEEE(content[:checksumOffset]))
	disk.WriteFile(t, firstSegmentPath, content)
	_, err := Open(newOptions(disk))
	testenv.RequireErrorContains(t, err, "format version is 4")
}

func FuzzScanSegment(f *testing.F) {
	f.Add(testenv.Must(os.ReadFile(fixturePath))(f))
	f.Add(testenv.Must(os.ReadFile(version2FixturePath))(f))
	f.Add(testenv.Must(os.ReadFile(version3FixturePath))(f))
	f.Fuzz(func(t *testing.T, content []byte) {
		disk := archivetest.NewDisk()
		disk.WriteFile(t, firstSegmentPath, content)
		_, _ = segmentDirectory{disk, archivetest.SegmentDirectory}.scanSegment(1, 0, func(found *record.Record, offset int64) error {
			requireEqual(t, "bytes at the record's offset", content[offset:][:found.Size()], found.Append(nil))
			return nil
		})
	})
}

package check

import (
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/audit/record"
)

const frameCount = 1800

// fixture is a valid record of a match of 60 s, with direct access to its parts.
type fixture struct {
	*record.Record
	encoder *record.Encoder
	viewer  *record.Viewer
	replay  *record.Replay
}

func getTime(seconds float64) time.Time {
	return time.Unix(1000, 0).Add(time.Duration(seconds * float64(time.Second)))
}

func newFixture() fixture {
	encoder := &record.Encoder{Match: "m", Epoch: 1, BitrateKbps: 800, Granted: getTime(0), EndSent: getTime(60), EndConfirmed: getTime(60.5), Stopped: getTime(61)}
	viewer := &record.Viewer{Match: "m", Class: record.Fast, Started: getTime(0), Stopped: getTime(61), End: &record.FrameID{Epoch: 1, Sequence: frameCount}}
	copyCounts := map[record.StoredFrame]int{}
	for index := range uint32(frameCount) {
		frame := record.Frame{FrameID: record.FrameID{Epoch: 1, Sequence: index + 1}, Timestamp: int64(index) * 33_333, Size: 4000, Checksum: index, Time: getTime(float64(index) / 30)}
		if index%2 == 1 {
			frame.Kind, frame.Reference = record.T1, index
		} else if index%60 != 0 {
			frame.Kind, frame.Reference = record.T0, index-1
		}
		encoder.Frames = append(encoder.Frames, frame)
		frame.Time = frame.Time.Add(10 * time.Millisecond)
		viewer.Frames = append(viewer.Frames, frame)
		encoder.Saved = append(encoder.Saved, record.Range{Epoch: 1, First: index + 1, Last: index + 1, Time: frame.Time})
		copyCounts[record.StoredFrame{FrameID: frame.FrameID, Checksum: index}] = 2
	}
	replay := &record.Replay{Match: "m", Started: getTime(62), Frames: slices.Clone(encoder.Frames), FrameCount: frameCount}
	return fixture{&record.Record{
		Started: getTime(0), Encoders: []*record.Encoder{encoder}, Viewers: []*record.Viewer{viewer}, Replays: []*record.Replay{replay},
		Scans:   []record.DiskScan{{Time: getTime(62), CopyCounts: map[string]map[record.StoredFrame]int{"m": copyCounts}}},
		Catalog: newCatalog(),
		Probes:  []record.Probe{{Actual: "ok", Expected: []string{"ok"}}},
	}, encoder, viewer, replay}
}

func (f fixture) dropViewerFrames(sequences ...uint32) {
	f.viewer.Frames = slices.DeleteFunc(f.viewer.Frames, func(frame record.Frame) bool { return slices.Contains(sequences, frame.Sequence) })
}

func (f fixture) dropReplayFrames(startIndex, endIndex int) {
	f.replay.Frames = slices.Delete(f.replay.Frames, startIndex, endIndex)
	f.replay.FrameCount = len(f.replay.Frames)
}

// addRetransmittedRequests adds count keyframe requests that arrive together after a partition of 1.9 s.
func (f fixture) addRetransmittedRequests(count int) {
	silence := getInterval(9, 10.9)
	f.Faults = []record.Fault{{Interval: silence, Node: "origin-0", Effect: record.Unreachable, DropsClientPackets: true}}
	f.encoder.KeyframeRequests = slices.Repeat([]record.Command{{Time: silence.End, Node: "origin-0", Silence: silence}}, count)
	f.viewer.Class = record.Requester
}

// defects maps each check to changes that it must detect.
var defects = map[string]map[string]func(fixture){
	"exact_bytes": {
		"changed payload":             func(f fixture) { f.viewer.Frames[5].Checksum++ },
		"changed replay timestamp":    func(f fixture) { f.replay.Frames[5].Timestamp++ },
		"changed presentation offset": func(f fixture) { f.viewer.Frames[5].PresentationOffset++ },
		"unpublished frame":           func(f fixture) { f.viewer.Frames[5].Epoch++ },
	},
	"decodable": {
		"missing reference": func(f fixture) { f.dropViewerFrames(3) },
		"T2 frame without its T1 frame": func(f fixture) {
			f.viewer.Frames[2].Kind, f.viewer.Frames[2].Reference = record.T2, 2
			f.viewer.Frames = f.viewer.Frames[:3]
			f.dropViewerFrames(2)
		},
		"missing keyframe":        func(f fixture) { f.dropReplayFrames(0, 1) },
		"no keyframe after reset": func(f fixture) { f.viewer.ResetIndexes = []int{7} },
	},
	"ordered": {
		"duplicate":       func(f fixture) { f.viewer.Frames[6] = f.viewer.Frames[5] },
		"duplicate audio": func(f fixture) { f.convertT1Frames(record.Audio); f.viewer.Frames[7] = f.viewer.Frames[5] },
		"lower epoch":     func(f fixture) { f.viewer.Frames[0].Epoch = 2 },
		"lower timestamp": func(f fixture) { f.viewer.Frames[6].Timestamp = 0 },
	},
	"frame_age": {
		"late frame":         func(f fixture) { f.viewer.Frames[0].Time = getTime(2.01) },
		"late delayed frame": func(f fixture) { f.delayMatch(); f.viewer.Frames[0].Time = getTime(7.01) },
		"delayed caster":     func(f fixture) { f.delayMatch(); f.viewer.Class = record.Caster },
		"stall after the arrival": func(f fixture) {
			f.viewer.Frames[0].Time, f.Stalls = getTime(2.01), []record.Interval{getInterval(2.1, 2.3)}
		},
	},
	"slow_frame_age":   {"late frame": func(f fixture) { f.viewer.Class, f.viewer.Frames[30].Time = record.Slow, getTime(3.01) }},
	"shaped_frame_age": {"late frame": func(f fixture) { f.viewer.Class, f.viewer.Frames[30].Time = record.Shaped, getTime(3.01) }},
	"fast_viewer": {
		"two losses in 30":                    func(f fixture) { f.dropViewerFrames(200, 229) },
		"no frames":                           func(f fixture) { f.viewer.Frames = nil },
		"loss before the encoder's partition": func(f fixture) { f.encoder.Partitioned = getTime(8); f.dropViewerFrames(200, 202) },
		"End without tail":                    func(f fixture) { f.dropViewerFrames(frameCount-1, frameCount) },
	},
	"slow_progress": {"one frame": func(f fixture) { f.viewer.Class, f.viewer.Frames = record.Slow, f.viewer.Frames[:1] }},
	"base_layer":    {"T1 frames": func(f fixture) { f.viewer.Class = record.BaseLayer }},
	"match_end": {
		"wrong last frame":                 func(f fixture) { f.viewer.End.Sequence-- },
		"short End without origins":        func(f fixture) { f.shortenEnd("origin-0", "origin-1") },
		"End after the last frame":         func(f fixture) { f.viewer.End.Sequence++ },
		"short End on a paused connection": func(f fixture) { f.viewer.StandbyEnds = []record.FrameID{{Epoch: 1}} },
		"live match":                       func(f fixture) { f.encoder.EndSent = time.Time{} },
		"no End":                           func(f fixture) { f.viewer.End, f.viewer.Stopped = nil, getTime(80) },
	},
	"client_errors": {
		"bad_ack":              func(f fixture) { f.viewer.Errors = []string{"bad_ack: text"} },
		"no successor encoder": func(f fixture) { f.encoder.Errors = []string{"encoder_replaced: text"} },
	},
	"bitrate": {"half of the viewers are slow": func(f fixture) {
		f.Viewers = append(f.Viewers, &record.Viewer{Match: "m", Class: record.Slow, Stopped: getTime(61)})
		f.encoder.Bitrates = []record.Command{{Time: getTime(9), TargetKbps: 700}}
	}},
	"keyframe_spacing": {
		"390 ms": func(f fixture) {
			f.encoder.KeyframeRequests = []record.Command{{Time: getTime(9)}, {Time: getTime(9.39)}}
		},
		"440 ms twice": func(f fixture) {
			f.encoder.KeyframeRequests = []record.Command{{Time: getTime(9)}, {Time: getTime(9.44)}, {Time: getTime(9.88)}}
		},
		"three requests after a partition of 0.8 s in a longer silence": func(f fixture) {
			f.addRetransmittedRequests(3)
			f.Faults[0].Start = getTime(10.1)
		},
		"390 ms during overlapping faults of other nodes": func(f fixture) {
			f.Degraded = []record.Interval{getInterval(0, 60)}
			f.addFault("relay-0", record.Stopped, 8, 10)
			f.addFault("origin-1", record.Unreachable, 8, 10)
			f.encoder.KeyframeRequests = []record.Command{{Time: getTime(9), Node: "origin-0"}, {Time: getTime(9.39), Node: "origin-0"}}
		},
		"five requests after a partition of 1.9 s": func(f fixture) { f.addRetransmittedRequests(5) },
		"two requests after a pause":               func(f fixture) { f.addRetransmittedRequests(2); f.Faults[0].DropsClientPackets = false },
	},
	"keyframe_cause": {"fast viewer": func(f fixture) { f.encoder.KeyframeRequests = []record.Command{{Time: getTime(9)}} }},
	"keyframe_cost": {
		"11%": func(f fixture) { f.addExtraKeyframes(2, 15, 119, 6500) },
		"burst of ten after a long time without requests": func(f fixture) { f.addExtraKeyframes(1500, 15, 10, 28_000) },
		"failover outside the burst":                      func(f fixture) { f.addSecondBurst(20, 0) },
		"second burst after a saved frame":                func(f fixture) { f.addSecondBurst(53.7, 1) },
		"second burst with a budget":                      func(f fixture) { f.addSecondBurst(53.7, 0); f.encoder.HasKeyframeBudget = true },
	},
	"ended_match": {
		"grant without origin and archive": func(f fixture) { f.restartOrigin(); f.partitionArchive(3, 75); f.addGrantQuery() },
		"tickets without a fault":          func(f fixture) { f.addTicketQuery(11) },
		"tickets with a running origin":    func(f fixture) { f.partitionArchive(3, 75); f.addTicketQuery(20) },
		"tickets with a reachable archive": func(f fixture) { f.restartOrigin(); f.partitionArchive(2, 75); f.addTicketQuery(20) },
		"tickets with a quorum":            func(f fixture) { f.addFault("coordinator-0", record.Stopped, 60, 75); f.addTicketQuery(20) },
		"tickets during one rejoin":        func(f fixture) { f.addFault("coordinator-0", record.Rejoining, 60, 75); f.addTicketQuery(20) },
		"tickets during a stuck rejoin": func(f fixture) {
			f.addFault("coordinator-0", record.Rejoining, 49, 75)
			f.addFault("coordinator-1", record.Stopped, 60, 75)
			f.addTicketQuery(20)
		},
		"tickets after the partition":   func(f fixture) { f.restartOrigin(); f.partitionArchive(3, 70); f.addTicketQuery(20) },
		"tickets after RecoveryTimeout": func(f fixture) { f.restartOrigin(); f.partitionArchive(3, 100); f.addTicketQuery(41) },
	},
	"one_encode": {
		"repeated epoch": func(f fixture) { f.Encoders = append(f.Encoders, &record.Encoder{Match: "m", Epoch: 1}) },
		"unfenced epoch": func(f fixture) {
			f.Encoders = append(f.Encoders, &record.Encoder{Match: "m", Epoch: 2, Saved: []record.Range{{Time: getTime(30)}}})
		},
	},
	"saved_ranges": {
		"unsent frame": func(f fixture) { f.encoder.Saved[0].Last = frameCount + 1 },
		"no quorum":    func(f fixture) { f.NoQuorum = []record.Interval{{Start: getTime(5), End: getTime(6)}} },
	},
	"saved_gaps": {
		"early gap": func(f fixture) { f.encoder.Saved = slices.Delete(f.encoder.Saved, 9, 60) },
		"early End": func(f fixture) { f.encoder.Saved, f.encoder.EndConfirmed = f.encoder.Saved[:9], getTime(5) },
	},
	"saved_on_disks": {"one copy": func(f fixture) {
		f.Scans[0].CopyCounts["m"][record.StoredFrame{FrameID: record.FrameID{Epoch: 1, Sequence: 1}}] = 1
	}},
	"replay_complete": {
		"missing tail":   func(f fixture) { f.dropReplayFrames(frameCount-1, frameCount) },
		"unreported gap": func(f fixture) { f.encoder.Saved = nil; f.dropReplayFrames(60, 120) },
		"saved frame in gap": func(f fixture) {
			f.replay.Failure, f.replay.Gaps = "truncated", []record.Range{{Epoch: 1, First: 9, Last: 9}}
		},
		"wrong frame_count":  func(f fixture) { f.replay.FrameCount++ },
		"frames after to":    func(f fixture) { f.replay.To = 1e6 },
		"frames before from": func(f fixture) { f.replay.From = 9e6 },
	},
	"replay_available": {
		"required replay fails": func(f fixture) { f.replay.Failure, f.replay.MustSucceed = "unavailable", true },
		"unknown before the deletion": func(f fixture) {
			f.replay.Failure, f.replay.Stopped = "unknown_match", getTime(63)
			f.deleteMatch("m", 64)
		},
		"saved match is unknown": func(f fixture) { f.replay.Failure = "unknown_match" },
	},
	"sound": {"two losses in 30": func(f fixture) { f.convertT1Frames(record.Audio); f.dropViewerFrames(200, 258) }},
	"timed_events": {
		"missing event": func(f fixture) { f.convertT1Frames(record.TimedEvent); f.dropViewerFrames(200) },
		"missing event of a slow viewer": func(f fixture) {
			f.convertT1Frames(record.TimedEvent)
			f.dropViewerFrames(200)
			f.viewer.Class = record.Slow
		},
	},
	"declared_tracks": {
		"T2 frames": func(f fixture) { f.convertT1Frames(record.T2); f.viewer.Class = record.VideoOnly },
		"audio":     func(f fixture) { f.convertT1Frames(record.Audio); f.viewer.Class = record.VideoOnly },
	},
	"spectator_delay": {
		"early frame":  func(f fixture) { f.delayMatch(); f.viewer.Frames[0].Time = getTime(4.99) },
		"early replay": func(f fixture) { f.delayMatch(); f.replay.Frames[0].Time = getTime(4.99) },
		"early End":    func(f fixture) { f.delayMatch(); f.viewer.Stopped = getTime(64.9) },
		"failed probe": failProbe("spectator_delay"),
	},
	"revocation": {
		"relay that returned over 1 s ago": func(f fixture) {
			f.viewer.Revocation = getInterval(56, 56.9)
			f.addFault("", record.Unreachable, 55, 58.9)
		},
		"frames after 3 s": func(f fixture) { f.viewer.Revocation = getInterval(56, 56.9) },
		"failed probe":     failProbe("revocation"),
	},
	"stable_files": {"changed file": func(f fixture) { f.Downloads[1].Checksum++ }},
	"deletion": {
		"replay":      func(f fixture) { f.deleteMatch("m", 56) },
		"download":    func(f fixture) { f.deleteMatch("d", 60) },
		"list":        func(f fixture) { f.deleteMatch("a", 68) },
		"description": func(f fixture) { f.deleteMatch("a", 69.9); f.Listings[0].IsDescription = true },
	},
	"lists": {
		"omitted match":    func(f fixture) { f.Listings[0].Entries = f.Listings[0].Entries[:1] },
		"repeated match":   func(f fixture) { f.Listings[0].Entries = append(f.Listings[0].Entries, f.Listings[0].Entries[1]) },
		"order of IDs":     func(f fixture) { slices.Reverse(f.Listings[0].Entries) },
		"order of ends":    func(f fixture) { f.Listings[0].IsNewestFirst = true },
		"other prefix":     func(f fixture) { f.Listings[0].Prefix = "a" },
		"before the range": func(f fixture) { f.Listings[0].Since = getTime(11) },
		"after the range":  func(f fixture) { f.Listings[0].Before = getTime(20) },
		"lost keep":        func(f fixture) { f.Listings[0].Entries[0].Kept = false },
		"lost title":       func(f fixture) { f.Listings[0].Entries[0].Title = "" },
		"changed end":      func(f fixture) { f.Listings[0].Entries[0].EndedAt = getTime(11) },
	},
	"webhooks": {
		"no match.saved":         func(f fixture) { f.Webhooks = f.Webhooks[:3] },
		"repeat with another ID": func(f fixture) { f.Webhooks[2].ID = "other" },
		"wrong order":            func(f fixture) { slices.Reverse(f.Webhooks) },
		"lower version":          func(f fixture) { f.Webhooks[0].Data.Version = 9 },
		"missing frames":         func(f fixture) { f.Webhooks[3].Data.MissingFrameCount = 1 },
	},
	"rtmp":         {"failed probe": failProbe("rtmp")},
	"retention":    {"failed probe": failProbe("retention")},
	"backup":       {"failed probe": failProbe("backup")},
	"object_store": {"failed probe": failProbe("object_store")},
	"responses":    {"unexpected result": func(f fixture) { f.Probes[0].Actual = "forbidden" }},
}

func TestValidRecordPasses(t *testing.T) {
	f := newFixture()
	f.dropViewerFrames(200, 230)
	f.addRetransmittedRequests(4)
	if report, violationCount := FormatReport(f.Record); violationCount != 0 {
		t.Fatal(report)
	}
}

func TestEachCheckDetectsItsDefects(t *testing.T) {
	for _, check := range checks {
		if len(defects[check.name]) == 0 {
			t.Errorf("defects has no entry for check %s", check.name)
		}
		for name, applyDefect := range defects[check.name] {
			t.Run(check.name+"/"+name, func(t *testing.T) {
				f := newFixture()
				applyDefect(f)
				if len(evaluateCheck(f.Record, check.evaluate).violations) == 0 {
					t.Error("got no violation")
				}
			})
		}
	}
}

func TestStallInvalidatesOnlyNearbyTimingChecks(t *testing.T) {
	f := newFixture()
	f.Stalls = []record.Interval{{Start: getTime(6), End: getTime(7)}}
	f.dropViewerFrames(201, 202, 1200, 1202)
	if r := evaluateCheck(f.Record, (*checker).checkFastViewers); len(r.invalid) != 1 || len(r.violations) != 1 {
		t.Errorf("fast_viewer: got %+v, expected 1 invalid subject and 1 violation", r)
	}
	if r := evaluateCheck(f.Record, (*checker).checkDecodability); len(r.violations) != 1 {
		t.Errorf("decodable: got %+v, expected 1 violation", r)
	}
}

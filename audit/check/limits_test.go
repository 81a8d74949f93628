package check

import (
	"testing"

	"tuvalo.example/spectator/audit/record"
)

func getInterval(startSeconds, endSeconds float64) record.Interval {
	return record.Interval{Start: getTime(startSeconds), End: getTime(endSeconds)}
}

func (f fixture) addExtraKeyframes(firstSequence, spacing, count uint32, addedBytes int) {
	for index := range count {
		f.encoder.Frames[firstSequence+index*spacing-1].Size += addedBytes
		f.encoder.ExtraKeyframes = append(f.encoder.ExtraKeyframes, record.ExtraKeyframe{Sequence: firstSequence + index*spacing, AddedBytes: addedBytes})
	}
}

// loseEnd stops the encoder's origin at stopSeconds.
func (f fixture) loseEnd(stopSeconds float64) {
	f.encoder.Activations = []record.Command{{Time: getTime(0), Node: "origin-0"}}
	f.Faults = append(f.Faults, record.Fault{Interval: getInterval(stopSeconds, 64), Node: "origin-0", Role: "origin", Effect: record.Stopped})
}

func (f fixture) partitionArchive() {
	f.Faults = append(f.Faults, record.Fault{Interval: getInterval(50, 70), Node: "coordinator-0", Role: "coordinator", Effect: record.NoArchive})
}

func (f fixture) addGrantQuery() {
	f.EndQueries = append(f.EndQueries, record.EndQuery{Interval: getInterval(65, 66), Match: "m", Epoch: 1, IsPublish: true, Code: "ok"})
}

func (f fixture) addTicketQuery(durationSeconds float64) {
	f.EndQueries = append(f.EndQueries, record.EndQuery{Interval: getInterval(61, 61+durationSeconds), Match: "m", Epoch: 1, Code: "match_ended"})
}

// shortenEnd makes the viewer and its End miss the last 30 frames while lostOrigins are stopped.
func (f fixture) shortenEnd(lostOrigins ...string) {
	f.viewer.Frames, f.viewer.End.Sequence = f.viewer.Frames[:frameCount-30], frameCount-30
	f.viewer.Connections, f.Degraded = []record.Connection{{Node: "relay-0"}}, []record.Interval{getInterval(59, 62)}
	for _, origin := range lostOrigins {
		f.Faults = append(f.Faults, record.Fault{Interval: getInterval(59, 62), Node: origin, Role: "origin", Effect: record.Stopped})
	}
}

func TestDocumentedLimitsAreCountedAsExcused(t *testing.T) {
	for name, test := range map[string]struct {
		evaluate func(*checker)
		apply    func(fixture)
	}{
		"second burst after failover": {(*checker).checkKeyframeCost, func(f fixture) {
			f.addExtraKeyframes(1501, 15, 16, 28_000)
			f.encoder.Activations = []record.Command{{Time: getTime(53.7)}}
		}},
		"tickets until the abandon timeout": {(*checker).checkEndQueries, func(f fixture) { f.loseEnd(61.5); f.addTicketQuery(120) }},
		"grant without the archive":         {(*checker).checkEndQueries, func(f fixture) { f.loseEnd(61.5); f.partitionArchive(); f.addGrantQuery() }},
		"short End without origins":         {(*checker).checkMatchEnd, func(f fixture) { f.shortenEnd("origin-0", "origin-1") }},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			test.apply(f)
			if r := evaluateCheck(f.Record, test.evaluate); r.excusedCount == 0 || len(r.violations) > 0 {
				t.Errorf("got %+v, expected excused subjects and no violation", r)
			}
		})
	}
}

package check

import (
	"strconv"
	"strings"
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

func (f fixture) addFault(node string, effect record.Effect, startSeconds, endSeconds float64) {
	role, _, _ := strings.Cut(node, "-")
	f.Faults = append(f.Faults, record.Fault{Interval: getInterval(startSeconds, endSeconds), Node: node, Role: role, Effect: effect})
}

// restartOrigin makes the origin that confirmed the End lose it.
func (f fixture) restartOrigin() { f.addFault("origin-0", record.Stopped, 61.5, 64) }

// partitionArchive cuts the first coordinatorCount coordinators off from the archive until endSeconds.
func (f fixture) partitionArchive(coordinatorCount int, endSeconds float64) {
	for index := range coordinatorCount {
		f.addFault("coordinator-"+strconv.Itoa(index), record.NoArchive, 50, endSeconds)
	}
}

func (f fixture) addGrantQuery() {
	f.EndQueries = append(f.EndQueries, record.EndQuery{Interval: getInterval(65, 66), Origin: "origin-0", EndSent: getTime(60), IsPublish: true, Code: "ok"})
}

func (f fixture) addTicketQuery(durationSeconds float64) {
	f.EndQueries = append(f.EndQueries, record.EndQuery{Interval: getInterval(61, 61+durationSeconds), Origin: "origin-0", EndSent: getTime(60), Code: "match_ended"})
}

// addSecondBurst adds eight requested keyframes before 53.7 s and eight after it, and an origin failover.
func (f fixture) addSecondBurst(failoverSeconds float64, savedThrough uint32) {
	f.addExtraKeyframes(1501, 15, 16, 28_000)
	f.encoder.Activations = []record.Activation{{Time: getTime(0)}, {Time: getTime(failoverSeconds), SavedThrough: savedThrough}}
}

// shortenEnd makes the viewer and its End miss the last 30 frames while lostOrigins are stopped.
func (f fixture) shortenEnd(lostOrigins ...string) {
	f.viewer.Frames, f.viewer.End.Sequence = f.viewer.Frames[:frameCount-30], frameCount-30
	f.viewer.Connections, f.Degraded = []record.Connection{{Node: "relay-0"}}, []record.Interval{getInterval(59, 62)}
	for _, origin := range lostOrigins {
		f.addFault(origin, record.Stopped, 59, 62)
	}
}

func TestDocumentedLimitsAreCountedAsExcused(t *testing.T) {
	for name, test := range map[string]struct {
		evaluate func(*checker)
		apply    func(fixture)
	}{
		"second burst without a saved frame": {(*checker).checkKeyframeCost, func(f fixture) { f.addSecondBurst(53.7, 0) }},
		"tickets without origin and archive": {(*checker).checkEndQueries, func(f fixture) { f.restartOrigin(); f.partitionArchive(3, 75); f.addTicketQuery(20) }},
		"tickets without a quorum": {(*checker).checkEndQueries, func(f fixture) {
			f.addFault("coordinator-0", record.Stopped, 60, 75)
			f.addFault("coordinator-1", record.Unreachable, 60, 75)
			f.addTicketQuery(20)
		}},
		"tickets while one coordinator rejoins and another is stopped": {(*checker).checkEndQueries, func(f fixture) {
			f.addFault("coordinator-0", record.Stopped, 60, 75)
			f.addFault("coordinator-1", record.Rejoining, 60, 75)
			f.addTicketQuery(20)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			test.apply(f)
			if r := evaluateCheck(f.Record, test.evaluate); len(r.excused) == 0 || len(r.violations) > 0 {
				t.Errorf("got %+v, expected excused subjects and no violation", r)
			}
		})
	}
}

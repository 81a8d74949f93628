package check

import (
	"testing"
	"time"

	"tuvalo.example/spectator/audit/record"
)

// newCatalog returns a valid catalog with the finished matches a and b, and two downloads of d.
func newCatalog() record.Catalog {
	catalog := record.Catalog{
		Matches: map[string]record.Match{
			"a": {Ended: getTime(10), EndedAt: getTime(10), Kept: getTime(11), ExpectsWebhooks: true},
			"b": {Ended: getTime(20), EndedAt: getTime(20)},
		},
		Listings: []record.Listing{{Interval: getInterval(70, 71), Entries: []record.Entry{
			{Match: "a", Title: "a", EndedAt: getTime(10), Kept: true}, {Match: "b", Title: "b", EndedAt: getTime(20)},
		}}},
		Downloads: []record.Download{{Match: "d", Started: getTime(30)}, {Match: "d", Started: getTime(70)}},
	}
	for _, eventType := range []string{"match.started", "match.ended", "match.ended", "match.saved"} {
		webhook := record.Webhook{ID: eventType, Type: eventType}
		webhook.Data.Match = "a"
		catalog.Webhooks = append(catalog.Webhooks, webhook)
	}
	return catalog
}

func (f fixture) deleteMatch(id string, seconds float64) {
	f.Matches[id] = record.Match{DeletionRequested: getTime(seconds), Deleted: getTime(seconds)}
}

// convertT1Frames gives every second frame another kind.
func (f fixture) convertT1Frames(kind byte) {
	f.encoder.FirstSequences = map[uint32]uint32{}
	for index := uint32(1); index < frameCount; index += 2 {
		f.encoder.Frames[index].Kind, f.viewer.Frames[index].Kind, f.replay.Frames[index].Kind = kind, kind, kind
		f.encoder.FirstSequences[index+1] = index + 1
	}
}

// delayMatch applies a spectator delay of 5 s.
func (f fixture) delayMatch() {
	f.encoder.Delay = 5 * time.Second
	f.viewer.Stopped = f.viewer.Stopped.Add(f.encoder.Delay)
	for index := range frameCount {
		f.viewer.Frames[index].Time = f.viewer.Frames[index].Time.Add(f.encoder.Delay)
		f.replay.Frames[index].Time = getTime(70)
	}
}

func failProbe(check string) func(fixture) {
	return func(f fixture) { f.Probes[0].Check, f.Probes[0].Actual = check, "forbidden" }
}

func TestValidRecordsWithFeaturesPass(t *testing.T) {
	for name, applyChange := range map[string]func(fixture){
		"third layer": func(f fixture) { f.convertT1Frames(record.T2) },
		"sound":       func(f fixture) { f.convertT1Frames(record.Audio); f.dropViewerFrames(200, 260) },
		"repeated event": func(f fixture) {
			f.convertT1Frames(record.TimedEvent)
			f.encoder.FirstSequences[202] = 200
			f.dropViewerFrames(200)
		},
		"spectator delay": fixture.delayMatch,
		"revocation":      func(f fixture) { f.viewer.Revocation = getInterval(56, 57) },
		"revocation at a relay that was cut off": func(f fixture) {
			f.viewer.Revocation = getInterval(50, 51)
			f.addFault("", record.Unreachable, 49, 59.5)
		},
		"recent deletion": func(f fixture) { f.deleteMatch("m", 58); f.deleteMatch("a", 69) },
	} {
		f := newFixture()
		applyChange(f)
		if report, violationCount := FormatReport(f.Record); violationCount != 0 {
			t.Errorf("%s: %s", name, report)
		}
	}
}

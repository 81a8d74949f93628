// Package webhook tells a backend of changes in matches' life cycles. Each event is stored in
// the transaction of its change, and deleted after its delivery. See docs/life-cycle.md.
package webhook

import (
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

// DeriveEvents returns the events of a change from previous, which is zero for a new match, to next.
func DeriveEvents(previous, next *store.Match) (events []store.Event) {
	isRestored := next.BackupKey != ""
	addEvent := func(eventType protocol.EventType) {
		// The change of a restored record may be a repetition. Its interruption may also be new, and so may what follows it.
		if !isRestored || next.Abandoned || previous.Abandoned {
			events = append(events, store.Event{Type: eventType, Key: next.Key(), Match: next.Describe(), IsRestored: isRestored})
		}
	}
	if previous.Epoch == 0 && next.Epoch > 0 {
		addEvent(protocol.EventStarted)
	}
	switch {
	case next.Abandoned && !previous.Abandoned:
		addEvent(protocol.EventInterrupted)
	case previous.Abandoned && next.State == protocol.MatchLive && !next.Ending:
		addEvent(protocol.EventResumed)
	case next.IsFinal() && !previous.IsFinal():
		if addEvent(protocol.EventEnded); next.CheckRecorded() == nil {
			addEvent(protocol.EventSaved) // the dispatcher holds it until it is true
		}
	}
	return events
}

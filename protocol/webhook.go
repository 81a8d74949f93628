package protocol

import "time"

// EventType names a change in a match's life cycle.
type EventType string

// Event types.
const (
	EventStarted     EventType = "match.started"
	EventInterrupted EventType = "match.interrupted"
	EventResumed     EventType = "match.resumed"
	EventEnded       EventType = "match.ended"
	EventSaved       EventType = "match.saved"
)

// Event is the body of a webhook request.
type Event struct {
	Type      EventType `json:"type"`
	Timestamp time.Time `json:"timestamp"`
	Data      EventData `json:"data"`
}

// EventData describes a match as it was after the change.
type EventData struct {
	MatchInfo
	// Incarnation is as in ReplayTicket.
	Incarnation string `json:"incarnation"`
	// Version increases with each change of the incarnation. See MatchVersionHeader.
	Version uint64 `json:"version"`
	// Restored marks an event of a match from a backup. It may be older than events that were sent after that backup.
	Restored bool `json:"restored,omitempty"`
	// MissingFrameCount, in EventSaved, counts the frames in the recording's gaps.
	MissingFrameCount int `json:"missing_frame_count,omitempty"`
}

// MatchVersionHeader has the EventData.Version of a deletion, in the answer to it.
// An event with a lower one was already in transit.
const MatchVersionHeader = "Tuvalo-Match-Version"

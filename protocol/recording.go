package protocol

import "time"

// RecordingPath starts the path of every replay resource on a relay. A URL token
// for one match follows, then a slash and the resource's name.
const RecordingPath = "/v1/recordings/"

// UnvalidatedRangeParameter is added by the redirect from an unsigned path, if the request has a
// Range beyond the first byte and no If-Range. The earlier bytes may then be from any earlier URL.
const UnvalidatedRangeParameter = "unvalidated_range"

// WarningHeader tells, in one field for each, what a downloaded file cannot hold.
const WarningHeader = "Tuvalo-Warning"

// PlaylistContentType is the media type of an HLS playlist.
const PlaylistContentType = "application/vnd.apple.mpegurl"

// ReplayTicket answers GET /v1/matches/{match}/replay-ticket.
type ReplayTicket struct {
	Match string `json:"match"`
	// Incarnation is opaque. It differs between two matches that have had the same ID.
	Incarnation string `json:"incarnation"`
	// URLs are equivalent, and in the order in which to try them. Each ends with a slash, and needs no token.
	URLs      []string  `json:"urls"`
	ExpiresAt time.Time `json:"expires_at"`
	// Stale is that of a Ticket. Another coordinator may know other relays.
	Stale bool `json:"stale,omitempty"`
}

// RecordingIndex is the resource index.json. It lists what the HLS playlist lists.
type RecordingIndex struct {
	// Complete is true if no segment will follow.
	Complete bool `json:"complete"`
	// Interrupted is true while the match waits for its encoder to return. Segments then has every saved
	// frame. If the encoder returns, those segments that the playlist does not list may be replaced.
	Interrupted bool `json:"interrupted,omitempty"`
	// Backfilling is true while saved frames are not listed, because the encoder may still fill a gap before them.
	Backfilling bool `json:"backfilling,omitempty"`
	// Stalled is true if the encoder of a live match has stopped sending, so that its last GOP is not listed.
	Stalled bool `json:"stalled,omitempty"`
	// LastTimestamp is that of the last stored frame, which a live match lists only later.
	LastTimestamp Microseconds `json:"last_timestamp_us"`
	// Configs has one entry for each epoch with frames.
	Configs  []StreamConfig `json:"configs"`
	Segments []Segment      `json:"segments"`
	// Error, which is temporary, says why segments that may exist are not listed.
	Error *Error `json:"error,omitempty"`
}

// Segment describes the frames of Epoch from First to Last inclusive.
type Segment struct {
	// Name is that of an immutable fragment of an MP4 file.
	Name  string       `json:"name"`
	Epoch uint32       `json:"epoch"`
	First uint32       `json:"first"`
	Last  uint32       `json:"last"`
	Start Microseconds `json:"start_us"`
	End   Microseconds `json:"end_us"`
	// Dependent is true if the segment continues the previous one's GOP. Any other starts with a keyframe.
	Dependent bool `json:"dependent,omitempty"`
	// EndsRun is true if a gap, a long pause or the end of the recording follows, so that End is an estimate.
	// ReorderDelay is how long after End its B-frames are then still presented. Only playlists use the two.
	EndsRun      bool         `json:"-"`
	ReorderDelay Microseconds `json:"-"`
	// ReorderedPause has the start and the end of a pause that playlists remove, if B-frames of
	// this segment may be decoded before it and presented after it.
	ReorderedPause [2]Microseconds `json:"-"`
	// Provisional is true if the encoder of an interrupted match may return and replace the segment.
	Provisional bool `json:"provisional,omitempty"`
	// Lost is true if the frames are lost. A request for the segment fails with CodeDataLoss.
	Lost bool `json:"lost,omitempty"`
}

// GetFirstFrame returns the ID by which segments are ordered.
func (s *Segment) GetFirstFrame() FrameID { return FrameID{Epoch: s.Epoch, Sequence: s.First} }

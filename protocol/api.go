package protocol

import "time"

// Bodies of the coordinator's HTTP API. An error response carries an Error.

// Endpoint is a node and the WebSocket URL at which a client reaches it.
type Endpoint struct {
	Node string `json:"node"`
	URL  string `json:"url"`
	// OtherSite marks a ticket's relay that is outside the viewer's site.
	OtherSite bool `json:"other_site,omitempty"`
}

// Ticket answers POST /v1/matches/{match}/watch.
type Ticket struct {
	Match string `json:"match"`
	// Incarnation is opaque. It differs between two matches that have had the same ID.
	Incarnation string `json:"incarnation,omitempty"`
	// Route is opaque and signed. It lets a relay find the match's origins
	// without a coordinator.
	Route string `json:"route"`
	// Relays are the candidates in the order in which to try them.
	Relays []Endpoint `json:"relays"`
	// Full is true if no relay has capacity for a new viewer. A viewer without a picture
	// then dials none of them, and asks for another ticket after a backoff.
	Full bool `json:"full,omitempty"`
	// Stale is true if the issuer has had no contact with a quorum of coordinators recently, so that the match may have
	// ended, or the ID may name another. A viewer renews such a ticket while no frame arrives.
	Stale bool `json:"stale,omitempty"`
	// State is MatchScheduled or MatchInterrupted if the viewer has to wait, and otherwise empty.
	State MatchState `json:"state,omitempty"`
	// Delay is that of the MatchInfo. A viewer may wait so long for a live match's first frame.
	Delay Milliseconds `json:"delay_ms,omitempty"`
	// Unrecorded is that of the MatchInfo.
	Unrecorded bool `json:"unrecorded,omitempty"`
}

// Grant answers POST /v1/matches/{match}/publish.
type Grant struct {
	Match string `json:"match"`
	Epoch uint32 `json:"epoch"`
	// TimestampBase is the lowest timestamp that the epoch may use.
	TimestampBase Microseconds `json:"timestamp_base_us"`
	// Origins are in order of preference.
	Origins []Endpoint `json:"origins"`
	// Signed is opaque. It proves the grant to an origin without a coordinator.
	Signed string `json:"signed"`
	// Unrecorded is true if the match has no archive nodes, so that no frame is saved until the cluster has three.
	Unrecorded bool `json:"unrecorded,omitempty"`
	// ID is opaque. It is the grant_id of a request for an OriginList.
	ID string `json:"id,omitempty"`
	// Delay is the match's spectator delay.
	Delay Milliseconds `json:"delay_ms,omitempty"`
}

// UnreachableParameter of GET /v1/matches/{match}/origins names an origin that does not answer the encoder. It may be repeated.
const UnreachableParameter = "unreachable"

// OriginList answers GET /v1/matches/{match}/origins with the current addresses of the match's origins.
type OriginList struct {
	Origins []Endpoint `json:"origins"`
	// GrantID is the Grant.ID of the current epoch. Only its holder may use origins that its grant lacks.
	GrantID string `json:"grant_id,omitempty"`
}

// MatchState is a match's position in its life cycle.
type MatchState string

// Match states.
const (
	MatchLive    MatchState = "live"
	MatchEnded   MatchState = "ended"
	MatchDeleted MatchState = "deleted"
	// MatchScheduled precedes the first encoder.
	MatchScheduled MatchState = "scheduled"
	// MatchInterrupted occurs in tickets and selects a list. A MatchInfo has MatchEnded and Abandoned instead.
	MatchInterrupted MatchState = "interrupted"
)

// StallTimeout is the time without a frame after which a match is stalled, and its encoder can be replaced.
const StallTimeout = 3 * time.Second

// Schedule is the body of POST /v1/matches/{match}/schedule. Every field is optional.
type Schedule struct {
	// Title is plain text of at most 200 characters.
	Title string `json:"title,omitempty"`
	// StartsAt only informs viewers. The match starts when an encoder publishes it.
	StartsAt time.Time `json:"starts_at,omitzero"`
	// BitrateKbps is what relays reserve for each viewer while the encoder declares no bitrate. The default is 2,500,
	// which they replace by their own estimate once the match has started.
	BitrateKbps int `json:"bitrate_kbps,omitempty"`
	// Delay is the spectator delay. With nil, that of the replaced schedule stays, so that no oversight removes it.
	Delay *Milliseconds `json:"delay_ms,omitempty"`
}

// MatchInfo answers GET /v1/matches/{match}.
type MatchInfo struct {
	Match       string     `json:"match"`
	State       MatchState `json:"state"`
	Epoch       uint32     `json:"epoch"`
	StartedAt   time.Time  `json:"started_at,omitzero"`
	EndedAt     time.Time  `json:"ended_at,omitzero"`
	ViewerCount int        `json:"viewer_count"`
	// Title and StartsAt come from the match's Schedule.
	Title    string    `json:"title,omitempty"`
	StartsAt time.Time `json:"starts_at,omitzero"`
	// Delay is the spectator delay. Without the scope undelayed, the match is live until so long after its end.
	Delay Milliseconds `json:"delay_ms,omitempty"`
	// Stalled marks a live match whose encoder has sent no frame for StallTimeout. Another encoder may continue it.
	Stalled bool `json:"stalled,omitempty"`
	// Abandoned marks an ended match whose encoder did not return. Unlike other
	// ended matches, it may be published again.
	Abandoned bool `json:"abandoned,omitempty"`
	// Duration is the length of an ended match's recording, or 0 while that is unknown.
	Duration Microseconds `json:"duration_us,omitempty"`
	// Unrecorded marks a live or ended match without archive nodes, which has no replay.
	Unrecorded bool `json:"unrecorded,omitempty"`
	// Kept marks a match that retention does not delete. A deleted match is never kept.
	Kept bool `json:"kept,omitempty"`
	// Stale marks the last description that the server knows. The match may have changed since.
	Stale bool `json:"stale,omitempty"`
	// Quality is nil if no relay has measured a viewer recently.
	Quality *Quality `json:"quality,omitempty"`
}

// MatchList answers GET /v1/matches?state=&limit=&after=.
type MatchList struct {
	Matches []MatchInfo `json:"matches"`
	// Next is the value of after for the next page, or empty on the last page.
	Next string `json:"next,omitempty"`
	// Stale is MatchInfo.Stale for the whole page, which may also lack matches.
	Stale bool `json:"stale,omitempty"`
}

// StaleHeader is in a coordinator's stale answer, which another coordinator may be able to correct.
// A client sends its next request to another server.
const StaleHeader = "Tuvalo-Stale"

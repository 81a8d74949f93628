package record

import "time"

// Catalog is what a backend did to finished matches, and what it was told about them.
type Catalog struct {
	Matches   map[string]Match
	Listings  []Listing
	Downloads []Download
	Webhooks  []Webhook // In the order of their arrival.
}

// Match has the times of a match's changes. Each is zero if the change has not happened.
type Match struct {
	Ended             time.Time // When a coordinator first described it as ended.
	EndedAt           time.Time // The ended_at of that description.
	Kept              time.Time // When its keep was confirmed.
	DeletionRequested time.Time // The first attempt, or the earliest time at which retention may delete it.
	Deleted           time.Time // When its deletion was confirmed.
	ExpectsWebhooks   bool
}

// Entry is a match in a list or a description.
type Entry struct {
	Match, State, Title string
	EndedAt             time.Time `json:"ended_at"`
	Kept, Stale         bool
}

// Listing has all pages of a list of ended matches, none of which was marked as stale.
type Listing struct {
	Interval
	Prefix        string
	IsNewestFirst bool
	Since, Before time.Time // Zero if absent.
	IsDescription bool      // It is the description of the match Prefix, and has an entry if that is ended.
	Entries       []Entry
}

// Download is a complete file of a finished match.
type Download struct {
	Match, Name string
	Started     time.Time
	Checksum    uint32
}

// Webhook is a request with a valid signature that the receiver accepted.
type Webhook struct {
	ID, Type string
	Data     struct {
		Match             string
		Version           int
		MissingFrameCount int `json:"missing_frame_count"`
	}
}

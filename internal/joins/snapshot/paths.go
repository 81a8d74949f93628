package snapshot

// Paths on a coordinator's internal listener, for relays.
const (
	// UpdatePath answers a POST of a Request with the next Update in gzip, once there is one.
	UpdatePath = "/internal/v1/snapshot"
	// LatestRevisionHeader, in that answer, has the revision of the coordinator's latest Update.
	LatestRevisionHeader = "Tuvalo-Latest-Revision"
	// ForwardPrefix precedes the path of a client's request that a snapshot cannot answer.
	ForwardPrefix = "/internal/v1/forwarded"
)

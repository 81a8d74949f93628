package nodeapi

import (
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

const (
	// ArrivalsPath maps an ArrivalsQuery to a list of Arrival, in the order of their frames.
	ArrivalsPath = "/v2/archive/arrivals"
	// MaxArrivalCount bounds that list and ArrivalsQuery.Reported. It exceeds the frames of 7 s at the highest rates.
	MaxArrivalCount = 8192
)

// Position is a frame of a delayed match.
type Position struct {
	protocol.FrameID
	// LastTimestamp is the highest of the epoch up to this frame.
	LastTimestamp protocol.Microseconds `json:"last_timestamp_us"`
}

// Arrival says that an origin or archive node received a frame at least Age ago, by monotonic clocks. That frame
// and all earlier ones were therefore captured at least so long ago.
type Arrival struct {
	Position
	Age protocol.Microseconds `json:"age_us"`
	// CaptureAge is the frame's age by its publisher, if that is known to exceed Age. It decides no release.
	CaptureAge protocol.Microseconds `json:"capture_age_us,omitempty"`
	// IsUntimed marks the last frame that a process found on its disk. It may be much older than Age.
	IsUntimed bool `json:"untimed,omitempty"`
}

// ArrivalsQuery asks for the arrivals after a frame that have at least MinAge. A node
// omits those that were released more than protocol.MaxFrameAge ago.
type ArrivalsQuery struct {
	Match  cluster.MatchKey      `json:"match"`
	After  protocol.FrameID      `json:"after"`
	MinAge protocol.Microseconds `json:"min_age_us"`
	// ListsAll adds the untimed arrivals and the last released one, for a node that has restarted.
	ListsAll bool `json:"all,omitempty"`
	// Reported are the arrivals at an origin, which the node adds to its own first.
	Reported []Arrival `json:"reported,omitempty"`
}

// FindReleased returns the latest Replica.Released of replicas.
func FindReleased(replicas []Replica) (released Position) {
	for index := range replicas {
		if replicas[index].Released.Compare(released.FrameID) > 0 {
			released = replicas[index].Released
		}
	}
	return released
}

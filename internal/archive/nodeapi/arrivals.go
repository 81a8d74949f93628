package nodeapi

import (
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// ArrivalsPath maps an ArrivalsQuery to a list of Arrival, in the order of their frames.
const ArrivalsPath = "/v2/archive/arrivals"

// Position is a frame of a delayed match.
type Position struct {
	protocol.FrameID
	// LastTimestamp is the highest of the epoch up to this frame.
	LastTimestamp protocol.Microseconds `json:"last_timestamp_us"`
}

// Arrival says that a node's process has held a frame for Age, on its monotonic clock. That frame
// and all earlier ones were therefore captured at least so long ago.
type Arrival struct {
	Position
	Age protocol.Microseconds `json:"age_us"`
}

// ArrivalsQuery asks for the arrivals after a frame that have at least MinAge. A node
// omits those that were released more than protocol.MaxFrameAge ago.
type ArrivalsQuery struct {
	Match  cluster.MatchKey      `json:"match"`
	After  protocol.FrameID      `json:"after"`
	MinAge protocol.Microseconds `json:"min_age_us"`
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

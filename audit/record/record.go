// Package record holds what the audit's clients sent and received. All times are on one process's monotonic clock.
package record

import (
	"strings"
	"sync"
	"time"
)

// Frame kinds, as on the wire.
const (
	Keyframe = iota
	T0
	T1
	T2
	Audio
	TimedEvent
)

// FrameID identifies a frame within a match.
type FrameID struct {
	Epoch    uint32 `json:"epoch"`
	Sequence uint32 `json:"sequence"`
}

// Frame describes one complete frame.
type Frame struct {
	FrameID
	Kind               byte
	Reference          uint32
	Timestamp          int64 // Microseconds.
	PresentationOffset int32 // Microseconds.
	Size               int
	Checksum           uint32    // CRC-32 of the payload.
	Time               time.Time // Capture time at an encoder, arrival time at a viewer.
	Node               string    // The relay that delivered it.
}

// GetTrack returns the name that Subscribe uses for the frame's track.
func (f Frame) GetTrack() string {
	switch f.Kind {
	case Audio:
		return "audio"
	case TimedEvent:
		return "events"
	}
	return "video"
}

// Range is an inclusive range of sequences from a Saved or ReplayGap message.
type Range struct {
	Epoch, First, Last uint32
	Time               time.Time
}

// Contains reports whether id is in the range.
func (r Range) Contains(id FrameID) bool {
	return id.Epoch == r.Epoch && r.First <= id.Sequence && id.Sequence <= r.Last
}

// Command is a KeyframeRequest or Bitrate message that an encoder received.
type Command struct {
	Time       time.Time
	Node       string
	TargetKbps int
	Silence    Interval // For a KeyframeRequest: the latest time for which its connection was silent for over 700 ms.
}

// Activation is an Activate message that an encoder sent.
type Activation struct {
	Time         time.Time
	Node         string
	SavedThrough uint32
	Reason       string // Why the encoder left its previous origin.
}

// ExtraKeyframe is a keyframe that a KeyframeRequest caused.
type ExtraKeyframe struct {
	Sequence   uint32
	AddedBytes int // Its size minus that of the frame that it replaced.
}

// Encoder is the history of one grant.
type Encoder struct {
	Match             string
	Epoch             uint32
	TimestampBase     int64
	BitrateKbps       int
	HasKeyframeBudget bool
	Delay             time.Duration // The spectator delay.
	Granted, Stopped  time.Time
	Frames            []Frame           // Frames[i] has sequence i+1.
	FirstSequences    map[uint32]uint32 // Maps each event frame to the first one that carried its event.
	Saved             []Range
	KeyframeRequests  []Command
	Bitrates          []Command
	Activations       []Activation
	ExtraKeyframes    []ExtraKeyframe
	Partitioned       time.Time // When it was cut off in order to be replaced; zero if never.
	IsEndedOnRequest  bool      // EndSent is the time of that request.
	EndSent           time.Time
	EndConfirmed      time.Time
	Errors            []string // "code: message" of each Error.
}

// Class is a viewer's behavior.
type Class string

// The viewer classes.
const (
	Fast      Class = "fast"       // Reads continuously.
	Slow      Class = "slow"       // Reads at a constant rate below the bitrate.
	Shaped    Class = "shaped"     // Reads continuously from a link with a constant rate below the bitrate.
	Pausing   Class = "pausing"    // Reads as Slow does, and sends Pause and Resume while chunks are in flight.
	Stalled   Class = "stalled"    // Stops reading for seconds at a time.
	BaseLayer Class = "base_layer" // Subscribes with base_layer_only.
	Requester Class = "requester"  // Sends KeyframeRequest continuously.
	Resetting Class = "resetting"  // Reconnects with base_sequence 0, as after a decoder error.
	VideoOnly Class = "video_only" // Reads continuously, and declares no other track and no third layer.
	Caster    Class = "caster"     // Reads continuously, with the scope undelayed.
)

// Viewer is the history of one viewer over all its connections.
type Viewer struct {
	Match            string
	Class            Class
	Started, Stopped time.Time
	Frames           []Frame
	Revocation       Interval  // The request that revoked its subject; zero if there was none.
	DeadlineIndexes  []int     // A Deadline, which the viewer ignores, preceded these indexes of Frames.
	ResetIndexes     []int     // The decoder was reset before these indexes of Frames.
	End              *FrameID  // The End message, if one arrived.
	StandbyEnds      []FrameID // The End messages on paused failover connections.
	SawMatchEnded    bool      // It stopped on match_ended.
	Connections      []Connection
	RateKbps         int // The read or link rate of the classes that have one.
	LinkRateCount    int // Subscribe and Resume messages with link_kbps.
	Errors           []string
	Events           []Event
}

// Connection is a connection that a viewer used for frames.
type Connection struct {
	Node            string
	Started         time.Time
	FirstFrameIndex int // In Viewer.Frames.
}

// Event is a connection event, kept to diagnose violations.
type Event struct {
	Time time.Time
	Text string
}

// Replay is one replay request and its response.
type Replay struct {
	Match            string
	Started, Stopped time.Time
	From, To         int64 // Microseconds; 0 if absent.
	Frames           []Frame
	Gaps             []Range
	Failure          string // Empty if the body ended with ReplayEnd.
	FrameCount       int    // From ReplayEnd.
	MustSucceed      bool
}

// DiskScan counts the archive disks that held each frame while all archive nodes were stopped.
type DiskScan struct {
	Time       time.Time
	CopyCounts map[string]map[StoredFrame]int // By match.
}

// StoredFrame identifies a frame's contents on a disk.
type StoredFrame struct {
	FrameID
	Checksum uint32
}

// Probe is one request with a documented set of results.
type Probe struct {
	Check        string // The check that counts it; empty for "responses".
	Name, Actual string
	Expected     []string
	Time         time.Time
	IsTimed      bool // The expected result depends on timely scheduling.
}

// Interval is a period of time.
type Interval struct{ Start, End time.Time }

// EndQuery is a publish request, or a series of watch requests, for a match whose encoder has ended it.
type EndQuery struct {
	Interval
	Match     string
	Origin    string // The last origin of the encoder that sent End.
	EndSent   time.Time
	IsPublish bool
	Code      string // Of the last response.
}

// Effect is what a fault does to its node.
type Effect int

// The effects of faults.
const (
	Stopped     Effect = iota // The process exited.
	Unreachable               // It is paused, or partitioned from all other nodes.
	NoOrigins                 // It is partitioned from the origins.
	NoRelays                  // It is partitioned from the relays.
	NoArchive                 // It is partitioned from the archive nodes.
	Congested
	Rejoining // It is a coordinator that restarted with an empty disk and has not yet reported a quorum.
)

// Fault is one fault of one node.
type Fault struct {
	Interval
	Node, Role         string
	Effect             Effect
	DropsClientPackets bool
}

// Record is the history of one scenario. Clients add their history when they stop.
type Record struct {
	mutex      sync.Mutex
	Started    time.Time
	FaultCount int
	Encoders   []*Encoder
	Viewers    []*Viewer
	Replays    []*Replay
	Scans      []DiskScan
	Probes     []Probe
	EndQueries []EndQuery
	Catalog
	Faults   []Fault    // Those that were healed.
	Stalls   []Interval // The audit itself was not scheduled.
	Degraded []Interval // The faults exceeded what the fast-viewer guarantee covers.
	NoQuorum []Interval // At most one archive node ran.
}

// Update runs change with exclusive access to the record.
func (r *Record) Update(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
}

// GetErrorCode returns the code of a "code: message" text.
func GetErrorCode(text string) string {
	code, _, _ := strings.Cut(text, ":")
	return code
}

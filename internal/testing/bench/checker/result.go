package checker

import (
	"time"

	"tuvalo.example/spectator/internal/testing/bench/population"
	"tuvalo.example/spectator/protocol"
)

// Result is what one worker observed. It is meant for encoding/gob, and its size
// grows with the number of viewers and matches, not with frames per viewer.
type Result struct {
	// InvalidReasons says why this worker's observations prove nothing.
	InvalidReasons []string
	Findings       Findings
	Groups         []GroupCounters           // by viewer group index
	Relays         map[string]*RelayCounters // by relay ID
	Viewers        []ViewerRecord
	Digests        []Digest
	// PollIntervals are the times between two polls of the same sockets.
	PollIntervals Histogram
	// DelayLineLag is how long after their due times the delay lines handled packets.
	DelayLineLag Histogram
}

// RelayCounters are the mergeable measurements of one relay.
type RelayCounters struct {
	// FrameAge covers fast viewers only: a weak viewer's frame age describes its link.
	FrameAge       Histogram
	PhaseFrameAges PhaseHistograms
	// ViewerCounts maps each whole second of run time to the number of viewers whose
	// frames the relay carried then. A standby connection does not count.
	ViewerCounts map[int]int
}

func (c *RelayCounters) addViewer(start, end time.Duration) {
	for second := start/time.Second + 1; second <= end/time.Second; second++ {
		c.ViewerCounts[int(second)]++
	}
}

// GroupCounters are the mergeable measurements of one viewer group.
type GroupCounters struct {
	RefusedCount, NoFrameCount    int
	AttemptCount, ReconnectCount  int
	FramesReceived, StaleArrivals int
	LateCount, OtherSiteFrames    int
	BytesReceived                 int64
	// FramesPresented and WatchTime exclude the warmup.
	FramesPresented      int
	WatchTime            time.Duration
	FrameAge, FirstFrame Histogram
	// PhaseFrameAges includes the warmup.
	PhaseFrameAges PhaseHistograms
	// ReconnectionFreeze holds the times between a viewer's last frame on one connection and its first on the next.
	ReconnectionFreeze Histogram
	// GapTime is the part of MediaTime in gaps between pictures.
	MediaTime, GapTime time.Duration
	// MaxAnswerTime is the longest time from a join to the first frame or notice of a full service.
	MaxAnswerTime time.Duration
	// Freeze holds each viewer's longest freeze, and LongestFreeze describes its maximum.
	Freeze            Histogram
	LongestFreeze     Example
	ReconnectExamples []Example
	// Errors counts failed requests and connections by cause.
	Errors map[string]int
}

// ViewerRecord is what Judge needs to compare one viewer with the encoder's log.
type ViewerRecord struct {
	population.ID
	// First is the first frame presented, or zero.
	First protocol.FrameID
	// PresentedCount covers frames captured until 2 s before the viewer left.
	PresentedCount int
	// AudioPresentedCount and EventCount cover those captured from AudioStart until then.
	AudioPresentedCount, EventCount int
	AudioStart                      time.Duration
	HasAudioStart                   bool // false for a viewer that was never admitted
	// Gaps lists the frames not presented after First. Only fast and sampled viewers have it.
	Gaps []Gap
	// LateReceipts are those that only a fault of the viewer's relay can excuse.
	LateReceipts []Receipt
	// Connections lists the connections that carried frames, for a viewer with no frame
	// or with LateReceipts, and for a fast viewer with a gap.
	Connections []Connection
	// RevokedCount is the number of Connections that preceded the viewer's admission.
	RevokedCount int
	// LastError is the latest failure of such a viewer.
	LastError string
	IsRefused bool
	// WasRefusedBeforeStart is true if a full service kept it out until its scheduled match began.
	WasRefusedBeforeStart bool
}

func (r *ViewerRecord) isAdmitted() bool { return len(r.Connections) > r.RevokedCount }

func (r *ViewerRecord) getAdmissionTime() time.Duration { return r.Connections[r.RevokedCount].At }

// Gap says that no frame between After and Before was presented. Before is zero if
// the gap lasted until the viewer left. At a change of epoch a gap may be empty.
type Gap struct {
	After, Before protocol.FrameID
	// StartMs and EndMs are the run times at which the two frames arrived.
	StartMs, EndMs int32
	// DiscardedCount frames arrived between them, and were not presented.
	DiscardedCount int
}

// getArrivalTimes returns StartMs and EndMs as run times.
func (g Gap) getArrivalTimes() (start, end time.Duration) {
	return time.Duration(g.StartMs) * time.Millisecond, time.Duration(g.EndMs) * time.Millisecond
}

// Connection says that Relay served a viewer from At on.
type Connection struct {
	At    time.Duration
	Relay string
	// Cause says what happened to the previous connection.
	Cause string
}

// Merge adds the observations of other.
func (r *Result) Merge(other *Result) {
	r.InvalidReasons = append(r.InvalidReasons, other.InvalidReasons...)
	r.Findings.merge(&other.Findings)
	for index := range other.Groups {
		if index == len(r.Groups) {
			r.Groups = append(r.Groups, GroupCounters{})
		}
		r.Groups[index].merge(&other.Groups[index])
	}
	for relay, counters := range other.Relays {
		merged := r.getRelay(relay)
		merged.FrameAge.Merge(&counters.FrameAge)
		merged.PhaseFrameAges.merge(&counters.PhaseFrameAges)
		for second, count := range counters.ViewerCounts {
			merged.ViewerCounts[second] += count
		}
	}
	r.Viewers = append(r.Viewers, other.Viewers...)
	r.Digests = append(r.Digests, other.Digests...)
	r.DelayLineLag.Merge(&other.DelayLineLag)
	r.PollIntervals.Merge(&other.PollIntervals)
}

func (r *Result) getRelay(relay string) *RelayCounters {
	if r.Relays == nil {
		r.Relays = map[string]*RelayCounters{}
	}
	if r.Relays[relay] == nil {
		r.Relays[relay] = &RelayCounters{ViewerCounts: map[int]int{}}
	}
	return r.Relays[relay]
}

func (g *GroupCounters) merge(other *GroupCounters) {
	g.RefusedCount += other.RefusedCount
	g.NoFrameCount += other.NoFrameCount
	g.AttemptCount += other.AttemptCount
	g.ReconnectCount += other.ReconnectCount
	g.ReconnectExamples = MergeExamples(g.ReconnectExamples, other.ReconnectExamples)
	g.FramesReceived += other.FramesReceived
	g.StaleArrivals += other.StaleArrivals
	g.LateCount += other.LateCount
	g.OtherSiteFrames += other.OtherSiteFrames
	g.BytesReceived += other.BytesReceived
	g.FramesPresented += other.FramesPresented
	g.MaxAnswerTime = max(g.MaxAnswerTime, other.MaxAnswerTime)
	g.WatchTime += other.WatchTime
	g.MediaTime += other.MediaTime
	g.GapTime += other.GapTime
	g.FrameAge.Merge(&other.FrameAge)
	g.PhaseFrameAges.merge(&other.PhaseFrameAges)
	g.ReconnectionFreeze.Merge(&other.ReconnectionFreeze)
	g.FirstFrame.Merge(&other.FirstFrame)
	if other.Freeze.Max > g.Freeze.Max {
		g.LongestFreeze = other.LongestFreeze
	}
	g.Freeze.Merge(&other.Freeze)
	for cause, count := range other.Errors {
		g.countError(cause, count)
	}
}

// maxErrorCauses bounds GroupCounters.Errors; further causes count as "other".
const maxErrorCauses = 20

func (g *GroupCounters) countError(cause string, count int) {
	if g.Errors == nil {
		g.Errors = map[string]int{}
	}
	if len(g.Errors) >= maxErrorCauses && g.Errors[cause] == 0 {
		cause = "other"
	}
	g.Errors[cause] += count
}

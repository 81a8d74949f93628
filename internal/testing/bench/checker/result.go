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
	Groups         []GroupCounters // by viewer group index
	// RelayFrameAges is keyed by relay ID, and covers fast viewers only: a weak
	// viewer's frame age describes its link, not its relay.
	RelayFrameAges map[string]*Histogram
	Viewers        []ViewerRecord
	LateReceipts   []LateReceipts
	Digests        []Digest
	// PollIntervals are the times between two polls of the same sockets.
	PollIntervals Histogram
}

// GroupCounters are the mergeable measurements of one viewer group.
type GroupCounters struct {
	RefusedCount, NoFrameCount    int
	AttemptCount, ReconnectCount  int
	FramesReceived, StaleArrivals int
	BytesReceived                 int64
	// FramesPresented and WatchTime exclude the warmup.
	FramesPresented      int
	WatchTime            time.Duration
	FrameAge, FirstFrame Histogram
	// Freeze holds each viewer's longest freeze, and LongestFreeze describes its maximum.
	Freeze        Histogram
	LongestFreeze Example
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
	// Gaps lists the frames not presented after First. Only fast and sampled viewers have it.
	Gaps []Gap
	// Connections lists the connections that carried frames, for a fast viewer with
	// a gap or with no frame.
	Connections []Connection
	// LastError is the latest failure of such a viewer.
	LastError string
}

// Gap says that no frame between After and Before was presented. Before is zero if
// the gap lasted until the viewer left. At a change of epoch a gap may be empty.
type Gap struct{ After, Before protocol.FrameID }

// Connection says that Relay served a viewer from At on.
type Connection struct {
	At    time.Duration
	Relay string
}

// LateReceipts are Count late receipts with nearly equal times that only a fault
// can excuse.
type LateReceipts struct {
	CapturedAt, ArrivedAt time.Duration
	Count                 int
	Example               Example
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
	for relay, ages := range other.RelayFrameAges {
		r.getRelayFrameAges(relay).Merge(ages)
	}
	r.Viewers = append(r.Viewers, other.Viewers...)
	r.LateReceipts = append(r.LateReceipts, other.LateReceipts...)
	r.Digests = append(r.Digests, other.Digests...)
	r.PollIntervals.Merge(&other.PollIntervals)
}

func (r *Result) getRelayFrameAges(relay string) *Histogram {
	if r.RelayFrameAges == nil {
		r.RelayFrameAges = map[string]*Histogram{}
	}
	if r.RelayFrameAges[relay] == nil {
		r.RelayFrameAges[relay] = &Histogram{}
	}
	return r.RelayFrameAges[relay]
}

func (g *GroupCounters) merge(other *GroupCounters) {
	g.RefusedCount += other.RefusedCount
	g.NoFrameCount += other.NoFrameCount
	g.AttemptCount += other.AttemptCount
	g.ReconnectCount += other.ReconnectCount
	g.FramesReceived += other.FramesReceived
	g.StaleArrivals += other.StaleArrivals
	g.BytesReceived += other.BytesReceived
	g.FramesPresented += other.FramesPresented
	g.WatchTime += other.WatchTime
	g.FrameAge.Merge(&other.FrameAge)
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

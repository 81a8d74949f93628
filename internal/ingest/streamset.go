package ingest

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/media"
	"tuvalo.example/spectator/protocol"
)

// These start a sentence in the status, which then names the matches.
const (
	longGOPWarning = "Joins are slow, because the keyframe interval (GOP) exceeds 2 s (in OBS, set Keyframe Interval to 2 s)"
	expiryWarning  = "The token in the stream key has expired, so the stream would not survive a failover"
)

// streamStatus is what heartbeats report of one stream.
type streamStatus struct {
	match string
	// tokenExpiry is zero without credentials.
	tokenExpiry time.Time
	hasLongGOP  atomic.Bool
	// keyframe is the latest one. It belongs to the goroutine that publishes.
	keyframe protocol.FrameHeader
}

// recordFrame keeps hasLongGOP true from the point at which a GOP becomes long until a short one has ended.
func (s *streamStatus) recordFrame(frame *protocol.Frame) {
	isLong := frame.Epoch == s.keyframe.Epoch && frame.Timestamp-s.keyframe.Timestamp > media.SlowJoinInterval
	if frame.Kind == protocol.Keyframe {
		s.keyframe = frame.FrameHeader
		s.hasLongGOP.Store(isLong)
	} else if isLong && frame.Kind.IsVideo() {
		s.hasLongGOP.Store(true)
	}
}

func (s *streamStatus) getLoad() cluster.MatchLoad {
	load := cluster.MatchLoad{Match: s.match}
	if s.hasLongGOP.Load() {
		load.Warnings = append(load.Warnings, longGOPWarning)
	}
	if !s.tokenExpiry.IsZero() && time.Now().After(s.tokenExpiry) {
		load.Warnings = append(load.Warnings, expiryWarning)
	}
	return load
}

// streamSet admits streams up to a limit, and divides memory among them. It is safe for concurrent use.
type streamSet struct {
	limit        int
	resendBudget int64
	count        atomic.Int64

	mutex   sync.Mutex
	members []*streamStatus
}

func (s *streamSet) checkLimit() error {
	if s.count.Load() >= int64(s.limit) {
		return protocol.Errorf(protocol.CodeOverloaded, "this ingest node has its limit of %d streams; try another", s.limit)
	}
	return nil
}

func (s *streamSet) addStream(stream *streamStatus) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.checkLimit(); err != nil {
		return err
	}
	s.members = append(s.members, stream)
	s.count.Add(1)
	return nil
}

func (s *streamSet) removeStream(stream *streamStatus) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.members = slices.DeleteFunc(s.members, func(member *streamStatus) bool { return member == stream })
	s.count.Add(-1)
}

// getResendLimit returns one stream's share of resendBudget.
func (s *streamSet) getResendLimit() int { return int(s.resendBudget / max(s.count.Load(), 1)) }

func (s *streamSet) getLoad() cluster.Load {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	load := cluster.Load{
		Utilization: float64(len(s.members)) / float64(s.limit), Full: len(s.members) >= s.limit,
		CoreCount: runtime.GOMAXPROCS(0),
	}
	for _, stream := range s.members {
		load.Matches = append(load.Matches, stream.getLoad())
	}
	slices.SortFunc(load.Matches, func(a, b cluster.MatchLoad) int { return cmp.Compare(a.Match, b.Match) })
	return load
}

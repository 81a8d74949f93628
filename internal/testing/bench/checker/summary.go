package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/bench/population"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
	"tuvalo.example/spectator/protocol"
)

// saveDelayUnit is coarse so that the delays compress to a few bits per frame.
const saveDelayUnit = 10 * time.Millisecond

// MatchSummary is a MatchLog reduced to about 3 compressed bytes per frame, with
// the violations that the log alone shows.
type MatchSummary struct {
	Match             string
	Origins, Archives []string
	Epochs            []EpochSummary // in ascending order
	Targets           []Target

	EncodedBytes                                  int64 // of the video
	SavedCount, ReplayedCount, ExtraKeyframeCount int
	SaveLatency, SaveLatencyOutsideFaults         Histogram
	Findings                                      Findings
}

// TrackSummary has one element per frame of one track of an epoch in each slice.
type TrackSummary struct {
	// CaptureDeltasMs are the differences between capture times in whole
	// milliseconds; the first counts from run time 0.
	CaptureDeltasMs []int32
	// SaveDelays count saveDelayUnit from capture to acknowledgement, rounded up.
	// 0 means never acknowledged.
	SaveDelays []uint32
}

// appendCaptureTimes appends the frames' capture times, truncated to milliseconds.
func (t *TrackSummary) appendCaptureTimes(captureTimes []time.Duration) []time.Duration {
	var capturedAt time.Duration
	for _, deltaMs := range t.CaptureDeltasMs {
		capturedAt += time.Duration(deltaMs) * time.Millisecond
		captureTimes = append(captureTimes, capturedAt)
	}
	return captureTimes
}

// EpochSummary describes the frames of one epoch.
type EpochSummary struct {
	Epoch uint32
	// TrackSummary is the video.
	TrackSummary
	// Events omits the repeats.
	Audio, Events TrackSummary
	// IsVideo has one element per frame of any track, from sequence 1.
	IsVideo []bool
	// Fingerprints holds the low 16 bits of the fingerprint of each of those frames, as two bytes.
	Fingerprints []byte
	// KeyframeIndexes has the index of each keyframe among the epoch's video frames.
	KeyframeIndexes []int
	// Kinds and Sizes describe the video frames. They are set only if a sampled viewer watches the match.
	Kinds []protocol.FrameKind
	Sizes []uint32
}

// Summarizer reduces the match logs of one run. It is safe for concurrent use.
type Summarizer struct {
	warmup         time.Duration
	sampledMatches map[string]bool
	// faultPeriods are the capture times around the planned faults. Relays take no part in saving, so theirs are omitted.
	faultPeriods []interval
}

// NewSummarizer returns the Summarizer for a scenario.
func NewSummarizer(source *scenario.Scenario) *Summarizer {
	s := &Summarizer{warmup: source.Warmup, sampledMatches: population.New(source).ListSampledMatches()}
	for _, fault := range source.Faults {
		end := fault.At + fault.Duration + encoderRecovery
		if fault.Duration == 0 && fault.Action != scenario.ActionRestart {
			end = source.Duration
		}
		if fault.Target.Role != cluster.RoleRelay {
			s.faultPeriods = append(s.faultPeriods, interval{fault.At - exemptionLead, end})
		}
	}
	return s
}

func (s *Summarizer) addSaveLatency(summary *MatchSummary, capturedAt, latency time.Duration) {
	if capturedAt < s.warmup {
		return
	}
	summary.SaveLatency.Add(latency)
	coversCapture := func(period interval) bool { return period.start <= capturedAt && capturedAt < period.end }
	if !slices.ContainsFunc(s.faultPeriods, coversCapture) {
		summary.SaveLatencyOutsideFaults.Add(latency)
	}
}

// loggedFrame is an encoded frame with its fate in the archive.
type loggedFrame struct {
	Frame
	savedAt time.Duration
	saved   bool
	// replayed means that the replay returned the frame unchanged.
	replayed bool
}

// Summarize checks and reduces one log after its final replay. It fails if the log
// has a hole, which is a defect of the harness.
func (s *Summarizer) Summarize(log *MatchLog) (MatchSummary, error) {
	summary := MatchSummary{
		Match: log.Match, Origins: log.Origins, Archives: log.Archives, ExtraKeyframeCount: len(log.ExtraKeyframes),
		Targets: slices.SortedStableFunc(slices.Values(log.Targets), func(a, b Target) int { return cmp.Compare(a.At, b.At) }),
	}
	frames := make([]loggedFrame, len(log.Frames))
	for index := range frames {
		frames[index].Frame = log.Frames[index]
	}
	slices.SortStableFunc(frames, func(a, b loggedFrame) int { return a.Compare(b.FrameID) })
	summary.checkTimestamps(frames)
	frames = slices.CompactFunc(frames, func(a, b loggedFrame) bool { return a.FrameID == b.FrameID })
	summary.applySaves(frames, log.Saves)
	summary.applyReplay(frames, log.Replayed)
	summary.checkSavedFrames(frames)
	summary.checkEpochOverlap(frames)
	summary.checkKeyframeSpacing(slices.Sorted(slices.Values(log.ExtraKeyframes)))
	err := s.appendFrames(&summary, frames)
	return summary, err
}

func (s *Summarizer) appendFrames(summary *MatchSummary, frames []loggedFrame) error {
	var epoch *EpochSummary
	var previousVideoMs, previousAudioMs, previousEventMs int64
	for _, frame := range frames {
		if epoch == nil || epoch.Epoch != frame.Epoch {
			summary.Epochs = append(summary.Epochs, EpochSummary{Epoch: frame.Epoch})
			epoch, previousVideoMs, previousAudioMs, previousEventMs = &summary.Epochs[len(summary.Epochs)-1], 0, 0, 0
		}
		if expected := len(epoch.IsVideo) + 1; int(frame.Sequence) != expected {
			return fmt.Errorf("encoder log of match %s lacks frame %d of epoch %d", summary.Match, expected, frame.Epoch)
		}
		fingerprint := frame.getFingerprint()
		epoch.Fingerprints = append(epoch.Fingerprints, byte(fingerprint), byte(fingerprint>>8))
		epoch.IsVideo = append(epoch.IsVideo, frame.Kind.IsVideo())
		track, previousMs := &epoch.Audio, &previousAudioMs
		switch {
		case frame.isRepeat():
			continue
		case frame.Kind == protocol.EventFrame:
			track, previousMs = &epoch.Events, &previousEventMs
		case frame.Kind.IsVideo():
			track, previousMs = &epoch.TrackSummary, &previousVideoMs
			summary.EncodedBytes += int64(frame.Size)
			if frame.Kind == protocol.Keyframe {
				epoch.KeyframeIndexes = append(epoch.KeyframeIndexes, len(epoch.CaptureDeltasMs))
			}
			if s.sampledMatches[summary.Match] {
				epoch.Kinds, epoch.Sizes = append(epoch.Kinds, frame.Kind), append(epoch.Sizes, frame.Size)
			}
		}
		track.CaptureDeltasMs = append(track.CaptureDeltasMs, int32(frame.CapturedAt.Milliseconds()-*previousMs))
		*previousMs = frame.CapturedAt.Milliseconds()
		var saveDelay uint32
		if frame.saved {
			latency := max(frame.savedAt-frame.CapturedAt, 0)
			saveDelay = uint32((latency+time.Millisecond)/saveDelayUnit) + 1 // covers the truncated capture time
			summary.SavedCount++
			s.addSaveLatency(summary, frame.CapturedAt, latency)
		}
		track.SaveDelays = append(track.SaveDelays, saveDelay)
	}
	return nil
}

func (m *MatchSummary) addViolation(violation Violation, at time.Duration, format string, args ...any) {
	m.Findings.add(violation, 1, func() Example {
		return Example{AtSeconds: at.Seconds(), Match: m.Match, Detail: fmt.Sprintf(format, args...)}
	})
}

func searchFrame(frames []loggedFrame, id protocol.FrameID) (index int, found bool) {
	return slices.BinarySearchFunc(frames, id, func(frame loggedFrame, id protocol.FrameID) int { return frame.Compare(id) })
}

func (m *MatchSummary) checkTimestamps(frames []loggedFrame) {
	type trackTime struct {
		isAudio   bool
		timestamp time.Duration
	}
	byTimestamp := make(map[trackTime]*loggedFrame, len(frames))
	for index := range frames {
		frame := &frames[index]
		if frame.Kind == protocol.EventFrame {
			continue // it has the timestamp of its picture
		}
		key := trackTime{frame.Kind == protocol.Audio, frame.Timestamp}
		other := byTimestamp[key]
		if index > 0 && frames[index-1].FrameID == frame.FrameID {
			other = &frames[index-1] // two encoders were granted one epoch
		}
		if other != nil && other.Frame != frame.Frame {
			m.addViolation(DuplicateEncode, frame.CapturedAt, "frame %v at timestamp %v and frame %v at timestamp %v have different payloads",
				other.FrameID, other.Timestamp, frame.FrameID, frame.Timestamp)
		}
		byTimestamp[key] = frame
	}
}

func (m *MatchSummary) applySaves(frames []loggedFrame, saves []SaveAck) {
	var previous protocol.Saved
	for _, save := range saves {
		first, _ := searchFrame(frames, protocol.FrameID{Epoch: save.Epoch, Sequence: save.First})
		last, found := searchFrame(frames, protocol.FrameID{Epoch: save.Epoch, Sequence: save.Last})
		if !found {
			m.addViolation(SavedFrameLost, save.At, "acknowledgement %+v covers frames that were never encoded", save.Saved)
			last--
		}
		if save.Epoch == previous.Epoch && save.First == previous.First && previous.Last >= previous.First {
			first += int(previous.Last - previous.First) // cumulative: skip what the previous one covered
		}
		for index := first; index <= last; index++ {
			if frame := &frames[index]; !frame.saved {
				frame.saved, frame.savedAt = true, save.At
			}
		}
		previous = save.Saved
	}
}

func (m *MatchSummary) applyReplay(frames []loggedFrame, replayed []Frame) {
	for _, returned := range replayed {
		index, found := searchFrame(frames, returned.FrameID)
		if !found {
			m.addViolation(Corrupt, 0, "the replay returned frame %v, which was never encoded", returned.FrameID)
			continue
		}
		frame := &frames[index]
		if returned.CapturedAt = frame.CapturedAt; returned != frame.Frame {
			m.addViolation(Corrupt, frame.CapturedAt, "the replay returned %+v; the encoder logged %+v", returned, frame.Frame)
		} else if !frame.replayed {
			frame.replayed = true
			m.ReplayedCount++
		}
	}
}

func (m *MatchSummary) checkSavedFrames(frames []loggedFrame) {
	decodable := make([]bool, len(frames))
	for index, frame := range frames {
		reference, found := searchFrame(frames, protocol.FrameID{Epoch: frame.Epoch, Sequence: frame.Reference})
		decodable[index] = frame.replayed && (frame.Reference == 0 || found && decodable[reference])
		if frame.saved && !decodable[index] && !frame.isRepeat() {
			m.addViolation(SavedFrameLost, frame.CapturedAt, "frame %v with reference %d was acknowledged at %v; itself replayed: %t",
				frame.FrameID, frame.Reference, frame.savedAt, frame.replayed)
		}
	}
}

func (m *MatchSummary) checkEpochOverlap(frames []loggedFrame) {
	type savedSpan struct {
		epoch       uint32
		first, last time.Duration
	}
	var spans []savedSpan
	for _, frame := range frames {
		if !frame.saved {
			continue
		}
		if len(spans) == 0 || spans[len(spans)-1].epoch != frame.Epoch {
			spans = append(spans, savedSpan{epoch: frame.Epoch, first: frame.CapturedAt})
		}
		spans[len(spans)-1].last = frame.CapturedAt
	}
	for index, newer := range spans {
		for _, older := range spans[:index] {
			if start, end := max(older.first, newer.first), min(older.last, newer.last); start <= end {
				m.addViolation(DuplicateEncode, start, "epochs %d and %d are both saved for capture times %v to %v",
					older.epoch, newer.epoch, start, end)
			}
		}
	}
}

func (m *MatchSummary) checkKeyframeSpacing(captureTimes []time.Duration) {
	for index := 1; index < len(captureTimes); index++ {
		if spacing := captureTimes[index] - captureTimes[index-1]; spacing < minKeyframeSpacing {
			m.addViolation(KeyframeSpacing, captureTimes[index], "extra keyframe %v after the previous one", spacing)
		}
	}
}

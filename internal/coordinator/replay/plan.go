package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// shiftSpacing separates a shifted epoch from its predecessor by one frame at 30 fps.
const shiftSpacing = 33333 * time.Microsecond

// Sentinels that stop a read early.
var (
	errRangeComplete = errors.New("the requested range is complete")
	errEpochComplete = errors.New("the epoch has no further saved frame")
)

// plan is what the nodes held of a match when its replay began.
type plan struct {
	nodes     *nodeapi.Client
	key       cluster.MatchKey
	info      protocol.ReplayInfo
	requested interval
	union     record.Summary
	lastEpoch uint32
	sources   []nodeapi.Replica
	// quorumError is the error for any frame that is absent from union, or nil if the
	// nodes that answered can deny it or know that it is lost.
	quorumError error
	// lossError describes the first lost frames that the replay has passed.
	lossError error
	// epochs holds the epochs that have frames. The replay starts at firstSequence
	// of the one at firstIndex.
	epochs        []plannedEpoch
	firstIndex    int
	firstSequence uint32
}

type plannedEpoch struct {
	record.EpochSummary
	// limit is the stored timestamp from which on frames were never acknowledged.
	limit time.Duration
	// shift is added to the stored timestamps. It is 0 unless the epoch began without
	// an archive quorum, below frames of an earlier epoch that may be acknowledged.
	shift time.Duration
	// start is the shifted timestamp base.
	start time.Duration
}

func (s *Service) createPlan(ctx context.Context, match *cluster.MatchRecord, requested interval) (*plan, error) {
	errDeleted := protocol.Errorf(protocol.CodeUnknownMatch, "match %s was deleted", match.Match)
	if match.State == protocol.MatchDeleted {
		return nil, errDeleted
	} else if len(match.Archives) == 0 {
		return nil, protocol.Errorf(protocol.CodeUnknownMatch, "match %s was published without archive nodes", match.Match)
	}
	answers, union, isFinal := s.queryReplicas(ctx, match)
	p := &plan{
		nodes: s.nodes, key: match.Key(), info: protocol.ReplayInfo{Match: match.Match, State: match.State}, requested: requested,
		union: union, sources: answers.replicas, lastEpoch: max(match.Epoch, union.GetLastEpoch()), firstSequence: 1,
	}
	if !isFinal {
		p.quorumError = protocol.Errorf(protocol.CodeUnavailable, "too few archive nodes answered to be sure that the replay of match %s is complete (%s)",
			match.Match, strings.Join(answers.reasons, "; "))
	}
	if p.union.Deleted {
		return nil, errDeleted
	}
	if err := p.planEpochs(); err != nil {
		return nil, err
	}
	if len(p.epochs) == 0 && p.quorumError != nil {
		return nil, p.quorumError
	}
	if err := p.findStart(ctx); err != nil {
		return nil, err
	}
	for _, node := range match.ListHolders() { // a node that was slower to answer is still a fallback
		if !slices.ContainsFunc(p.sources, func(source nodeapi.Replica) bool { return source.Node == node }) {
			p.sources = append(p.sources, nodeapi.Replica{Node: node, Summary: p.union})
		}
	}
	return p, nil
}

func (p *plan) planEpochs() error {
	limit := unbounded
	for _, epoch := range slices.Backward(p.union.Epochs) {
		if epoch.TimestampLimit != 0 {
			limit = min(limit, epoch.TimestampLimit.Duration())
		}
		if len(epoch.Frames) == 0 {
			continue
		}
		if epoch.Descriptor == nil {
			return fmt.Errorf("no archive node that answered holds the codec configuration of epoch %d", epoch.Epoch)
		}
		p.epochs = append(p.epochs, plannedEpoch{EpochSummary: epoch, limit: limit, start: epoch.Descriptor.TimestampBase.Duration()})
	}
	slices.Reverse(p.epochs)
	for index := range p.epochs {
		epoch, previousEnd := &p.epochs[index], p.info.End.Duration()
		if index == 0 {
			p.info.Start = epoch.Descriptor.TimestampBase
		} else if epoch.start <= previousEnd {
			epoch.shift = previousEnd + shiftSpacing - epoch.start
			epoch.start += epoch.shift
		}
		p.info.End = protocol.ToMicroseconds(min(epoch.LastTimestamp.Duration(), epoch.limit-time.Microsecond) + epoch.shift)
	}
	return nil
}

// findStart selects the last keyframe at or before the requested start.
func (p *plan) findStart(ctx context.Context) error {
	from := p.requested.from
	if from > p.info.End.Duration() {
		return cmp.Or(p.quorumError, p.checkLoss(p.union.GetLastFrame()), protocol.Errorf(protocol.CodeBadRequest,
			"from %v is after the last saved frame of match %s, at %v", from, p.info.Match, p.info.End.Duration()))
	} else if from <= p.info.Start.Duration() {
		return nil
	}
	for index, epoch := range p.epochs {
		if epoch.start <= from {
			p.firstIndex = index
		}
	}
	epoch := &p.epochs[p.firstIndex]
	timestamp := min(from-epoch.shift, epoch.limit-time.Microsecond)
	query := nodeapi.KeyframeQuery{Match: p.key, Epoch: epoch.Epoch, Timestamp: protocol.ToMicroseconds(timestamp)}
	var nodes []string
	for _, source := range p.sources {
		nodes = append(nodes, source.Node)
	}
	responses := nodeapi.CallNodes[uint32](ctx, p.nodes, nodes, nodeapi.KeyframePath, query)
	var failures []error
	for range nodes {
		response := <-responses
		if p.firstSequence = max(p.firstSequence, response.Body); response.Err != nil {
			failures = append(failures, response.Err)
		}
	}
	if len(failures) < len(nodes) {
		return nil
	}
	return errors.Join(failures...)
}

// checkLoss returns an error if a frame after the given one is lost.
func (p *plan) checkLoss(after protocol.FrameID) error {
	for _, epoch := range p.union.Epochs {
		for _, lost := range epoch.ListLost() {
			if first := (protocol.FrameID{Epoch: epoch.Epoch, Sequence: lost.First}); first.Compare(after) > 0 {
				return protocol.Errorf(protocol.CodeDataLoss, "the archive has lost saved frames of match %s, the first at frame %d of epoch %d",
					p.info.Match, first.Sequence, first.Epoch)
			}
		}
	}
	return nil
}

// streamEpochs writes the requested range to output. It returns nil only if that was
// every saved frame in the range. It continues after lost frames, and fails at the end.
func (p *plan) streamEpochs(ctx context.Context, output sink) error {
	expectedEpoch, firstSequence := uint32(1), p.firstSequence
	if p.requested.from > p.info.Start.Duration() {
		expectedEpoch = p.epochs[p.firstIndex].Epoch
	}
	for _, epoch := range p.epochs[p.firstIndex:] {
		if err := p.skipEpochs(expectedEpoch, epoch.Epoch-1, output); err != nil {
			return err
		}
		stream := epochStream{plan: p, epoch: &epoch, output: output, nextSequence: firstSequence}
		if err := stream.streamFrames(ctx); errors.Is(err, errRangeComplete) {
			return p.lossError
		} else if err != nil && !errors.Is(err, errEpochComplete) {
			return err
		}
		expectedEpoch, firstSequence = epoch.Epoch+1, 1
	}
	if err := p.skipEpochs(expectedEpoch, p.lastEpoch, output); err != nil {
		return err
	}
	return p.lossError
}

// skipEpochs accounts for the epochs from first to last, of which no node that answered has a frame.
func (p *plan) skipEpochs(first, last uint32, output sink) error {
	for epoch := first; epoch <= last; epoch++ {
		stream := epochStream{plan: p, epoch: &plannedEpoch{EpochSummary: p.union.GetEpoch(epoch)}, output: output, nextSequence: 1}
		if err := stream.writeFinalGap(); err != nil {
			return err
		}
	}
	return nil
}

// epochStream writes the decodable frames of one epoch, and the gaps between them.
type epochStream struct {
	plan   *plan
	epoch  *plannedEpoch
	output sink
	// nextSequence follows the last frame or gap that was written.
	nextSequence uint32
	cursor       protocol.Cursor
}

func (s *epochStream) streamFrames(ctx context.Context) error {
	p := s.plan
	expected := s.nextSequence
	for _, sequences := range s.epoch.Frames.Subtract(record.RangeSet{{First: 0, Last: expected - 1}}) {
		if sequences.First != expected && p.quorumError != nil {
			return p.quorumError
		}
		query := nodeapi.FramesQuery{Match: p.key, Epoch: s.epoch.Epoch, Range: sequences}
		if err := p.nodes.ReadFrames(ctx, p.sources, query, s.writeFrame); err != nil {
			return err
		}
		expected = sequences.Last + 1
	}
	return s.writeFinalGap()
}

// writeFinalGap accounts for the frames after the last one that a node holds.
func (s *epochStream) writeFinalGap() error {
	if (!s.epoch.Ended || s.epoch.Frames.GetLast() < s.epoch.EndSequence) && s.plan.quorumError != nil {
		return s.plan.quorumError
	}
	last := s.epoch.EndSequence
	if lastLost := s.epoch.ListLost().GetLast(); lastLost >= s.nextSequence {
		last = max(last, lastLost, s.epoch.Frames.GetLast())
	}
	return s.writeGapThrough(last)
}

// isLostThrough reports whether the gap that ends at last contains a lost frame.
func (s *epochStream) isLostThrough(last uint32) bool {
	return slices.ContainsFunc(s.epoch.ListLost(), func(lost record.Range) bool { return lost.First <= last && lost.Last >= s.nextSequence })
}

func (s *epochStream) writeGapThrough(last uint32) error {
	if last < s.nextSequence {
		return nil
	}
	gap := protocol.ReplayGap{Epoch: s.epoch.Epoch, First: s.nextSequence, Last: last, Lost: s.isLostThrough(last)}
	if gap.Lost && s.plan.lossError == nil {
		s.plan.lossError = s.plan.checkLoss(protocol.FrameID{Epoch: gap.Epoch, Sequence: gap.First - 1})
	}
	return s.output.writeGap(gap)
}

func (s *epochStream) writeFrame(stored *record.Record) error {
	frame := &stored.Frame
	if frame.Timestamp >= s.epoch.limit {
		if s.isLostThrough(frame.Sequence - 1) {
			return cmp.Or(s.writeGapThrough(frame.Sequence-1), errEpochComplete)
		}
		return errEpochComplete
	}
	frame.Timestamp += s.epoch.shift
	isBeyondRange := frame.Timestamp > s.plan.requested.to
	if !isBeyondRange && !s.cursor.CanDecode(&frame.FrameHeader) {
		return nil // part of a gap: it cannot have been acknowledged without its reference
	}
	if err := s.writeGapThrough(frame.Sequence - 1); err != nil || isBeyondRange {
		return cmp.Or(err, errRangeComplete)
	}
	if s.cursor.Epoch == 0 {
		if err := s.output.writeConfig(s.epoch.Descriptor.Config); err != nil {
			return err
		}
	}
	s.cursor.Advance(&frame.FrameHeader)
	s.nextSequence = frame.Sequence + 1
	return s.output.writeFrame(frame)
}

package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/protocol"
)

// plan is what the nodes held of a match when its replay began.
type plan struct {
	service   *Service
	nodes     *nodeapi.Client
	match     *cluster.MatchRecord
	key       cluster.MatchKey
	info      protocol.ReplayInfo
	requested interval
	union     record.Summary
	lastEpoch uint32
	// isInterrupted is true if the match has ended for lack of an encoder, which may return.
	isInterrupted bool
	// finishedAt is zero unless coordinators know that the match has ended for good.
	finishedAt time.Time
	// The first answerCount of sources have answered. The others are assumed to hold union.
	sources     []nodeapi.Replica
	answerCount int
	// quorumError is the error for any frame that is absent from union, or nil if the
	// nodes that answered can prove its absence or know that it is lost.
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

func (s *Service) createPlan(
	ctx context.Context, nodes *nodeapi.Client, match *cluster.MatchRecord, requested interval,
) (*plan, error) {
	answers, union, isFinal := nodes.QueryMatch(ctx, match)
	p := &plan{
		service:       s,
		nodes:         nodes,
		match:         match,
		key:           match.Key(),
		info:          protocol.ReplayInfo{Match: match.Match, State: match.State},
		requested:     requested,
		union:         union,
		sources:       answers.Replicas,
		answerCount:   len(answers.Replicas),
		lastEpoch:     max(match.Epoch, union.GetLastEpoch()),
		firstSequence: 1,
	}
	p.isInterrupted = match.Abandoned
	if match.IsFinished() {
		p.finishedAt = match.EndedAt
	}
	if !isFinal {
		const format = "too few archive nodes answered to be sure that the replay of match %s is complete"
		p.quorumError = fmt.Errorf("%w (%s)", newPublicError(format, match.Match), answers.FormatReasons())
	}
	if p.union.Deleted {
		return nil, protocol.Errorf(protocol.CodeUnknownMatch, "match %q was deleted", match.Match)
	} else if p.union.GetEpoch(p.lastEpoch).Ended {
		p.info.State = protocol.MatchEnded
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
		epoch.Frames = epoch.RemoveUnacknowledged(epoch.Frames)
		if len(epoch.Frames) == 0 {
			continue
		}
		if epoch.Descriptor == nil {
			return fmt.Errorf("no archive node that answered holds the codec configuration of epoch %d", epoch.Epoch)
		}
		start := epoch.Descriptor.TimestampBase.Duration()
		planned := plannedEpoch{EpochSummary: epoch, limit: limit, start: start}
		if epoch.HasUnboundedLoss() { // a coordinator of an earlier release sets a limit despite the loss
			planned.limit = unbounded
		}
		p.epochs = append(p.epochs, planned)
	}
	slices.Reverse(p.epochs)
	for index := range p.epochs {
		epoch, previousEnd := &p.epochs[index], p.info.End.Duration()
		if index == 0 {
			p.info.Start = epoch.Descriptor.TimestampBase
		} else if epoch.start <= previousEnd {
			epoch.shift = previousEnd + isobmff.DefaultFrameDuration - epoch.start
			epoch.start += epoch.shift
		}
		lastTimestamp := min(epoch.LastTimestamp.Duration(), epoch.limit-time.Microsecond)
		p.info.End = protocol.ToMicroseconds(lastTimestamp + epoch.shift)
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
	unsearched := epoch.Frames
	for range nodes {
		response := <-responses
		if response.Err != nil {
			failures = append(failures, response.Err)
			continue
		}
		source := nodeapi.FindReplica(p.sources, response.Node)
		p.firstSequence = max(p.firstSequence, response.Body)
		unsearched = unsearched.Subtract(source.Summary.GetEpoch(epoch.Epoch).Frames)
	}
	// A later keyframe may be among the frames that only the failed nodes hold.
	if unsearched.GetLast() <= p.firstSequence {
		return nil
	}
	return errors.Join(failures...)
}

// checkLoss returns an error if a frame after the given one is lost.
func (p *plan) checkLoss(after protocol.FrameID) error {
	for _, epoch := range p.union.Epochs {
		for _, lost := range epoch.ListLost() {
			if first := (protocol.FrameID{Epoch: epoch.Epoch, Sequence: lost.First}); first.Compare(after) > 0 {
				return protocol.Errorf(protocol.CodeDataLoss,
					"the archive has lost saved frames of match %s, the first at frame %d of epoch %d",
					p.info.Match, first.Sequence, first.Epoch)
			}
		}
	}
	return nil
}

// getEpoch requires that the epoch has frames.
func (p *plan) getEpoch(number uint32) *plannedEpoch {
	index, _ := slices.BinarySearchFunc(p.epochs, number, func(epoch plannedEpoch, number uint32) int {
		return cmp.Compare(epoch.Epoch, number)
	})
	return &p.epochs[index]
}

// getConfig requires that the epoch has frames.
func (p *plan) getConfig(epoch uint32) protocol.StreamConfig {
	return p.getEpoch(epoch).Descriptor.Config
}

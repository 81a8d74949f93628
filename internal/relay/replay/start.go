package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/protocol"
)

func (p *plan) newLateStartError(from, lastTimestamp time.Duration) error {
	return protocol.Errorf(protocol.CodeBadRequest,
		"from %v is after the last saved frame of match %s, at %v", from, p.info.Match, lastTimestamp)
}

// findStart selects the last keyframe at or before the requested start.
func (p *plan) findStart(ctx context.Context) error {
	from, end := p.requested.from, p.info.End.Duration()
	if from > end {
		return cmp.Or(p.quorumError, p.checkLoss(p.union.GetLastFrame()), p.newLateStartError(from, end))
	} else if from <= p.info.Start.Duration() {
		return nil
	}
	for index, epoch := range slices.Backward(p.epochs) {
		if epoch.start > from {
			continue
		}
		keyframe, err := p.findReplayedKeyframe(ctx, &epoch, min(from-epoch.shift, epoch.limit-time.Microsecond))
		if keyframe != 0 || err != nil {
			p.firstIndex, p.firstSequence = index, keyframe
			return err
		}
	}
	return nil
}

// findAudioStart returns the last keyframe, up to firstSequence, that no audio frame of the requested range precedes.
// An encoder can publish the sound before the picture of its time, and a replay has its frames in that order.
// It stops at a gap, because no frame between a gap and the next keyframe is replayed.
func (p *plan) findAudioStart(ctx context.Context) (start uint32, err error) {
	const pageSize = 128
	epoch := &p.epochs[p.firstIndex]
	start, from, needsKeyframe := p.firstSequence, p.requested.from-epoch.shift, false
	if !epoch.Descriptor.Config.HasAudio() {
		return start, nil
	}
	for run, end := epoch.Frames[epoch.Frames.FindIndex(start)], start; end > run.First; {
		page := record.Range{First: end - min(pageSize, end-run.First), Last: end - 1}
		samples, err := p.service.fetchSamples(ctx, p, epoch.Epoch, page)
		if err != nil {
			return 0, err
		}
		for index, sample := range slices.Backward(samples) {
			isAudio := sample.Kind == protocol.Audio
			switch {
			case isAudio && sample.Timestamp >= from:
				needsKeyframe = needsKeyframe || sample.Timestamp+epoch.shift <= p.requested.to
			case needsKeyframe && sample.Kind == protocol.Keyframe:
				start, needsKeyframe = page.First+uint32(index), false
			case !needsKeyframe && (isAudio || sample.Kind.IsVideo() && sample.Timestamp+protocol.MaxTrackSkew < from):
				return start, nil
			}
		}
		end = page.First
	}
	return start, nil
}

// findReplayedKeyframe is findKeyframe without the keyframes that the decision excludes.
func (p *plan) findReplayedKeyframe(ctx context.Context, epoch *plannedEpoch, timestamp time.Duration) (uint32, error) {
	for {
		keyframe, err := p.findKeyframe(ctx, epoch, timestamp)
		if err != nil || epoch.Frames.Contains(keyframe) {
			return keyframe, err
		}
		previous := epoch.Frames.Subtract(record.RangeSet{{First: keyframe, Last: math.MaxUint32}}).GetLast()
		if previous == 0 {
			return 0, nil
		}
		frame, err := p.readFrame(ctx, protocol.FrameID{Epoch: epoch.Epoch, Sequence: previous})
		if err != nil || frame.Timestamp >= timestamp { // an earlier release saved decreasing timestamps
			return 0, err
		}
		timestamp = frame.Timestamp
	}
}

// findKeyframe returns the sequence of the last stored keyframe of epoch at or before timestamp, or 0.
func (p *plan) findKeyframe(ctx context.Context, epoch *plannedEpoch, timestamp time.Duration) (uint32, error) {
	query := nodeapi.KeyframeQuery{Match: p.key, Epoch: epoch.Epoch, Timestamp: protocol.ToMicroseconds(timestamp)}
	var calls []<-chan nodeapi.Response[uint32]
	for _, source := range p.sources {
		query.RequiredFrames = source.Summary.GetEpoch(epoch.Epoch).Frames
		calls = append(calls, nodeapi.CallNodes[uint32](ctx, p.nodes, []string{source.Node}, nodeapi.KeyframePath, query))
	}
	var failures []error
	var keyframe uint32
	unsearched := epoch.Frames
	for index, source := range p.sources {
		held := source.Summary.GetEpoch(epoch.Epoch).Frames
		if len(held) == 0 || source.IsUncompared && unsearched.GetLast() <= keyframe {
			continue
		}
		response := <-calls[index]
		if response.Err == nil {
			response.Err = p.nodes.VerifyCopy(ctx, p.key, &source, epoch.Epoch)
		}
		if response.Err != nil {
			failures = append(failures, response.Err)
			continue
		}
		if epoch.Frames.Contains(response.Body) && response.Body < held.GetLast() && !held.Contains(response.Body) {
			failures = append(failures, fmt.Errorf("%s: its version of frame %d may have lost a conflict", source.Node, response.Body))
			continue
		}
		keyframe = max(keyframe, response.Body)
		unsearched = unsearched.Subtract(held)
	}
	// A later keyframe may be among the frames that only the failed nodes hold.
	if unsearched.GetLast() <= keyframe {
		return keyframe, nil
	}
	return 0, fmt.Errorf("find the keyframe at %v: %w", timestamp, errors.Join(failures...))
}

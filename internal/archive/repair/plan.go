package repair

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/archive/store"
	"tuvalo.example/spectator/internal/cluster"
)

// plan compares the node's copy of one match with those of its peers.
type plan struct {
	// match includes what the replicas know of the record.
	match cluster.MatchRecord
	// replicas begins with the node's own.
	replicas []nodeapi.Replica
	held     *record.Summary
	union    record.Summary
	// needsDecidedFrames is false on a node that leaves the match, and only helps to decide its open ledgers.
	needsDecidedFrames bool
}

func (r *Repairer) newPlan(match *cluster.MatchRecord, own nodeapi.Replica, peers []nodeapi.Replica) *plan {
	p := &plan{replicas: nodeapi.ExcludeOtherGrants(match, append([]nodeapi.Replica{own}, peers...), &own.Summary)}
	p.match, p.held, p.union = nodeapi.MergeRecord(*match, p.replicas), &p.replicas[0].Summary, nodeapi.MergeSummaries(p.replicas)
	p.needsDecidedFrames = slices.Contains(p.match.Archives, r.Node)
	return p
}

// listNeeded returns the sequences of epoch that the node must hold if they exist.
func (p *plan) listNeeded(epoch uint32) record.RangeSet {
	if p.needsDecidedFrames {
		return nodeapi.ListRelevantFrames(&p.match.Decision, epoch)
	}
	return cluster.ListAboveFloor(epoch, p.match.Decision.Floor)
}

// listMissing returns one query for each epoch of which only peers hold needed frames.
func (p *plan) listMissing() (queries []nodeapi.FramesQuery) {
	for _, epoch := range p.union.Epochs {
		missing := epoch.RemoveUnacknowledged(epoch.Frames.Subtract(p.held.GetEpoch(epoch.Epoch).Frames))
		if missing = missing.Intersect(p.listNeeded(epoch.Epoch)); len(missing) > 0 {
			queries = append(queries, nodeapi.FramesQuery{Match: p.match.Key(), Epoch: epoch.Epoch, Range: missing[0], LaterRanges: missing[1:]})
		}
	}
	return queries
}

// listMissingMarkers returns the Ends apart. They follow the frames, because an End says that none of them is pending.
func (p *plan) listMissingMarkers() (markers, ends []record.Record) {
	for _, marker := range p.union.ListMarkers(p.match.Key()) {
		switch {
		case p.held.Contains(&marker):
		case marker.Type == record.TypeEnd:
			ends = append(ends, marker)
		default:
			markers = append(markers, marker)
		}
	}
	return markers, ends
}

// mayHoldLosingFrames reports whether the node's digest differs from that of the decision, or from that of a peer with equal frames.
func (p *plan) mayHoldLosingFrames(own *store.Store) bool {
	return slices.ContainsFunc(p.held.Epochs, func(held record.EpochSummary) bool {
		if decided := p.match.Decision.GetEpoch(held.Epoch); decided.Digest != 0 {
			if digest, err := own.ComputeDigest(p.match.Key(), &held, decided.Frames); err == nil && digest != decided.Digest {
				return true
			}
		}
		return held.Digest != 0 && slices.ContainsFunc(p.replicas[1:], func(peer nodeapi.Replica) bool {
			other := peer.Summary.GetEpoch(held.Epoch)
			return other.Digest != 0 && other.Digest != held.Digest && slices.Equal(other.Frames, held.Frames)
		})
	})
}

// checkAbsentHolders fails if a holder that has not answered can have a frame that the others lack.
func (p *plan) checkAbsentHolders() error {
	isIncomplete := !p.match.Decision.IsFinal() || slices.ContainsFunc(p.match.Decision.Epochs, func(epoch cluster.DecidedEpoch) bool {
		return len(epoch.ListEligible().Subtract(p.union.GetEpoch(epoch.Epoch).Frames)) > 0
	})
	if absent := nodeapi.ListAbsentHolders(&p.match, p.replicas); isIncomplete && len(absent) > 0 {
		return fmt.Errorf("no answer from %s", strings.Join(absent, " and "))
	}
	return nil
}

// orderSources returns the peers in random order, except that those that leave the match, and may be slow, come last.
func (p *plan) orderSources() []nodeapi.Replica {
	var staying, leaving []nodeapi.Replica
	for _, index := range rand.Perm(len(p.replicas) - 1) {
		if peer := p.replicas[1+index]; slices.Contains(p.match.Archives, peer.Node) {
			staying = append(staying, peer)
		} else {
			leaving = append(leaving, peer)
		}
	}
	return append(staying, leaving...)
}

package repair

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

const (
	// workerCount is the number of matches that one round copies concurrently.
	workerCount = 8
	// inFlightDelay lets a live match's frames that a peer has synced first arrive from
	// the origin, so that they are not copied as well.
	inFlightDelay = 100 * time.Millisecond
	// After a copy of longCopyDuration, a replacement asks its peers again before it fences its predecessor.
	longCopyDuration = 250 * time.Millisecond
)

var (
	errInProgress = errors.New("another round is repairing the match")
	errAbsentPeer = errors.New("a holder is absent")
)

// round is one pass over some matches.
type round struct {
	*Repairer
	// skipped holds this node, and the peers that have failed. The round does not ask them.
	skipped map[string]bool

	roundMutex   sync.Mutex // guards the fields below
	pendingCount int
	firstError   error
}

func (r *Repairer) newRound() *round {
	return &round{Repairer: r, skipped: map[string]bool{r.Node: true}}
}

func (r *round) reconcilePage(ctx context.Context, page []cluster.MatchRecord) {
	// A retiring node only serves its copy. It votes until its replacement stores the manifest on it.
	page = slices.DeleteFunc(page, func(match cluster.MatchRecord) bool {
		return match.State != protocol.MatchDeleted && !slices.Contains(match.Archives, r.Node)
	})
	for matches := range slices.Chunk(page, nodeapi.MaxBatchSize) {
		replicas := r.Peers.QueryReplicas(ctx, matches, r.skipped)
		isLive := func(match cluster.MatchRecord) bool { return match.State == protocol.MatchLive }
		if slices.ContainsFunc(matches, isLive) {
			_ = wait.Sleep(ctx, inFlightDelay)
		}
		isIncomplete := make([]bool, len(matches))
		for index := range matches {
			isIncomplete[index] = r.mayLackFrames(&matches[index], replicas[index])
			if isIncomplete[index] {
				r.copyingCount.Add(1)
			}
		}
		var workers errgroup.Group
		workers.SetLimit(workerCount)
		for index, match := range matches {
			workers.Go(func() error {
				r.recordResult(match.Key(), r.reconcileMatch(ctx, &match, replicas[index]))
				if isIncomplete[index] {
					r.copyingCount.Add(-1)
				}
				return nil
			})
		}
		_ = workers.Wait()
	}
}

// mayLackFrames reports whether peers hold a frame of match that this node lacks, or a holder is not among peers.
func (r *round) mayLackFrames(match *cluster.MatchRecord, peers []nodeapi.Replica) bool {
	held, _ := r.Store.GetSummary(match.Key()) // reconcileMatch reports the error
	if held.Deleted || match.State == protocol.MatchDeleted {
		return false
	}
	return len(peers) < len(match.ListHolders())-1 || !held.HasFrames(new(nodeapi.MergeSummaries(peers)))
}

func (r *round) recordResult(match cluster.MatchKey, err error) {
	if err == nil {
		return
	}
	r.roundMutex.Lock()
	defer r.roundMutex.Unlock()
	r.pendingCount++
	if errors.Is(err, errInProgress) {
		r.Request(match) // the other round may have read an older record of the match
	} else if r.firstError == nil {
		r.firstError = fmt.Errorf("match %s: %w", match, err)
	}
}

// reconcileMatch copies what peers hold and this node lacks. It returns nil only if
// the match is then equal to the union of all its holders.
func (r *round) reconcileMatch(ctx context.Context, match *cluster.MatchRecord, peers []nodeapi.Replica) error {
	key := match.Key()
	if _, isInProgress := r.inProgress.LoadOrStore(key, struct{}{}); isInProgress {
		return errInProgress
	}
	defer r.inProgress.Delete(key)
	if match.State == protocol.MatchDeleted {
		return r.copyMissing(ctx, key, &record.Summary{Deleted: true}, nil)
	}
	if err := r.Store.DistrustUnknownMatch(key, match.ReplicaSet); err != nil {
		return err
	}
	trust, err := r.Store.GetTrust(key, match.ReplicaSet)
	if err != nil {
		return err
	}
	if trust == record.TrustVote {
		if trust, err = r.checkTrustedEnd(key, peers); err != nil {
			return err
		}
	}
	startedAt := time.Now()
	union, err := r.mergePeers(ctx, match, trust, peers)
	// Neither a replacement nor its predecessor votes during the copy after the fence, so that copy must be short.
	if err == nil && trust == record.TrustNone && match.Predecessors[r.Node] != "" && time.Since(startedAt) > longCopyDuration {
		peers = r.Peers.QueryReplicas(ctx, []cluster.MatchRecord{*match}, maps.Clone(r.skipped))[0]
		union, err = r.mergePeers(ctx, match, trust, peers)
	}
	if errors.Is(err, errAbsentPeer) && trust == record.TrustVote && r.Store.HasResumed(match, &union) {
		return errors.Join(err, r.Store.RestoreTrust(key, match.Version, &union))
	} else if err != nil || union.Deleted || trust == record.TrustFull {
		return err
	}
	manifest := record.Manifest{ReplicaSet: match.ReplicaSet, DiskClaims: union.Manifest.DiskClaims}
	if slices.Contains(match.AddedArchives, r.Node) {
		// The predecessor has voted during the copy. This node inherits those votes once it has stopped.
		union, err = r.mergePeers(ctx, match, trust, r.fenceRetiringNodes(ctx, match, manifest, peers))
	} else if trust == record.TrustNone && !match.IsFinished() {
		// An earlier process with this ID may still run. Its votes count until the other holders have the claim.
		// Retiring nodes get it without the replica set, which would end their votes.
		retiring := r.storeManifestOnPeers(ctx, match, record.Manifest{DiskClaims: manifest.DiskClaims}, match.RetiringArchives)
		union, err = r.mergePeers(ctx, match, trust, append(retiring, r.storeManifestOnPeers(ctx, match, manifest, r.listOtherVoters(match))...))
	}
	if err != nil {
		return err
	}
	err = r.Store.RestoreTrust(key, match.Version, &union)
	if err == nil {
		r.backlog.Add(-1)
	}
	return err
}

// checkTrustedEnd returns the trust of a match with record.TrustVote, after it has applied nodeapi.Replica.TrustedEnd.
func (r *round) checkTrustedEnd(match cluster.MatchKey, peers []nodeapi.Replica) (record.Trust, error) {
	end, err := r.Store.GetTrustedEnd(match)
	if err != nil || end == nil {
		return record.TrustVote, err
	}
	held, err := r.Store.GetSummary(match)
	if own := (nodeapi.Replica{Summary: held, TrustedEnd: end}); err != nil || !own.HasMissedContinuation(peers) {
		return record.TrustVote, err
	}
	return record.TrustNone, r.Store.DistrustMatch(match)
}

// fenceRetiringNodes stores the replica set on the other holders, and returns their answers. That ends the votes
// of the retiring nodes, so they come last, and are omitted if this node could not vote in their place.
func (r *round) fenceRetiringNodes(
	ctx context.Context, match *cluster.MatchRecord, manifest record.Manifest, peers []nodeapi.Replica,
) []nodeapi.Replica {
	voters := r.listOtherVoters(match)
	answers := r.storeManifestOnPeers(ctx, match, manifest, voters)
	if len(answers) < len(voters) && !r.canInheritVotes(match, peers) {
		return answers
	}
	return append(answers, r.storeManifestOnPeers(ctx, match, manifest, match.RetiringArchives)...)
}

func (r *round) listOtherVoters(match *cluster.MatchRecord) []string {
	return slices.DeleteFunc(slices.Clone(match.Archives), func(node string) bool { return node == r.Node })
}

// storeManifestOnPeers returns the replicas of those of nodes that have synced manifest.
func (r *round) storeManifestOnPeers(
	ctx context.Context, match *cluster.MatchRecord, manifest record.Manifest, nodes []string,
) (peers []nodeapi.Replica) {
	request := nodeapi.MergeRequest{ReplicaQuery: nodeapi.NewReplicaQuery(&match.Assignment)}
	request.Markers.Manifest = manifest
	requests := []nodeapi.MergeRequest{request}
	responses := nodeapi.CallNodes[[]nodeapi.Replica](ctx, r.Peers, nodes, nodeapi.MergePath, requests)
	for range nodes {
		if response := <-responses; response.Err == nil {
			peers = append(peers, response.Body...)
		}
	}
	return peers
}

// canInheritVotes reports whether this node replaces one of peers, and neither has lost a record of
// match. The copy of that predecessor then has every record that this node must answer for.
func (r *round) canInheritVotes(match *cluster.MatchRecord, peers []nodeapi.Replica) bool {
	predecessor := nodeapi.FindReplica(peers, match.Predecessors[r.Node])
	return predecessor.Trust == record.TrustFull &&
		r.Store.GetDiskTrust(match.Key(), match.ReplicaSet) == record.TrustFull
}

// mergePeers stores the union of peers and the match's manifest. Unless this node can inherit votes, it fails if
// that union lacks a holder, because a record that this node lost may have only one other copy.
func (r *round) mergePeers(
	ctx context.Context, match *cluster.MatchRecord, trust record.Trust, peers []nodeapi.Replica,
) (record.Summary, error) {
	held, err := r.Store.GetSummary(match.Key())
	if err != nil {
		return held, err
	}
	replicas := append(slices.Clip(peers), nodeapi.Replica{
		Node: r.Node, Disk: r.Store.Incarnation(), Summary: held,
		Trust: trust, DiskTrust: r.Store.GetDiskTrust(match.Key(), match.ReplicaSet),
	})
	if nodeapi.IsOutdated(match.ReplicaSet, replicas) {
		return held, fmt.Errorf("version %d of its replica set is outdated", match.Version)
	}
	var union record.Summary
	if trust == record.TrustNone || nodeapi.CanProveAbsence(match.ReplicaSet, replicas) {
		union, _ = nodeapi.MergeReplicas(match, replicas)
	} else { // the nodes that lost records mark the loss, and may have done so since they answered
		union = nodeapi.MergeSummaries(replicas)
	}
	union.Manifest.Merge(record.DescribeMatch(match, &union))
	if !match.IsFinished() {
		union.Manifest.AddCaptureBound(union.GetLastFrame(), time.Now())
		if trust == record.TrustNone || r.Store.NeedsDiskClaim(match.ReplicaSet, &union) {
			union.Manifest.DiskClaims = union.Manifest.DiskClaims.WithDisk(r.Node, r.Store.Incarnation())
		}
	}
	if err := r.copyMissing(ctx, match.Key(), &union, orderSources(match, peers)); err != nil || union.Deleted {
		return union, err
	}
	if trust == record.TrustNone && r.canInheritVotes(match, peers) {
		return union, nil
	}
	if err := nodeapi.CheckAllAnswered(match.ReplicaSet, replicas); err != nil {
		return union, fmt.Errorf("%w: %w", errAbsentPeer, err)
	}
	return union, nil
}

// orderSources returns the voters among peers in random order, and then the retiring nodes, which may be slow.
func orderSources(match *cluster.MatchRecord, peers []nodeapi.Replica) (sources []nodeapi.Replica) {
	for _, peer := range peers {
		if slices.Contains(match.Archives, peer.Node) {
			sources = append(sources, peer)
		}
	}
	rand.Shuffle(len(sources), func(first, second int) {
		sources[first], sources[second] = sources[second], sources[first]
	})
	for _, node := range match.RetiringArchives {
		sources = append(sources, nodeapi.FindReplica(peers, node))
	}
	return sources
}

func (r *round) copyMissing(
	ctx context.Context, match cluster.MatchKey, union *record.Summary, peers []nodeapi.Replica,
) error {
	held, err := r.Store.GetSummary(match)
	if err != nil || held.Deleted {
		return err
	}
	var markers, ends []record.Record
	for _, marker := range union.ListMarkers(match) {
		switch {
		case held.Contains(&marker):
		case marker.Type == record.TypeEnd: // follows the frames, because it says that none of them is pending
			ends = append(ends, marker)
		default:
			markers = append(markers, marker)
		}
	}
	if err := r.Store.Merge(ctx, markers...); err != nil {
		return err
	}
	copier := r.Store.NewCopier()
	copyFrame := func(frame *record.Record) error {
		if err := r.limiter.WaitN(ctx, frame.Size()); err != nil {
			return err
		}
		r.copiedFrames.Add(1)
		return copier.Add(ctx, frame)
	}
	for _, epoch := range union.Epochs {
		missing := epoch.Frames.Subtract(held.GetEpoch(epoch.Epoch).Frames)
		if len(missing) == 0 {
			continue
		}
		err = r.Store.CheckWritable()
		if err == nil {
			query := nodeapi.FramesQuery{Match: match, Epoch: epoch.Epoch, Range: missing[0], LaterRanges: missing[1:]}
			err = r.Peers.ReadFrames(ctx, peers, query, copyFrame)
		}
		if err != nil {
			return errors.Join(err, copier.Flush(ctx))
		}
	}
	if err := copier.Flush(ctx); err != nil {
		return err
	}
	return r.Store.Merge(ctx, ends...)
}

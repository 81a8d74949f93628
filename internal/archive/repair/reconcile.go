package repair

import (
	"context"
	"errors"
	"fmt"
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
	// maxQueryMatches keeps one request to a peer well within nodeapi.ResponseTimeout.
	maxQueryMatches = 1000
	// inFlightDelay lets a live match's frames that a peer has synced first arrive from
	// the origin, so that they are not copied as well.
	inFlightDelay = 100 * time.Millisecond
)

var errInProgress = errors.New("another round is repairing the match")

// round is one pass over some matches.
type round struct {
	*Repairer
	roundMutex sync.Mutex // guards the fields below
	// peerErrors holds the peers that have failed. The round does not ask them again.
	peerErrors   map[string]error
	pendingCount int
	firstError   error
}

func (r *Repairer) newRound() *round { return &round{Repairer: r, peerErrors: map[string]error{}} }

func (r *round) reconcilePage(ctx context.Context, page []cluster.MatchRecord) {
	for matches := range slices.Chunk(page, maxQueryMatches) {
		replicas := r.queryPeers(ctx, matches)
		if slices.ContainsFunc(matches, func(match cluster.MatchRecord) bool { return match.State == protocol.MatchLive }) {
			_ = wait.Sleep(ctx, inFlightDelay)
		}
		var workers errgroup.Group
		workers.SetLimit(workerCount)
		for _, match := range matches {
			workers.Go(func() error {
				r.recordResult(match.Key(), r.reconcileMatch(ctx, &match, replicas[match.Key()]))
				return nil
			})
		}
		_ = workers.Wait()
	}
}

func (r *round) recordResult(match cluster.MatchKey, err error) {
	if err == nil {
		return
	}
	r.roundMutex.Lock()
	defer r.roundMutex.Unlock()
	r.pendingCount++
	if r.firstError == nil && !errors.Is(err, errInProgress) {
		r.firstError = fmt.Errorf("match %s: %w", match, err)
	}
}

// queryPeers returns, by match, the replicas of the peers that answer.
func (r *round) queryPeers(ctx context.Context, matches []cluster.MatchRecord) map[cluster.MatchKey][]nodeapi.Replica {
	queriesByPeer := map[string][]nodeapi.ReplicaQuery{}
	for _, match := range matches {
		for _, peer := range match.Archives {
			if peer != r.Node && r.peerErrors[peer] == nil && match.State != protocol.MatchDeleted {
				queriesByPeer[peer] = append(queriesByPeer[peer], nodeapi.ReplicaQuery{Match: match.Key()})
			}
		}
	}
	replicas := map[cluster.MatchKey][]nodeapi.Replica{}
	var calls sync.WaitGroup
	for peer, queries := range queriesByPeer {
		calls.Go(func() {
			response := <-nodeapi.CallNodes[[]nodeapi.Replica](ctx, r.Peers, []string{peer}, nodeapi.ReplicasPath, queries)
			r.roundMutex.Lock()
			defer r.roundMutex.Unlock()
			if r.peerErrors[peer] = response.Err; response.Err == nil && len(response.Body) == len(queries) {
				for index, query := range queries {
					replicas[query.Match] = append(replicas[query.Match], response.Body[index])
				}
			}
		})
	}
	calls.Wait()
	return replicas
}

// reconcileMatch copies what peers hold and this node lacks. It returns nil only if
// the match is then equal to the union of all its nodes.
func (r *round) reconcileMatch(ctx context.Context, match *cluster.MatchRecord, peers []nodeapi.Replica) error {
	if _, isInProgress := r.inProgress.LoadOrStore(match.Key(), struct{}{}); isInProgress {
		return errInProgress
	}
	defer r.inProgress.Delete(match.Key())
	union := nodeapi.MergeSummaries(peers)
	if match.State == protocol.MatchDeleted {
		union = record.Summary{Deleted: true}
	}
	union.Add(new(record.NewManifest(match.Key(), record.DescribeMatch(match, &union))))
	if err := r.copyMissing(ctx, match.Key(), &union, peers); err != nil || union.Deleted {
		return err
	}
	// A record that this node lost may have only one other copy, on either peer.
	for _, peer := range match.Archives {
		if peer != r.Node && !slices.ContainsFunc(peers, func(replica nodeapi.Replica) bool { return replica.Node == peer }) {
			return fmt.Errorf("peer %s did not answer", peer)
		}
	}
	trust, err := r.Store.GetTrust(match.Key(), slices.Contains(match.AddedArchives, r.Node))
	if err != nil || trust == record.TrustFull {
		return err
	}
	if err = r.Store.RestoreTrust(match.Key(), &union); err == nil {
		r.backlog.Add(-1)
	}
	return err
}

func (r *round) copyMissing(ctx context.Context, match cluster.MatchKey, union *record.Summary, peers []nodeapi.Replica) error {
	held, err := r.Store.GetSummary(match)
	if err != nil || held.Deleted {
		return err
	}
	markers := slices.DeleteFunc(union.ListMarkers(match), func(marker record.Record) bool { return held.Contains(&marker) })
	if err := r.Store.Merge(ctx, markers...); err != nil {
		return err
	}
	rand.Shuffle(len(peers), func(first, second int) { peers[first], peers[second] = peers[second], peers[first] })
	copier := r.Store.NewCopier()
	copyFrame := func(frame *record.Record) error {
		if err := r.limiter.WaitN(ctx, frame.Size()); err != nil {
			return err
		}
		r.copiedFrames.Add(1)
		return copier.Add(ctx, frame)
	}
	for _, epoch := range union.Epochs {
		for _, missing := range epoch.Frames.Subtract(held.GetEpoch(epoch.Epoch).Frames) {
			if err = r.Store.CheckWritable(); err == nil {
				err = r.Peers.ReadFrames(ctx, peers, nodeapi.FramesQuery{Match: match, Epoch: epoch.Epoch, Range: missing}, copyFrame)
			}
			if err != nil {
				return errors.Join(err, copier.Flush(ctx))
			}
		}
	}
	return copier.Flush(ctx)
}

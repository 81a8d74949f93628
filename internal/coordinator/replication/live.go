package replication

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/node/wait"
)

// MoveLiveMatches gives live matches their first or other archive nodes until ctx ends. It is apart from Run,
// because an audit can take minutes after the loss of a disk.
func (a *Auditor) MoveLiveMatches(ctx context.Context) {
	logLimiter := rate.Sometimes{Interval: time.Minute}
	for wait.Sleep(ctx, pollInterval) == nil {
		if a.IsImporting() || !a.Store.HasQuorum() {
			continue // a restored record may lack a replica set that the nodes store
		}
		if err := a.updateLiveMatches(ctx); err != nil && ctx.Err() == nil {
			logLimiter.Do(func() { a.Logger.Warn("cannot change the archive nodes of a live match", "error", err) })
		}
	}
}

// updateLiveMatches starts the moves that are due, and records those that have finished.
func (a *Auditor) updateLiveMatches(ctx context.Context) error {
	var matches []store.Match
	for _, live := range a.Store.ListLiveMatches() {
		matches = append(matches, live.Record)
	}
	current := a.newAudit("")
	slowVoters := current.selectSlowVoters(listRecords(matches), a.ListOrigins())
	isLeaving := func(node string) bool { return current.removed[node] || current.decommissioning[node] }
	matches = slices.DeleteFunc(matches, func(match store.Match) bool {
		isMoving := slowVoters[match.Key()] != "" || len(match.RetiringArchives) > 0 || slices.ContainsFunc(match.Archives, isLeaving)
		return match.Ending || !isMoving && !match.Ledgers.IsEmpty()
	})
	var writes errgroup.Group
	writes.SetLimit(writeConcurrency)
	records := listRecords(matches)
	for index, replicas := range a.Nodes.QueryReplicas(ctx, records, current.listDownNodes()) {
		match := matches[index]
		if len(match.Archives) == 0 {
			a.startMove(ctx, &writes, current, match, current.planFirstReplicaSet(match.Assignment))
			continue
		}
		copies := newMatchCopies(&records[index], replicas, current.removed)
		next, _ := current.planReplicaSet(copies, slowVoters[match.Key()]) // the next poll tries again
		a.startMove(ctx, &writes, current, match, next)
	}
	return writes.Wait()
}

// startMove stores next, if it is a later version, together with the ledger that names its nodes.
func (a *Auditor) startMove(ctx context.Context, writes *errgroup.Group, current *audit, match store.Match, next cluster.ReplicaSet) {
	if next.Version <= match.Version {
		return
	}
	previous := match.Archives
	if match.ReplicaSet = next; !slices.Equal(previous, next.Archives) {
		planLedger(&match, ledgerInput{processes: current.processes})
	}
	writes.Go(func() error {
		_, err := a.Store.PutMatch(ctx, match)
		if errors.Is(err, store.ErrConflict) {
			return nil // the next pass decides again
		} else if err == nil && !match.IsFinal() && !slices.Equal(previous, next.Archives) {
			a.Logger.Info("match has other archive nodes", "match", match.Match, "archives", next.Archives, "previous", previous)
		}
		return err
	})
}

func listRecords(matches []store.Match) []cluster.MatchRecord {
	records := make([]cluster.MatchRecord, len(matches))
	for index := range matches {
		records[index] = matches[index].MatchRecord
	}
	return records
}

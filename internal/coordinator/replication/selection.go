package replication

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/matchindex"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/coordinator/survey"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

const (
	// An audit reads at most maxDeferrableCount of the settled matches that have a complete copy and a pending one,
	// and as many of those that can move. It counts the others by the survey.
	maxDeferrableCount = 5000
	visitPageSize      = 5000
)

// surveyNodes compares the index with the live nodes that are not in excluded, and adds those that fail to failedNodes.
func (a *Auditor) surveyNodes(ctx context.Context, excluded, failedNodes map[string]bool) (*survey.Survey, error) {
	snapshot, err := a.Store.ReadIndex(ctx)
	if err != nil {
		return nil, err
	}
	var nodes []string
	for _, report := range a.ListArchives() {
		if report.Live && !excluded[report.ID] {
			nodes = append(nodes, report.ID)
		}
	}
	result := survey.New(snapshot)
	for attempt := 1; result.AddNodes(ctx, a.Nodes, nodes) != nil; attempt++ {
		if attempt == maxQueryAttempts || wait.Sleep(ctx, queryRetryDelay) != nil {
			break
		}
	}
	for _, node := range nodes {
		if result.Results[node] == nil {
			failedNodes[node] = true
		}
	}
	return result, nil
}

// entrySet holds entries of one snapshot.
type entrySet map[matchindex.Entry]bool

func (s entrySet) addEntry(entry matchindex.Entry) bool {
	s[entry] = true
	return true
}

func (s entrySet) listIDs() []string {
	ids := matchindex.ListIDs(slices.Collect(maps.Keys(s)))
	slices.Sort(ids)
	return ids
}

func selectUnsettled(snapshot *matchindex.Snapshot) entrySet {
	selected := entrySet{}
	snapshot.ListUnsettled(0, cluster.ShardCount)(selected.addEntry)
	return selected
}

// selectMatches returns the matches whose copies the audit reads, and counts all others in its status.
func (a *audit) selectMatches(nodes *survey.Survey) entrySet {
	selected, pending := selectUnsettled(nodes.Snapshot), entrySet(nodes.ListPendingSettled())
	deferrableCount := 0
	for entry := range pending {
		if nodes.CountCompleteCopies(entry) == 0 { // it may have lost frames
			selected[entry] = true
		} else if deferrableCount++; deferrableCount <= maxDeferrableCount {
			selected[entry] = true
		}
	}
	nodes.VisitSettled(0, func(set *matchindex.NodeSet) bool {
		return !slices.ContainsFunc(set.Holders, func(node string) bool { return !a.removed[node] })
	}, selected.addEntry)
	a.selectMoves(nodes, pending, selected)

	for set, count := range nodes.CountSettled() {
		a.countUnread(set, nodes.CountAnswers(set.Holders), count)
	}
	maps.Copy(pending, selected)
	for entry := range pending {
		if entry.Fingerprint != 0 {
			if a.countUnread(entry.Nodes, nodes.CountAnswers(entry.Nodes.Holders), -1); !selected[entry] {
				a.countUnread(entry.Nodes, nodes.CountCompleteCopies(entry), 1)
			}
		}
	}
	return selected
}

// selectMoves adds the settled matches whose next step may be due. Each audit begins at a random shard,
// so coordinators seldom choose the same matches, and those that cannot move do not keep out the others.
func (a *audit) selectMoves(nodes *survey.Survey, pending, selected entrySet) {
	firstShard, maxCount := rand.N(cluster.ShardCount), len(selected)+maxDeferrableCount
	isLeaving := func(node string) bool { return a.removed[node] || a.decommissioning[node] }
	for _, shards := range [][2]int{{firstShard, cluster.ShardCount}, {0, firstShard}} {
		nodes.ListMoving(shards[0], shards[1])(func(entry matchindex.Entry) bool {
			return len(selected) < maxCount && (pending[entry] || selected.addEntry(entry))
		})
	}
	maxCount = len(selected) + maxDeferrableCount
	nodes.VisitSettled(firstShard, func(set *matchindex.NodeSet) bool { return slices.ContainsFunc(set.Archives, isLeaving) },
		func(entry matchindex.Entry) bool { return len(selected) < maxCount && selected.addEntry(entry) })
}

// countUnread adds count settled matches, each with completeCount complete copies, to the status. count may be negative.
func (a *audit) countUnread(set *matchindex.NodeSet, completeCount, count int) {
	if completeCount < nodeapi.ReplicaCount {
		a.status.UnderReplicatedCount += count
	}
	for _, node := range set.Holders {
		if progress := a.status.Decommissions[node]; progress != nil {
			progress.MatchCount += count
		}
	}
}

// visitMatches calls visit with each match of ids that is selected, has archive nodes and is not deleted.
// It asks no node of failedNodes, and adds those that fail. The copies of the nodes in removed do not count.
func (a *Auditor) visitMatches(
	ctx context.Context, ids []string, removed, failedNodes map[string]bool,
	isSelected func(*store.Match) bool, visit func(store.Match, *matchCopies),
) error {
	for pageIDs := range slices.Chunk(ids, visitPageSize) {
		matches, err := a.Store.GetMatches(ctx, pageIDs...)
		matches = slices.DeleteFunc(matches, func(match store.Match) bool {
			return match.State == protocol.MatchDeleted || len(match.Archives) == 0 || !match.IsConfirmed() || !isSelected(&match)
		})
		records, page := listRecords(matches), make([]*matchCopies, len(matches))
		for index, replicas := range a.queryReplicas(ctx, records, failedNodes) {
			page[index] = newMatchCopies(&records[index], replicas, removed)
		}
		a.waitForCopies(ctx, page, failedNodes)
		for index, copies := range page {
			if !copies.union.Deleted {
				visit(matches[index], copies)
			}
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

func selectAll(*store.Match) bool { return true }

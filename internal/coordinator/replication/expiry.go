package replication

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/coordinator/matchindex"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/coordinator/survey"
)

const (
	// candidatePageSize is the step in which retention by size reads the oldest matches.
	candidatePageSize = 128
	// expiryRate is the most deletions per second of one coordinator, which is 30 times the peak's rate of ends.
	expiryRate = 100
)

// runRetention deletes the matches that exceed the limits in usages. It reads only the oldest of nodes.
func (a *Auditor) runRetention(ctx context.Context, usages retention, nodes *survey.Survey) error {
	uptime, err := a.Store.ReadUptime(ctx)
	if err != nil {
		return err
	}
	removed, failedNodes, now := a.listRemovedNodes(), map[string]bool{}, time.Now()
	isAdded := entrySet{}
	addCandidates := func(entries []matchindex.Entry) error {
		entries = slices.DeleteFunc(entries, func(entry matchindex.Entry) bool { return isAdded[entry] || !isAdded.addEntry(entry) })
		return a.visitMatches(ctx, matchindex.ListIDs(entries), removed, failedNodes, selectAll, func(match store.Match, copies *matchCopies) {
			usages.addMatch(copies, match.Revision, match.EndMark)
		})
	}
	byteCounts := usages.listByteCounts(nodes)
	if err := usages.addOldestBySize(nodes.Snapshot, byteCounts, addCandidates); err != nil {
		return err
	}
	hasExcessBytes := len(isAdded) > 0
	if err := addCandidates(usages.selectOldestByAge(nodes.Snapshot, now, uptime)); err != nil {
		return err
	}
	if hasExcessBytes {
		// A match that was deleted since the survey is no candidate, so a later one would be deleted for its bytes.
		if nodes, err = a.surveyNodes(ctx, removed, failedNodes); err != nil {
			return err
		}
	}
	for node, byteCount := range usages.listByteCounts(nodes) {
		usages[node].byteCount = min(byteCounts[node], byteCount)
	}
	return a.expireMatches(ctx, usages.listExpired(now, uptime))
}

// listByteCounts has 0 for a node that has not answered.
func (r retention) listByteCounts(nodes *survey.Survey) map[string]int64 {
	byteCounts := map[string]int64{}
	for node := range r {
		if byteCounts[node] = 0; nodes.Results[node] != nil {
			byteCounts[node] = nodes.Results[node].FrameBytes
		}
	}
	return byteCounts
}

// addOldestBySize passes the oldest matches of each node to addCandidates, until the others fit in its limit.
func (r retention) addOldestBySize(snapshot *matchindex.Snapshot, byteCounts map[string]int64, addCandidates func([]matchindex.Entry) error) error {
	listExceeding := func() (nodes []string) {
		for node, usage := range r {
			remaining := byteCounts[node]
			for _, match := range usage.oldest {
				remaining -= match.byteCount
			}
			if usage.limit.MaxBytes > 0 && remaining > usage.limit.MaxBytes && len(usage.oldest) < maxOldestMatches && len(r) >= nodeapi.Quorum {
				nodes = append(nodes, node)
			}
		}
		return nodes
	}
	var page []matchindex.Entry
	exceeding := listExceeding()
	for entry := range snapshot.ListOldest() {
		if len(exceeding) == 0 {
			return nil
		} else if slices.ContainsFunc(entry.Nodes.Archives, func(node string) bool { return slices.Contains(exceeding, node) }) {
			page = append(page, entry)
		}
		if len(page) == candidatePageSize {
			if err := addCandidates(page); err != nil {
				return err
			}
			page, exceeding = nil, listExceeding()
		}
	}
	return addCandidates(page)
}

// selectOldestByAge returns the oldest matches that exceed the MaxAge of two of their nodes.
func (r retention) selectOldestByAge(snapshot *matchindex.Snapshot, now time.Time, uptime time.Duration) (entries []matchindex.Entry) {
	maxAges := []time.Duration{math.MaxInt64, math.MaxInt64}
	for _, usage := range r {
		if usage.limit.MaxAge > 0 {
			maxAges = append(maxAges, usage.limit.MaxAge)
		}
	}
	slices.Sort(maxAges)
	for entry, age := range snapshot.ListOlderThan(maxAges[nodeapi.Quorum-1], now, uptime) {
		exceededCount := 0
		for _, node := range entry.Nodes.Archives {
			if usage := r[node]; usage != nil && usage.limit.MaxAge > 0 && age >= usage.limit.MaxAge {
				exceededCount++
			}
		}
		if exceededCount >= nodeapi.Quorum {
			if entries = append(entries, entry); len(entries) == maxOldestMatches {
				break
			}
		}
	}
	return entries
}

// expireMatches takes the matches in random order, so that coordinators seldom delete the same one at once.
func (a *Auditor) expireMatches(ctx context.Context, expired map[Expiry]string) error {
	var writes errgroup.Group
	writes.SetLimit(writeConcurrency)
	limiter := rate.NewLimiter(expiryRate, 1)
	for expiry, node := range expired {
		if limiter.Wait(ctx) != nil {
			break
		}
		writes.Go(func() error {
			err := a.ExpireMatch(ctx, expiry)
			if errors.Is(err, store.ErrConflict) {
				return nil // the next audit decides again
			} else if err == nil {
				a.Logger.Info("match deleted by retention", "match", expiry.Key, "archive", node)
			}
			return err
		})
	}
	return writes.Wait()
}

package objecttier

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/objectstore/bucket"
	"tuvalo.example/spectator/protocol"
)

const (
	// maxListedCount bounds the requests of one page, each of whose matches costs three. A list then continues on the next.
	maxListedCount  = 100
	listConcurrency = 32
	// maxListCount bounds the lists in progress, so that they leave connections for lookups.
	maxListCount = 4
)

// listEntry is a position in a list. match is nil for one that only an index of the object store names.
type listEntry struct {
	cursor string
	id     string
	match  *store.Match
}

// CompletePage adds the released matches to a result of store.Store.FindMatchPage, which must precede the call: a record
// leaves etcd only after the object store has it.
func (t *Tier) CompletePage(
	ctx context.Context, query cluster.ListQuery, matches []store.Match, next string,
) (_ []store.Match, _ string, err error) {
	if !slices.Contains(query.States, protocol.MatchEnded) {
		return matches, next, nil
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	if t.bucket.GetProbeError() != nil {
		return nil, "", errUnavailable
	} else if t.listSlots.Acquire(ctx, 1) != nil {
		return nil, "", protocol.Errorf(protocol.CodeOverloaded, "%d lists of the object store are already in progress", maxListCount)
	}
	defer t.listSlots.Release(1)
	entries, storedNext, err := t.listEntries(ctx, &query)
	if err != nil {
		return nil, "", t.redactError(err)
	}
	for index := range matches {
		entries = append(entries, listEntry{cursor: query.FormatCursor(&matches[index].MatchRecord), match: &matches[index]})
	}
	entries, next = cutPage(entries, chooseEarlier(next, storedNext), query.Limit)
	matches, err = t.resolveEntries(ctx, &query, entries)
	return matches, next, err
}

// chooseEarlier takes an empty cursor for the end of the list.
func chooseEarlier(first, second string) string {
	return min(cmp.Or(first, second), cmp.Or(second, first))
}

// listEntries returns all entries of the object store through next, or all that query selects if next is empty.
func (t *Tier) listEntries(ctx context.Context, query *cluster.ListQuery) (entries []listEntry, next string, err error) {
	directories, err := t.bucket.ListDirectories(ctx)
	after, before := query.GetCursorRange()
	limit := min(query.Limit, maxListedCount)
	for index := 0; index < len(directories) && err == nil; index++ {
		var directoryNext string
		if query.IsByEnd {
			var ends []bucket.End
			ends, directoryNext, err = t.bucket.ListEnds(ctx, directories[index], after, limit)
			for _, end := range ends {
				entries = append(entries, listEntry{cursor: end.Cursor, id: end.Key.Name()})
			}
		} else {
			var ids []string
			ids, directoryNext, err = t.bucket.ListIDs(ctx, directories[index], query.Prefix, query.After, limit)
			for _, id := range ids {
				entries = append(entries, listEntry{cursor: id, id: id})
			}
		}
		if before == "" || directoryNext < before {
			next = chooseEarlier(next, directoryNext)
		}
	}
	return slices.DeleteFunc(entries, func(entry listEntry) bool { return before != "" && entry.cursor >= before }), next, err
}

// cutPage keeps the entries of the first limit cursors through next, which is empty at the end of the list.
func cutPage(entries []listEntry, next string, limit int) ([]listEntry, string) {
	slices.SortStableFunc(entries, func(a, b listEntry) int { return cmp.Compare(a.cursor, b.cursor) })
	cursorCount := 0
	for index, entry := range entries {
		if next != "" && entry.cursor > next {
			return entries[:index], next
		} else if index == 0 || entry.cursor != entries[index-1].cursor {
			if cursorCount++; cursorCount > limit {
				return entries[:index], entries[index-1].cursor
			}
		}
	}
	return entries, next
}

// resolveEntries looks up each ID as a request for it would, because an index can name a match that is deleted. A match
// with an alias is listed at the position of its original ID.
func (t *Tier) resolveEntries(ctx context.Context, query *cluster.ListQuery, entries []listEntry) (page []store.Match, err error) {
	recordsByID := map[string]*[]bucket.Record{}
	lookups, lookupContext := errgroup.WithContext(ctx)
	lookups.SetLimit(listConcurrency)
	for _, entry := range entries {
		if entry.match == nil && recordsByID[entry.id] == nil {
			found := new([]bucket.Record)
			recordsByID[entry.id] = found
			lookups.Go(func() (err error) {
				*found, err = t.bucket.FindByID(lookupContext, entry.id)
				return err
			})
		}
	}
	if err := lookups.Wait(); err != nil {
		return nil, t.redactError(err)
	}
	var records []bucket.Record
	for _, found := range recordsByID {
		records = append(records, *found...)
	}
	stored, err := t.assignIDs(ctx, records)
	matchesByCursor, isListed := map[string][]store.Match{}, map[cluster.MatchKey]bool{}
	for _, match := range stored {
		original := match.MatchRecord
		original.Match = match.Key().Name()
		// etcd's page has its own records with an alias. One without may have returned to etcd since that page was read.
		if query.Selects(&match.MatchRecord) && (match.Revision == store.ReleasedRevision || !match.IsRenamed()) {
			cursor := query.FormatCursor(&original)
			matchesByCursor[cursor] = append(matchesByCursor[cursor], match)
		}
	}
	for _, entry := range entries {
		candidates := matchesByCursor[entry.cursor]
		if entry.match != nil {
			candidates = []store.Match{*entry.match}
		}
		for _, match := range candidates {
			if !isListed[match.Key()] {
				page, isListed[match.Key()] = append(page, match), true
			}
		}
	}
	return page, err
}

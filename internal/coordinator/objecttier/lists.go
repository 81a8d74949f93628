package objecttier

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"
	"time"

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
	// resolutionBudget is the part of lookupTimeout after which a page ends early instead of starting further lookups.
	resolutionBudget = time.Second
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
	stopAt := time.Now().Add(resolutionBudget)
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
	if entries, next, err = t.addUnindexedAliases(ctx, &query, entries, next); err != nil {
		return nil, "", t.redactError(err)
	}
	if entries, next, err = t.resolveEntries(ctx, &query, entries, next, stopAt); err != nil {
		return nil, "", err
	}
	entries, next = cutPage(entries, next, query.Limit) // one ID can have several matches, and an alias has its own position
	page, isListed := make([]store.Match, 0, len(entries)), map[cluster.MatchKey]bool{}
	for _, entry := range entries {
		if key := entry.match.Key(); !isListed[key] {
			page, isListed[key] = append(page, *entry.match), true
		}
	}
	return page, next, nil
}

// chooseEarlier takes an empty cursor for the end of the list.
func chooseEarlier(first, second string) string {
	return min(cmp.Or(first, second), cmp.Or(second, first))
}

// listEntries returns all entries of the object store through next, or all that query selects if next is empty.
func (t *Tier) listEntries(ctx context.Context, query *cluster.ListQuery) (entries []listEntry, next string, err error) {
	directories, err := t.bucket.ListDirectories(ctx)
	if err != nil {
		return nil, "", err
	}
	_, before := query.GetCursorRange()
	pages, err := bucket.MapDirectories(directories, func(directory string) (indexPage, error) { return t.listDirectory(ctx, query, directory) })
	for _, page := range pages {
		if entries = append(entries, page.entries...); before == "" || page.next < before {
			next = chooseEarlier(next, page.next)
		}
	}
	entries = slices.DeleteFunc(entries, func(entry listEntry) bool { return before != "" && entry.cursor >= before })
	entries, next = cutPage(entries, next, maxListedCount)
	return entries, next, err
}

// indexPage is the part of a list that one directory has.
type indexPage struct {
	entries []listEntry
	next    string
}

func (t *Tier) listDirectory(ctx context.Context, query *cluster.ListQuery, directory string) (page indexPage, err error) {
	after, _ := query.GetCursorRange()
	limit := min(query.Limit, maxListedCount)
	if query.IsByEnd {
		ends, next, err := t.bucket.ListEnds(ctx, directory, after, limit)
		for _, end := range ends {
			page.entries = append(page.entries, listEntry{cursor: end.Cursor, id: end.Key.Name()})
		}
		page.next = next
		return page, err
	}
	ids, next, err := t.bucket.ListIDs(ctx, directory, query.Prefix, query.After, limit)
	for _, id := range ids {
		page.entries = append(page.entries, listEntry{cursor: id, id: id})
	}
	aliases, aliasNext, aliasError := t.bucket.ListAliases(ctx, directory, query.Prefix, query.After, limit)
	for _, alias := range aliases {
		page.entries = append(page.entries, listEntry{cursor: alias.ID, id: alias.OriginalID})
	}
	page.next = chooseEarlier(next, aliasNext)
	return page, cmp.Or(err, aliasError)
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

// mayHaveAliasOnPage reports whether an alias that starts with stem can be on the page of query. next is the page's last
// cursor, or empty.
func mayHaveAliasOnPage(query *cluster.ListQuery, next, stem string) bool {
	after, before := query.GetCursorRange()
	aliasPrefix, end := stem+cluster.AliasSeparator, chooseEarlier(next, before)
	return !query.IsByEnd && after[:min(len(aliasPrefix), len(after))] <= aliasPrefix && (end == "" || aliasPrefix < end)
}

// listPassedIDs returns the IDs before the page of query whose aliases can be on it. An alias extends its original ID, so
// every cursor between the two starts with that ID.
func listPassedIDs(query *cluster.ListQuery, next string) (ids []string) {
	after, _ := query.GetCursorRange()
	for length := 1; length <= min(len(after), cluster.AliasStemLength); length++ {
		if mayHaveAliasOnPage(query, next, after[:length]) {
			ids = append(ids, after[:length])
		}
	}
	return ids
}

// addUnindexedAliases completes a result of cutPage with the aliases that the object store's index lacks. Such an alias shares
// its stem with its original ID, so that ID is on the page too unless one of the page's two bounds starts with the stem.
func (t *Tier) addUnindexedAliases(
	ctx context.Context, query *cluster.ListQuery, entries []listEntry, next string,
) ([]listEntry, string, error) {
	after, before := query.GetCursorRange()
	var scannedStem string
	for _, bound := range []*string{&after, &next} { // the first scan can lower next
		stem := (*bound)[:min(len(*bound), cluster.AliasStemLength)]
		if len(stem) < cluster.AliasStemLength || stem == scannedStem || !mayHaveAliasOnPage(query, next, stem) {
			continue
		}
		aliases, err := t.bucket.ScanAliases(ctx, stem)
		if err != nil {
			return nil, "", err
		}
		var added []listEntry
		for _, alias := range aliases {
			if alias.ID > after && (before == "" || alias.ID < before) {
				added = append(added, listEntry{cursor: alias.ID, id: alias.OriginalID})
			}
		}
		added, next = cutPage(added, next, maxListedCount)
		entries, next = cutPage(append(entries, added...), next, query.Limit)
		scannedStem = stem
	}
	return entries, next, nil
}

// resolveEntries returns an entry with a match for each one that query selects, and may repeat some or exceed next. It
// looks up each ID as a request for it would, because an index can name a match that is deleted or has an alias.
// entries must be sorted. After stopAt it may return a lower next.
func (t *Tier) resolveEntries(
	ctx context.Context, query *cluster.ListQuery, entries []listEntry, next string, stopAt time.Time,
) (resolved []listEntry, _ string, err error) {
	stored, err := t.findMatches(ctx, func(yield func(id string) bool) {
		for _, id := range listPassedIDs(query, next) {
			yield(id)
		}
		for index, entry := range entries {
			if index >= listConcurrency && time.Now().After(stopAt) && mayEndPage(query, entries[index-1].cursor, entry.cursor) {
				next = entries[index-1].cursor
				return
			}
			if entry.match == nil {
				yield(entry.id)
			} else {
				resolved = append(resolved, entry)
			}
		}
	})
	for index := range stored {
		listed := stored[index].MatchRecord
		if query.IsByEnd && stored[index].Revision == store.ReleasedRevision {
			listed.Match = listed.Key().Name() // the index by end time has this ID, which only orders equal times
		}
		// A record in etcd counts too, because it may have returned there since etcd's page was read.
		if query.Selects(&listed) {
			resolved = append(resolved, listEntry{cursor: query.FormatCursor(&listed), match: &stored[index]})
		}
	}
	return resolved, next, err
}

// mayEndPage excludes a cursor for which addUnindexedAliases would have needed a scan.
func mayEndPage(query *cluster.ListQuery, cursor, following string) bool {
	return cursor != following && (query.IsByEnd || len(cursor) < cluster.AliasStemLength)
}

// findMatches returns the result of assignIDs for all records of the original IDs in ids. It takes each ID when it can
// start the lookup of the previous one, and never stops ids.
func (t *Tier) findMatches(ctx context.Context, ids iter.Seq[string]) ([]store.Match, error) {
	var mutex sync.Mutex
	var records []bucket.Record
	isStarted := map[string]bool{}
	lookups, lookupContext := errgroup.WithContext(ctx)
	lookups.SetLimit(listConcurrency)
	for id := range ids {
		if isStarted[id] {
			continue
		}
		isStarted[id] = true
		lookups.Go(func() error {
			found, err := t.bucket.FindByID(lookupContext, id)
			mutex.Lock()
			defer mutex.Unlock()
			records = append(records, found...)
			return err
		})
	}
	if err := lookups.Wait(); err != nil {
		return nil, t.redactError(err)
	}
	return t.assignIDs(ctx, records)
}

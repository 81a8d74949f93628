package catalog

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/coordinator/store"
)

// insertionConcurrency transactions with store.MaxInsertionCount records each can precede a grant.
const insertionConcurrency = 4

// writeChanges writes the matches of one name in order. It returns the names that have a conflict, and the first other error.
func (b *importBatch) writeChanges(ctx context.Context, changesByName map[string][]store.Match) (conflicts map[string]bool, err error) {
	var mutex sync.Mutex
	conflicts = map[string]bool{}
	recordResult := func(match *store.Match, result error) {
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case result == nil:
			b.writtenCount.Add(1)
		case errors.Is(result, store.ErrConflict):
			conflicts[match.Key().Name()] = true
		case err == nil:
			err = result
		}
	}
	var sequences, insertions errgroup.Group
	sequences.SetLimit(writeConcurrency)
	insertions.SetLimit(insertionConcurrency)
	var missing []store.Match
	for _, matches := range changesByName {
		if len(matches) == 1 && matches[0].Revision == 0 {
			missing = append(missing, matches[0])
			continue
		}
		sequences.Go(func() (result error) {
			for index := 0; index < len(matches) && result == nil; index++ {
				if matches[index].Revision == 0 {
					result = b.Store.InsertMatch(ctx, matches[index])
				} else {
					result = b.Store.CorrectMatch(ctx, matches[index])
				}
				recordResult(&matches[index], result)
			}
			return nil
		})
	}
	for matches := range slices.Chunk(missing, store.MaxInsertionCount) {
		insertions.Go(func() error {
			for index, result := range b.Store.InsertMatches(ctx, matches) {
				recordResult(&matches[index], result)
			}
			return nil
		})
	}
	_, _ = sequences.Wait(), insertions.Wait() // recordResult has the errors
	return conflicts, err
}

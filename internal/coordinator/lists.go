package coordinator

import (
	"context"
	"slices"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// listStoredMatches answers a list that the cache cannot.
func (s *server) listStoredMatches(ctx context.Context, token auth.VerifiedToken, query cluster.ListQuery) (protocol.MatchList, error) {
	query.ShowsWithheldEnds = token.IsUndelayed
	matches, next, err := s.store.FindMatchPage(ctx, query)
	if err == nil && s.objects != nil {
		matches, next, err = s.objects.CompletePage(ctx, query, matches, next)
	} else if err == nil && slices.Contains(query.States, protocol.MatchEnded) {
		err = s.store.CheckNoneReleased(ctx)
	}
	list := protocol.MatchList{Matches: make([]protocol.MatchInfo, len(matches)), Next: next}
	for index, match := range matches {
		list.Matches[index] = s.describeView(&match.MatchRecord, token)
	}
	return list, err
}

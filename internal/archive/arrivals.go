package archive

import (
	"context"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

// arrivalRetryInterval separates two attempts of importArrivals.
const arrivalRetryInterval = 500 * time.Millisecond

// importArrivals fetches the times of delayed frames, which a restart loses, from the other nodes of their matches.
// It returns once each match has had an answer, or once the uptime exceeds every delay.
func (s *server) importArrivals(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, protocol.MaxDelay)
	defer cancel()
	page, err := s.catalog.ListCurrentMatches(ctx)
	for err != nil && wait.Sleep(ctx, arrivalRetryInterval) == nil {
		page, err = s.catalog.ListCurrentMatches(ctx)
	}
	for matches := page.Records; len(matches) > 0 && ctx.Err() == nil; _ = wait.Sleep(ctx, arrivalRetryInterval) {
		failedPeers := map[string]bool{s.id: true}
		matches = slices.DeleteFunc(matches, func(match cluster.MatchRecord) bool {
			return !match.IsWithholding() || s.importMatchArrivals(ctx, &match, failedPeers)
		})
	}
}

// importMatchArrivals asks the holders of match that are not in failedPeers, and reports whether one has answered.
func (s *server) importMatchArrivals(ctx context.Context, match *cluster.MatchRecord, failedPeers map[string]bool) (hasAnswer bool) {
	for _, peer := range match.ListHolders() {
		query := nodeapi.ArrivalsQuery{Match: match.Key(), ListsAll: true}
		for !failedPeers[peer] {
			response := <-nodeapi.CallNodes[[]nodeapi.Arrival](ctx, s.peers, []string{peer}, nodeapi.ArrivalsPath, query)
			s.store.AddArrivals(match.Key(), response.Body)
			if failedPeers[peer] = response.Err != nil; len(response.Body) < nodeapi.MaxArrivalCount {
				hasAnswer = hasAnswer || response.Err == nil
				break
			}
			query.After = response.Body[len(response.Body)-1].FrameID
		}
	}
	return hasAnswer
}

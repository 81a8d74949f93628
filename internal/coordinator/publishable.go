package coordinator

import (
	"cmp"
	"net/http"

	"tuvalo.example/spectator/internal/coordinator/catalog"
	"tuvalo.example/spectator/internal/coordinator/grant"
	"tuvalo.example/spectator/protocol"
)

// handleCheckPublishable returns the refusal that the state of a match or its encoder would now cause
// in handlePublish. It changes nothing.
func (s *server) handleCheckPublishable(request *http.Request, id string) (any, error) {
	lookup, err := s.lookUpStart(request.Context(), id)
	if err != nil || lookup.Revision == 0 || lookup.State == protocol.MatchScheduled {
		return nil, err
	} else if err := checkNotEnded(lookup); err != nil {
		return nil, err
	}
	return nil, grant.CheckEncoderAbsent(lookup.Assignment, s.gatherEvidence(request.Context(), lookup.MatchRecord))
}

// checkNotEnded returns nil if a match that has started can get another epoch.
func checkNotEnded(lookup catalog.Lookup) error {
	switch match := &lookup.Match; {
	case match.Ending || match.EndPending || match.EndRequested:
		return protocol.Errorf(protocol.CodeMatchEnded, "match %q is ending; publish under a new match ID", match.Match)
	case !isPublishable(match):
		return cmp.Or(lookup.Doubt, protocol.Errorf(protocol.CodeMatchEnded,
			"match %q is %s; publish under a new match ID", match.Match, match.State))
	}
	return nil
}

package coordinator

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"

	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

// precondition is the protocol.RevisionParameter of a request, or empty if any revision will do. A request
// that passes it ends in a compare-and-swap on that revision, so no other copy of the request can take effect.
type precondition string

func getPrecondition(request *http.Request) precondition {
	return precondition(request.URL.Query().Get(protocol.RevisionParameter))
}

// formatRevision includes the key, because an etcd that has lost data repeats its revisions.
func formatRevision(match *store.Match) string {
	digest := sha256.Sum256(fmt.Appendln(nil, match.Key(), match.Revision))
	return hex.EncodeToString(digest[:8])
}

func (p precondition) checkRevision(match *store.Match) error {
	if current := formatRevision(match); p != "" && string(p) != current {
		return &protocol.Error{
			Code: protocol.CodeStaleRevision, Revision: current,
			Message: fmt.Sprintf("%s is %.40q, but the match has revision %q", protocol.RevisionParameter, p, current),
		}
	}
	return nil
}

// commitRefusal returns err, or the error of a write that invalidates p first. Only CodeEncoderActive needs
// that write, because the reason for any other final refusal lasts until the record changes.
func (s *server) commitRefusal(ctx context.Context, match store.Match, p precondition, err error) error {
	if p != "" && isEncoderActive(err) {
		if _, err := s.store.PutMatch(ctx, match); err != nil {
			return err
		}
	}
	return err
}

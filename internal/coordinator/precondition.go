package coordinator

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"

	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/protocol"
)

// precondition is the protocol.RevisionParameter of a request, or empty if any revision will do. A request
// that passes it ends in a compare-and-swap on that revision, so no other copy of the request can take effect.
type precondition string

func getPrecondition(request *http.Request) precondition {
	return precondition(request.URL.Query().Get(protocol.RevisionParameter))
}

// getMandatoryPrecondition is getPrecondition for a request that can destroy a recording. A late copy of one without a
// revision cannot be distinguished from a new request, so it only gets the revision to use.
func getMandatoryPrecondition(request *http.Request) precondition {
	return cmp.Or(getPrecondition(request), protocol.UnknownRevision)
}

// checkClientConnected refuses a change that has waited in the socket, as during a pause of this process, until its client timed out.
func checkClientConnected(request *http.Request) error {
	if request.Method != http.MethodGet && node.HasClientDisconnected(request.Context()) {
		return protocol.Errorf(protocol.CodeUnavailable, "the client has closed its connection, so the request was not executed")
	}
	return nil
}

// formatRevision includes the key, because an etcd that has lost data repeats its revisions.
func formatRevision(match *store.Match) string {
	if match.IsStored() { // its record leaves etcd and returns unchanged
		return hashRevision(match.Key(), "stored", match.RecordVersion, match.Guard.Revision)
	}
	return hashRevision(match.Key(), match.Revision, match.Guard.Revision)
}

func hashRevision(fields ...any) string {
	digest := sha256.Sum256(fmt.Appendln(nil, fields...))
	return hex.EncodeToString(digest[:8])
}

func (p precondition) checkRevision(match *store.Match) error {
	return p.compareRevision("match", formatRevision(match))
}

// checkNodeRevision ignores the coordinators' own writes, which change the record of an archive node every few seconds.
func (p precondition) checkNodeRevision(stored *store.Node) error {
	return p.compareRevision("node", hashRevision(stored.CreateRevision, stored.ChangeID))
}

func (p precondition) compareRevision(resource, current string) error {
	if p == "" || string(p) == current {
		return nil
	}
	message := fmt.Sprintf("%s is %.40q, but the %s has revision %q", protocol.RevisionParameter, p, resource, current)
	if p == protocol.UnknownRevision {
		message = fmt.Sprintf("the %s is unchanged; repeat the request with %s=%s", resource, protocol.RevisionParameter, current)
	}
	return &protocol.Error{Code: protocol.CodeStaleRevision, Revision: current, Message: message}
}

// checkGuardedRevision is checkRevision for a request that commitRefusal may refuse. It sets match.Guard.
func (s *server) checkGuardedRevision(ctx context.Context, match *store.Match, p precondition, requestName string) (err error) {
	match.Guard, err = s.store.ReadRefusalGuard(ctx, match, requestName)
	return cmp.Or(err, p.checkRevision(match))
}

// commitRefusal returns err, or the error of a write that invalidates match.Guard first. Only CodeEncoderActive
// needs that write, because the reason for any other final refusal lasts until the record changes.
func (s *server) commitRefusal(ctx context.Context, match store.Match, err error) error {
	if isEncoderActive(err) {
		return cmp.Or(s.store.CommitRefusal(ctx, match), err)
	}
	return err
}

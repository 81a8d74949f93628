package membership

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/protocol"
)

// ErrOldRelease says that a node has release 8af61b8 or earlier. Such a node drops a match's key from
// grants and records, so frames would be saved under one key and replayed from another.
var ErrOldRelease = errors.New("release 8af61b8 and earlier ones cannot share a cluster with this one; " +
	"stop all nodes, and start them with the new release")

// IsOfOldRelease reports whether ErrOldRelease applies to the sender, whose release reported no clock.
func (h *Heartbeat) IsOfOldRelease() bool { return h.Live && h.Load.WallTime.IsZero() }

// OldCoordinatorFound receives an ErrOldRelease if such a coordinator is the first that answers.
// The agent ignores any later one, so that it cannot stop a running cluster.
func (a *Agent) OldCoordinatorFound() <-chan error { return a.oldCoordinatorErrors }

// checkRelease tests each process of a coordinator once. The replies of 8af61b8 and 3c65ee8 have the same
// fields, but only the former accepts a token_keys of the wrong type, because it does not know that field.
func (a *Agent) checkRelease(ctx context.Context, link *coordinatorLink, sent Heartbeat, reply *HeartbeatReply) error {
	if reply.RequiresURLToken || reply.Version.Generation == link.compatibleGeneration {
		return nil
	}
	probe := struct {
		Heartbeat
		TokenKeys bool `json:"token_keys"`
	}{Heartbeat: sent}
	err := httpapi.CallJSON(ctx, a.heartbeatClient, http.MethodPost, a.self.Cluster.AddToURL(link.url+HeartbeatPath), &probe, nil)
	if err == nil {
		err = fmt.Errorf("coordinator %s is too old: %w", link.url, ErrOldRelease)
		if !a.hasReply.Load() {
			select {
			case a.oldCoordinatorErrors <- err:
			default:
			}
		}
	} else if protocol.AsError(err).Code == protocol.CodeBadRequest {
		link.compatibleGeneration, err = reply.Version.Generation, nil
	}
	return err
}

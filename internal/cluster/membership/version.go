package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

const (
	// versionHeader carries cluster.Version in every response of an internal listener.
	versionHeader = "Tuvalo-Cluster-Version"
	// implicitVersion is that of a node that states none.
	implicitVersion = "1"
	// versionCheckTimeout bounds how long unreachable coordinators delay the start of a node.
	versionCheckTimeout = time.Second
)

var ownVersion = strconv.Itoa(cluster.Version)

// ErrVersionMismatch says that two nodes differ in cluster.Version.
var ErrVersionMismatch = errors.New("nodes of different cluster versions cannot share a cluster; " +
	"stop all nodes, install the same release on all, and start them again")

// CheckPeerVersion states this node's version in the header of w. It returns a retryable error if the sender
// of request has another version.
func CheckPeerVersion(w http.ResponseWriter, request *http.Request) error {
	w.Header().Set(versionHeader, ownVersion)
	if version := cmp.Or(request.URL.Query().Get(cluster.VersionParameter), implicitVersion); version != ownVersion {
		return protocol.Errorf(protocol.CodeUnavailable, "the request has cluster version %.20s, and its receiver has %s: %v",
			version, ownVersion, ErrVersionMismatch)
	}
	return nil
}

// versionCheckingTransport turns the refusal by a node of another version into an ErrVersionMismatch.
type versionCheckingTransport struct{ *http.Transport }

func (t versionCheckingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.Transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	isRefusal := response.StatusCode >= http.StatusBadRequest &&
		strings.HasPrefix(response.Header.Get("Content-Type"), "application/json")
	if version := cmp.Or(response.Header.Get(versionHeader), implicitVersion); isRefusal && version != ownVersion {
		_ = response.Body.Close()
		return nil, fmt.Errorf("the coordinator has cluster version %.20s, and this node has %s: %w",
			version, ownVersion, ErrVersionMismatch)
	}
	return response, nil
}

// CheckCoordinatorVersions waits for the results of the first heartbeats of Run, and returns an ErrVersionMismatch if
// this node must not start. It may be called once. A coordinator would share etcd with each of the others, so all must
// have its version. Any other node needs only one that has, so that a forgotten coordinator cannot stop a cluster.
func (a *Agent) CheckCoordinatorVersions(ctx context.Context) (mismatch error) {
	ctx, cancel := context.WithTimeout(ctx, versionCheckTimeout)
	defer cancel()
	for range a.links {
		select {
		case <-ctx.Done():
			return mismatch
		case err := <-a.firstResults:
			if err == nil && a.self.Role != cluster.RoleCoordinator {
				return nil
			} else if errors.Is(err, ErrVersionMismatch) {
				mismatch = err
			}
		}
	}
	return mismatch
}

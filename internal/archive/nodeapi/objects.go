package nodeapi

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/protocol"
)

const (
	// ObjectPath maps a cluster.MatchKey to the Replica of its object. Without a Summary.Record, the object store lacks the match.
	ObjectPath = "/v2/archive/object"
	// UploadPath maps an UploadRequest to a cluster.StoredObject, which is empty while the upload continues.
	UploadPath = "/v2/archive/upload"
	// DirectoryPath maps a directory to the ObjectStoreHealth.Directory of the node, which keeps the first that it gets.
	DirectoryPath = "/v2/archive/directory"

	// ObjectParameter makes a node answer on FramesPath, SamplesPath, KeyframePath, KeyframeListPath and BitratePath
	// from the object store. Without it, a node does so only for a match of which it has a tombstone.
	ObjectParameter = "object"

	// searchTimeout bounds the search for a match that may not have moved. It lets one reader time out, which is then asked last.
	searchTimeout = ResponseTimeout * 3 / 2
)

// UploadRequest asks a holder of Match to store its decided frames in Directory.
type UploadRequest struct {
	Match cluster.MatchRecord `json:"match"`
	// URL is the coordinator's --object-store, which must be the node's.
	URL       string `json:"url"`
	Directory string `json:"directory"`
}

// WithUnconfirmedRecords returns a client for records that no coordinator has just confirmed, so their matches may have
// moved to the object store. It shares the connections of c.
func (c *Client) WithUnconfirmedRecords() *Client {
	derived := *c
	derived.doubtsRecords = true
	return &derived
}

// OpenRecording is QueryRecording for a match in either tier. It also returns the client with which to read the replicas.
// Those of an object are the nodes that read it for the caller.
func (c *Client) OpenRecording(ctx context.Context, match *cluster.MatchRecord) (Recording, *Client, error) {
	var local Recording
	var silentNodes []string
	if !match.IsReleased() {
		local = c.QueryRecording(ctx, match)
		switch {
		case slices.ContainsFunc(local.Replicas, func(replica Replica) bool { return replica.Summary.Deleted && replica.HasObjectStore }):
		case local.Match.IsStored() && (local.IsDeleted || !local.isSufficient()):
		case c.doubtsRecords && local.mayHaveMoved():
			// The object store has only final decisions, and the tombstone of every confirmed deletion.
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, searchTimeout)
			defer cancel()
			silentNodes = ListAbsentHolders(&local.Match, local.Replicas)
		default:
			return local, c, nil
		}
	}
	reader := *c
	reader.readsObjects = true
	stored, err := reader.queryObject(ctx, match, silentNodes)
	switch {
	case err == nil:
		return stored, &reader, nil
	case match.IsReleased(), local.IsDeleted && !errors.Is(err, errNoObject):
		return Recording{}, nil, err
	}
	return local, c, nil // it was deleted without an object store, or the object store does not have its record yet
}

// mayHaveMoved reports whether the nodes that have not answered with a copy suffice for a release.
func (r *Recording) mayHaveMoved() bool {
	copyCount := 0
	for _, replica := range r.Replicas {
		if !replica.HasObjectStore {
			return false
		} else if !replica.Summary.IsEmpty() && slices.Contains(r.Match.Archives, replica.Node) {
			copyCount++
		}
	}
	return copyCount < min(Quorum, len(r.Match.Archives))
}

var errNoObject = errors.New("the object store lacks the match")

// queryObject returns errNoObject only if two nodes say so, because one may have the wrong bucket.
func (c *Client) queryObject(ctx context.Context, match *cluster.MatchRecord, silentNodes []string) (Recording, error) {
	nodes := c.chooseReaders(match.Key(), silentNodes)
	var failures []error
	absentCount := 0
	for index, node := range nodes {
		response := <-CallNodes[Replica](ctx, c, []string{node}, ObjectPath, match.Key())
		switch summary := &response.Body.Summary; {
		case response.Err != nil:
			if failures = append(failures, response.Err); ctx.Err() == nil {
				c.failureTimes.Store(node, readFailure{time: clock.Now()})
			}
		case summary.Deleted:
			return Recording{Match: *match, IsDeleted: true}, nil
		case summary.Record == nil:
			if absentCount++; absentCount == Quorum {
				return Recording{}, errNoObject
			}
		default:
			stored := Recording{Match: *summary.Record, Decision: summary.Record.Decision}
			stored.Match.Match = match.Match // it may have an alias
			for _, response.Body.Node = range slices.Concat(nodes[index:], nodes[:index]) {
				stored.Replicas = append(stored.Replicas, response.Body)
			}
			return stored, nil
		}
	}
	return Recording{}, protocol.Errorf(protocol.CodeUnavailable,
		"archive nodes %v have not read match %q from the object store (%v)", nodes, match.Match, errors.Join(failures...))
}

// chooseReaders returns the same nodes to all callers, so that few cache the index of a match. Failed nodes come last,
// and silentNodes are omitted.
func (c *Client) chooseReaders(key cluster.MatchKey, silentNodes []string) (ids []string) {
	type candidate struct {
		id                string
		isDown, hasFailed bool
		rank              uint64
	}
	var candidates []candidate
	for id, node := range c.getView().Nodes {
		if node.Role == cluster.RoleArchive && !slices.Contains(silentNodes, id) {
			_, hasFailed := c.findRecentFailure(id)
			candidates = append(candidates, candidate{id, !node.Live, hasFailed, xxhash.Sum64String(string(key) + "/" + id)})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cluster.CompareBools(a.isDown, b.isDown), cluster.CompareBools(a.hasFailed, b.hasFailed), cmp.Compare(a.rank, b.rank))
	})
	for _, chosen := range candidates[:min(len(candidates), ReplicaCount)] {
		ids = append(ids, chosen.id)
	}
	return ids
}

package cluster

import (
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"

	"tuvalo.example/spectator/protocol"
)

// IdentityParameter is the query parameter that names the cluster for which an internal request is meant.
const IdentityParameter = "cluster"

// Identity tells clusters without credentials apart, when a node of one takes a port that a node of
// another has used. It is a list of names with commas between them, and is empty with credentials.
type Identity string

// NewIdentity returns the identity of the nodes that have names, none of which contains a comma.
func NewIdentity(names ...string) Identity {
	return Identity(strings.Join(slices.Sorted(slices.Values(names)), ","))
}

// AddToURL returns the address of an internal request, which may have a query, with VersionParameter and IdentityParameter.
func (i Identity) AddToURL(address string) string {
	separator, query := "?", url.Values{VersionParameter: {strconv.Itoa(Version)}}
	if strings.Contains(address, "?") {
		separator = "&"
	}
	if i != "" {
		query.Set(IdentityParameter, string(i))
	}
	return address + separator + query.Encode()
}

// IdentitySet holds the identities that a node's cluster has had. A cluster gets another one when its
// --coordinators change. A nil set admits every peer. It is safe for concurrent use.
type IdentitySet struct {
	// OnAdd, if not nil, is called for each identity that JoinCluster adds. It must be set before any other use.
	OnAdd func(Identity)

	mutex  sync.Mutex
	known  []Identity // the node's own is the first
	joined Identity
	// installation is the HeartbeatReply.Installation that this process received last.
	installation string
}

// NewIdentitySet returns the set of own and of those former identities that share a name with it.
// The addresses of any other may belong to another cluster by now.
func NewIdentitySet(own Identity, former []Identity) *IdentitySet {
	set := &IdentitySet{known: []Identity{own}}
	for _, identity := range former {
		if identity != own && identity.countSharedNames(own) > 0 {
			set.known = append(set.known, identity)
		}
	}
	return set
}

func (i Identity) countSharedNames(other Identity) (count int) {
	for name := range strings.SplitSeq(string(i), ",") {
		if slices.Contains(strings.Split(string(other), ","), name) {
			count++
		}
	}
	return count
}

// ListIdentities returns the node's own identity first. Callers must not modify the result.
func (s *IdentitySet) ListIdentities() []Identity {
	if s == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.known
}

// JoinCluster adds the ListIdentities of a coordinator that has admitted this node.
func (s *IdentitySet) JoinCluster(identities []Identity) {
	if s == nil || len(identities) == 0 {
		return
	}
	s.mutex.Lock()
	previousCount := len(s.known)
	s.joined = identities[0]
	for _, identity := range identities {
		if !slices.Contains(s.known, identity) {
			s.known = append(s.known, identity)
		}
	}
	added := s.known[previousCount:]
	s.mutex.Unlock()
	if s.OnAdd != nil {
		for _, identity := range added {
			s.OnAdd(identity)
		}
	}
}

// GetJoinedCluster returns the coordinator's own identity in the last JoinCluster, or "".
func (s *IdentitySet) GetJoinedCluster() Identity {
	if s == nil {
		return ""
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.joined
}

// JoinInstallation records the random ID of the coordinators' data, unless it is empty.
func (s *IdentitySet) JoinInstallation(id string) {
	if s == nil || id == "" {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.installation = id
}

// GetInstallation returns the ID of the last JoinInstallation, or "".
func (s *IdentitySet) GetInstallation() string {
	if s == nil {
		return ""
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.installation
}

// CheckPeer returns a retryable error unless peer is in the set. An empty one passes,
// because stored node records and the grants of running matches can predate identities.
func (s *IdentitySet) CheckPeer(peer Identity) error {
	known := s.ListIdentities()
	if s == nil || peer == "" || slices.Contains(known, peer) {
		return nil
	}
	return protocol.Errorf(protocol.CodeUnavailable,
		"this address belongs to cluster %q, not %.200q; "+
			"start the nodes of a cluster with the same --coordinators and --cluster-id", known[0], peer)
}

// CheckMember is CheckPeer for a coordinator. It also admits a node that lists only some of the coordinators.
func (s *IdentitySet) CheckMember(peer Identity) error {
	nameCount := strings.Count(string(peer), ",") + 1
	if slices.ContainsFunc(s.ListIdentities(), func(known Identity) bool { return peer.countSharedNames(known) == nameCount }) {
		return nil
	}
	return s.CheckPeer(peer)
}

package cluster

import (
	"net/url"
	"slices"
	"strings"

	"tuvalo.example/spectator/protocol"
)

// IdentityParameter is the query parameter that names the cluster for which an internal request is meant.
const IdentityParameter = "cluster"

// Identity tells clusters without credentials apart, when a node of one takes a port that a node of
// another has used. It is a list of names with commas between them, and is empty with credentials.
type Identity string

// NewIdentity returns the identity of the nodes that have any of names, none of which contains a comma.
func NewIdentity(names ...string) Identity {
	return Identity(strings.Join(slices.Sorted(slices.Values(names)), ","))
}

// CheckPeer returns a retryable error unless peer shares a name with i. An empty one passes,
// because stored node records and the grants of running matches can predate identities.
func (i Identity) CheckPeer(peer Identity) error {
	if i == "" || peer == "" {
		return nil
	}
	names := strings.Split(string(i), ",")
	for name := range strings.SplitSeq(string(peer), ",") {
		if slices.Contains(names, name) {
			return nil
		}
	}
	return protocol.Errorf(protocol.CodeUnavailable,
		"this address belongs to cluster %q, not %.200q; "+
			"the nodes of a cluster need the same --coordinators and --cluster-id", i, peer)
}

// AddToURL returns address, which may have a query, with IdentityParameter.
func (i Identity) AddToURL(address string) string {
	separator := "?"
	if i == "" {
		return address
	} else if strings.Contains(address, "?") {
		separator = "&"
	}
	return address + separator + IdentityParameter + "=" + url.QueryEscape(string(i))
}

package record

import (
	"cmp"
	"maps"
)

// DiskClaim says that only Disk votes for its node. The claim with the highest Version counts.
type DiskClaim struct {
	Disk    string `json:"disk"`
	Version uint32 `json:"version"`
}

// DiskClaims has the claims of one match by node. It is immutable. A node whose disk is new stores its claim on
// its peers before it proves absence, so every quorum with an earlier process of that node reveals the claim.
type DiskClaims map[string]DiskClaim

// Merge returns the later claim of each node.
func (c DiskClaims) Merge(other DiskClaims) (merged DiskClaims, isChanged bool) {
	merged = c
	for node, offered := range other {
		if held := c[node]; cmp.Or(cmp.Compare(offered.Version, held.Version), cmp.Compare(offered.Disk, held.Disk)) > 0 {
			if !isChanged {
				merged, isChanged = DiskClaims{}, true
				maps.Copy(merged, c)
			}
			merged[node] = offered
		}
	}
	return merged, isChanged
}

// WithDisk returns claims in which disk votes for node.
func (c DiskClaims) WithDisk(node, disk string) DiskClaims {
	if c[node].Disk == disk {
		return c
	}
	merged, _ := c.Merge(DiskClaims{node: {disk, c[node].Version + 1}})
	return merged
}

// Excludes reports whether another disk than disk has claimed the votes of node.
func (c DiskClaims) Excludes(node, disk string) bool {
	claim, isClaimed := c[node]
	return isClaimed && claim.Disk != disk
}

package scenario

import (
	"fmt"
	"slices"

	"tuvalo.example/spectator/internal/cluster"
)

// HasSites reports whether the nodes with role are in sites.
func (c Cluster) HasSites(role cluster.Role) bool {
	return c.Sites > 0 && (c.SiteRoles == nil || slices.Contains(c.SiteRoles, role))
}

// GetSite returns the site of the node with index among those of role, or "" if it has none.
func (c Cluster) GetSite(role cluster.Role, index int) string {
	if !c.HasSites(role) {
		return ""
	}
	return fmt.Sprintf("site-%d", index%c.Sites)
}

// ListSiteRelays returns the relay indexes of each site, by site index.
func (c Cluster) ListSiteRelays() [][]int {
	relays := make([][]int, c.Sites)
	for site := range relays {
		for index := site; index < c.Relays; index += c.Sites {
			relays[site] = append(relays[site], index)
		}
	}
	return relays
}

func (v *validator) validateSites() {
	requireBetween(v, "cluster.sites", v.Cluster.Sites, 0, v.Cluster.Relays)
	v.require(v.Cluster.SiteRoles == nil || v.Cluster.HasSites(cluster.RoleRelay), "cluster.site_roles",
		"applies only with sites, and must include relay")
	for index, role := range v.Cluster.SiteRoles {
		requireOneOf(v, fmt.Sprintf("cluster.site_roles[%d]", index), role, Roles...)
	}
	for index, group := range v.Viewers {
		path := fmt.Sprintf("viewers[%d].zipf_slices", index)
		requireBetween(v, path, group.ZipfSlices, 0, maxMatchCount)
		v.require(group.ZipfSlices == 0 || v.Cluster.Sites > 0, path, "applies only with cluster.sites")
	}
}

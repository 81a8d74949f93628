package report

import (
	"fmt"
	"slices"
	"strings"

	"tuvalo.example/spectator/internal/testing/bench/checker"
)

// addSiteEntries finds the most relays of one site that received a match from outside it in one sample.
// edges are in the order of their first samples.
func (m *merger) addSiteEntries(edges []checker.TreeEdge) {
	sites, groups := map[string]string{}, map[string]*MatchGroup{}
	for _, node := range m.nodeList {
		sites[node.ID] = node.Site
	}
	for _, match := range m.scenario.ListMatches() {
		groups[match.ID] = m.MatchGroups[match.Group.Name]
	}
	type matchInSite struct{ match, site string }
	openEntries := map[matchInSite][]checker.TreeEdge{}
	for _, edge := range edges {
		key, group := matchInSite{edge.Match, sites[edge.Node]}, groups[edge.Match]
		if key.site == sites[edge.Parent] || group == nil {
			continue
		}
		hasEnded := func(entry checker.TreeEdge) bool { return entry.Until < edge.From }
		entries := append(slices.DeleteFunc(openEntries[key], hasEnded), edge)
		openEntries[key] = entries
		if group.SiteEntryCountPeak == nil || len(entries) > *group.SiteEntryCountPeak {
			group.SiteEntryCountPeak = new(len(entries))
			group.SiteEntryExample = checker.Example{
				AtSeconds: roundFigure(edge.From.Seconds()), Match: edge.Match, Detail: describeEdges(entries),
			}
		}
	}
}

func describeEdges(edges []checker.TreeEdge) string {
	var descriptions []string
	for _, edge := range edges {
		descriptions = append(descriptions, fmt.Sprintf("%s had parent %s from %.1fs to %.1fs",
			edge.Node, edge.Parent, edge.From.Seconds(), edge.Until.Seconds()))
	}
	return strings.Join(descriptions, "; ")
}

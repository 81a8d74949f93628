package joins

import (
	"slices"

	"tuvalo.example/spectator/protocol"
)

// MarkStale returns list with Stale set in the page and in each match, if isStale.
func MarkStale(list protocol.MatchList, isStale bool) protocol.MatchList {
	if isStale {
		list.Stale, list.Matches = true, slices.Clone(list.Matches)
		for index := range list.Matches {
			list.Matches[index].Stale = true
		}
	}
	return list
}

// IsMarkedStale reports whether body is a list, a description or a ticket with Stale.
func IsMarkedStale(body any) bool {
	switch body := body.(type) {
	case protocol.MatchList:
		return body.Stale
	case protocol.MatchInfo:
		return body.Stale
	case protocol.Ticket:
		return body.Stale
	}
	return false
}

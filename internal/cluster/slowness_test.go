package cluster

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
)

func TestFindSlowNodes(t *testing.T) {
	// Each origin lists the SlowLagMillis of its links to a, b and so on. A dash is an idle link.
	for name, test := range map[string]struct{ origins, expected string }{
		"no slow link":                      {"0 0 0, 0 0 0", "map[]"},
		"one origin":                        {"3 4 5, 0 0 0", "map[origin-0:5]"},
		"the only origin with matches":      {"3 4 5, - - -", "map[a:3 b:4 c:5 origin-0:5]"},
		"two of three archive nodes":        {"3 4 0, 5 2 0", "map[a:5 b:4]"},
		"one origin has noticed them first": {"3 4 0 0 0 0, 0 0 0 0 0 0", "map[a:3 b:4]"},
		"an origin and an archive node":     {"3 4 5 6, 0 0 0 9, 0 0 0 8", "map[d:9 origin-0:6]"},
	} {
		var origins []NodeStatus
		for index, lags := range strings.Split(test.origins, ",") {
			links := map[string]ArchiveLink{}
			for archive, text := range strings.Fields(lags) {
				if lag, err := strconv.ParseInt(text, 10, 64); err == nil {
					links[string(rune('a'+archive))] = ArchiveLink{SlowLagMillis: lag}
				}
			}
			origins = append(origins, NodeStatus{Node: Node{ID: fmt.Sprint("origin-", index)}, Load: Load{ArchiveLinks: links}})
		}
		if actual := fmt.Sprint(FindSlowNodes(origins)); actual != test.expected {
			t.Errorf("%s: the slow nodes are %s; expected %s", name, actual, test.expected)
		}
	}
}

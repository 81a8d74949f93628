package main

import (
	"fmt"
	"strings"

	"tuvalo.example/spectator/internal/cluster"
)

// formatCoordinatorNotes returns the lines about etcd, imports and token keys.
func formatCoordinatorNotes(status *cluster.Status) string {
	var lines strings.Builder
	if status.EtcdFull {
		lines.WriteString("etcd is FULL: no match can start. Delete matches, or raise --etcd-quota-mib.\n")
	}
	if len(status.ImportingFrom) > 0 {
		fmt.Fprintf(&lines, "Match records: not yet compared with %s\n", strings.Join(status.ImportingFrom, ", "))
	}
	for _, key := range status.TokenKeys {
		state := "on all live nodes"
		if len(key.MissingOn) > 0 {
			state = "missing on " + strings.Join(key.MissingOn, ", ")
		}
		fmt.Fprintf(&lines, "Token key %s: %s\n", key.ID, state)
	}
	return lines.String()
}

package main

import (
	"fmt"
	"strings"

	"tuvalo.example/spectator/internal/cluster"
)

// formatTokenKeys returns one line for each key.
func formatTokenKeys(keys []cluster.TokenKeyStatus) string {
	var lines strings.Builder
	for _, key := range keys {
		state := "on all live nodes"
		if len(key.MissingOn) > 0 {
			state = "missing on " + strings.Join(key.MissingOn, ", ")
		}
		fmt.Fprintf(&lines, "Token key %s: %s\n", key.ID, state)
	}
	return lines.String()
}

package main

import (
	"context"
	"os"
	"runtime/debug"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/internal/relay"
)

// relayGCPercent saves 5 KiB of RSS per viewer. A relay allocates little besides
// its rings, so it still collects only every few seconds. See journal/event-loops.md.
const relayGCPercent = 50

func init() { registerRole(cluster.RoleRelay, "Run a relay.", runRelay) }

func runRelay(ctx context.Context, runtime *node.Runtime, config relay.Config) error {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(relayGCPercent)
	}
	return relay.Run(ctx, runtime, config)
}

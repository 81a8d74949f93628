package main

import (
	"context"
	"os"
	"runtime/debug"

	"tuvalo.example/spectator/deploy"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/internal/relay"
)

// relayGCPercent is a relay's default for GOGC. Sending a frame allocates nothing, so a
// smaller heap costs little CPU. See journal/decisions/wan-capacity.md.
const relayGCPercent = 50

func init() { registerRole(cluster.RoleRelay, "Run a relay.", runRelay) }

func runRelay(ctx context.Context, nodeRuntime *node.Runtime, config relay.Config) error {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(relayGCPercent)
	}
	for _, setting := range deploy.FindMissingSettings(os.DirFS("/proc/sys")) {
		nodeRuntime.Logger.Warn("this host lacks a setting of deploy/sysctl.conf",
			"setting", setting.Name, "value", setting.ActualValue, "expected", setting.Value, "cost", setting.Reason)
	}
	return relay.Run(ctx, nodeRuntime, config)
}

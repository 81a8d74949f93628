package main

import (
	"context"
	"os"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node"
)

// registerRole adds the command that runs one node of role, with the flags of RoleConfig.
func registerRole[RoleConfig any](
	role cluster.Role, help string, run func(context.Context, *node.Runtime, RoleConfig) error,
) {
	registerCommand(groupCluster, string(role), help, &nodeCommand[RoleConfig]{role: role, runRole: run})
}

type nodeCommand[RoleConfig any] struct {
	NodeConfig node.Config    `embed:"" group:"Node flags:"`
	LogConfig  node.LogConfig `embed:"" group:"Node flags:"`
	RoleConfig RoleConfig     `embed:"" group:"Role flags:"`

	role    cluster.Role
	runRole func(context.Context, *node.Runtime, RoleConfig) error
}

func (c *nodeCommand[RoleConfig]) Run(ctx context.Context) error {
	runtime, err := node.New(c.role, c.NodeConfig, c.LogConfig.NewLogger(os.Stderr))
	if err != nil {
		return err
	}
	return runtime.Run(ctx, func(ctx context.Context) error { return c.runRole(ctx, runtime, c.RoleConfig) })
}

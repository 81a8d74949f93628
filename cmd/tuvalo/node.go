package main

import (
	"context"
	"os"
	"strings"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/netio/proxy"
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
	if err := proxy.ExcludeHosts(listDirectHosts(runtime)...); err != nil {
		runtime.Close()
		return err
	}
	return runtime.Run(ctx, func(ctx context.Context) error { return c.runRole(ctx, runtime, c.RoleConfig) })
}

// listDirectHosts returns the nodes that would otherwise be dialed through HTTPS_PROXY: etcd's peers, and all
// that an ingest node's Go client reaches. Webhooks and the object store keep using the proxy.
func listDirectHosts(runtime *node.Runtime) (hosts []string) {
	if runtime.Self.Role == cluster.RoleIngest {
		return []string{proxy.AllHosts}
	}
	for _, address := range runtime.Coordinators {
		_, host, _ := strings.Cut(address, "://")
		hosts = append(hosts, host)
	}
	return hosts
}

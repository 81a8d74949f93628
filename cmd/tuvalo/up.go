package main

import (
	"context"
	"net"
	"os"

	"tuvalo.example/spectator/internal/localcluster/demo"
	"tuvalo.example/spectator/internal/netio/proxy"
)

func init() {
	registerCommand(groupCluster, "up", "Run a whole cluster on this machine, with demo matches.", &upCommand{})
}

type upCommand struct {
	demo.Config
}

func (c *upCommand) Run(ctx context.Context) error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	if host, _, err := net.SplitHostPort(c.Listen); err == nil { // demo.Run reports an invalid address
		if err := proxy.ExcludeHosts(host); err != nil {
			return err
		}
	}
	return demo.Run(ctx, c.Config, binary, os.Stdout)
}

package main

import (
	"context"
	"os"

	"tuvalo.example/spectator/internal/localcluster/demo"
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
	return demo.Run(ctx, c.Config, binary, os.Stdout)
}

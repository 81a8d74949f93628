package main

import (
	"context"
	"fmt"

	"tuvalo.example/spectator/deploy"
)

func init() {
	registerCommand(groupOperate, "configure-host", "Apply deploy/sysctl.conf to this host until its next boot. Needs root.", &configureHostCommand{})
}

type configureHostCommand struct {
	IgnoreErrors bool `help:"Only warn about a setting that cannot be applied, because a relay also runs without it."`
}

func (c *configureHostCommand) Run(context.Context) error {
	applied, err := deploy.ApplyMissingSettings("/proc/sys")
	for _, setting := range applied {
		fmt.Printf("%s = %s (was %s)\n", setting.Name, setting.Value, setting.ActualValue)
	}
	if err != nil && c.IgnoreErrors {
		printWarning(err.Error())
		return nil
	}
	return err
}

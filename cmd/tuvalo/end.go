package main

import (
	"context"
	"fmt"
)

func init() {
	registerCommand(groupMatch, "end", "End a match and stop its encoder, or cancel a scheduled match.", &endCommand{})
}

type endCommand struct {
	clientFlags
	Match string `required:"" placeholder:"ID" help:"Match to end."`
}

func (c *endCommand) Run(ctx context.Context) error {
	clusterClient, err := c.newClient()
	if err != nil {
		return err
	}
	if err := clusterClient.EndMatch(ctx, c.Match); err != nil {
		return err
	}
	_, err = fmt.Printf("Ended %s.\n", c.Match)
	return err
}

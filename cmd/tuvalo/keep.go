package main

import (
	"context"
	"fmt"
)

func init() {
	registerCommand(groupMatch, "keep", "Exempt a match from retention.", &keepCommand{})
}

type keepCommand struct {
	clientFlags
	Match  string `required:"" placeholder:"ID" help:"Match ID."`
	Cancel bool   `help:"Let retention delete the match again."`
}

func (c *keepCommand) Run(ctx context.Context) error {
	adminClient, err := c.newClient()
	if err != nil {
		return err
	}
	if err := adminClient.SetKept(ctx, c.Match, !c.Cancel); err != nil {
		return err
	}
	result := "will not"
	if c.Cancel {
		result = "may"
	}
	_, err = fmt.Printf("Retention %s delete %s.\n", result, c.Match)
	return err
}

package main

import (
	"context"
	"fmt"
)

func init() {
	registerCommand(groupMatch, "delete", "Delete a finished match from the archive, permanently.", &deleteCommand{})
}

type deleteCommand struct {
	clientFlags
	Match string `required:"" placeholder:"ID" help:"Match ID."`
}

func (c *deleteCommand) Run(ctx context.Context) error {
	adminClient, err := c.newClient()
	if err != nil {
		return err
	}
	if err := adminClient.DeleteMatch(ctx, c.Match); err != nil {
		return err
	}
	_, err = fmt.Printf("Deleted %s.\n", c.Match)
	return err
}

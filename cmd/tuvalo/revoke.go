package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/protocol"
)

// defaultRevocationDuration outlasts every signed replay URL.
const defaultRevocationDuration = 24 * time.Hour

func init() {
	registerCommand(groupOperate, "revoke", "Remove a viewer from all matches and replays.", &revokeCommand{})
}

type revokeCommand struct {
	clientFlags
	Subject  string         `placeholder:"ID" help:"The sub claim of the viewer's tokens."`
	Until    *time.Time     `placeholder:"TIME" help:"RFC 3339 time until which the viewer is refused."`
	Duration *time.Duration `placeholder:"24h" help:"How long the viewer is refused, instead of --until."`
	Cancel   bool           `help:"Lift the revocation of --subject."`
	List     bool           `help:"Print the revocations that are in force."`
}

func (c *revokeCommand) Run(ctx context.Context) error {
	switch hasEnd := c.Until != nil || c.Duration != nil; {
	case c.List && (c.Subject != "" || c.Cancel || hasEnd):
		return errors.New("--list excludes --subject, --until, --duration and --cancel")
	case !c.List && c.Subject == "":
		return errors.New("--subject or --list is required")
	case c.Until != nil && c.Duration != nil || c.Cancel && hasEnd:
		return errors.New("--until, --duration and --cancel exclude each other")
	}
	adminClient, err := c.newClient()
	if err != nil {
		return err
	}
	defer adminClient.Close()
	if c.List {
		return printRevocations(ctx, adminClient)
	}
	if c.Cancel {
		if err = adminClient.LiftRevocation(ctx, c.Subject); err == nil {
			fmt.Printf("%q may watch again.\n", c.Subject)
		}
		return err
	}
	revocation := protocol.Revocation{Subject: c.Subject, Until: time.Now().Add(defaultRevocationDuration)}
	if c.Until != nil {
		revocation.Until = *c.Until
	} else if c.Duration != nil {
		revocation.Until = time.Now().Add(*c.Duration)
	}
	if err = adminClient.RevokeSubject(ctx, revocation); err == nil {
		printRevocation(revocation)
	}
	return err
}

func printRevocations(ctx context.Context, adminClient *client.Client) error {
	revocations, err := adminClient.ListRevocations(ctx)
	if err == nil && len(revocations) == 0 {
		fmt.Println("No subject is revoked.")
	}
	for _, revocation := range revocations {
		printRevocation(revocation)
	}
	return err
}

func printRevocation(revocation protocol.Revocation) {
	fmt.Printf("%q is revoked until %s.\n", revocation.Subject, revocation.Until.UTC().Format(time.RFC3339))
}

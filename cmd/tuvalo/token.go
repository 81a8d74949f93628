package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"tuvalo.example/spectator/internal/auth"
)

func init() {
	registerCommand(groupOperate, "token", "Print a signed token.", &tokenCommand{})
}

type tokenCommand struct {
	TokenKey string        `default:"tuvalo-credentials/token.key" help:"Private key from 'tuvalo credentials'."`
	Scope    []string      `required:"" help:"One or more of watch, replay, publish, metrics, admin and undelayed."`
	Match    string        `required:"" placeholder:"ID" help:"Match ID, or '*' for all matches and the cluster itself."`
	Subject  string        `placeholder:"ID" help:"The viewer's ID, by which 'tuvalo revoke' removes the viewer."`
	Site     string        `placeholder:"NAME" help:"Site whose relays the viewer should use."`
	TTL      time.Duration `default:"1h" help:"Time until the token expires."`
}

func (c *tokenCommand) Run(context.Context) error {
	if c.TTL < time.Second {
		return fmt.Errorf("--ttl %v must be at least 1s", c.TTL)
	}
	minter, err := auth.LoadMinterKey(c.TokenKey)
	if err != nil {
		return fmt.Errorf("--token-key: %w", err)
	}
	viewer := auth.Viewer{Subject: c.Subject, Site: c.Site}
	token, err := minter.MintForViewer(auth.Scope(strings.Join(c.Scope, " ")), c.Match, viewer, c.TTL)
	if err != nil {
		return err
	}
	_, err = fmt.Println(token)
	return err
}

package main

import (
	"context"
	"fmt"
	"os"
	"strings"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/auth"
)

// clientFlags is embedded by every command that talks to a cluster.
type clientFlags struct {
	Coordinator []string `default:"http://127.0.0.1:8080" help:"Public URLs of one or more coordinators."`
	Token       string   `xor:"token" placeholder:"JWT" help:"Token for a cluster with credentials. Prefer the variable: other users can read a command line."`
	TokenFile   string   `xor:"token" placeholder:"FILE" help:"File that holds the token. It is read again before the token expires."`
	CA          string   `placeholder:"FILE" help:"PEM certificate authority to trust instead of the system's."`
}

func (f *clientFlags) newClient() (*client.Client, error) {
	options := client.Options{Coordinators: f.Coordinator}
	if f.Token != "" || f.TokenFile != "" {
		options.Token = f.readToken
	}
	if f.CA != "" {
		var err error
		if options.TLS, err = auth.LoadClientTLS(f.CA); err != nil {
			return nil, fmt.Errorf("--ca: %w", err)
		}
	}
	return client.New(options)
}

func (f *clientFlags) readToken(context.Context, string) (string, error) {
	if f.TokenFile == "" {
		return strings.TrimSpace(f.Token), nil
	}
	content, err := os.ReadFile(f.TokenFile)
	if err != nil {
		return "", fmt.Errorf("--token-file: %w", err)
	}
	return strings.Trim(string(content), "\uFEFF \t\r\n"), nil
}

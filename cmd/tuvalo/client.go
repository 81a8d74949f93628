package main

import (
	"context"
	"fmt"
	"regexp"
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

func (f *clientFlags) newClient() (*client.Client, error) { return f.newSiteClient("") }

func (f *clientFlags) newSiteClient(site string) (*client.Client, error) {
	options := client.Options{Coordinators: f.Coordinator, Site: site}
	if f.Token != "" || f.TokenFile != "" {
		if _, err := f.readToken(context.Background(), ""); err != nil {
			return nil, err // the client would retry it
		}
		options.Token = f.readToken
	}
	if f.CA != "" {
		var err error
		options.TLS, err = auth.LoadClientTLS(f.CA)
		if err != nil {
			return nil, fmt.Errorf("--ca: %w", err)
		}
	}
	return client.New(options)
}

var tokenPattern = regexp.MustCompile(`^[\w-]+\.[\w-]+\.[\w-]*$`)

// readToken never quotes the file in an error, because it may hold another secret.
func (f *clientFlags) readToken(context.Context, string) (string, error) {
	if f.TokenFile == "" {
		return strings.TrimSpace(f.Token), nil
	}
	content, err := auth.ReadTextFile(f.TokenFile)
	token := strings.ReplaceAll(string(content), "\n", "") // a terminal or an editor wraps long lines
	switch {
	case err != nil:
		return "", fmt.Errorf("--token-file: %w", err)
	case token == "":
		return "", fmt.Errorf("--token-file %s is empty", f.TokenFile)
	case !tokenPattern.MatchString(token):
		return "", fmt.Errorf("--token-file %s is not one token: expected only the output of 'tuvalo token', "+
			"in UTF-8 or in UTF-16 with a byte order mark", f.TokenFile)
	}
	return token, nil
}

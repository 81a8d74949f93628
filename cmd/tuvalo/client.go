package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/alecthomas/kong"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/auth"
)

// clientFlags is embedded by every command that talks to a cluster.
type clientFlags struct {
	Coordinator []string `default:"http://127.0.0.1:8080" help:"Public URLs of one or more coordinators."`
	Token       string   `placeholder:"JWT" help:"Token for a cluster with credentials. Prefer the variable: other users can read a command line."`
	TokenFile   string   `placeholder:"FILE" help:"File that holds the token. It is read again before the token expires."`
	CA          string   `placeholder:"FILE" help:"PEM certificate authority to trust instead of the system's."`
}

// Validate is a kong hook, whose error is a usage error. It lets
// --token or --token-file override the variable of the other, which kong's xor does not.
func (f *clientFlags) Validate(invocation *kong.Context) error {
	isOnCommandLine := func(name string) bool {
		return slices.ContainsFunc(invocation.Path, func(path *kong.Path) bool { return path.Flag != nil && path.Flag.Name == name })
	}
	switch hasTokenFlag := isOnCommandLine("token"); {
	case f.Token == "" || f.TokenFile == "":
	case hasTokenFlag == isOnCommandLine("token-file"):
		return errors.New("--token and --token-file cannot be used together, and neither can their variables")
	case hasTokenFlag:
		f.TokenFile = ""
	default:
		f.Token = ""
	}
	return nil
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

// tokenByPipe maps the path of a pipe to the last token from it, because a read drains the pipe for all clients of the process.
var tokenByPipe sync.Map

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
		if previous, isDrained := tokenByPipe.Load(f.TokenFile); isDrained {
			return previous.(string), nil
		}
		return "", fmt.Errorf("--token-file %s is empty", f.TokenFile)
	case !tokenPattern.MatchString(token):
		return "", fmt.Errorf("--token-file %s is not one token: expected only the output of 'tuvalo token', "+
			"in UTF-8 or in UTF-16 with a byte order mark", f.TokenFile)
	}
	if info, err := os.Stat(f.TokenFile); err == nil && info.Mode()&os.ModeNamedPipe != 0 {
		tokenByPipe.Store(f.TokenFile, token)
	}
	return token, nil
}

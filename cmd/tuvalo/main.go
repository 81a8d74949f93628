// Command tuvalo runs the nodes of the spectator service and its command-line
// clients. docs/cli.md describes the commands.
package main

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"tuvalo.example/spectator/internal/auth"
)

// commandGroup is a heading in the help text.
type commandGroup string

const (
	groupCluster commandGroup = "Cluster commands:"
	groupMatch   commandGroup = "Match commands:"
	groupOperate commandGroup = "Operator commands:"
)

// command is a struct of kong flags. The context of Run is cancelled by the first
// SIGINT or SIGTERM.
type command interface {
	Run(ctx context.Context) error
}

type commandEntry struct {
	group      commandGroup
	name, help string
	flags      command
}

var commands []commandEntry

// registerCommand adds a subcommand. Each command's file calls it from init.
func registerCommand(group commandGroup, name, help string, flags command) {
	commands = append(commands, commandEntry{group: group, name: name, help: help, flags: flags})
}

type globalFlags struct {
	ExitOnStdinClose bool `hidden:"" help:"Exit when standard input closes. A parent process holds the pipe, so that no child outlives it."`
}

// AfterApply is a kong hook.
func (f *globalFlags) AfterApply() error {
	if f.ExitOnStdinClose {
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin) // any outcome means that the pipe is closed
			os.Exit(1)
		}()
	}
	return nil
}

func newParser(ctx context.Context) *kong.Kong {
	options := []kong.Option{
		kong.Name("tuvalo"),
		kong.Description("Live video spectator service. Start with: tuvalo up"),
		kong.DefaultEnvars("TUVALO"),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.BindFor(ctx),
	}
	options = append(options, listDecimalMappers()...)
	slices.SortStableFunc(commands, func(a, b commandEntry) int { return cmp.Compare(a.group, b.group) })
	for _, entry := range commands {
		options = append(options, kong.DynamicCommand(entry.name, entry.help, string(entry.group), entry.flags))
	}
	return kong.Must(&globalFlags{}, options...)
}

func main() {
	ctx, restoreSignals := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, restoreSignals) // a second signal terminates the process at once

	arguments := os.Args[1:]
	if len(arguments) == 0 {
		arguments = []string{"--help"}
	}
	parser := newParser(ctx)
	invocation, err := parser.Parse(arguments)
	parser.FatalIfErrorf(err)
	parser.FatalIfErrorf(addAuthorityHint(invocation.Run()))
}

// addAuthorityHint names --ca if err says that a server's certificate authority is not trusted.
// It compares text, because an error that has become a protocol.Error has lost its type.
func addAuthorityHint(err error) error {
	if err == nil || !strings.Contains(err.Error(), x509.UnknownAuthorityError{}.Error()) {
		return err
	}
	return fmt.Errorf("%w; set --ca or TUVALO_CA to the cluster's certificate authority, "+
		"such as %s from 'tuvalo credentials'", err, auth.CAFile)
}

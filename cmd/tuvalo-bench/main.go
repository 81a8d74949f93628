// Command tuvalo-bench runs scenarios against a cluster of real processes and
// checks the service's promises. scenarios/README.md describes it.
package main

import (
	"context"
	"io"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"tuvalo.example/spectator/internal/netio/proxy"
	"tuvalo.example/spectator/internal/testing/bench/history"
	"tuvalo.example/spectator/internal/testing/bench/runner"
)

type commandLine struct {
	Run      runCommand      `cmd:"" help:"Run a scenario on this machine and judge it."`
	Check    checkCommand    `cmd:"" help:"Validate scenario files without running them."`
	Shard    shardCommand    `cmd:"" help:"Run this host's part of a scenario that spans several hosts."`
	Merge    mergeCommand    `cmd:"" help:"Judge a run by the shard files of all its hosts."`
	Capacity capacityCommand `cmd:"" help:"Find the most viewers per relay core with which a scenario passes."`
	History  historyCommand  `cmd:"" help:"Fill a cluster with finished matches, and check that they do not slow it down."`
	Breadth  breadthCommand  `cmd:"" help:"Measure the coordinators under many live matches and simulated relays."`
	Playback playbackCommand `cmd:"" help:"Measure what Chromium's player shows on slow and jittery links."`
	Visit    visitCommand    `cmd:"" hidden:"" help:"Run one playback trial for a parent tuvalo-bench process."`
	Trial    trialCommand    `cmd:"" hidden:"" help:"Run one capacity trial for a parent tuvalo-bench process."`
	Worker   workerCommand   `cmd:"" hidden:"" help:"Run one job for a parent tuvalo-bench process."`
}

type workerCommand struct {
	Job              string `arg:""`
	ExitOnStdinClose bool   `help:"Stop when standard input closes, so that no worker outlives its parent."`
}

func (c *workerCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if c.ExitOnStdinClose {
		go func() {
			defer cancel()
			_, _ = io.Copy(io.Discard, os.Stdin)
		}()
	}
	return runner.RunJob(ctx, c.Job)
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	// A closed output must not end the process before it removes its files and packet filters.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	invocation := kong.Parse(&commandLine{},
		kong.Name("tuvalo-bench"),
		kong.Description("Check the spectator service's promises. Start with: tuvalo-bench run scenarios/smoke.yaml"),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.Vars{"base_port": strconv.Itoa(runner.DefaultBasePort), "history_phases": strings.Join(history.ListPhases(), ",")},
		kong.BindFor(ctx),
	)
	invocation.FatalIfErrorf(proxy.ExcludeHosts(proxy.AllHosts)) // the load must not pass through a proxy
	invocation.FatalIfErrorf(invocation.Run())
}

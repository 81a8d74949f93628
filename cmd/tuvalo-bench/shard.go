package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/bench/report"
	"tuvalo.example/spectator/internal/testing/bench/runner"
)

type shardCommand struct {
	runFlags
	Hosts       map[string]string `required:"" placeholder:"ROLE=HOST,..." help:"The hosts of a role. Repeat it for coordinator, origin, relay, archive, encoder and viewer."`
	Host        string            `required:"" help:"This host's name in the --hosts lists."`
	StartAt     int64             `required:"" placeholder:"SECONDS" help:"Run time 0 as a Unix time, by the clock of the first coordinator's host."`
	Credentials string            `type:"existingdir" placeholder:"DIR" help:"A copy of the directory that 'tuvalo credentials' wrote."`
	BasePort    int               `default:"${base_port}" help:"First of the 1,536 ports that the run uses; a multiple of 512."`
	Output      string            `required:"" placeholder:"FILE" help:"Write this host's shard file here, for 'tuvalo-bench merge'."`
}

func (c *shardCommand) Run(ctx context.Context) error {
	source, err := c.loadScenario()
	if err != nil {
		return err
	}
	layout := &runner.Layout{
		Hosts: map[cluster.Role][]string{}, Host: c.Host, StartAt: time.Unix(c.StartAt, 0),
		BasePort: c.BasePort, CredentialsDirectory: c.Credentials,
	}
	for role, hosts := range c.Hosts {
		layout.Hosts[cluster.Role(role)] = strings.Split(hosts, ",")
	}
	if err := truncateOutput(c.Output); err != nil {
		return err
	}
	shard, err := runner.RunShard(ctx, source, layout, c.buildOptions())
	if err != nil {
		return err
	}
	return report.WriteGobFile(c.Output, shard)
}

type mergeCommand struct {
	Shards []string `arg:"" help:"Shard files."`
	reportFlags
}

// Run skips an unreadable shard, so that the other hosts' results can still be
// examined. The report is then invalid and names the missing host.
func (c *mergeCommand) Run() error {
	var shards []*report.Shard
	for _, path := range c.Shards {
		if shard, err := report.ReadGobFile[report.Shard](path); err != nil {
			fmt.Fprintln(os.Stderr, "skipping a shard:", err)
		} else {
			shards = append(shards, shard)
		}
	}
	result, err := report.Merge(shards)
	if err != nil {
		return err
	}
	return c.publishReport(result)
}

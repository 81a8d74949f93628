package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"tuvalo.example/spectator/internal/testing/bench/report"
	"tuvalo.example/spectator/internal/testing/bench/runner"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

// runFlags are common to run and shard.
type runFlags struct {
	Scenario       string `arg:"" help:"Scenario file."`
	Seed           *int64 `placeholder:"N" help:"Replace the scenario's seed."`
	Binary         string `placeholder:"PATH" help:"The tuvalo program. Default: the one beside this program."`
	LogDirectory   string `name:"log-dir" placeholder:"DIR" help:"Keep the log of every node and worker in this directory."`
	DataDirectory  string `name:"data-dir" placeholder:"DIR" help:"Create the run's temporary directory, which holds the archive, here. Default: the system's."`
	NoPinning      bool   `name:"no-pin" help:"Do not pin relays to cores. Use it when other work shares the machine."`
	NoHostSettings bool   `help:"In a scenario with kernel_link, do not give the nodes the settings of deploy/."`
}

func (f *runFlags) loadScenario() (*scenario.Scenario, error) {
	source, err := scenario.Load(f.Scenario)
	if err != nil {
		return nil, err
	}
	if err := report.CheckPaths(source); err != nil {
		return nil, fmt.Errorf("%s: %w", f.Scenario, err)
	}
	if f.Seed != nil {
		source.Seed = *f.Seed
	}
	return source, nil
}

func (f *runFlags) buildOptions() runner.Options {
	return runner.Options{
		Binary: f.Binary, LogDirectory: f.LogDirectory, DataDirectory: f.DataDirectory,
		NoPinning: f.NoPinning, NoHostSettings: f.NoHostSettings, Progress: os.Stderr,
	}
}

type reportFlags struct {
	Report string `placeholder:"FILE" help:"Write the JSON report to this file, whatever the outcome."`
}

func (f *reportFlags) writeReport(result *report.Report) error {
	if f.Report == "" {
		return nil
	}
	return result.WriteFile(f.Report)
}

// publishReport prints and writes result, and returns an error unless it passed.
func (f *reportFlags) publishReport(result *report.Report) error {
	result.PrintSummary(os.Stdout)
	if err := f.writeReport(result); err != nil || result.Passed {
		return err
	}
	return errors.New("the run did not pass")
}

// truncateOutput fails before a run if its result could not be written, and keeps
// an earlier result from being taken for this run's. An empty path is no output.
func truncateOutput(path string) error {
	if path == "" {
		return nil
	}
	return os.WriteFile(path, nil, 0o644)
}

type runCommand struct {
	runFlags
	reportFlags
}

func (c *runCommand) Run(ctx context.Context) error {
	source, err := c.loadScenario()
	if err != nil {
		return err
	}
	if err := truncateOutput(c.Report); err != nil {
		return err
	}
	result, err := runner.Run(ctx, source, c.buildOptions())
	if err != nil {
		return errors.Join(err, c.writeReport(report.NewAborted(source, err)))
	}
	return c.publishReport(result)
}

type checkCommand struct {
	Scenarios []string `arg:"" help:"Scenario files."`
}

func (c *checkCommand) Run() error {
	var errs []error
	for _, path := range c.Scenarios {
		source, err := (&runFlags{Scenario: path}).loadScenario()
		errs = append(errs, err)
		if err == nil {
			fmt.Printf("%s: %v, %d relays, %d matches, %d viewers, %d faults, %d expectations\n",
				source.Name, source.Duration, source.Cluster.Relays,
				len(source.ListMatches()), source.CountViewers(), len(source.Faults), len(source.Expect))
		}
	}
	return errors.Join(errs...)
}

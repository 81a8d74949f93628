package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"

	"tuvalo.example/spectator/internal/testing/bench/capacity"
	"tuvalo.example/spectator/internal/testing/bench/runner"
)

type capacityCommand struct {
	Scenario string           `placeholder:"NAME|FILE" help:"What to scale: main_job, lossy_audience, fast_viewers, joins or a scenario file. Default: main_job, or fast_viewers with --peer."`
	Binary   string           `placeholder:"PATH" help:"The tuvalo program. Default: the one beside this program."`
	Baseline string           `type:"existingfile" placeholder:"PATH" help:"Also measure this tuvalo program, alternately. Its late frames fail no trial."`
	Peer     *capacity.System `enum:"nchan" placeholder:"nchan" help:"Also measure nginx with Nchan, alternately."`

	IgnoreLateFrames      bool             `help:"Let no late frame of --binary fail a trial either. Earlier releases send a few at any load."`
	Network               capacity.Network `enum:"wan,loopback,loopback-mtu1500" default:"wan" help:"Network to the viewers: wan, with real round trips; loopback; or loopback-mtu1500, with bbr for every server. Only loopback needs no root."`
	NoHostSettings        bool             `help:"Give no server the settings of deploy/. With --network loopback the host's own settings always apply."`
	PeerCongestionControl string           `default:"reno" help:"TCP congestion control of the peer with --network wan and host settings. It holds more viewers with reno than with bbr."`

	Runs        int                         `default:"3" help:"Number of searches per system."`
	Guess       map[capacity.System]float64 `placeholder:"SYSTEM=N" help:"The expected viewers per core of tuvalo, baseline or nchan. A good guess saves trials."`
	Viewers     int                         `placeholder:"N" help:"Run one trial with this many viewers in place of each search, and fail unless all pass."`
	Phases      bool                        `help:"Print where each trial's time went."`
	ServerCores []int                       `placeholder:"CORE" help:"Cores of the relays or the peer. Default: as many as the scenario has, with few device interrupts."`
	OtherCores  []int                       `placeholder:"CORE" help:"Cores of everything else. Default: the rest."`
	reportFlags
}

func (c *capacityCommand) buildOptions() capacity.Options {
	options := capacity.Options{
		Runner: runner.Options{
			Binary: c.Binary, RelayCores: c.ServerCores, OtherCores: c.OtherCores,
			NoHostSettings: c.NoHostSettings, Progress: os.Stderr,
		},
		Scenario: cmp.Or(c.Scenario, capacity.MainJob), Network: c.Network, Systems: []capacity.System{capacity.Tuvalo},
		RunCount: c.Runs, Guesses: c.Guess, ViewerCount: c.Viewers, BaselineBinary: c.Baseline, PrintsPhases: c.Phases,
		IgnoresLateFrames: c.IgnoreLateFrames, PeerCongestionControl: c.PeerCongestionControl,
	}
	if c.Baseline != "" {
		options.Systems = append(options.Systems, capacity.Baseline)
	}
	if c.Peer != nil {
		options.Scenario, options.Systems = cmp.Or(c.Scenario, capacity.FastViewers), append(options.Systems, *c.Peer)
	}
	return options
}

func (c *capacityCommand) Run(ctx context.Context) error {
	if err := truncateOutput(c.Report); err != nil {
		return err
	}
	result, err := capacity.Run(ctx, c.buildOptions())
	if result == nil {
		return err
	}
	result.PrintSummary(os.Stdout)
	if c.Viewers > 0 && slices.ContainsFunc(result.Trials, func(trial capacity.Trial) bool { return !trial.Passed }) {
		err = errors.Join(err, errors.New("a trial did not pass"))
	}
	return errors.Join(err, c.writeJSON(result))
}

type trialCommand struct {
	Job string `arg:""`
}

func (c *trialCommand) Run(ctx context.Context) error { return capacity.RunTrialJob(ctx, c.Job) }

func (f *reportFlags) writeJSON(value any) error {
	if f.Report == "" {
		return nil
	}
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(f.Report, append(data, '\n'), 0o644)
}

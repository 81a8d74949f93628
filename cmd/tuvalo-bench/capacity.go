package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"

	"tuvalo.example/spectator/internal/testing/bench/capacity"
	"tuvalo.example/spectator/internal/testing/bench/runner"
)

type capacityCommand struct {
	Peer                  *capacity.System `enum:"nchan" placeholder:"nchan" help:"Also measure nginx with Nchan, alternately."`
	Network               capacity.Network `enum:"loopback,loopback-mtu1500,wan" default:"loopback" help:"Network to the viewers: loopback; loopback-mtu1500, with bbr for both servers; or wan, with real round trips. The last two need root."`
	NoHostSettings        bool             `help:"Give neither server the settings of deploy/sysctl.conf. With --network loopback the host's own settings always apply."`
	NoStandby             bool             `help:"Leave out the standby connection that each viewer otherwise opens to the measured relay."`
	PeerCongestionControl string           `default:"reno" help:"TCP congestion control of the peer with --network wan and host settings. It holds more viewers with reno than with bbr."`
	Runs                  int              `default:"3" help:"Number of searches per system."`
	Viewers               int              `placeholder:"N" help:"Run one trial with this many viewers in place of each search, and fail unless all pass."`
	Mixed                 bool             `help:"Give a third of the viewers phone links, and all a mean session of 60 s."`
	ServerCores           []int            `placeholder:"CORE" help:"Cores of the relay or peer. Default: the last two with few device interrupts."`
	OtherCores            []int            `placeholder:"CORE" help:"Cores of everything else. Default: the rest."`
	Binary                string           `placeholder:"PATH" help:"The tuvalo program. Default: the one beside this program."`
	reportFlags
}

func (c *capacityCommand) Run(ctx context.Context) error {
	if err := truncateOutput(c.Report); err != nil {
		return err
	}
	options := capacity.Options{
		Runner:  runner.Options{Binary: c.Binary, RelayCores: c.ServerCores, OtherCores: c.OtherCores, NoHostSettings: c.NoHostSettings, Progress: os.Stderr},
		Network: c.Network, Systems: []capacity.System{capacity.Tuvalo}, RunCount: c.Runs, ViewerCount: c.Viewers, Mixed: c.Mixed, NoStandby: c.NoStandby,
		PeerCongestionControl: c.PeerCongestionControl,
	}
	if c.Peer != nil {
		options.Systems = append(options.Systems, *c.Peer)
	}
	result, err := capacity.Run(ctx, options)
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

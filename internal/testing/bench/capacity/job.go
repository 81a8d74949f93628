package capacity

import (
	"context"
	"io"
	"maps"

	"tuvalo.example/spectator/internal/testing/bench/network"
	"tuvalo.example/spectator/internal/testing/bench/report"
	"tuvalo.example/spectator/internal/testing/bench/runner"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

// Network is what lies between the server and the viewers.
type Network string

// The networks.
const (
	// Loopback is the host's loopback device, with simulated links.
	Loopback Network = "loopback"
	// LoopbackMTU1500 is a private loopback device at MTU 1500, with simulated links and bbr for both servers.
	LoopbackMTU1500 Network = "loopback-mtu1500"
	// WAN keeps the scenario's kernel links.
	WAN Network = "wan"
)

// TrialCommand is the subcommand of tuvalo-bench that calls RunTrialJob.
const TrialCommand = "trial"

// trialJob is one trial of one server.
type trialJob struct {
	System                System
	Network               Network
	ScenarioSource        []byte
	PeerCongestionControl string
	Options               runner.Options
}

func (b *benchmark) newJob(system System, source *scenario.Scenario) *trialJob {
	job := &trialJob{
		System: system, Network: b.Network, ScenarioSource: source.Source,
		PeerCongestionControl: b.PeerCongestionControl, Options: b.Runner,
	}
	job.Options.Progress = nil
	if system == Baseline {
		job.Options.Binary = b.BaselineBinary
	}
	return job
}

// run executes the job, in a process with its own network namespace unless the network is Loopback.
func (j *trialJob) run(ctx context.Context, progress io.Writer) (*report.Report, error) {
	runShard := j.runShard
	if j.Network != Loopback {
		runShard = func(ctx context.Context) (*report.Shard, error) {
			options := j.Options
			options.Progress = progress
			return runner.RunIsolated[report.Shard](ctx, options, TrialCommand, j)
		}
	}
	shard, err := runShard(ctx)
	if err != nil {
		return nil, err
	}
	return report.Merge([]*report.Shard{shard})
}

// RunTrialJob executes the job file that a parent process wrote at path.
func RunTrialJob(ctx context.Context, path string) error {
	job, err := report.ReadGobFile[trialJob](path)
	if err != nil {
		return err
	}
	shard, err := job.runShard(ctx)
	if err != nil {
		return err
	}
	return report.WriteGobFile(runner.GetOutputPath(path), shard)
}

// runShard needs an empty network namespace, unless the network is Loopback.
func (j *trialJob) runShard(ctx context.Context) (shard *report.Shard, err error) {
	source, err := scenario.Parse(j.ScenarioSource)
	if err != nil {
		return nil, err
	}
	namespace, err := j.prepareNetwork()
	if err != nil {
		return nil, err
	}
	if j.System == Nchan {
		shard, err = runNchan(ctx, source, j.Options, namespace)
	} else {
		shard, err = runner.RunShard(ctx, source, nil, j.Options)
	}
	if err == nil && shard.Host.Settings == nil {
		shard.Host.Settings = namespace.HostSettings
	}
	return shard, err
}

// getSettings returns the host settings with a default congestion control algorithm.
func (j *trialJob) getSettings(algorithm string) map[string]string {
	settings := map[string]string{}
	maps.Copy(settings, j.Options.GetHostSettings())
	settings["net.ipv4.tcp_congestion_control"] = algorithm
	return settings
}

// prepareNetwork returns the namespace for Nchan. On the WAN, package runner creates Tuvalo's.
func (j *trialJob) prepareNetwork() (*network.Namespace, error) {
	const ethernetMTU = 1500
	switch {
	case j.Network == LoopbackMTU1500:
		j.Options.RelayEnvironment = append(j.Options.RelayEnvironment, "TUVALO_CONGESTION_CONTROL=bbr")
		return network.EnableLoopback(ethernetMTU, network.Config{HostSettings: j.getSettings("bbr")})
	case j.Network == WAN && j.System == Nchan:
		var settings map[string]string
		if !j.Options.NoHostSettings {
			settings = j.getSettings(j.PeerCongestionControl)
		}
		namespaces, err := network.CreateNamespaces([]network.Config{
			{HostSettings: settings, ReceiveCores: j.Options.RelayCores, PollInterval: j.Options.GetPollInterval()},
		})
		if err != nil {
			return nil, err
		}
		return namespaces[0], nil
	}
	return network.GetProcessNamespace(network.Localhost), nil
}

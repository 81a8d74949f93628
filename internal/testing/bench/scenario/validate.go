package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/protocol"
)

// The count limits are well above ten times the product's target, so they
// reject only typing errors. The bitrate limits are the synthetic encoder's.
const (
	maxDuration     = 24 * time.Hour
	maxNodeCount    = 5_000
	maxCoreCount    = 1_024
	maxMatchCount   = 100_000
	maxViewerCount  = 10_000_000
	minBitrateKbps  = 150
	maxBitrateKbps  = 8_000
	maxRateKbps     = 100_000_000
	maxDelayMs      = 60_000
	maxBurstKB      = 1_000_000
	maxErrorCount   = 20
	minGOPDuration  = 100 * time.Millisecond
	archiveReplicas = 3
)

// validator collects the errors of one scenario.
type validator struct {
	*Scenario
	errs []error
}

func (v *validator) require(holds bool, path, format string, arguments ...any) {
	if !holds && len(v.errs) < maxErrorCount {
		v.errs = append(v.errs, v.NewError(path, format, arguments...))
	}
}

func requireBetween[T cmp.Ordered](v *validator, path string, value, low, high T) {
	v.require(low <= value && value <= high, path, "must be between %v and %v, found %v", low, high, value)
}

func requireOneOf[T ~string](v *validator, path string, value T, allowed ...T) {
	v.require(slices.Contains(allowed, value), path, "must be one of %v, found %q", allowed, value)
}

func (v *validator) requireRange(path string, value Range, high float64) {
	v.require(0 <= value.Low && value.Low <= value.High && value.High <= high, path,
		"must satisfy 0 <= low <= high <= %.0f, found [%v, %v]", high, value.Low, value.High)
}

// requireInRun checks an instant and the random offset that is added to it.
func (v *validator) requireInRun(path string, at, spread time.Duration) {
	v.require(0 <= at && at < v.Duration, path, "must be at least 0s and below the run's duration %v, found %v", v.Duration, at)
	v.require(spread == 0 || 0 < spread && spread <= v.Duration-at, path,
		"%v plus the spread %v must lie within the run's duration %v", at, spread, v.Duration)
}

func (v *validator) requireUniqueName(path, name string, seen map[string]bool) {
	v.require(name != "", path, "is required")
	v.require(!seen[name], path, "%q is the name of an earlier group", name)
	seen[name] = true
}

func (s *Scenario) validate() error {
	v := &validator{Scenario: s}
	if requireBetween(v, "duration", s.Duration, time.Second, maxDuration); len(v.errs) > 0 {
		return v.errs[0] // Most other limits depend on the duration.
	}
	v.requireInRun("warmup", s.Warmup, 0)
	v.validateCluster()
	v.validateSites()
	v.validateMatches()
	for _, name := range slices.Sorted(maps.Keys(s.Links)) {
		v.validateLink("links."+name, s.Links[name])
	}
	v.validateViewers()
	v.validateReplayViewers()
	for index, fault := range s.Faults {
		v.validateFault(fmt.Sprintf("faults[%d]", index), fault)
	}
	for _, path := range slices.Sorted(maps.Keys(s.Expect)) {
		bounds := s.Expect[path]
		v.require(bounds.Min != nil || bounds.Max != nil, "expect."+path, "needs min, max or both")
		if bounds.Min != nil && bounds.Max != nil {
			v.require(*bounds.Min <= *bounds.Max, "expect."+path, "min %v exceeds max %v", *bounds.Min, *bounds.Max)
		}
	}
	return errors.Join(v.errs...)
}

func (v *validator) validateCluster() {
	requireBetween(v, "cluster.coordinators", v.Cluster.Coordinators, 1, 7)
	requireBetween(v, "cluster.origins", v.Cluster.Origins, 1, maxNodeCount)
	requireBetween(v, "cluster.relays", v.Cluster.Relays, 1, maxNodeCount)
	requireBetween(v, "cluster.relay_cores", v.Cluster.RelayCores, 1, maxCoreCount)
	requireBetween(v, "cluster.relay_fanout", v.Cluster.RelayFanout, 0, maxNodeCount)
	requireBetween(v, "cluster.relay_max_viewers", v.Cluster.RelayMaxViewers, 0, maxViewerCount)
	requireBetween(v, "cluster.relay_max_egress_mbps", v.Cluster.RelayMaxEgressMbps, 0, maxRateKbps/1000)
	requireBetween(v, "cluster.relay_coalesce_delay", v.Cluster.RelayCoalesceDelay, 0, time.Second)
	if v.Cluster.Archives != 0 {
		requireBetween(v, "cluster.archives", v.Cluster.Archives, archiveReplicas, maxNodeCount)
	}
}

func (v *validator) validateMatches() {
	v.require(len(v.Matches) > 0, "matches", "needs at least one match group")
	seen := map[string]bool{}
	for index, group := range v.Matches {
		path := fmt.Sprintf("matches[%d]", index)
		v.requireUniqueName(path+".name", group.Name, seen)
		err := protocol.ValidateMatchID(formatMatchID(group.Name, group.Count))
		v.require(err == nil, path+".name", "is the prefix of its match IDs: %v", err)
		requireBetween(v, path+".count", group.Count, 1, maxMatchCount)
		requireBetween(v, path+".bitrate_kbps", group.BitrateKbps, minBitrateKbps, maxBitrateKbps)
		requireBetween(v, path+".temporal_layers", group.TemporalLayers, 2, protocol.MaxLayerCount)
		if group.AudioKbps != 0 {
			requireBetween(v, path+".audio_kbps", group.AudioKbps, synthetic.MinAudioKbps, synthetic.MaxAudioKbps)
		}
		if group.Delay != 0 {
			requireBetween(v, path+".delay", group.Delay, protocol.MinDelay, protocol.MaxDelay)
			v.require(group.Delay%time.Millisecond == 0, path+".delay", "must be a whole number of milliseconds")
		}
		requireBetween(v, path+".keyframe_interval", group.KeyframeInterval, minGOPDuration, maxDuration)
		requireBetween(v, path+".keyframe_size_ratio", group.KeyframeSizeRatio, 1, 100)
		requireBetween(v, path+".frame_size_cv", group.FrameSizeCV, 0, 2)
		requireBetween(v, path+".duration", group.Duration, 0, maxDuration)
		requireBetween(v, path+".still_until", group.StillUntil, 0, maxDuration)
		_, hasLink := v.Links[group.Uplink]
		v.require(hasLink || group.Uplink == "", path+".uplink", "no link is called %q", group.Uplink)
		requireBetween(v, path+".uplink_loss_percent", group.UplinkLossPercent, 0, 100)
		v.require(group.UplinkLossPercent == 0 || hasLink, path+".uplink_loss_percent", "applies only with uplink")
		v.requireInRun(path+".start_at", group.StartAt, group.StartSpread)
	}
}

func (v *validator) validateLink(path string, link Link) {
	v.require(v.hasField(path+".rate_kbps") != (len(link.Schedule) > 0), path, "needs exactly one of rate_kbps and schedule")
	v.requireRange(path+".rate_kbps", link.RateKbps, maxRateKbps)
	v.requireRange(path+".rtt_ms", link.RTTMs, maxDelayMs)
	v.requireRange(path+".queue_ms", link.QueueMs, maxDelayMs)
	v.requireRange(path+".burst_kb", link.BurstKB, maxBurstKB)
	peakRate := link.RateKbps.High
	for index, step := range link.Schedule {
		stepPath := fmt.Sprintf("%s.schedule[%d]", path, index)
		requireBetween(v, stepPath+".duration", step.Duration, time.Millisecond, maxDuration)
		v.require(v.hasField(stepPath+".rate_kbps"), stepPath+".rate_kbps", "is required")
		v.requireRange(stepPath+".rate_kbps", step.RateKbps, maxRateKbps)
		peakRate = max(peakRate, step.RateKbps.High)
	}
	v.require(peakRate > 0, path, "needs a rate_kbps above 0")
}

func (v *validator) validateViewers() {
	seen := map[string]bool{}
	for index, group := range v.Viewers {
		path := fmt.Sprintf("viewers[%d]", index)
		v.requireUniqueName(path+".name", group.Name, seen)
		requireBetween(v, path+".count", group.Count, 0, maxViewerCount)
		v.require(v.FindMatchGroup(group.Matches) != nil, path+".matches", "no match group is called %q", group.Matches)
		_, hasLink := v.Links[group.Link]
		v.require(hasLink, path+".link", "no link is called %q", group.Link)
		requireBetween(v, path+".zipf_exponent", group.ZipfExponent, 0, 100)
		v.requireInRun(path+".join_at", group.JoinAt, group.JoinSpread)
		v.require(group.LeaveAt == 0 || group.LeaveAt > group.JoinAt+group.JoinSpread, path+".leave_at",
			"must be after the last join at %v, found %v", group.JoinAt+group.JoinSpread, group.LeaveAt)
		requireBetween(v, path+".mean_session", group.MeanSession, 0, maxDuration)
		requireOneOf(v, path+".behavior", group.Behavior, BehaviorNormal, BehaviorStalled, BehaviorNoResume, BehaviorKeyframeSpam)
		requireBetween(v, path+".initial_relay", group.InitialRelay.Index, 0, max(0, v.Cluster.Relays-1))
		v.require(!group.WaitsForInitialRelay || group.InitialRelay.IsSet, path+".waits_for_initial_relay",
			"applies only with initial_relay")
		requireBetween(v, path+".loss_percent", group.LossPercent, 0, 100)
		v.require(group.LossPercent == 0 || group.KernelLink, path+".loss_percent", "applies only with kernel_link: true")
		v.require(v.Links[group.Link].BurstKB.High == 0 || group.KernelLink, path+".link",
			"link %q has burst_kb, which applies only with kernel_link: true", group.Link)
	}
}

func (v *validator) validateFault(path string, fault Fault) {
	v.requireInRun(path+".at", fault.At, 0)
	requireBetween(v, path+".duration", fault.Duration, 0, maxDuration)
	v.require(fault.Duration != 0 || !v.hasField(path+".duration") || fault.Action == ActionRestart, path+".duration",
		"must be above 0s; omit it for a fault that lasts through the final replay")
	requireOneOf(v, path+".action", fault.Action, ActionKill, ActionPause, ActionPartition,
		ActionThrottle, ActionSaturate, ActionDelay, ActionWipe, ActionRestart, ActionStealCPU)
	switch {
	case fault.Peers == "":
	case fault.Action == ActionPartition:
		requireOneOf(v, path+".peers", fault.Peers, Roles...)
	case fault.Action == ActionSaturate:
		requireOneOf(v, path+".peers", fault.Peers, PeersViewer)
	default:
		v.require(false, path+".peers", "applies only to actions partition and saturate, found %q", fault.Action)
	}
	for _, field := range []string{path + ".queue_ms", path + ".burst_kb"} {
		v.require(fault.Peers == PeersViewer || !v.hasField(field), field, "applies only with peers: viewer")
	}
	requireBetween(v, path+".queue_ms", fault.QueueMs, 0, maxDelayMs)
	requireBetween(v, path+".burst_kb", fault.BurstKB, 0, maxBurstKB)
	if fault.Action == ActionDelay {
		requireBetween(v, path+".rtt_ms", fault.RTTMs, 1, maxDelayMs)
	} else {
		v.require(fault.RTTMs == 0, path+".rtt_ms", "applies only to action delay, found %q", fault.Action)
	}
	if fault.Action == ActionStealCPU {
		requireBetween(v, path+".percent", fault.Percent, 0.1, 99)
		requireBetween(v, path+".stall", fault.Stall, time.Millisecond, time.Minute)
	} else {
		for _, field := range []string{path + ".percent", path + ".stall"} {
			v.require(!v.hasField(field), field, "applies only to action steal_cpu, found %q", fault.Action)
		}
	}
	if fault.Action.LimitsRate() {
		requireBetween(v, path+".rate_kbps", fault.RateKbps, 1, maxRateKbps)
	} else {
		v.require(fault.RateKbps == 0, path+".rate_kbps", "applies only to actions throttle and saturate, found %q", fault.Action)
	}
	v.validateTarget(path+".target", fault)
}

func (v *validator) validateTarget(path string, fault Fault) {
	target := fault.Target
	switch {
	case target.Role == RoleEncoder:
		v.require(v.FindMatchGroup(target.Selector) != nil, path, "no match group is called %q", target.Selector)
		v.require(fault.Action == ActionKill || fault.Action == ActionPause, path,
			"an encoder supports actions kill and pause, found %q", fault.Action)
	case !slices.Contains(Roles, target.Role):
		v.require(false, path, "the role must be encoder or one of %v, found %q", Roles, target.Role)
	case target.Selector == "":
		nodeCount := v.Cluster.CountNodes(target.Role)
		v.require(0 <= target.Index && target.Index < nodeCount, path,
			"%v does not exist: indexes are zero-based and the cluster has %d nodes of that role", target, nodeCount)
	default:
		requireOneOf(v, path, target.String(), "relay:busiest", "origin:busiest", "relay:interior")
	}
}

// Package scenario parses and validates the YAML files that describe a
// benchmark run. scenarios/README.md documents the format. In a parsed Scenario
// every default has been applied and every reference resolves.
package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster"
)

// Scenario is one run. All instants are durations since run time 0.
type Scenario struct {
	Name     string          `yaml:"name"`
	Seed     int64           `yaml:"seed"`
	Duration time.Duration   `yaml:"duration"`
	Warmup   time.Duration   `yaml:"warmup"`
	TLS      bool            `yaml:"tls"`
	Cluster  Cluster         `yaml:"cluster"`
	Matches  []MatchGroup    `yaml:"matches"`
	Links    map[string]Link `yaml:"links"`
	Viewers  []ViewerGroup   `yaml:"viewers"`
	Faults   []Fault         `yaml:"faults"`

	ReplayViewers []ReplayGroup `yaml:"replay_viewers"`
	// Expect maps a path into the report to its bounds.
	Expect map[string]Bounds `yaml:"expect"`

	// Source is the YAML text, from which another process parses the same scenario.
	Source []byte
	// lines maps a field path, such as "viewers[2].link", to its source line.
	lines map[string]int
}

// Cluster gives the number of nodes of each role.
type Cluster struct {
	Coordinators int `yaml:"coordinators"`
	Origins      int `yaml:"origins"`
	Relays       int `yaml:"relays"`
	Archives     int `yaml:"archives"`
	// Sites is the number of sites, to which viewers and each role's nodes are assigned in turn.
	Sites int `yaml:"sites"`
	// SiteRoles are the roles whose nodes are in sites. Nil means all.
	SiteRoles []cluster.Role `yaml:"site_roles"`
	// RelayCores is each relay's GOMAXPROCS.
	RelayCores int `yaml:"relay_cores"`
	// RelayFanout is the number of children per relay; 0 is the product's default.
	RelayFanout int `yaml:"relay_fanout"`
	// The remaining fields set the relays' flags of those names; 0 is the product's default.
	RelayMaxEgressMbps int           `yaml:"relay_max_egress_mbps"`
	RelayMaxViewers    int           `yaml:"relay_max_viewers"`
	RelayCoalesceDelay time.Duration `yaml:"relay_coalesce_delay"`
}

// ListRelayEnvironment returns the environment variables that give a relay its size.
func (c Cluster) ListRelayEnvironment() []string {
	environment := []string{fmt.Sprintf("GOMAXPROCS=%d", c.RelayCores)}
	if c.RelayMaxViewers > 0 {
		environment = append(environment, fmt.Sprintf("TUVALO_MAX_VIEWERS=%d", c.RelayMaxViewers))
	}
	if c.RelayMaxEgressMbps > 0 {
		environment = append(environment, fmt.Sprintf("TUVALO_MAX_EGRESS_MBPS=%d", c.RelayMaxEgressMbps))
	}
	if c.RelayCoalesceDelay > 0 {
		environment = append(environment, fmt.Sprintf("TUVALO_COALESCE_DELAY=%v", c.RelayCoalesceDelay))
	}
	return environment
}

// CountNodes returns the number of nodes with role, or 0 for an unknown role.
func (c Cluster) CountNodes(role cluster.Role) int {
	return map[cluster.Role]int{
		cluster.RoleCoordinator: c.Coordinators,
		cluster.RoleOrigin:      c.Origins,
		cluster.RoleRelay:       c.Relays,
		cluster.RoleArchive:     c.Archives,
	}[role]
}

// Roles lists the node roles in the order in which a run numbers its nodes.
var Roles = []cluster.Role{cluster.RoleCoordinator, cluster.RoleOrigin, cluster.RoleArchive, cluster.RoleRelay}

// MatchGroup is Count matches with the same encoder settings.
type MatchGroup struct {
	Name              string        `yaml:"name"`
	Count             int           `yaml:"count"`
	BitrateKbps       int           `yaml:"bitrate_kbps"`
	KeyframeInterval  time.Duration `yaml:"keyframe_interval"`
	KeyframeSizeRatio float64       `yaml:"keyframe_size_ratio"`
	FrameSizeCV       float64       `yaml:"frame_size_cv"`
	TemporalLayers    int           `yaml:"temporal_layers"`
	// AudioKbps is the bitrate of an audio track beside BitrateKbps, or 0 for none.
	AudioKbps   int           `yaml:"audio_kbps"`
	StartAt     time.Duration `yaml:"start_at"`
	StartSpread time.Duration `yaml:"start_spread"`
	// Events adds five timed events per second.
	Events bool `yaml:"events"`
	// Delay is the spectator delay, or 0.
	Delay time.Duration `yaml:"delay"`
	// Scheduled creates the matches at the start of the run, and lets their viewers wait on relays.
	Scheduled bool `yaml:"scheduled"`
	// Duration is 0 for the rest of the run. ListMatches resolves it.
	Duration time.Duration `yaml:"duration"`
	// StillUntil is the run time until which the frames have the sizes of a still picture.
	StillUntil time.Duration `yaml:"still_until"`
	// Uplink is the key in Scenario.Links of each encoder's kernel link, or empty for no limit.
	Uplink string `yaml:"uplink"`
	// UplinkLossPercent of the packets on Uplink are dropped in each direction.
	UplinkLossPercent float64 `yaml:"uplink_loss_percent"`
}

// GetTotalKbps returns the configured bitrate of all tracks.
func (g *MatchGroup) GetTotalKbps() int { return g.BitrateKbps + g.AudioKbps }

// Range is a number, or the interval from which each viewer draws one.
type Range struct{ Low, High float64 }

// Draw returns a uniformly distributed value of the range.
func (r Range) Draw(random *rand.Rand) float64 {
	return r.Low + random.Float64()*(r.High-r.Low)
}

// Link is the network link of a viewer or an encoder.
type Link struct {
	// RateKbps applies only if Schedule is empty.
	RateKbps     Range  `yaml:"rate_kbps"`
	RTTMs        Range  `yaml:"rtt_ms"`
	QueueMs      Range  `yaml:"queue_ms"`
	Synchronized bool   `yaml:"synchronized"`
	Schedule     []Step `yaml:"schedule"`
	// BurstKB is the size of a token bucket, in units of 1,000 bytes. It needs a kernel link.
	BurstKB Range `yaml:"burst_kb"`
}

// Step is one interval of a link's repeating schedule.
type Step struct {
	Duration time.Duration `yaml:"duration"`
	RateKbps Range         `yaml:"rate_kbps"`
}

// Behavior is how a simulated viewer acts.
type Behavior string

// Viewer behaviors.
const (
	BehaviorNormal       Behavior = "normal"
	BehaviorStalled      Behavior = "stalled"
	BehaviorNoResume     Behavior = "no_resume"
	BehaviorKeyframeSpam Behavior = "keyframe_spam"
)

// InitialRelay overrides the placement of first connections. The zero value
// means normal placement.
type InitialRelay struct {
	IsSet bool
	// All sends the viewers to every relay in turn; otherwise they go to Index.
	All   bool
	Index int
}

// ViewerGroup is Count concurrent viewers with the same link and behavior.
type ViewerGroup struct {
	Name  string `yaml:"name"`
	Count int    `yaml:"count"`
	// Matches is the name of a MatchGroup.
	Matches      string  `yaml:"matches"`
	ZipfExponent float64 `yaml:"zipf_exponent"`
	// ZipfSlices, unless 0, divides the distribution into that many interleaved slices per site, all
	// equally probable. A viewer draws from those of its site.
	ZipfSlices int `yaml:"zipf_slices"`
	// Link is a key of Scenario.Links.
	Link       string        `yaml:"link"`
	JoinAt     time.Duration `yaml:"join_at"`
	JoinSpread time.Duration `yaml:"join_spread"`
	// LeaveAt, unless 0, is the run time at which all viewers of the group leave.
	LeaveAt time.Duration `yaml:"leave_at"`
	// MeanSession is 0 if a viewer stays until its match ends.
	MeanSession  time.Duration `yaml:"mean_session"`
	Behavior     Behavior      `yaml:"behavior"`
	InitialRelay InitialRelay  `yaml:"initial_relay"`
	// WaitsForInitialRelay keeps the other relays from a viewer until InitialRelay has accepted it.
	// Otherwise a viewer dials another one after its hedge delay, as a real client does.
	WaitsForInitialRelay bool `yaml:"waits_for_initial_relay"`
	// StandbyOnSameRelay lists a ticket's first relay twice. A single relay then holds as many
	// standby connections as viewers, as the average relay of a cluster does.
	StandbyOnSameRelay bool `yaml:"standby_on_same_relay"`
	// KernelLink replaces the simulated link with a real queue, on which the relay's
	// TCP stack meets delay and LossPercent of packet loss each way. It is off by
	// default because it costs more CPU and needs network namespaces. Use it for
	// any claim about a viewer's link; see journal/decisions/delay-line.md.
	KernelLink  bool    `yaml:"kernel_link"`
	LossPercent float64 `yaml:"loss_percent"`
}

// Action is what a fault does to its target.
type Action string

// Fault actions.
const (
	ActionKill      Action = "kill"
	ActionPause     Action = "pause"
	ActionPartition Action = "partition"
	ActionThrottle  Action = "throttle"
	ActionWipe      Action = "wipe"
	// ActionRestart sends SIGTERM, waits for the exit and then for the fault's
	// duration, and starts the node again.
	ActionRestart Action = "restart"
	// ActionSaturate limits all that a node sends, to viewers too, as a full network
	// interface or a failing host does. With PeersViewer it spares node-to-node traffic.
	ActionSaturate Action = "saturate"
	// ActionDelay adds to the round trip of a node's node-to-node traffic.
	ActionDelay Action = "delay"
	// ActionStealCPU stops a node for Fault.Percent of the time, in stalls of up to Fault.Stall.
	ActionStealCPU Action = "steal_cpu"
)

// PeersViewer is the value of Fault.Peers that selects a node's public network.
const PeersViewer cluster.Role = "viewer"

// NeedsPacketFilter reports whether the action applies to a node's traffic, not to its process.
func (a Action) NeedsPacketFilter() bool {
	return a == ActionPartition || a == ActionDelay || a.LimitsRate()
}

// CausesOutage reports whether the target's process does not run at all while the fault lasts.
func (a Action) CausesOutage() bool { return !a.NeedsPacketFilter() && a != ActionStealCPU }

// LimitsRate reports whether the action takes rate_kbps.
func (a Action) LimitsRate() bool { return a == ActionThrottle || a == ActionSaturate }

// RoleEncoder is the role of a target that names a match group.
const RoleEncoder cluster.Role = "encoder"

// Selectors that are resolved when a fault starts.
const (
	SelectBusiest  = "busiest"
	SelectInterior = "interior"
)

// Target selects a node or a match group's encoders.
type Target struct {
	Role cluster.Role
	// Selector is SelectBusiest, SelectInterior or a match group's name. If it is
	// empty, Index applies.
	Selector string
	Index    int
}

// String returns the target as a scenario spells it.
func (t Target) String() string {
	if t.Selector != "" {
		return fmt.Sprintf("%s:%s", t.Role, t.Selector)
	}
	return fmt.Sprintf("%s:%d", t.Role, t.Index)
}

// Fault is one injected failure.
type Fault struct {
	At     time.Duration `yaml:"at"`
	Action Action        `yaml:"action"`
	Target Target        `yaml:"target"`
	// Peers limits a partition to one role, or a saturation to PeersViewer. Empty means all peers.
	Peers    cluster.Role `yaml:"peers"`
	RateKbps float64      `yaml:"rate_kbps"`
	// QueueMs and BurstKB describe the bottleneck of a saturation with PeersViewer.
	// One without a queue is a policer.
	QueueMs float64 `yaml:"queue_ms"`
	BurstKB float64 `yaml:"burst_kb"`
	RTTMs   float64 `yaml:"rtt_ms"`
	// Percent and Stall apply to ActionStealCPU.
	Percent float64       `yaml:"percent"`
	Stall   time.Duration `yaml:"stall"`
	// Duration is 0 for a fault that lasts through the final replay.
	Duration time.Duration `yaml:"duration"`
}

// NeedsDelayLine reports whether the fault sends its target's packets through a kernel link.
func (f *Fault) NeedsDelayLine() bool { return f.Action == ActionDelay || f.Peers == PeersViewer }

// Bounds are the inclusive limits of one report value. At least one is set.
type Bounds struct {
	Min *float64 `yaml:"min" json:"min,omitempty"`
	Max *float64 `yaml:"max" json:"max,omitempty"`
}

// HasKernelLinks reports whether any viewer group has kernel_link.
func (s *Scenario) HasKernelLinks() bool {
	return slices.ContainsFunc(s.Viewers, func(group ViewerGroup) bool { return group.KernelLink })
}

// HasUplinks reports whether any match group has an uplink.
func (s *Scenario) HasUplinks() bool {
	return slices.ContainsFunc(s.Matches, func(group MatchGroup) bool { return group.Uplink != "" })
}

// FindMatchGroup returns the match group called name, or nil.
func (s *Scenario) FindMatchGroup(name string) *MatchGroup {
	for index := range s.Matches {
		if s.Matches[index].Name == name {
			return &s.Matches[index]
		}
	}
	return nil
}

// CountViewers returns the number of concurrent viewers in all groups.
func (s *Scenario) CountViewers() (total int) {
	for _, group := range s.Viewers {
		total += group.Count
	}
	return total
}

// Match is one match of a group, with its random start resolved.
type Match struct {
	// ID is the match's identifier in the cluster: "GROUP-RANK".
	ID    string
	Group *MatchGroup
	// Index is the position in the result of ListMatches.
	Index int
	// Rank is the zero-based position in Group; rank 0 is the most popular.
	Rank int
	// Frames are captured in [Start, End). End is at most the run's duration.
	Start, End time.Duration
}

// GetReleasePeriod returns when the match's frames are released to viewers. end can follow the end of the run.
func (m *Match) GetReleasePeriod() (start, end time.Duration) {
	return m.Start + m.Group.Delay, m.End + m.Group.Delay
}

// ListMatches expands the match groups. The result depends only on the
// scenario and its seed, so every process of a run computes the same list.
func (s *Scenario) ListMatches() []Match {
	var matches []Match
	for groupIndex := range s.Matches {
		group := &s.Matches[groupIndex]
		random := rand.New(rand.NewPCG(uint64(s.Seed), uint64(groupIndex)))
		for rank := range group.Count {
			start := group.StartAt + time.Duration(random.Float64()*float64(group.StartSpread))
			end := s.Duration
			if group.Duration > 0 {
				end = min(end, start+group.Duration)
			}
			matches = append(matches, Match{
				ID: formatMatchID(group.Name, rank), Group: group,
				Index: len(matches), Rank: rank, Start: start, End: end,
			})
		}
	}
	return matches
}

func formatMatchID(group string, rank int) string { return fmt.Sprintf("%s-%d", group, rank) }

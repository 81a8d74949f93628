package cluster

// HealthLevel grades a part of the service.
type HealthLevel string

// Health levels, from the best to the worst.
const (
	HealthOK       HealthLevel = "ok"
	HealthUnknown  HealthLevel = "unknown"
	HealthDegraded HealthLevel = "degraded"
	HealthOutage   HealthLevel = "outage"
)

// Verdict is a level with its reasons, in sentences for an operator.
type Verdict struct {
	Level   HealthLevel `json:"level"`
	Summary string      `json:"summary"`
}

// NodeProblem names the nodes that share a problem.
type NodeProblem struct {
	Summary string   `json:"summary"`
	Nodes   []string `json:"nodes"`
}

// MatchWarning names the matches that share a warning.
type MatchWarning struct {
	Summary string   `json:"summary"`
	Matches []string `json:"matches"`
}

// Health is a coordinator's assessment of the cluster. Clients show it unchanged.
type Health struct {
	// Level is the worse of Watching and Saving, and at least HealthDegraded if there are Problems
	// other than the restarts of nodes that are back.
	Level    HealthLevel   `json:"level"`
	Watching Verdict       `json:"watching"`
	Saving   Verdict       `json:"saving"`
	Problems []NodeProblem `json:"problems,omitempty"`
	// Warnings concern the settings of encoders, so they do not affect Level.
	Warnings []MatchWarning `json:"warnings,omitempty"`
	// Failover says whether the cluster would survive the loss of its busiest relay.
	// It is a prediction, so it does not affect Level.
	Failover Verdict `json:"failover"`
}

// Audience counts a cluster's viewers. A viewer that changes relay counts once.
type Audience struct {
	ViewerCount int `json:"viewer_count"`
	// UnprotectedCount viewers have no standby for which another relay has reserved capacity.
	UnprotectedCount int            `json:"unprotected_viewer_count"`
	ByMatch          map[string]int `json:"by_match,omitempty"`
}

// Observation is what a coordinator derives from a node's successive heartbeats.
type Observation struct {
	// State is one word for the node's condition, such as "ready" or "down".
	State string `json:"state,omitempty"`
	// Stale marks a live node whose Load is out of date, because this coordinator has no contact with it.
	Stale bool `json:"stale,omitempty"`
	// Silent marks a node that is not live but has not announced its exit, so it may still run.
	Silent bool `json:"silent,omitempty"`
	// Process is random for each process of the node, and 0 if this coordinator has had contact with none.
	Process uint64 `json:"process,omitempty,string"`
	// ExitedProcess is the latest Process that has announced its exit to this coordinator.
	ExitedProcess uint64 `json:"exited_process,omitempty,string"`
	// RestartCount counts the recent restarts, and RestartAgeSeconds is the time since the last.
	RestartCount      int `json:"restart_count,omitempty"`
	RestartAgeSeconds int `json:"restart_age_seconds,omitempty"`
	// EgressByteRate is in bytes per second. It is nil until the current process has reported twice.
	EgressByteRate *float64 `json:"egress_bytes_per_second,omitempty"`
}

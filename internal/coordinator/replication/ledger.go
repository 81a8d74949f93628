package replication

import (
	"math/rand/v2"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

// Processes holds the archive processes that a coordinator is in contact with, by node ID.
type Processes map[string]reportedProcess

type reportedProcess struct {
	cluster.Member
	lastReceivedAt time.Duration
}

// ListProcesses returns the processes that can vote, among reports at the clock reading now.
func ListProcesses(now time.Duration, reports []membership.Report) Processes {
	processes := Processes{}
	for _, report := range reports {
		isReporting := report.Live && report.ReceivedAt > 0 && now-report.ReceivedAt < membership.LivenessTimeout
		if health := report.Load.Archive; isReporting && health != nil && health.Process != "" {
			member := cluster.Member{Node: report.ID, Process: health.Process, Disk: health.Disk}
			processes[report.ID] = reportedProcess{member, report.ReceivedAt}
		}
	}
	return processes
}

func (p Processes) countReporting(nodes []string) (count int) {
	for _, node := range nodes {
		if _, isReporting := p[node]; isReporting {
			count++
		}
	}
	return count
}

// OpenLedger appends a ledger in which the reporting processes of match.Archives vote, unless fewer than a quorum is reporting.
// A node that is not reporting may only be cut off from this coordinator, so it keeps its previous voter.
func (p Processes) OpenLedger(match *cluster.MatchRecord) (isOpened bool) {
	if p.countReporting(match.Archives) < nodeapi.Quorum {
		return false
	}
	members := make([]cluster.Member, len(match.Archives))
	for index, node := range match.Archives {
		members[index].Node = node
		for _, ledger := range match.Ledgers.Open {
			if previous := ledger.FindMember(node); previous.Process != "" {
				members[index] = previous
			}
		}
		if reporting, isReporting := p[node]; isReporting {
			members[index] = reporting.Member
		}
	}
	match.Ledgers = match.Ledgers.Append(match.Epoch, rand.Uint32(), members)
	return true
}

// ledgerInput is what a coordinator knows of a match beyond its record.
type ledgerInput struct {
	processes Processes
	// lastSeenAt is when this coordinator learned of the last ledger. An earlier heartbeat may be
	// older than the one from which another coordinator has opened that ledger.
	lastSeenAt time.Duration
	// hasEncoder is true if an origin has reported the encoder since then.
	hasEncoder bool
	// abandonedThrough is the frame to which the floor may be raised now, or zero.
	abandonedThrough protocol.FrameID
}

// planLedger appends the successor that the last ledger of match needs, if any. It does no I/O.
func planLedger(match *store.Match, input ledgerInput) (isChanged bool) {
	last := match.Ledgers.GetLast()
	switch {
	case len(match.Archives) == 0 || match.Decision.IsFinal() || last.Epoch > match.Epoch: // an import raises the epoch
		return false
	case match.State != protocol.MatchLive && !match.IsSavingUnderAlias() || match.Ending || match.EndRequested,
		match.ClosingEpoch == match.Epoch && !input.hasEncoder:
		return match.CloseLedger()
	}
	next := match.MatchRecord
	if gap := input.abandonedThrough; gap.Epoch == match.Epoch && gap.Compare(next.Ledgers.Floor) > 0 && !next.NeedsDecision() {
		next.Ledgers.Floor = gap
	}
	hasNewProcess := slices.ContainsFunc(last.Members, func(member cluster.Member) bool {
		reporting, isReporting := input.processes[member.Node]
		return isReporting && reporting.Member != member && reporting.lastReceivedAt > input.lastSeenAt
	})
	isDue := hasNewProcess || last.IsClosing() || last.Epoch < match.Epoch || last.Floor != next.Ledgers.Floor ||
		!last.HasNodes(match.Archives)
	if !isDue || !input.processes.OpenLedger(&next) {
		return false
	}
	match.MatchRecord, match.ClosingEpoch = next, 0
	return true
}

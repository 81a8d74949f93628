package replicator

import (
	"fmt"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/protocol"
)

// MergeReplicaSets returns the later nodes of the two sets, with the ledgers of both.
func MergeReplicaSets(known, learned cluster.ReplicaSet) (merged cluster.ReplicaSet, isChanged bool) {
	ledgers, isChanged := known.Ledgers.Merge(learned.Ledgers)
	if learned.Version > known.Version || len(known.Archives) == 0 && len(learned.Archives) > 0 {
		known, isChanged = learned, true
	}
	known.Ledgers = ledgers
	return known, isChanged
}

// ListCurrentNodes returns the nodes that save further frames. A ledger can be later than set.Archives.
func ListCurrentNodes(set cluster.ReplicaSet) []string {
	last := set.Ledgers.GetLast()
	if len(last.Members) == 0 || last.LedgerID == cluster.LegacyLedgerID {
		return set.Archives
	}
	nodes := make([]string, len(last.Members))
	for index, member := range last.Members {
		nodes[index] = member.Node
	}
	return nodes
}

// MergeReplicaSet makes the writer follow any later ledger of learned.
func (w *Writer) MergeReplicaSet(learned cluster.ReplicaSet) {
	w.replicator.mutex.Lock()
	defer w.replicator.mutex.Unlock()
	w.mergeReplicaSet(learned)
}

func (w *Writer) mergeReplicaSet(learned cluster.ReplicaSet) {
	previous := w.set
	merged, isChanged := MergeReplicaSets(previous, learned)
	if w.isClosed || !isChanged {
		return
	}
	w.set = merged
	if w.hooks.OnReplicaSet != nil {
		w.replicator.queueHook(func() { w.hooks.OnReplicaSet(merged) })
	}
	if merged.Ledgers.GetLast().Epoch > w.assignment.Epoch {
		w.closeAsFenced()
		return
	}
	// Only a decision leaves the pending votes valid. After a rollback of etcd, a new ledger can precede the last.
	keepsVotes := merged.Ledgers.Floor == previous.Ledgers.Floor && slices.Equal(ListCurrentNodes(merged), ListCurrentNodes(previous)) &&
		!slices.ContainsFunc(merged.Ledgers.Open, func(ledger cluster.Ledger) bool {
			return !slices.ContainsFunc(previous.Ledgers.Open, func(known cluster.Ledger) bool { return known.LedgerID == ledger.LedgerID })
		})
	if !keepsVotes {
		clear(w.informedDisks)
		clear(w.states)
		w.declareSavedFrames()
	}
	w.isActive = merged.Ledgers.IsActive(w.informedDisks)
	w.updateReplicas(keepsVotes)
	w.releaseSaved(clock.Now())
}

// updateReplicas sends a new start to the current nodes, and to those of each earlier open ledger, which it fences.
func (w *Writer) updateReplicas(keepsVotes bool) {
	w.start = record.NewEpoch(w.assignment.Key(), w.assignment.Epoch, &record.Descriptor{
		Config: w.config, TimestampBase: w.assignment.TimestampBase, ReplicaSet: w.set,
		Origins: w.assignment.Origins, Nonce: w.assignment.Nonce, HadLedgers: true,
	})
	current := ListCurrentNodes(w.set)
	nodes := slices.Compact(slices.Sorted(slices.Values(slices.Concat(current, w.set.Ledgers.ListNodes()))))
	w.replicas = slices.DeleteFunc(w.replicas, func(target *replica) bool {
		if target.isSuperseded = !keepsVotes || !slices.Contains(nodes, target.link.node); target.isSuperseded {
			target.detach()
		}
		return target.isSuperseded
	})
	for _, node := range nodes {
		if slices.ContainsFunc(w.replicas, func(target *replica) bool { return target.link.node == node }) {
			continue
		}
		added := &replica{writer: w, link: w.replicator.ensureLink(node)}
		if index := slices.Index(current, node); index >= 0 {
			added.voteBit = 1 << index
		}
		w.replicas = append(w.replicas, added)
		added.link.replicas[added] = struct{}{}
	}
	for _, target := range w.replicas {
		target.sendStart()
	}
}

// isFinal reports whether the recording is decided for good, so that the nodes can only confirm a repetition.
func (w *Writer) isFinal() bool { return w.set.Ledgers.Floor == cluster.FinalFloor }

func (w *Writer) countHealthyVoters(now time.Duration) (count int) {
	for _, target := range w.replicas {
		if target.isVoter() && target.link.checkHealth(now) == nil {
			count++
		}
	}
	return count
}

// CheckQuorum is Replicator.CheckQuorum for the voters of the writer's last ledger. It returns nil after Close.
func (w *Writer) CheckQuorum() error {
	w.replicator.mutex.Lock()
	defer w.replicator.mutex.Unlock()
	if w.isClosed || w.isFinal() {
		return nil
	}
	var reasons []string
	nodeCount, now := 0, clock.Now()
	for _, target := range w.replicas {
		if target.voteBit == 0 {
			continue
		}
		nodeCount++
		if err := target.link.checkHealth(now); err != nil {
			reasons = append(reasons, fmt.Sprintf("%s: %v", target.link.node, err))
		} else if !target.isVoter() {
			reasons = append(reasons, target.link.node+": votes once a coordinator has opened a ledger for its process")
		}
	}
	if err := checkAvailableCount(nodeCount, reasons); err != nil || w.isActive || !w.isStalled(now) {
		return err
	}
	return protocol.Errorf(protocol.CodeUnavailable,
		"saving waits for the answers of the nodes of an earlier ledger, among %v", w.set.Ledgers.ListNodes())
}

// Describe sets the fields of load that tell the coordinators about the writer.
func (w *Writer) Describe(load *cluster.MatchLoad) {
	w.replicator.mutex.Lock()
	defer w.replicator.mutex.Unlock()
	load.Archives, load.Ledger = ListCurrentNodes(w.set), w.set.Ledgers.GetLast().LedgerID
	load.AwaitsLedger = (len(w.unsaved) > 0 || w.end != nil) && w.set.Ledgers.GetLast().IsClosing() && !w.isFinal()
	abandoned := protocol.FrameID{Epoch: w.assignment.Epoch, Sequence: w.sequencer.GetAbandonedThrough()}
	if abandoned.Sequence > 0 && abandoned.Compare(w.set.Ledgers.Floor) > 0 {
		load.AbandonedThrough = abandoned
	}
}

package membership

import (
	"cmp"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// codeProcessReplaced refuses the heartbeat of a process that must never act under its ID again.
const codeProcessReplaced = protocol.CodeEncoderReplaced

// process is one process that has used a node's ID.
type process struct {
	instance uint64
	// startedAt is an upper bound, because heartbeats can be delayed.
	startedAt time.Duration
}

// ownership tells which process of an origin or archive node has its ID.
type ownership struct {
	// processes has the least startedAt of each of the last maxRestartCount senders, oldest first.
	processes []process
	// A process becomes owner once it has received a reply. That proves that it ran
	// at startedAt, so a delayed heartbeat of a dead process cannot stop any successor.
	owner process
	// addressKnownAt is when the origins have had time to learn the node's last change of address.
	addressKnownAt time.Duration
}

// findSender also returns the sender's index in o.processes, or -1.
func (o *ownership) findSender(now time.Duration, heartbeat *Heartbeat) (sender process, index int) {
	sender = process{heartbeat.Instance, now - time.Duration(heartbeat.Load.UptimeMillis)*time.Millisecond}
	if index = slices.IndexFunc(o.processes, func(known process) bool { return known.instance == sender.instance }); index >= 0 {
		sender.startedAt = min(sender.startedAt, o.processes[index].startedAt)
	}
	return sender, index
}

// compareWithOwner is negative if the sender started before the owner, and 0 if the order is unknown or does not apply.
func (entry *registration) compareWithOwner(now time.Duration, heartbeat *Heartbeat) int {
	hasOwner := (entry.Role == cluster.RoleArchive || entry.Role == cluster.RoleOrigin) && entry.owner.instance != 0
	if !hasOwner || entry.owner.instance == heartbeat.Instance || heartbeat.Load.UptimeMillis == 0 {
		return 0
	}
	sender, _ := entry.findSender(now, heartbeat)
	return cmp.Compare(sender.startedAt, entry.owner.startedAt)
}

// updateOwnership must precede the change of entry.Node and entry.Instance.
func (entry *registration) updateOwnership(now time.Duration, heartbeat *Heartbeat, hasReply bool) {
	sender, index := entry.findSender(now, heartbeat)
	if index >= 0 {
		entry.processes[index] = sender
	} else {
		entry.processes = append(entry.processes[max(len(entry.processes)+1-maxRestartCount, 0):], sender)
	}
	if entry.Instance != sender.instance && entry.Live && entry.InternalURL != heartbeat.InternalURL {
		entry.addressKnownAt = now + LivenessTimeout
	}
	if hasReply && heartbeat.Live && !heartbeat.IsStarting {
		entry.owner = sender
	}
}

// CheckOwner returns a retryable error unless process instance has node id, and
// origins have had time to stop writing to its predecessor.
func (r *Registry) CheckOwner(now time.Duration, id string, instance uint64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if entry := r.nodes[id]; entry != nil && (entry.Live && entry.Instance != instance || now < entry.addressKnownAt) {
		return protocol.Errorf(protocol.CodeUnavailable, "another process may still use node ID %q", id)
	}
	return nil
}

// Replaced receives an error once a later process has taken this node's ID. The agent then sends no more heartbeats.
func (a *Agent) Replaced() <-chan error { return a.replacementErrors }

func (a *Agent) detectReplacement(err error) {
	if protocol.AsError(err).Code == codeProcessReplaced && !a.isReplaced.Swap(true) {
		a.replacementErrors <- err
	}
}

//go:build linux

package main

import (
	"net/http"
	"slices"
	"syscall"
	"time"

	"tuvalo.example/spectator/audit/cluster"
	"tuvalo.example/spectator/audit/record"
)

type fault string

const (
	faultKill           fault = "kill"
	faultPause          fault = "pause"
	faultDrain          fault = "drain"
	faultWipe           fault = "wipe"
	faultRestore        fault = "restore the old disk of"
	faultCorrupt        fault = "corrupt the segments of"
	faultRemoveIndex    fault = "remove the index of"
	faultIsolate        fault = "isolate"
	faultPartitionNodes fault = "partition all nodes from"
	faultPartitionRelay fault = "partition the relays from"
	faultPartitionStore fault = "partition the archive nodes from"
	faultDropOutbound   fault = "drop packets to nodes from"
	faultCongest        fault = "congest the link to"
)

func (kind fault) getEffect() record.Effect {
	switch kind {
	case faultPause, faultIsolate, faultPartitionNodes, faultDropOutbound:
		return record.Unreachable
	case faultPartitionRelay:
		return record.NoRelays
	case faultPartitionStore:
		return record.NoArchive
	case faultCongest:
		return record.Congested
	}
	return record.Stopped
}

// recordFault calls apply, and returns the function that heals the fault and records a copy of template for each of nodes.
func (r *run) recordFault(template record.Fault, nodes []*cluster.Node, apply func() (heal func())) (heal func()) {
	start := time.Now()
	healFault := apply()
	return func() {
		healFault()
		template.Interval = record.Interval{Start: start, End: time.Now()}
		r.record.Update(func() {
			for _, node := range nodes {
				template.Node, template.Role = node.ID, node.Role
				r.record.Faults = append(r.record.Faults, template)
			}
		})
	}
}

func (r *run) injectFault(kind fault, node *cluster.Node) (heal func()) {
	r.logStep("%s %s", kind, node.ID)
	r.record.Update(func() { r.record.FaultCount++ })
	template := record.Fault{Effect: kind.getEffect(), DropsClientPackets: kind == faultIsolate}
	return r.recordFault(template, []*cluster.Node{node}, func() func() { return r.applyFault(kind, node) })
}

func (r *run) applyFault(kind fault, node *cluster.Node) (heal func()) {
	address := cluster.GetAddresses(node)
	switch kind {
	case faultPause:
		return cluster.Pause(node)
	case faultDrain:
		cluster.Stop(syscall.SIGTERM, node)
		return node.Start
	case faultIsolate:
		return r.Isolate(node.Address)
	case faultPartitionNodes:
		return r.Partition(address, cluster.GetAddresses(r.Nodes...))
	case faultPartitionRelay:
		return r.Partition(address, cluster.GetAddresses(r.Relays...))
	case faultPartitionStore:
		return r.Partition(address, cluster.GetAddresses(r.Archives...))
	case faultDropOutbound:
		return r.DropPackets(address, cluster.GetAddresses(r.Nodes...))
	case faultCongest:
		return node.LimitIngress(500)
	}
	restart := cluster.Kill(node)
	switch kind {
	case faultWipe:
		node.WipeDisk()
		if node.Role == "coordinator" {
			return func() { restart(); r.recordRejoin(node) }
		}
	case faultRestore:
		node.RestoreDisk()
	case faultCorrupt:
		node.CorruptSegments(300_007)
	case faultRemoveIndex:
		node.RemoveIndex()
	}
	return restart
}

// recordRejoin records the time for which a coordinator with an empty disk cannot vote.
func (r *run) recordRejoin(node *cluster.Node) {
	end := r.recordFault(record.Fault{Effect: record.Rejoining}, []*cluster.Node{node}, func() func() { return func() {} })
	client := *r.client
	client.Coordinators = []string{r.PublicURLs[slices.Index(r.Coordinators, node)]}
	r.clients.Go(func() {
		defer end()
		var status struct {
			HasQuorum bool `json:"has_quorum"`
		}
		for !status.HasQuorum && r.ctx.Err() == nil {
			time.Sleep(200 * time.Millisecond)
			client.CallAPI(http.MethodGet, "/v1/status", &status)
		}
	})
}

// injectFaults applies one kind of fault to several nodes.
func (r *run) injectFaults(kind fault, nodes ...*cluster.Node) (heal func()) {
	var heals []func()
	for _, node := range nodes {
		heals = append(heals, r.injectFault(kind, node))
	}
	return func() {
		for _, healNode := range heals {
			healNode()
		}
	}
}

func (r *run) snapshotDisks(nodes ...*cluster.Node) {
	restart := r.injectFaults(faultKill, nodes...)
	for _, node := range nodes {
		node.SnapshotDisk()
	}
	restart()
	r.waitUntilRecovered("disk snapshots")
}

// crashCluster kills all nodes at once, scans the archive disks, and starts the nodes again.
func (r *run) crashCluster() {
	r.logStep("kill all nodes")
	restart := cluster.Kill(r.Nodes...)
	scan := cluster.ScanDisks(r.Archives)
	r.record.Update(func() { r.record.Scans = append(r.record.Scans, scan); r.record.FaultCount++ })
	restart()
	r.waitUntilRecovered("kill of all nodes")
}

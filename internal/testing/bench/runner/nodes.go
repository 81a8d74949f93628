package runner

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/bench/monitor"
	"tuvalo.example/spectator/internal/testing/bench/network"
)

// readyTimeout allows over a hundred nodes to start on two cores.
const readyTimeout = 2 * time.Minute

// Values of report.Host.Network.
const (
	networkLoopback   = "loopback"
	networkNamespaces = "namespaces"
	networkHost       = "host"
)

// prepareHost divides the cores and creates the namespaces of this host's nodes.
func (r *shardRun) prepareHost() (namespaces []*network.Namespace, err error) {
	relayCount := 0
	for index := range r.scenario.Cluster.Relays {
		if r.layout.getHost(cluster.RoleRelay, index) == r.layout.Host {
			relayCount++
		}
	}
	available := ListCores()
	if r.cores, err = planCores(available, relayCount, r.scenario.Cluster.RelayCores, &r.options); err != nil {
		return nil, err
	}
	r.shard.Host.RelayNiceIncrement = r.cores.relayNiceIncrement
	r.addCleanup(func() { _ = PinProcess(available) }) // The process was allowed these cores before.
	if err := errors.Join(PinProcess(r.cores.others), r.linkLogDirectory()); err != nil {
		return nil, err
	}
	nodeCount := r.layout.countNodesByHost(r.scenario)[r.layout.Host]
	if r.shard.Host.Network == networkNamespaces {
		return r.createNamespaces(nodeCount)
	}
	return slices.Repeat([]*network.Namespace{network.GetProcessNamespace(r.addresses[r.layout.Host])}, nodeCount), nil
}

// createNamespaces gives each node a namespace. With kernel_link, each is configured like a
// production host, and a pinned relay's cores also process the packets that it receives.
func (r *shardRun) createNamespaces(nodeCount int) ([]*network.Namespace, error) {
	common := network.Config{HostSettings: r.options.GetHostSettings()}
	if len(r.cores.relays) > 0 {
		common.ReceiveCores = r.cores.others // A relay's cores do not process what it sends to other nodes.
	}
	configs := slices.Repeat([]network.Config{common}, nodeCount)
	for index, cores := range r.cores.relays[:min(len(r.cores.relays), r.scenario.Cluster.Relays)] {
		relay := &configs[nodeCount-r.scenario.Cluster.Relays+index] // The relays are the last nodes.
		relay.ReceiveCores, relay.PollInterval = cores, r.options.GetPollInterval()
	}
	if !r.scenario.HasKernelLinks() {
		clear(configs)
	}
	namespaces, err := network.CreateNamespaces(configs)
	if err != nil {
		return nil, err
	}
	if r.shard.Host.Settings = namespaces[nodeCount-1].HostSettings; namespaces[nodeCount-1].LacksModeration {
		r.shard.Warnings = append(r.shard.Warnings, "without root, relays have no interrupt moderation and use more CPU than on a real host")
	}
	return namespaces, nil
}

// linkLogDirectory makes the processes write to Options.LogDirectory directly, so
// their logs can be followed and outlive any failure of the harness.
func (r *shardRun) linkLogDirectory() error {
	if r.options.LogDirectory == "" {
		return nil
	}
	target, err := filepath.Abs(r.options.LogDirectory)
	if err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(target, 0o755), os.Symlink(target, filepath.Join(r.directory, "logs")))
}

// createCluster defines every node of the run, without starting any.
func (r *shardRun) createCluster() error {
	namespaces, err := r.prepareHost()
	if err != nil {
		return err
	}
	nodeCounts, groupIDs := map[string]int{}, map[string]uint32{}
	counts := r.scenario.Cluster
	r.cluster, err = localcluster.New(localcluster.Spec{
		Binary: r.options.Binary, Directory: r.directory,
		Coordinators: counts.Coordinators, Origins: counts.Origins, Relays: counts.Relays, Archives: counts.Archives,
		RelayFanout: counts.RelayFanout, TLS: r.scenario.TLS, CredentialsDirectory: r.layout.CredentialsDirectory,
		ConfigureNode: func(node *localcluster.NodeSpec) {
			host := r.layout.getHost(node.Role, node.Index)
			slot, address := nodeCounts[host], r.addresses[host]
			nodeCounts[host]++
			if node.Remote = host != r.layout.Host; !node.Remote {
				address = namespaces[slot].Address
				if r.shard.Host.Network == networkHost && len(namespaces) > 1 && needsPacketFilter(r.scenario) {
					groupIDs[node.ID] = uint32(r.layout.BasePort + slot) // as unique on this host as the node's port
				}
				r.configureProcess(node, namespaces[slot], groupIDs[node.ID])
			}
			if r.shard.Host.Network != networkLoopback {
				setAddresses(node, address, r.layout.BasePort+slot%network.PortBlockSize)
			}
		},
	})
	if err != nil {
		return err
	}
	r.addCleanup(r.cluster.Close)
	setServerName(r.cluster.ClientTLS)
	r.access.Coordinators = r.cluster.CoordinatorURLs()
	if r.scenario.TLS {
		r.access.CredentialsDirectory = r.cluster.Spec.CredentialsDirectory
	}
	for _, node := range r.cluster.Nodes {
		if !node.Remote {
			r.nodes = append(r.nodes, monitor.Node{
				Node: node, Namespace: namespaces[len(r.nodes)],
				PinnedCores: r.shard.PinnedCores[node.ID], GroupID: groupIDs[node.ID],
			})
		}
	}
	return nil
}

func setAddresses(node *localcluster.NodeSpec, address netip.Addr, internalPort int) {
	node.Internal = localcluster.Address{IP: address.String(), Port: internalPort}
	node.Public = localcluster.Address{IP: address.String(), Port: internalPort + network.PortBlockSize}
	node.Admin.Port = internalPort + 2*network.PortBlockSize
	if address.IsLoopback() {
		node.Admin.IP = address.String()
	}
}

func (r *shardRun) configureProcess(node *localcluster.NodeSpec, namespace *network.Namespace, groupID uint32) {
	if counts := r.scenario.Cluster; node.Role == cluster.RoleCoordinator {
		// Without the count, the coordinators of a small cluster wait some seconds for more nodes.
		node.Arguments = []string{fmt.Sprint("--expected-nodes=", counts.Coordinators+counts.Origins+counts.Relays+counts.Archives)}
	}
	cores, niceIncrement := r.cores.others, 0
	if node.Role == cluster.RoleRelay {
		niceIncrement = r.cores.relayNiceIncrement
		node.Environment = append(r.scenario.Cluster.ListRelayEnvironment(), r.options.RelayEnvironment...)
		if r.scenario.HasKernelLinks() && !r.options.NoHostSettings && namespace.DeviceName != "" {
			// A release without the flag ignores the variable.
			node.Environment = append(node.Environment, "TUVALO_PUBLIC_DEVICE="+namespace.DeviceName)
		}
		if len(r.cores.relays) > 0 {
			cores = r.cores.relays[len(r.shard.PinnedCores)]
			r.shard.PinnedCores[node.ID] = cores
		}
	}
	if r.scenario.Cluster.HasSites(node.Role) {
		node.Environment = append(node.Environment, "TUVALO_SITE="+r.scenario.Cluster.GetSite(node.Role, node.Index))
	}
	node.StartCommand = func(command *exec.Cmd) error {
		if err := errors.Join(PinThread(0, cores), lowerThreadPriority(niceIncrement)); err != nil {
			return err
		}
		if groupID != 0 {
			command.SysProcAttr.Credential = &syscall.Credential{Uid: uint32(os.Getuid()), Gid: groupID}
		}
		return namespace.Do(command.Start)
	}
}

// startNodes starts this host's nodes. Only the reference host waits until the
// whole cluster is ready, because hundreds of polling hosts would delay that.
func (r *shardRun) startNodes(ctx context.Context) error {
	for _, node := range r.nodes {
		os.Remove(node.LogPath) // An earlier run may have used the log directory.
		if err := node.Start(); err != nil {
			return err
		}
	}
	if r.layout.Host != r.layout.getReferenceHost() {
		return nil
	}
	deadline := time.Now().Add(readyTimeout)
	if r.shard.Host.Network == networkHost {
		deadline = r.clock.ToTime(0)
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	return r.cluster.WaitReady(ctx)
}

// listFailures returns the unrequested exits of nodes so far.
func (r *shardRun) listFailures() (failures []string) {
	for len(r.cluster.Failures()) > 0 {
		failures = append(failures, (<-r.cluster.Failures()).Error())
	}
	return failures
}

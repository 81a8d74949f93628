package runner

import (
	"context"
	"fmt"
	"maps"
	"math"
	"net"
	"net/netip"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/bench/network"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

const (
	// roleViewer is the key of Layout.Hosts for simulated viewers.
	roleViewer cluster.Role = "viewer"
	// DefaultBasePort starts a run's three port blocks: internal, public and admin.
	DefaultBasePort = 14 * network.PortBlockSize
	// maxBasePort keeps all three blocks below the kernel's ephemeral ports.
	maxBasePort   = math.MaxInt16 + 1 - 3*network.PortBlockSize
	localHostName = "localhost"
)

var hostRoles = slices.Concat(scenario.Roles, []cluster.Role{scenario.RoleEncoder, roleViewer})

// Layout distributes a run over hosts. Every host must be given the same Layout,
// except for Host and StartAt.
type Layout struct {
	// Hosts lists the hosts of each node role, of "encoder" and of "viewer". Nodes,
	// matches and viewers are assigned to the entries of their list in turn. A host
	// may appear in several lists.
	Hosts map[cluster.Role][]string
	// Host is the name of this host in those lists.
	Host string
	// StartAt is run time 0 on the wall clock of the reference host, which is the
	// first coordinator's. The other hosts adopt that host's run time.
	StartAt  time.Time
	BasePort int
	// CredentialsDirectory is the output of "tuvalo credentials".
	CredentialsDirectory string
}

func newLocalLayout() *Layout {
	layout := &Layout{Hosts: map[cluster.Role][]string{}, Host: localHostName, BasePort: DefaultBasePort}
	for _, role := range hostRoles {
		layout.Hosts[role] = []string{localHostName}
	}
	return layout
}

// getHost returns the host of the node, match or audience worker with index.
func (l *Layout) getHost(role cluster.Role, index int) string {
	return l.Hosts[role][index%len(l.Hosts[role])]
}

func (l *Layout) getReferenceHost() string { return l.getHost(cluster.RoleCoordinator, 0) }

func (l *Layout) listHosts() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(slices.Collect(maps.Values(l.Hosts))...))))
}

func (l *Layout) countNodesByHost(source *scenario.Scenario) map[string]int {
	counts := map[string]int{}
	for _, role := range scenario.Roles {
		for index := range source.Cluster.CountNodes(role) {
			counts[l.getHost(role, index)]++
		}
	}
	return counts
}

func (l *Layout) validate(source *scenario.Scenario) error {
	for role := range l.Hosts {
		if !slices.Contains(hostRoles, role) {
			return fmt.Errorf("--hosts has the unknown role %q; expected one of %v", role, hostRoles)
		}
	}
	for _, role := range hostRoles {
		isUnused := role == cluster.RoleArchive && source.Cluster.Archives == 0 || role == roleViewer && len(source.Viewers) == 0
		if len(l.Hosts[role]) == 0 && !isUnused || slices.Contains(l.Hosts[role], "") {
			return fmt.Errorf("--hosts %s=HOST,... is missing or has an empty name", role)
		}
		hasSites := role == roleViewer && source.Cluster.Sites > 0 ||
			source.Cluster.HasSites(role) && source.Cluster.CountNodes(role) > len(l.Hosts[role])
		if hostCount := len(l.Hosts[role]); hasSites && hostCount%source.Cluster.Sites != 0 {
			return fmt.Errorf("--hosts %s has %d entries; expected a multiple of the %d sites",
				role, hostCount, source.Cluster.Sites)
		}
	}
	switch {
	case !slices.Contains(l.listHosts(), l.Host):
		return fmt.Errorf("--host %q is in no --hosts list", l.Host)
	case l.BasePort <= 0 || l.BasePort > maxBasePort || l.BasePort%network.PortBlockSize != 0:
		return fmt.Errorf("--base-port %d must be a positive multiple of %d, at most %d", l.BasePort, network.PortBlockSize, maxBasePort)
	case source.HasKernelLinks() || source.HasUplinks():
		return fmt.Errorf("scenario %s has kernel_link or uplink, which work on one machine only; use 'tuvalo-bench run'", source.Name)
	case source.TLS && l.CredentialsDirectory == "":
		return fmt.Errorf("scenario %s has tls: true, so every host needs --credentials with a copy of one directory", source.Name)
	}
	nodeCounts := l.countNodesByHost(source)
	for host, count := range nodeCounts {
		if count > network.PortBlockSize {
			return fmt.Errorf("host %s has %d nodes; the limit is %d", host, count, network.PortBlockSize)
		}
	}
	return l.validateFaults(source, nodeCounts)
}

// validateFaults rejects faults that one host cannot inject by itself.
func (l *Layout) validateFaults(source *scenario.Scenario, nodeCounts map[string]int) error {
	for index, fault := range source.Faults {
		target, path := fault.Target, fmt.Sprintf("faults[%d].target", index)
		host := l.getHost(target.Role, target.Index)
		switch {
		case target.Role == scenario.RoleEncoder:
		case fault.NeedsDelayLine():
			return source.NewError(path, "action delay and peers: viewer work on one machine only; use 'tuvalo-bench run'")
		case target.Selector != "" && len(l.Hosts[target.Role]) > 1:
			return source.NewError(path, "hosts cannot agree on %v; name the node by index", target)
		case fault.Action.LimitsRate() && nodeCounts[host] > 1:
			return source.NewError(path, "%s applies to a whole host, but %v shares host %s with other nodes", fault.Action, target, host)
		}
	}
	return nil
}

// resolveHosts returns the IPv4 address of each host.
func (l *Layout) resolveHosts(ctx context.Context) (map[string]netip.Addr, error) {
	addresses := map[string]netip.Addr{}
	for _, host := range l.listHosts() {
		candidates, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", host)
		if err != nil {
			return nil, err
		}
		// Some systems also map their own name to a loopback address.
		index := slices.IndexFunc(candidates, func(address netip.Addr) bool { return !address.IsLoopback() })
		addresses[host] = candidates[max(index, 0)].Unmap()
	}
	return addresses, nil
}

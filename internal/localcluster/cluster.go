// Package localcluster runs a cluster's nodes as child processes, for tuvalo up,
// the end-to-end tests and tuvalo-bench. No child outlives its parent.
package localcluster

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
)

const (
	readinessPollInterval = 50 * time.Millisecond
	tokenLifetime         = 24 * time.Hour
)

// Node is a member of a Cluster. It keeps its ports across restarts.
type Node struct {
	NodeSpec
	*Process
	// PublicURL is empty for an archive node.
	PublicURL, InternalURL, AdminURL string
	DataDirectory                    string
}

// Wipe kills the node and removes its data directory.
func (n *Node) Wipe() error {
	n.Kill()
	return os.RemoveAll(n.DataDirectory)
}

// Cluster is a set of nodes with fixed addresses. It is safe for concurrent use.
type Cluster struct {
	// Spec has CredentialsDirectory filled in if TLS is set.
	Spec Spec
	// Nodes holds coordinators, archive nodes, origins, relays and ingest nodes, in that order.
	Nodes []*Node
	// ClientTLS trusts the public listeners. It and Minter are nil without TLS.
	ClientTLS *tls.Config
	Minter    *auth.Minter

	reservations []io.Closer
	failures     chan error
}

// New assigns addresses and prepares credentials, but starts no node. The caller must call Close.
func New(spec Spec) (*Cluster, error) {
	nodeSpecs := spec.listNodes()
	c := &Cluster{Spec: spec, failures: make(chan error, len(nodeSpecs))}
	if err := os.MkdirAll(c.LogDirectory(), 0o755); err != nil {
		return nil, err
	}
	for _, nodeSpec := range nodeSpecs {
		c.Nodes = append(c.Nodes, &Node{
			NodeSpec:      nodeSpec,
			DataDirectory: filepath.Join(spec.Directory, nodeSpec.ID),
		})
	}
	clusterID, err := loadClusterID(spec.Directory)
	if err := errors.Join(err, c.assignAddresses(), c.prepareCredentials()); err != nil {
		c.Close()
		return nil, err
	}
	for _, node := range c.Nodes {
		node.Process = c.NewProcess(node.ID, append(c.buildArguments(node), node.Arguments...)...)
		node.commandLine = slices.Concat(node.CommandPrefix, node.commandLine)
		// Unlike a flag, a variable also suits the program of an earlier release, which a benchmark may compare.
		node.environment = append([]string{"TUVALO_CLUSTER_ID=" + clusterID}, node.Environment...)
		node.startCommand, node.failures = node.StartCommand, c.failures
	}
	return c, nil
}

// loadClusterID returns the --cluster-id of the data in directory, whose coordinators change ports between runs.
func loadClusterID(directory string) (string, error) {
	path := filepath.Join(directory, "cluster-id")
	stored, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) || len(stored) > 0 {
		return strings.TrimSpace(string(stored)), err
	}
	id := rand.Text()
	return id, os.WriteFile(path, []byte(id+"\n"), 0o644)
}

// LogDirectory returns the directory of all log files.
func (c *Cluster) LogDirectory() string { return filepath.Join(c.Spec.Directory, "logs") }

// NewProcess prepares a tuvalo command that logs to name.log. The caller starts and stops it.
func (c *Cluster) NewProcess(name string, arguments ...string) *Process {
	return &Process{
		LogPath:     filepath.Join(c.LogDirectory(), name+".log"),
		name:        name,
		commandLine: slices.Concat([]string{c.Spec.Binary}, arguments, []string{"--exit-on-stdin-close"}),
	}
}

func (c *Cluster) assignAddresses() error {
	scheme := "http://"
	if c.Spec.TLS {
		scheme = "https://"
	}
	fixedPorts := map[int]bool{}
	for _, node := range c.Nodes {
		fixedPorts[node.Public.Port], fixedPorts[node.Internal.Port], fixedPorts[node.Admin.Port] = true, true, true
	}
	for nodeIndex, node := range c.Nodes {
		addresses := []*Address{&node.Public, &node.Internal, &node.Admin}
		for offset, address := range addresses {
			switch {
			case address.Port != 0:
			case c.Spec.BasePort != 0:
				address.Port = c.Spec.BasePort + nodeIndex*len(addresses) + offset
			default:
				port, reservation, err := reservePort(fixedPorts)
				if err != nil {
					return err
				}
				address.Port, c.reservations = port, append(c.reservations, reservation)
			}
		}
		if node.Role != cluster.RoleArchive {
			node.PublicURL = scheme + node.Public.String()
		}
		node.InternalURL = scheme + node.Internal.String()
		if node.Role == cluster.RoleIngest {
			node.PublicURL = strings.Replace(node.PublicURL, "http", "rtmp", 1)
			node.InternalURL = node.PublicURL
		}
		node.AdminURL = scheme + node.Admin.String()
		if auth.IsLoopbackHost(node.Admin.IP) {
			node.AdminURL = "http://" + node.Admin.String()
		}
	}
	return nil
}

func (c *Cluster) prepareCredentials() (err error) {
	if !c.Spec.TLS {
		return nil
	}
	if c.Spec.CredentialsDirectory == "" {
		c.Spec.CredentialsDirectory = filepath.Join(c.Spec.Directory, "credentials")
		var hosts []string
		for _, node := range c.Nodes {
			hosts = append(hosts, node.Public.IP, node.Admin.IP)
		}
		if err := auth.CreateCredentials(c.Spec.CredentialsDirectory, hosts); err != nil {
			return err
		}
	}
	if c.Minter, err = auth.LoadMinter(c.Spec.CredentialsDirectory); err != nil {
		return err
	}
	c.ClientTLS, err = auth.LoadClientTLS(filepath.Join(c.Spec.CredentialsDirectory, auth.CAFile))
	return err
}

// buildArguments also passes empty values, which override inherited TUVALO_* variables.
func (c *Cluster) buildArguments(node *Node) []string {
	var coordinatorURLs []string
	for _, coordinator := range c.ListNodes(cluster.RoleCoordinator) {
		coordinatorURLs = append(coordinatorURLs, coordinator.InternalURL)
	}
	credentials := ""
	if c.Spec.TLS {
		credentials = filepath.Join(c.Spec.CredentialsDirectory, string(node.Role))
	}
	arguments := []string{
		string(node.Role), "--id=" + node.ID, "--data-dir=" + node.DataDirectory, "--credentials=" + credentials,
		"--public-listen=" + node.Public.String(), "--public-advertise=",
		"--internal-listen=" + node.Internal.String(), "--internal-advertise=",
		"--admin-listen=" + node.Admin.String(),
		"--coordinators=" + strings.Join(coordinatorURLs, ","),
	}
	if node.Role != cluster.RoleCoordinator {
		return arguments
	}
	if c.Spec.RelayFanout != 0 {
		arguments = append(arguments, "--relay-fanout="+strconv.Itoa(c.Spec.RelayFanout))
	}
	return append(arguments, "--expected-nodes="+strconv.Itoa(len(c.Nodes)))
}

// FindNode returns the node with id, or nil.
func (c *Cluster) FindNode(id string) *Node {
	for _, node := range c.Nodes {
		if node.ID == id {
			return node
		}
	}
	return nil
}

// ListNodes returns the nodes of role in order of index.
func (c *Cluster) ListNodes(role cluster.Role) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return node.Role != role })
}

// CoordinatorURLs returns the coordinators' public URLs.
func (c *Cluster) CoordinatorURLs() []string {
	var urls []string
	for _, node := range c.ListNodes(cluster.RoleCoordinator) {
		urls = append(urls, node.PublicURL)
	}
	return urls
}

// MintToken returns a token that is valid for a day, or "" without TLS.
func (c *Cluster) MintToken(scope auth.Scope, match string) (string, error) {
	if c.Minter == nil {
		return "", nil
	}
	return c.Minter.Mint(scope, match, tokenLifetime)
}

// Failures receives an error, with the end of the log, for each unsuccessful exit
// that Stop, Kill, Wipe or Close did not request.
func (c *Cluster) Failures() <-chan error { return c.failures }

// Start starts every node that is neither remote nor running, then calls WaitReady.
func (c *Cluster) Start(ctx context.Context) error {
	for _, node := range c.Nodes {
		if !node.Remote && node.PID() == 0 {
			if err := node.Start(); err != nil {
				return err
			}
		}
	}
	return c.WaitReady(ctx)
}

// WaitReady waits until every running or remote node is ready according to each
// running or remote coordinator. It fails at once if a node has failed.
func (c *Cluster) WaitReady(ctx context.Context) error {
	httpClient := httpapi.NewClient(c.ClientTLS)
	defer httpClient.CloseIdleConnections()
	for {
		var expected []*Node
		for _, node := range c.Nodes {
			switch run := node.getLatest(); {
			case node.Remote || run.isRunning():
				expected = append(expected, node)
			case run != nil && run.exitError != nil && !run.exitRequested.Load():
				return run.exitError
			}
		}
		err := c.checkReadiness(ctx, httpClient, expected)
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("cluster is not ready (%w): %w", ctx.Err(), err)
		case <-time.After(readinessPollInterval):
		}
	}
}

// checkReadiness asks local nodes too, because a coordinator may still report a
// restarted node's previous process.
func (c *Cluster) checkReadiness(ctx context.Context, httpClient *http.Client, expected []*Node) error {
	for _, node := range expected {
		if node.Remote {
			continue
		}
		if err := httpapi.CallJSON(ctx, httpClient, http.MethodGet, node.AdminURL+"/readyz", nil, nil); err != nil {
			return fmt.Errorf("%s: %w", node.ID, err)
		}
	}
	for _, coordinator := range expected {
		if coordinator.Role != cluster.RoleCoordinator {
			continue
		}
		status, err := c.fetchStatus(ctx, coordinator)
		if err != nil {
			return fmt.Errorf("%s: %w", coordinator.ID, err)
		}
		isReady := map[string]bool{}
		for _, node := range status.Nodes {
			isReady[node.InternalURL] = isReady[node.InternalURL] || node.Live && node.Ready && !node.Draining
		}
		for _, node := range expected {
			if !isReady[node.InternalURL] {
				return fmt.Errorf("%s does not list %s as ready", coordinator.ID, node.ID)
			}
		}
	}
	return nil
}

func (c *Cluster) fetchStatus(ctx context.Context, coordinator *Node) (*cluster.Status, error) {
	adminClient, err := c.newClientFor(coordinator.PublicURL)
	if err != nil {
		return nil, err
	}
	defer adminClient.Close()
	var status cluster.Status
	return &status, adminClient.Call(ctx, http.MethodGet, "/v1/status", auth.AnyMatch, &status)
}

// Stop drains all running nodes at once, and kills those that remain when ctx ends.
// Start may follow.
func (c *Cluster) Stop(ctx context.Context) error {
	errs := make([]error, len(c.Nodes))
	var group sync.WaitGroup
	for index, node := range c.Nodes {
		group.Go(func() { errs[index] = node.Stop(ctx) })
	}
	group.Wait()
	return errors.Join(errs...)
}

// Close kills all running nodes and releases the ports. It removes no files.
func (c *Cluster) Close() {
	var group sync.WaitGroup
	for _, node := range c.Nodes {
		group.Go(node.Kill)
	}
	group.Wait()
	for _, reservation := range c.reservations {
		reservation.Close()
	}
}

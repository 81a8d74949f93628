package history

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/node/wait"
)

const pollInterval = 100 * time.Millisecond

// addressBook holds the public, internal and admin address of each node. etcd's members must keep theirs.
type addressBook map[string][3]localcluster.Address

// deployment is a cluster whose archive nodes can get other flags.
type deployment struct {
	*localcluster.Cluster
	addresses addressBook
	client    *client.Client
	// objectArguments holds the flags for the object store, by role.
	objectArguments map[cluster.Role][]string
	// variants are the clusters of newVariant, which hold the reservations of their ports.
	variants []*localcluster.Cluster
}

// newDeployment gives the cluster objectDirectory, unless that is empty.
func newDeployment(options *Options, directory string, addresses addressBook, objectDirectory string) (d *deployment, err error) {
	d = &deployment{addresses: addresses, objectArguments: listObjectArguments(options.ObjectStore, objectDirectory)}
	spec := localcluster.Spec{Binary: options.Binary, Directory: directory, Coordinators: 3, Origins: 2, Relays: 1, Archives: options.ArchiveCount}
	if d.Cluster, err = d.newVariant(spec); err != nil {
		return nil, err
	}
	d.client, err = d.NewClient()
	return d, err
}

// newVariant returns stopped nodes with the addresses and directories of d.
func (d *deployment) newVariant(spec localcluster.Spec, archiveArguments ...string) (*localcluster.Cluster, error) {
	spec.ConfigureNode = func(node *localcluster.NodeSpec) {
		if addresses, isKnown := d.addresses[node.ID]; isKnown {
			node.Public, node.Internal, node.Admin = addresses[0], addresses[1], addresses[2]
		}
		if node.Arguments = d.objectArguments[node.Role]; node.Role == cluster.RoleArchive {
			node.Arguments = slices.Concat(node.Arguments, archiveArguments)
		}
	}
	variant, err := localcluster.New(spec)
	if err != nil {
		return nil, err
	}
	for _, node := range variant.Nodes {
		d.addresses[node.ID] = [3]localcluster.Address{node.Public, node.Internal, node.Admin}
	}
	d.variants = append(d.variants, variant)
	return variant, nil
}

func (d *deployment) close() {
	d.client.Close()
	for _, variant := range d.variants {
		variant.Close()
	}
}

// restartArchives restarts all archive nodes with arguments.
func (d *deployment) restartArchives(ctx context.Context, arguments ...string) error {
	variant, err := d.newVariant(d.Spec, arguments...)
	if err != nil {
		return err
	}
	for index, node := range d.Nodes {
		if node.Role == cluster.RoleArchive {
			if err := node.Stop(ctx); err != nil {
				return err
			}
			d.Nodes[index] = variant.FindNode(node.ID)
		}
	}
	return d.Start(ctx)
}

func (d *deployment) addArchive(ctx context.Context) error {
	d.Spec.Archives++
	variant, err := d.newVariant(d.Spec)
	if err != nil {
		return err
	}
	d.Nodes = append(d.Nodes, variant.ListNodes(cluster.RoleArchive)[d.Spec.Archives-1])
	return d.Start(ctx)
}

// runCommand runs a client command of the tuvalo program to its end.
func (d *deployment) runCommand(ctx context.Context, arguments ...string) error {
	environment, err := d.BuildClientEnvironment()
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, d.Spec.Binary, arguments...)
	command.Env = append(os.Environ(), environment...)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("tuvalo %s: %w: %s", arguments[0], err, output[max(0, len(output)-300):])
	}
	return nil
}

// waitUntil returns the last error of check if ctx ends first.
func waitUntil(ctx context.Context, check func() error) error {
	for previous := error(nil); ; {
		err := check()
		if err == nil {
			return nil
		} else if ctx.Err() == nil || previous == nil {
			previous = err
		}
		if wait.Sleep(ctx, pollInterval) != nil {
			return fmt.Errorf("%w: %w", ctx.Err(), previous)
		}
	}
}

func fetchStatus(ctx context.Context, coordinator *localcluster.Node) (status cluster.Status, err error) {
	err = httpapi.CallJSON(ctx, http.DefaultClient, http.MethodGet, coordinator.PublicURL+"/v1/status", nil, &status)
	return status, err
}

// waitForHealth returns once the cluster is healthy, as docs/operations.md defines it, at every coordinator, and none lists formerProcess.
func (d *deployment) waitForHealth(ctx context.Context, formerProcess uint64) error {
	return waitUntil(ctx, func() error {
		for _, coordinator := range d.ListNodes(cluster.RoleCoordinator) {
			status, err := fetchStatus(ctx, coordinator)
			isFormer := func(node cluster.NodeStatus) bool { return formerProcess != 0 && node.Process == formerProcess }
			isUnready := func(node cluster.NodeStatus) bool { return !node.Ready }
			if err != nil {
				return err
			} else if slices.ContainsFunc(status.Nodes, isFormer) {
				return fmt.Errorf("%s has not had contact with the new process", coordinator.ID)
			} else if replication := status.Replication; replication == nil || replication.UnderReplicatedCount > 0 ||
				!status.HasQuorum || slices.ContainsFunc(status.Nodes, isUnready) {
				return fmt.Errorf("%s reports: %s %s", coordinator.ID, status.Health.Watching.Summary, status.Health.Saving.Summary)
			}
		}
		return nil
	})
}

// findProcess returns the cluster.Observation.Process of node.
func (d *deployment) findProcess(ctx context.Context, node *localcluster.Node) (uint64, error) {
	status, err := fetchStatus(ctx, d.Nodes[0])
	if index := slices.IndexFunc(status.Nodes, func(listed cluster.NodeStatus) bool { return listed.ID == node.ID }); index >= 0 {
		return status.Nodes[index].Process, nil
	}
	return 0, fmt.Errorf("the status does not list %s: %w", node.ID, err)
}

// readMetrics returns the series of node by their names, which include their labels.
func readMetrics(ctx context.Context, node *localcluster.Node) (map[string]float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.AdminURL+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	values, lines := map[string]float64{}, bufio.NewScanner(response.Body)
	for lines.Scan() {
		name, text, _ := strings.Cut(lines.Text(), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			values[name] = value
		}
	}
	return values, lines.Err()
}

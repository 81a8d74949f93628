package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"sync"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

const drainPollInterval = 100 * time.Millisecond

func init() {
	registerCommand(groupOperate, "drain",
		"Move a node's work to other nodes, and wait until it exits.", &drainCommand{})
	registerCommand(groupOperate, "remove-node", "Remove a node that is permanently gone.", &removeNodeCommand{})
}

type nodeFlags struct {
	clientFlags
	Node string `required:"" placeholder:"ID" help:"Node ID, as 'tuvalo status' prints it."`
}

// callNodeAPI sends a request for the node's resource, and returns the client that it used.
func (f *nodeFlags) callNodeAPI(ctx context.Context, method, pathSuffix string) (*client.Client, error) {
	adminClient, err := f.newClient()
	if err != nil {
		return nil, err
	}
	nodePath := "/v1/nodes/" + url.PathEscape(f.Node)
	return adminClient, adminClient.Call(ctx, method, nodePath+pathSuffix, auth.AnyMatch, nil)
}

type drainCommand struct {
	nodeFlags
	Timeout time.Duration `default:"1m" help:"How long to wait for the node to exit."`
}

func (c *drainCommand) Run(ctx context.Context) error {
	if c.Timeout <= 0 {
		return fmt.Errorf("--timeout %v must be positive", c.Timeout)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, c.Timeout, fmt.Errorf("--timeout %v expired", c.Timeout))
	defer cancel()
	adminClient, err := c.newClient()
	if err != nil {
		return err
	}
	target, _, err := c.fetchNodeStatus(ctx, adminClient)
	if err != nil {
		return err
	}
	if !isReporting(target) {
		// A coordinator that does not receive the node's heartbeats would not learn of the final one, and may know only an earlier process.
		if directClient, node := c.findCoordinator(ctx, func(node cluster.NodeStatus, _ *cluster.Status) bool { return isReporting(node) }); directClient != nil {
			adminClient, target = directClient, node
		}
	}
	if _, err := c.callNodeAPI(ctx, http.MethodPost, "/drain"); err != nil {
		return err
	}
	if err := c.waitForNodeExit(ctx, adminClient, target); err != nil {
		return fmt.Errorf("node %s was told to drain, but its exit is unconfirmed: %w", c.Node, err)
	}
	_, err = fmt.Printf("Drained %s.\n", c.Node)
	return err
}

func isReporting(node cluster.NodeStatus) bool { return node.Live && !node.Stale }

// findCoordinator returns a client of the first coordinator whose status satisfies isSuitable, or nil.
func (f *nodeFlags) findCoordinator(
	ctx context.Context, isSuitable func(cluster.NodeStatus, *cluster.Status) bool,
) (*client.Client, cluster.NodeStatus) {
	single := *f
	for _, address := range f.Coordinator {
		single.Coordinator = []string{address}
		directClient, err := single.newClient()
		if err != nil {
			continue
		}
		statusContext, cancel := context.WithTimeout(ctx, membership.LivenessTimeout)
		node, status, err := f.fetchNodeStatus(statusContext, directClient)
		cancel()
		if err == nil && isSuitable(node, status) {
			return directClient, node
		}
		directClient.Close()
	}
	return nil, cluster.NodeStatus{}
}

// fetchNodeStatus returns the zero value for a node that the status does not list.
func (f *nodeFlags) fetchNodeStatus(
	ctx context.Context, adminClient *client.Client,
) (node cluster.NodeStatus, status *cluster.Status, err error) {
	if status, err = fetchStatus(ctx, adminClient); err != nil {
		return node, nil, err
	}
	if index := slices.IndexFunc(status.Nodes, func(node cluster.NodeStatus) bool { return node.ID == f.Node }); index >= 0 {
		node = status.Nodes[index]
	}
	return node, status, err
}

// fetchInformedStatus is fetchNodeStatus. If the coordinator of adminClient has no contact with the node, it
// returns the client and the answer of another one that does, or that has seen the exit of process.
func (c *drainCommand) fetchInformedStatus(
	ctx context.Context, adminClient *client.Client, process uint64,
) (*client.Client, cluster.NodeStatus, error) {
	node, _, err := c.fetchNodeStatus(ctx, adminClient)
	if len(c.Coordinator) > 1 && (err != nil || node.Stale || node.Silent || node.ID == "") {
		otherClient, otherNode := c.findCoordinator(ctx, func(node cluster.NodeStatus, _ *cluster.Status) bool {
			return isReporting(node) || process != 0 && node.ExitedProcess == process
		})
		if otherClient != nil {
			adminClient.Close()
			return otherClient, otherNode, nil
		}
	}
	return adminClient, node, err
}

// waitForNodeExit returns once the node has announced its exit, and fails if it restarts without that. It repeats
// the request while the node does not drain, because a coordinator forgets it in a restart.
func (c *drainCommand) waitForNodeExit(ctx context.Context, adminClient *client.Client, target cluster.NodeStatus) error {
	for requestedAt := time.Now(); ; {
		informedClient, node, err := c.fetchInformedStatus(ctx, adminClient, target.Process)
		adminClient = informedClient
		if err != nil {
			return fmt.Errorf("no --coordinator answers: %w", err)
		}
		if target.Process == 0 || node.Draining { // the request may have reached a later process
			target.Process = node.Process
		}
		hasExited := target.Process != 0 && node.ExitedProcess == target.Process
		isSilent := node.Silent || node.ID == ""
		switch {
		case hasExited || !node.Live && !isSilent:
			return nil
		case node.Process != 0 && node.Process != target.Process:
			return errors.New("it has restarted without announcing its exit, and is running; drain it again")
		case node.Live && !node.Draining && time.Since(requestedAt) > membership.LivenessTimeout:
			requestedAt = time.Now()
			if _, err := c.callNodeAPI(ctx, http.MethodPost, "/drain"); err != nil && !protocol.AsError(err).IsRetryable() {
				return err
			}
		}
		select {
		case <-ctx.Done():
			if isSilent {
				return fmt.Errorf("it sends no heartbeats and may still run: %w", context.Cause(ctx))
			}
			return context.Cause(ctx)
		case <-time.After(drainPollInterval):
		}
	}
}

type removeNodeCommand struct {
	nodeFlags
	AcceptDataLoss bool `help:"Remove an archive node although matches need its copies. Frames that only it holds are lost."`
}

func (c *removeNodeCommand) Run(ctx context.Context) error {
	query := fmt.Sprint("?accept_data_loss=", c.AcceptDataLoss)
	err := retryRemoval(ctx, func() error {
		_, err := c.callNodeAPI(ctx, http.MethodDelete, query)
		return err
	})
	if err == nil {
		_, err = fmt.Printf("Removed %s.\n", c.Node)
	}
	return err
}

// retryRemoval repeats requestRemoval, which is unavailable while a node that has stopped still counts as live,
// and overloaded while its check is in progress.
func retryRemoval(ctx context.Context, requestRemoval func() error) error {
	// The deadline counts from the first unavailable, because the check of a large archive takes longer.
	getDeadline := sync.OnceValue(func() time.Time { return time.Now().Add(2 * membership.LivenessTimeout) })
	for {
		err := requestRemoval()
		if err == nil {
			return nil
		}
		if code := protocol.AsError(err).Code; code == protocol.CodeOverloaded {
			fmt.Fprintln(os.Stderr, err)
		} else if code != protocol.CodeUnavailable || time.Now().After(getDeadline()) ||
			wait.Sleep(ctx, progressInterval) != nil {
			return err
		}
	}
}

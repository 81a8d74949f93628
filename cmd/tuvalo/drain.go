package main

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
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
	adminClient, err := c.callNodeAPI(ctx, http.MethodPost, "/drain")
	if err != nil {
		return err
	}
	if err := waitForNodeExit(ctx, adminClient, c.Node); err != nil {
		return fmt.Errorf("node %s was told to drain, but its exit is unconfirmed: %w", c.Node, err)
	}
	_, err = fmt.Printf("Drained %s.\n", c.Node)
	return err
}

// waitForNodeExit returns once the node is down, or has been restarted and so no
// longer drains. The status shows a drain only from the node's next heartbeat.
func waitForNodeExit(ctx context.Context, adminClient *client.Client, id string) error {
	requestedAt, sawDraining := time.Now(), false
	for {
		status, err := fetchStatus(ctx, adminClient)
		if err != nil {
			return fmt.Errorf("no --coordinator answers: %w", err)
		}
		isLiveTarget := func(node cluster.NodeStatus) bool { return node.ID == id && node.Live }
		index := slices.IndexFunc(status.Nodes, isLiveTarget)
		switch {
		case index >= 0 && status.Nodes[index].Draining:
			sawDraining = true
		case index < 0 || sawDraining || time.Since(requestedAt) > membership.LivenessTimeout:
			return nil
		}
		select {
		case <-ctx.Done():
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
	// The check is unavailable while a node that has stopped still counts as live,
	// and overloaded while it is in progress.
	for deadline := time.Now().Add(2 * membership.LivenessTimeout); ; {
		_, err := c.callNodeAPI(ctx, http.MethodDelete, query)
		if err == nil {
			_, err = fmt.Printf("Removed %s.\n", c.Node)
			return err
		}
		if code := protocol.AsError(err).Code; code == protocol.CodeOverloaded {
			fmt.Fprintln(os.Stderr, err)
		} else if code != protocol.CodeUnavailable || time.Now().After(deadline) ||
			wait.Sleep(ctx, progressInterval) != nil {
			return err
		}
	}
}

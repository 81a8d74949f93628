package main

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
)

const drainPollInterval = 250 * time.Millisecond

func init() {
	registerCommand(groupOperate, "drain", "Move a node's work to other nodes, and wait until it exits.", &drainCommand{})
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
	return adminClient, adminClient.Call(ctx, method, "/v1/nodes/"+url.PathEscape(f.Node)+pathSuffix, auth.AnyMatch, nil)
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
	// A node that its supervisor has already restarted is live, but no longer draining.
	isDraining := func(node cluster.NodeStatus) bool { return node.ID == c.Node && node.Live && node.Draining }
	for {
		select {
		case <-ctx.Done():
			return fmt.Errorf("node %s is still draining: %w", c.Node, context.Cause(ctx))
		case <-time.After(drainPollInterval):
		}
		status, err := fetchStatus(ctx, adminClient)
		if err != nil {
			return fmt.Errorf("drain of node %s was requested, but its result is unknown: %w", c.Node, err)
		}
		if !slices.ContainsFunc(status.Nodes, isDraining) {
			_, err := fmt.Printf("Drained %s.\n", c.Node)
			return err
		}
	}
}

type removeNodeCommand struct {
	nodeFlags
}

func (c *removeNodeCommand) Run(ctx context.Context) error {
	if _, err := c.callNodeAPI(ctx, http.MethodDelete, ""); err != nil {
		return err
	}
	_, err := fmt.Printf("Removed %s.\n", c.Node)
	return err
}

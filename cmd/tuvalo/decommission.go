package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

const (
	progressInterval = 500 * time.Millisecond
	bytesPerMebibyte = 1 << 20
)

func init() {
	registerCommand(groupOperate, "decommission",
		"Copy an archive node's matches to other nodes, then stop and remove it.", &decommissionCommand{})
}

type decommissionCommand struct {
	nodeFlags
	Cancel bool `help:"Let the node take new matches again. Matches that have begun to move do not return."`
}

// Run can be interrupted and repeated at any step, because the coordinators move the matches.
func (c *decommissionCommand) Run(ctx context.Context) error {
	if c.Cancel {
		_, err := c.callNodeAPI(ctx, http.MethodDelete, "/decommission")
		if err == nil {
			_, err = fmt.Printf("%s takes new matches again.\n", c.Node)
		}
		return err
	}
	adminClient, err := c.callNodeAPI(ctx, http.MethodPost, "/decommission")
	if err != nil {
		return err
	}
	isLive, err := c.waitUntilCopied(ctx, adminClient)
	if err != nil {
		return fmt.Errorf("node %s is not decommissioned; repeat this command to continue: %w", c.Node, err)
	}
	if isLive {
		if err := (&drainCommand{nodeFlags: c.nodeFlags, Timeout: time.Minute}).Run(ctx); err != nil {
			return err
		}
	}
	return (&removeNodeCommand{nodeFlags: c.nodeFlags}).Run(ctx)
}

// waitUntilCopied prints each change of the progress. It outlasts restarts of the coordinators.
func (c *decommissionCommand) waitUntilCopied(
	ctx context.Context, adminClient *client.Client,
) (isLive bool, err error) {
	var printed string
	for markedAt := time.Now(); wait.Sleep(ctx, progressInterval) == nil; {
		node, status, err := c.fetchNodeStatus(ctx, adminClient)
		if len(c.Coordinator) > 1 && (err != nil || !status.HasQuorum) {
			if other, _ := c.findCoordinator(ctx, hasQuorum); other != nil {
				adminClient.Close()
				adminClient = other
				node, status, err = c.fetchNodeStatus(ctx, adminClient)
			}
		}
		line := "Waiting for the coordinators to compare the replicas."
		switch {
		case err != nil && !protocol.AsError(err).IsRetryable():
			return false, err
		case err != nil:
			line = fmt.Sprintf("Waiting for a coordinator: %v", err)
		case status.Replication == nil:
		case status.Replication.Decommissions[c.Node] != nil:
			progress := status.Replication.Decommissions[c.Node]
			if progress.MatchCount == 0 {
				return node.Live, nil
			}
			line = formatProgress(c.Node, progress)
		case time.Since(markedAt) > membership.LivenessTimeout: // every coordinator has seen the request
			return false, errors.New("the decommissioning was cancelled, or the coordinators have lost it")
		}
		if line != printed {
			printed = line
			fmt.Fprintln(os.Stderr, line)
		}
	}
	return false, ctx.Err()
}

func hasQuorum(_ cluster.NodeStatus, status *cluster.Status) bool { return status.HasQuorum }

func formatProgress(node string, progress *cluster.DecommissionProgress) string {
	remainingMiB := float64(progress.ByteCount) / bytesPerMebibyte
	line := fmt.Sprintf("Decommissioning %s: %d matches left, %.1f MiB to copy.",
		node, progress.MatchCount, remainingMiB)
	if progress.Error != "" {
		line += fmt.Sprintf(" Blocked at %s.", progress.Error)
	}
	return line
}

// formatReplication returns the lines of 'tuvalo status' about the archive as a whole.
func formatReplication(status *cluster.ReplicationStatus) string {
	if status == nil {
		return "Under-replicated matches: unknown until the coordinator has compared the replicas\n"
	}
	var text strings.Builder
	fmt.Fprintf(&text, "Under-replicated matches: %d (checked %d s ago)\n",
		status.UnderReplicatedCount, status.AgeSeconds)
	if status.LostCount > 0 {
		fmt.Fprintf(&text, "Matches with LOST frames: %d, among them %s\n",
			status.LostCount, strings.Join(status.LostMatches, ", "))
	}
	for _, node := range slices.Sorted(maps.Keys(status.Decommissions)) {
		fmt.Fprintln(&text, formatProgress(node, status.Decommissions[node]))
	}
	return text.String()
}

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
)

const bytesPerGibibyte = 1 << 30

func init() {
	registerCommand(groupOperate, "status", "Print the cluster's health and every node's load.", &statusCommand{})
}

type statusCommand struct {
	clientFlags
	JSON bool `help:"Print JSON instead of a table."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	adminClient, err := c.newClient()
	if err != nil {
		return err
	}
	status, err := fetchStatus(ctx, adminClient)
	if err != nil {
		return err
	}
	if !c.JSON {
		return writeStatusTable(os.Stdout, status)
	}
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(status)
}

func fetchStatus(ctx context.Context, adminClient *client.Client) (*cluster.Status, error) {
	var status cluster.Status
	return &status, adminClient.Call(ctx, http.MethodGet, "/v1/status", auth.AnyMatch, &status)
}

func writeStatusTable(output io.Writer, status *cluster.Status) error {
	writeHealth(output, status)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	hasSites := slices.ContainsFunc(status.Nodes, func(node cluster.NodeStatus) bool { return node.Site != "" })
	if hasSites {
		fmt.Fprint(table, "SITE\t")
	}
	fmt.Fprintln(table, "NODE\tROLE\tSTATE\tLOAD\tMATCHES\tVIEWERS\tVERSION\tDETAILS")
	for _, node := range status.Nodes {
		if hasSites {
			fmt.Fprint(table, cmp.Or(node.Site, "-"), "\t")
		}
		if !node.Live {
			fmt.Fprintf(table, "%s\t%s\t%s\t-\t-\t-\t-\t%s\n", node.ID, node.Role, cmp.Or(node.State, "down"), node.PublicURL)
			continue
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%.0f%%\t%d\t%d\t%s\t%s\n", node.ID, node.Role, cmp.Or(node.State, "unknown"),
			100*node.Load.Utilization, len(node.Load.Matches), node.Load.ViewerCount,
			cmp.Or(node.Load.Version, "unknown"), formatNodeDetails(node))
	}
	quorum := "yes"
	if !status.HasQuorum {
		quorum = "NO (running matches continue; new ones cannot start)"
	}
	viewers := "unknown"
	if audience := status.Audience; audience != nil {
		viewers = fmt.Sprintf("%d (%d without a standby)", audience.ViewerCount, audience.UnprotectedCount)
	}
	fmt.Fprintf(table, "\nNodes: %d   Viewers: %s   Coordinator quorum: %s\n", len(status.Nodes), viewers, quorum)
	fmt.Fprint(table, formatReplication(status.Replication), formatCoordinatorNotes(status))
	return table.Flush()
}

func writeHealth(output io.Writer, status *cluster.Status) {
	health := status.Health
	fmt.Fprintf(output, "Watching: %s. %s\n", health.Watching.Level, health.Watching.Summary)
	fmt.Fprintf(output, "Saving: %s. %s\n", health.Saving.Level, health.Saving.Summary)
	fmt.Fprintf(output, "Relay failover: %s. %s\n", health.Failover.Level, health.Failover.Summary)
	for _, problem := range health.Problems {
		fmt.Fprintf(output, "%s: %s\n", problem.Summary, strings.Join(problem.Nodes, ", "))
	}
	for _, warning := range health.Warnings {
		fmt.Fprintf(output, "%s: %s\n", warning.Summary, strings.Join(warning.Matches, ", "))
	}
	if quality := status.Quality; quality != nil {
		fmt.Fprintf(output, "Viewers get %.1f frames per second and are frozen %.1f%% of the time.\n",
			quality.FrameRate, 100*quality.FrozenRatio)
	}
	fmt.Fprintln(output)
}

func formatNodeDetails(node cluster.NodeStatus) string {
	if node.Role == cluster.RoleOrigin {
		activeCount := 0
		for _, match := range node.Load.Matches {
			if match.Publishing {
				activeCount++
			}
		}
		return fmt.Sprintf("%s, active for %d of %d matches", node.PublicURL, activeCount, len(node.Load.Matches))
	}
	health := node.Load.Archive
	if health == nil {
		return node.PublicURL
	}
	details := fmt.Sprintf("%.2f GiB stored, %.1f GiB free, repair backlog %d",
		float64(health.StoredBytes)/bytesPerGibibyte, float64(health.FreeBytes)/bytesPerGibibyte, health.RepairBacklog)
	if health.Error != "" {
		details += fmt.Sprintf(", error %q", health.Error)
	}
	return details
}

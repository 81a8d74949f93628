//go:build knownbugs

package archive

import (
	"tuvalo.example/spectator/client"
)

// listReplayFailures returns the result of formatReplay for match m, unless it is expected.
func (c *testCluster) listReplayFailures(expected string) []string {
	if actual := c.formatReplay("m", client.ReplayOptions{}); actual != expected {
		return []string{actual}
	}
	return nil
}

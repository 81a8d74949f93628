//go:build knownbugs

package knownbugs

import (
	"fmt"
	"net"
	"os"
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// A pause of 100 ms stands for a coordinator that accepts connections more slowly than viewers make them.
func TestKnownBugHG32ViewersFillTheBacklogAheadOfAnEncoder(t *testing.T) {
	RunIsolated(t, func() {
		const backlogLength, pauseDuration, maxGrantDelay = 64, 100 * time.Millisecond, 800 * time.Millisecond
		// This limit belongs to the test's own network namespace.
		testenv.RequireNoError(t, os.WriteFile("/proc/sys/net/core/somaxconn", fmt.Append(nil, backlogLength), 0))
		c := testcluster.Start(t, localcluster.Spec{})
		coordinator := c.FindNode("coordinator-0")
		measureGrantDelay := func(match string, viewerCount int) time.Duration {
			encoder := testenv.Must(c.NewClient())(t)
			defer encoder.Close()
			testenv.RequireNoError(t, coordinator.Pause())
			time.Sleep(pauseDuration) // until every thread has stopped
			for range viewerCount {
				if connection, err := net.DialTimeout("tcp", coordinator.Public.String(), 50*time.Millisecond); err == nil {
					defer connection.Close()
				}
			}
			requestedAt := time.Now()
			time.AfterFunc(pauseDuration, func() { _ = coordinator.Resume() })
			options := client.PublishOptions{Config: protocol.StreamConfig{Codec: "vp8", Width: 64, Height: 48}}
			testenv.Must(encoder.Publish(testcluster.NewContext(t), match, options))(t).Close()
			return time.Since(requestedAt)
		}
		idleDelay, floodedDelay := measureGrantDelay("idle", 0), measureGrantDelay("flooded", backlogLength+4)
		var failures []string
		if floodedDelay > idleDelay+maxGrantDelay {
			failures = append(failures, fmt.Sprintf("the grant took %v, and %v without viewers", floodedDelay, idleDelay))
		}
		knownbug.Bug{ID: "HG32", Symptom: "^the grant took", IsTimingDependent: true}.ExpectFailures(t, failures)
	})
}

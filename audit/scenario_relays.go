//go:build linux

package main

import (
	"time"

	"tuvalo.example/spectator/audit/record"
)

// runRelayScenario makes viewers on shaped links fail over often, with and without link_kbps. Fast viewers are the
// majority, so the bitrate stays above the shaped rates.
func runRelayScenario(r *run) {
	viewers := audience{record.Fast: 18, record.Shaped: 16}
	low, high := r.startMatch("low-bitrate", startingStream, viewers), r.startMatch("high-bitrate", highBitrateStream, viewers)
	time.Sleep(6 * time.Second)
	kinds := []fault{faultKill, faultPause, faultIsolate, faultPartitionNodes, faultDrain}
	for index := range 15 {
		r.applySingleFault(kinds[r.random.IntN(len(kinds))], r.Relays[index%len(r.Relays)])
	}
	r.finishScenario(low, high)
}

package store

import (
	"math/rand/v2"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
)

// One frame arrives every second. Nodes restart at random, and some then fetch the arrivals of a peer.
func TestRestartedNodeKnowsTheReleasedFrameOrSaysThatItDoesNot(t *testing.T) {
	const transferTime = 100 * time.Millisecond
	for seed := range uint64(100) {
		random, summary := rand.New(rand.NewPCG(seed, 0)), new(record.Summary)
		var logs [3]arrivalLog
		var isComplete [3]bool // the node has the arrival of every unreleased frame
		for index := range logs {
			logs[index], isComplete[index] = arrivalLog{matches: map[cluster.MatchKey]nodeapi.ArrivalLog{}}, true
		}
		for sequence := uint32(1); sequence < 300; sequence++ {
			now, frame := time.Duration(sequence)*time.Second, newDelayedFrame(delayedMatch, sequence)
			for index := range logs {
				logs[index].addFrame(now, frame, summary)
			}
			summary.Add(frame)
			if node, peer := random.IntN(3), random.IntN(4); random.IntN(15) == 0 && node != peer {
				logs[node], isComplete[node] = arrivalLog{openedAt: now, matches: map[cluster.MatchKey]nodeapi.ArrivalLog{}}, false
				if peer < len(logs) {
					listed := logs[peer].listArrivals(now, nodeapi.ArrivalsQuery{Match: delayedMatch, ListsAll: true}, summary)
					logs[node].updateArrivals(now, delayedMatch, summary, func(arrivals *nodeapi.ArrivalLog) { arrivals.AddArrivals(now+transferTime/100, listed) })
					isComplete[node] = isComplete[peer]
				}
			}
			expected := uint32(max(0, int(sequence)-60))
			for index := range logs {
				released, isUnknown := logs[index].findReleased(now+transferTime, delayedMatch, summary)
				if isUnknown && (isComplete[index] || released.Sequence > 0) || !isUnknown && released.Sequence != expected {
					t.Fatalf("seed %d, second %d: node %d releases frame %d, and IsReleaseUnknown is %t; expected frame %d",
						seed, sequence, index, released.Sequence, isUnknown, expected)
				}
			}
		}
	}
}

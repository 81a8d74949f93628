package breadth

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/joins/snapshot"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

// followerState is a snapshot that some relays hold. It is immutable.
type followerState struct {
	*snapshot.Snapshot
	// grantedAt is the earliest grant of the matches that the previous state lacked, or zero.
	grantedAt time.Time
}

// transition identifies an update together with the version to which it was applied.
type transition struct {
	previous membership.Version
	checksum uint32
}

// followerGroup follows the snapshots for all simulated relays. Relays with equal
// snapshots share the decoding of an update, which each real relay does on its own cores.
type followerGroup struct {
	*benchmark
	states     []atomic.Pointer[followerState] // by the relay's index
	successors *otter.Cache[transition, func() (*followerState, error)]
}

func newFollowerGroup(b *benchmark) *followerGroup {
	return &followerGroup{
		benchmark: b, states: make([]atomic.Pointer[followerState], b.RelayCount),
		successors: otter.Must(&otter.Options[transition, func() (*followerState, error)]{
			ExpiryCalculator: otter.ExpiryWriting[transition, func() (*followerState, error)](5 * time.Second),
		}),
	}
}

// followSnapshots mirrors gateway.Gateway.FollowSnapshots.
func (g *followerGroup) followSnapshots(ctx context.Context, node *simulatedNode) {
	state, urls := &followerState{Snapshot: &snapshot.Snapshot{}}, g.listInternalURLs()
	for follower := (&snapshot.Follower{Index: node.index}); ctx.Err() == nil; {
		request := follower.EncodeRequest(state.Snapshot)
		content, err := node.sendRequest(ctx, urls[follower.Index%len(urls)]+snapshot.UpdatePath, request)
		g.samples.addBytes("snapshot", len(request)+len(content))
		var next *followerState
		if err == nil {
			previous := state
			apply, _ := g.successors.SetIfAbsent(transition{state.Version, crc32.ChecksumIEEE(content)},
				sync.OnceValues(func() (*followerState, error) { return g.applyUpdate(previous, content) }))
			next, err = apply()
		}
		if delay := follower.RecordResult(err); err != nil {
			_ = wait.Sleep(ctx, delay) // the loop checks ctx
			continue
		}
		if state = next; !state.grantedAt.IsZero() {
			g.samples.addResult(updateDelaySample, state.grantedAt, nil)
		}
		g.states[node.index].Store(state)
	}
}

func (g *followerGroup) applyUpdate(previous *followerState, content []byte) (*followerState, error) {
	update, err := snapshot.DecodeUpdate(bytes.NewReader(content))
	if err != nil {
		return nil, err
	}
	next := &followerState{}
	if next.Snapshot, err = update.Apply(previous.Snapshot); err != nil || previous.Matches == nil {
		return next, err
	}
	var addedIDs []string
	for _, match := range update.Matches {
		if _, isKnown := previous.Matches[match.Match]; !isKnown {
			addedIDs = append(addedIDs, match.Match)
		}
	}
	next.grantedAt = g.matches.findEarliestGrant(addedIDs)
	return next, nil
}

// waitForMatches returns once every simulated relay lists exactly the live matches and all relays.
func (g *followerGroup) waitForMatches(ctx context.Context) error {
	g.matches.mutex.Lock()
	expected := slices.Sorted(maps.Keys(g.matches.grantTimes))
	g.matches.mutex.Unlock()
	isComplete := map[*followerState]bool{nil: false}
	for index := 0; index < len(g.states); {
		state := g.states[index].Load()
		if _, isChecked := isComplete[state]; !isChecked {
			isComplete[state] = state.CountUsableRelays() > len(g.states) &&
				!slices.ContainsFunc(expected, func(id string) bool { return state.Matches[id].State != protocol.MatchLive }) &&
				len(state.Matches) <= len(expected)+int(g.matches.failedProbeCount.Load())
		}
		if isComplete[state] {
			index++
		} else if err := wait.Sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("relay %d does not list exactly the %d live matches and %d relays: %w", index, len(expected), len(g.states), err)
		}
	}
	return nil
}

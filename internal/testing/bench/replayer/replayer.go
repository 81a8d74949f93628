// Package replayer simulates viewers who replay recordings segment by segment, as an HLS player does.
// Each has its own connections, without a shaped link.
package replayer

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/runclock"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

// Config describes the viewers of Group from FirstIndex until before EndIndex.
type Config struct {
	Group                scenario.ReplayGroup
	FirstIndex, EndIndex int
	MatchIDs             []string
	Seed                 int64
	Clock                runclock.Clock
	// Delay is the spectator delay of the matches.
	Delay time.Duration
	// LeaveAt is the run time at which all viewers stop.
	LeaveAt time.Duration
}

// Result is what some viewers of a group observed.
type Result struct {
	Group string
	// ViewerCount counts those who received a segment.
	ViewerCount, SegmentCount, FailedRequestCount int
	ByteCount                                     int64
	// Starts run from asking a coordinator to the whole first segment, and Seeks from a later choice of a
	// position. A wait that the end of the run interrupts counts too.
	Starts, Seeks, Stalls checker.Histogram
	// Digests holds a hash of each segment, by match and name.
	Digests map[string]uint64
	// Early has an example of each segment with a frame that was not released yet.
	Early []checker.Example
	// Corruption describes a segment with wrong content, and LastFailure a failed request.
	Corruption, LastFailure string
}

// audience is the state that the viewers of one process share.
type audience struct {
	Config
	mutex  sync.Mutex
	result Result
}

func (a *audience) updateResult(update func(*Result)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	update(&a.result)
}

// Run returns at config.LeaveAt.
func Run(ctx context.Context, config Config, options client.Options) (*Result, error) {
	ctx, cancel := context.WithDeadline(ctx, config.Clock.ToTime(config.LeaveAt))
	defer cancel()
	a := &audience{Config: config, result: Result{Group: config.Group.Name, Digests: map[string]uint64{}}}
	var viewers errgroup.Group
	for index := config.FirstIndex; index < config.EndIndex; index++ {
		viewers.Go(func() error {
			viewerClient, err := client.New(options)
			if err != nil {
				return err
			}
			defer viewerClient.Close()
			random := rand.New(rand.NewPCG(uint64(config.Seed), uint64(index)))
			if config.Clock.SleepUntil(ctx, config.Group.JoinAt+time.Duration(random.Float64()*float64(config.Group.JoinSpread))) {
				(&viewer{audience: a, random: random, match: config.MatchIDs[random.IntN(len(config.MatchIDs))]}).run(ctx, viewerClient)
			}
			return nil
		})
	}
	return &a.result, viewers.Wait()
}

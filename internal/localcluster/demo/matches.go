package demo

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/protocol"
)

const (
	liveTimeout      = 5 * time.Second
	livePollInterval = 50 * time.Millisecond
)

// matchRunner publishes demo matches and deletes old ones. An empty marker file,
// named after the match, records each match that it created. It deletes only
// those, so a user's match is safe whatever its ID.
type matchRunner struct {
	config          Config
	local           *localcluster.Cluster
	client          *client.Client
	logger          *log.Logger
	fromEarlierRuns []os.DirEntry
	publishing      sync.Map // set of match IDs
}

func newMatchRunner(config Config, local *localcluster.Cluster, logger *log.Logger) (*matchRunner, error) {
	markers, err := os.ReadDir(config.getMarkerDirectory())
	if err != nil {
		return nil, err
	}
	adminClient, err := local.NewClient()
	return &matchRunner{config: config, local: local, client: adminClient, logger: logger, fromEarlierRuns: markers}, err
}

// runSeries publishes one match after another. It keeps the last finished one for replay.
func (r *matchRunner) runSeries(ctx context.Context, number int) {
	for previous := ""; ctx.Err() == nil; {
		// The ID of an ended match cannot be published again.
		seed := rand.Uint32()
		match := fmt.Sprintf("demo-%d-%08x", number, seed)
		if err := r.publishMatch(ctx, number, match, seed); err != nil && ctx.Err() == nil {
			r.logger.Print(err)
			sleepUnlessCancelled(ctx, restartDelay)
		}
		if previous != "" {
			r.deleteMatch(ctx, previous)
		}
		previous = match
	}
}

func (r *matchRunner) publishMatch(ctx context.Context, number int, match string, seed uint32) error {
	if err := os.WriteFile(filepath.Join(r.config.getMarkerDirectory(), match), nil, 0o644); err != nil {
		return err
	}
	r.publishing.Store(match, nil)
	defer r.publishing.Delete(match)
	publisher, err := r.local.StartClient("demo-"+strconv.Itoa(number), "publish",
		"--match="+match, "--duration="+r.config.MatchDuration.String(), fmt.Sprint("--seed=", seed))
	if err != nil {
		return err
	}
	if err := publisher.Wait(ctx); ctx.Err() == nil {
		return err
	}
	stopContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopTimeout)
	defer cancel()
	return publisher.Stop(stopContext)
}

// deleteMatch retries until the match is gone. If it is kept or ctx ends first, the marker
// remains for the next run.
func (r *matchRunner) deleteMatch(ctx context.Context, match string) {
	if protocol.ValidateMatchID(match) != nil {
		return // a file that is not a marker, such as .DS_Store
	}
	for {
		var info protocol.MatchInfo
		err := r.client.Call(ctx, http.MethodGet, "/v1/matches/"+match, match, &info)
		if err == nil {
			if info.Kept && info.State != protocol.MatchDeleted {
				return
			}
			err = r.client.Call(ctx, http.MethodDelete, "/v1/matches/"+match, match, nil)
		}
		if err == nil || protocol.AsError(err).Code == protocol.CodeUnknownMatch {
			os.Remove(filepath.Join(r.config.getMarkerDirectory(), match))
			return
		}
		if !sleepUnlessCancelled(ctx, restartDelay) {
			return
		}
		r.logger.Printf("Retrying the deletion of demo match %s: %v", match, err)
	}
}

// waitUntilLive returns once count demo matches are listed, so that the printed URL
// does not open on an empty page, or else after liveTimeout.
func (r *matchRunner) waitUntilLive(ctx context.Context, count int) {
	ctx, cancel := context.WithTimeout(ctx, liveTimeout)
	defer cancel()
	for liveCount := 0; liveCount < count && sleepUnlessCancelled(ctx, livePollInterval); {
		matches, _ := r.client.ListMatches(ctx, protocol.MatchLive) // an error counts as no live match
		liveCount = 0
		for _, info := range matches {
			if _, isDemo := r.publishing.Load(info.Match); isDemo {
				liveCount++
			}
		}
	}
}

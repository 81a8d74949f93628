package runner

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/bench/replayer"
	"tuvalo.example/spectator/internal/testing/bench/report"
)

func (j *job) runReplayViewers(ctx context.Context) (any, error) {
	options, err := j.Access.loadOptions(auth.ScopeReplay)
	if err != nil {
		return nil, err
	}
	return replayer.Run(ctx, *j.Replay, options)
}

func (r *shardRun) startReplayViewers() error {
	var configs []replayer.Config
	for groupIndex, group := range r.scenario.ReplayViewers {
		config := replayer.Config{Group: group, Seed: r.scenario.Seed + int64(groupIndex), Clock: r.clock, LeaveAt: r.scenario.Duration}
		for _, match := range r.scenario.ListMatches() {
			if match.Group.Name == group.Matches {
				config.MatchIDs, config.Delay = append(config.MatchIDs, match.ID), match.Group.Delay
			}
		}
		for ; config.FirstIndex < group.Count; config.FirstIndex = config.EndIndex {
			config.EndIndex = min(config.FirstIndex+maxViewersPerWorker, group.Count)
			configs = append(configs, config)
		}
	}
	for index, config := range configs {
		if r.layout.getHost(roleViewer, index) != r.layout.Host {
			continue
		}
		process, err := r.newWorker(fmt.Sprintf("replay-%d", index), job{Replay: &config})
		if err == nil {
			err = process.Start()
		}
		if err != nil {
			return err
		}
		r.replayers = append(r.replayers, process)
	}
	return nil
}

func (r *shardRun) collectReplayViewers(ctx context.Context) {
	r.shard.Replays = collectResults[replayer.Result](ctx, r, r.replayers)
	for _, node := range r.nodes {
		if node.Role != cluster.RoleRelay || len(r.scenario.ReplayViewers) == 0 {
			continue
		}
		if count, err := r.fetchSegmentLoadCount(ctx, node.AdminURL); err == nil {
			r.shard.SegmentLoadCounts = append(r.shard.SegmentLoadCounts, count)
		} else {
			r.logf("the segment loads of %s are unknown: %v", node.ID, err)
		}
	}
}

// collectResults waits for workers that end with the run.
func collectResults[Result any](ctx context.Context, r *shardRun, workers []worker) (results []*Result) {
	ctx, cancel := context.WithDeadline(ctx, r.clock.ToTime(r.scenario.Duration+audienceExitTimeout))
	defer cancel()
	for _, process := range workers {
		var result *Result
		err := process.Wait(ctx)
		if err == nil {
			result, err = report.ReadGobFile[Result](process.outputPath)
		}
		if r.invalidateOnError(err); err == nil {
			results = append(results, result)
		}
	}
	return results
}

func (r *shardRun) fetchSegmentLoadCount(ctx context.Context, adminURL string) (count float64, err error) {
	adminClient, err := clusterAccess{Coordinators: []string{adminURL}, CredentialsDirectory: r.access.CredentialsDirectory}.newClient(auth.ScopeMetrics)
	if err != nil {
		return 0, err
	}
	defer adminClient.Close()
	response, err := adminClient.Do(ctx, http.MethodGet, "/metrics", auth.AnyMatch)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	exposition, err := io.ReadAll(response.Body)
	if _, value, _ := strings.Cut(string(exposition), "\ntuvalo_replay_segment_loads_total "); err == nil {
		_, err = fmt.Sscan(value, &count)
	}
	return count, err
}

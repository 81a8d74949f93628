package main

import (
	"context"
	"os"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/playback"
	"tuvalo.example/spectator/internal/testing/bench/runner"
)

type playbackCommand struct {
	Case              []string      `xor:"cases" placeholder:"NAME" help:"The links to measure, such as rate_800. Default: all."`
	Generated         int           `xor:"cases" placeholder:"N" help:"Measure this many random links instead."`
	Sound             bool          `help:"Give the match an audio track, and unmute the player."`
	KeyframeSizeRatio float64       `default:"8" help:"A keyframe's size over the mean frame size."`
	TemporalLayers    int           `default:"2" enum:"2,3" help:"The match's temporal layers."`
	Duration          time.Duration `default:"30s" help:"How long each visit lasts after its first picture."`
	Warmup            time.Duration `default:"5s" help:"The part of --duration that counts only for synchronization."`
	Runs              int           `default:"1" help:"Number of visits per link, each with the next seed."`
	Seed              uint64        `default:"1" help:"The first seed of the stream, the jitter and the random links."`
	Parallel          int           `default:"1" help:"Number of concurrent visits. Each needs two cores."`
	Binary            string        `placeholder:"PATH" help:"The tuvalo program, which also serves the player. Default: the one beside this program."`
	TraceDirectory    string        `name:"trace-dir" type:"existingdir" placeholder:"DIR" help:"Write every arrival, picture and sound of each visit to this directory."`
	reportFlags
}

func (c *playbackCommand) Run(ctx context.Context) error {
	cases, err := playback.FindCases(c.Case)
	if err != nil {
		return err
	}
	if c.Generated > 0 {
		cases = playback.GenerateCases(c.Generated, c.Seed)
	}
	if err := truncateOutput(c.Report); err != nil {
		return err
	}
	trials, err := playback.Run(ctx, playback.Options{
		Workload: playback.Workload{
			Duration: c.Duration, Warmup: c.Warmup, KeyframeSizeRatio: c.KeyframeSizeRatio,
			HasThirdLayer: c.TemporalLayers == 3, HasSound: c.Sound,
		},
		Runner: runner.Options{Binary: c.Binary, Progress: os.Stderr},
		Cases:  cases, RunCount: c.Runs, ParallelCount: c.Parallel, Seed: c.Seed, TraceDirectory: c.TraceDirectory,
	})
	if err != nil {
		return err
	}
	playback.PrintTable(os.Stdout, trials)
	return c.writeJSON(trials)
}

type visitCommand struct {
	Job string `arg:""`
}

func (c *visitCommand) Run(ctx context.Context) error { return playback.RunVisitJob(ctx, c.Job) }

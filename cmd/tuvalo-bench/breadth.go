package main

import (
	"context"
	"os"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/breadth"
	"tuvalo.example/spectator/internal/testing/bench/history"
)

type breadthCommand struct {
	Matches int           `default:"20000" help:"Number of live matches."`
	Relays  int           `default:"1200" help:"Number of simulated relays."`
	Window  time.Duration `default:"8s" help:"Least duration of each phase."`
	clusterFlags
}

func (c *breadthCommand) Run(ctx context.Context) error {
	return c.runMeasurements(func(binary, directory string) (*history.Report, error) {
		return breadth.Run(ctx, breadth.Options{
			Binary: binary, Directory: directory, MatchCount: c.Matches, RelayCount: c.Relays, Window: c.Window, Output: os.Stdout,
		})
	})
}

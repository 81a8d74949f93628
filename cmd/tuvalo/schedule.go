package main

import (
	"context"
	"fmt"
	"time"

	"tuvalo.example/spectator/protocol"
)

func init() {
	registerCommand(groupMatch, "schedule",
		"Create a match before its encoder starts, so that viewers can wait for it.", &scheduleCommand{})
}

type scheduleCommand struct {
	clientFlags
	Match       string         `required:"" placeholder:"ID" help:"Match to create, or whose schedule to replace."`
	Title       string         `placeholder:"TEXT" help:"Title that spectators see."`
	StartsAt    time.Time      `placeholder:"TIME" help:"Start that spectators see, such as 2027-03-01T19:00:00Z."`
	BitrateKbps int            `placeholder:"2500" help:"Bitrate that relays reserve for each waiting viewer."`
	Delay       *time.Duration `placeholder:"2m" help:"Spectator delay, 1s to 10m, or 0 for none. Default: that of the replaced schedule, or none."`
}

func (c *scheduleCommand) Run(ctx context.Context) error {
	clusterClient, err := c.newClient()
	if err != nil {
		return err
	}
	schedule := protocol.Schedule{Title: c.Title, StartsAt: c.StartsAt, BitrateKbps: c.BitrateKbps}
	if c.Delay != nil {
		schedule.Delay = new(protocol.ToMilliseconds(*c.Delay))
	}
	if err := clusterClient.ScheduleMatch(ctx, c.Match, schedule); err != nil {
		return err
	}
	_, err = fmt.Printf("Scheduled %s.\n", c.Match)
	return err
}

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/media"
	"tuvalo.example/spectator/protocol"
)

func init() {
	registerCommand(groupMatch, "replay", "Write the saved frames of a match to a video file.", &replayCommand{})
}

type replayCommand struct {
	clientFlags
	Match  string        `required:"" placeholder:"ID" help:"Match ID."`
	From   time.Duration `placeholder:"DURATION" help:"Start at the last keyframe at or before this time in the match."`
	To     time.Duration `placeholder:"DURATION" help:"Stop after this time in the match (default: the last saved frame)."`
	Output string        `required:"" placeholder:"FILE" help:"File to write (.mp4, .webm, .h264 or .ivf), or - for standard output."`
}

func (c *replayCommand) Run(ctx context.Context) error {
	replayClient, err := c.newClient()
	if err != nil {
		return err
	}
	printGap := func(gap protocol.ReplayGap) {
		cause := "were not saved"
		if gap.Lost {
			cause = "are lost"
		}
		fmt.Fprintf(os.Stderr, "Gap: frames %d to %d of epoch %d %s.\n", gap.First, gap.Last, gap.Epoch, cause)
	}
	reader, err := replayClient.Replay(ctx, c.Match, client.ReplayOptions{
		From: c.From, To: c.To, Audio: true, AcceptsReordering: true, OnGap: printGap,
	})
	if err != nil {
		return err
	}
	defer reader.Close()
	if reader.Info().Recovered {
		printWarning("the recording was recovered from restarted archive nodes, " +
			"so it lacks any frames that they lost by being restored from an older copy")
	}
	return c.exportFrames(ctx, reader)
}

func (c *replayCommand) exportFrames(ctx context.Context, reader *client.ReplayReader) error {
	output := media.OutputFile{Path: c.Output, Interrupted: ctx.Done(), OnWarning: printWarning}
	frame, err := reader.ReadFrame()
	frameCount, first, last := 0, frame.Timestamp, frame.Timestamp
	for ; err == nil; frame, err = reader.ReadFrame() {
		err = output.WriteFrame(reader.Config(), &frame)
		if err != nil {
			break
		}
		if frame.Kind.IsVideo() {
			frameCount, last = frameCount+1, frame.Timestamp
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	err = errors.Join(err, output.Close())
	switch {
	case err != nil && frameCount == 0:
		return fmt.Errorf("cannot write --output %s: %w", c.Output, err)
	case err != nil:
		return fmt.Errorf("--output %s is incomplete, with %d frames: %w", c.Output, frameCount, err)
	case frameCount == 0:
		return fmt.Errorf("match %s has no saved frame in the requested range", c.Match)
	}
	_, err = fmt.Fprintf(os.Stderr, "Replayed %d frames of %s, from %v to %v.\n",
		frameCount, c.Match, first.Round(time.Millisecond), last.Round(time.Millisecond))
	return err
}

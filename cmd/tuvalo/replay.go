package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/archive/replay"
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
	Output string        `required:"" placeholder:"FILE" help:"File to write (IVF, or Annex B for H.264), or - for standard output."`
}

func (c *replayCommand) Run(ctx context.Context) error {
	replayClient, err := c.newClient()
	if err != nil {
		return err
	}
	reader, err := replayClient.Replay(ctx, c.Match, client.ReplayOptions{From: c.From, To: c.To, OnGap: func(gap protocol.ReplayGap) {
		fmt.Fprintf(os.Stderr, "Gap: frames %d to %d of epoch %d were not saved.\n", gap.First, gap.Last, gap.Epoch)
	}})
	if err != nil {
		return err
	}
	defer reader.Close()
	// The output is created after the first frame, so that a refusal leaves an existing file intact.
	first, err := reader.ReadFrame()
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("match %s has no saved frame in the requested range", c.Match)
	} else if err != nil {
		return err
	}
	output, summaryOutput := os.Stdout, os.Stderr
	if c.Output != "-" {
		if output, err = os.Create(c.Output); err != nil {
			return fmt.Errorf("--output: %w", err)
		}
		summaryOutput = os.Stdout
	}
	buffered := bufio.NewWriter(output)
	frameCount, last, err := exportFrames(reader, first, buffered)
	if err := errors.Join(err, buffered.Flush(), output.Close()); err != nil {
		return fmt.Errorf("--output %s is incomplete, with %d frames: %w", c.Output, frameCount, err)
	}
	_, err = fmt.Fprintf(summaryOutput, "Replayed %d frames of %s, from %v to %v.\n",
		frameCount, c.Match, first.Timestamp.Round(time.Millisecond), last.Timestamp.Round(time.Millisecond))
	return err
}

// exportFrames writes frame and the rest of the replay.
func exportFrames(reader *client.ReplayReader, frame protocol.Frame, output io.Writer) (frameCount int, last protocol.FrameHeader, err error) {
	writer := replay.NewFileWriter(output)
	for ; err == nil; frame, err = reader.ReadFrame() {
		if frame.Epoch != last.Epoch {
			if err := writer.WriteConfig(reader.Config()); err != nil {
				return frameCount, last, err
			}
		}
		if err := writer.WriteFrame(&frame); err != nil {
			return frameCount, last, err
		}
		frameCount, last = frameCount+1, frame.FrameHeader
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return frameCount, last, err
}

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/media/source"
	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/publish"
	"tuvalo.example/spectator/protocol"
)

func init() {
	registerCommand(groupMatch, "publish", "Publish the synthetic encoder, a video file or a pipe.", &publishCommand{})
}

type publishCommand struct {
	clientFlags
	Match          string        `required:"" placeholder:"ID" help:"Match to create or continue."`
	Input          string        `placeholder:"FILE" help:"Video file with H.264, VP8, VP9 or AV1, and optionally AAC or Opus, or - for standard input. Default: the synthetic encoder."`
	FrameRate      float64       `placeholder:"FPS" help:"Replace the timing of --input with this frame rate. Default: its timestamps, or else its declared rate, or else 30."`
	NoAudio        bool          `help:"Publish --input without its sound."`
	TemporalLayers int           `default:"2" enum:"2,3" help:"Temporal layers of the synthetic encoder. With --input, 3 declares that it was encoded as L1T3."`
	Duration       time.Duration `help:"End the match after this much video. Default: at the end of a file, or on SIGINT or SIGTERM."`
	Delay          time.Duration `placeholder:"2m" help:"Least spectator delay, 1s to 10m. A longer one of the match's schedule applies instead."`
	KeepOpen       bool          `help:"Never end the match, so that another publish can continue it. End it with 'tuvalo end'."`
	EndAtEOF       bool          `name:"end-at-eof" help:"End the match at the end of a pipe too, even after a crash."`
	SaveTimeout    time.Duration `default:"60s" help:"How long to wait at the end for the remaining frames to be saved."`
	AckLog         string        `placeholder:"FILE" help:"Write a JSON line for each frame, save acknowledgement and gap."`

	BitrateKbps      *int           `placeholder:"2500" help:"Bitrate of the synthetic encoder, 150 to 8000."`
	MinBitrateKbps   int            `placeholder:"KBPS" help:"Lowest bitrate to which struggling viewers can bring the synthetic encoder. Default: half of --bitrate-kbps."`
	AudioKbps        int            `placeholder:"KBPS" help:"Give the synthetic encoder an Opus track with this bitrate, 32 to 320."`
	KeyframeInterval *time.Duration `placeholder:"2s" help:"Keyframe interval of the synthetic encoder."`
	Seed             uint64         `help:"Seed of the synthetic encoder."`
}

func (c *publishCommand) Run(ctx context.Context) error {
	if err := c.checkFlags(); err != nil {
		return err
	}
	frames, err := c.openSource(ctx)
	if err != nil {
		return err
	}
	defer frames.Close()
	log, err := createAckLog(c.AckLog)
	if err != nil {
		return err
	}
	return errors.Join(c.publishFrames(ctx, frames, log), log.Close())
}

func (c *publishCommand) checkFlags() error {
	switch {
	case c.Duration < 0:
		return fmt.Errorf("--duration %v must not be negative", c.Duration)
	case c.SaveTimeout <= 0:
		return fmt.Errorf("--save-timeout %v must be positive", c.SaveTimeout)
	case c.Input != "" && (c.BitrateKbps != nil || c.MinBitrateKbps != 0 || c.AudioKbps != 0 || c.KeyframeInterval != nil || c.Seed != 0):
		return errors.New("--bitrate-kbps, --min-bitrate-kbps, --audio-kbps, --keyframe-interval and --seed " +
			"apply only to the synthetic encoder; --input is never re-encoded")
	case c.Input == "" && (c.FrameRate != 0 || c.NoAudio || c.EndAtEOF):
		return errors.New("--frame-rate, --no-audio and --end-at-eof apply only to --input")
	case c.KeepOpen && c.EndAtEOF:
		return errors.New("--keep-open and --end-at-eof exclude each other")
	}
	return nil
}

func (c *publishCommand) openSource(ctx context.Context) (source.Source, error) {
	if c.Input != "" {
		return source.OpenFile(ctx, c.Input, source.InputOptions{
			FrameRate: c.FrameRate, OmitsAudio: c.NoAudio, EndsAtEOF: c.EndAtEOF, OnWarning: printWarning,
			HasThirdLayer: c.TemporalLayers == protocol.MaxLayerCount,
		})
	}
	config := synthetic.DefaultConfig(c.Match)
	config.Seed, config.AudioKbps, config.HasThirdLayer = c.Seed, c.AudioKbps, c.TemporalLayers == protocol.MaxLayerCount
	config.MinBitrateKbps = c.MinBitrateKbps
	if c.BitrateKbps != nil {
		config.BitrateKbps = *c.BitrateKbps
	}
	if c.KeyframeInterval != nil {
		config.KeyframeInterval = *c.KeyframeInterval
	}
	return source.NewSynthetic(config)
}

func (c *publishCommand) publishFrames(ctx context.Context, frames source.Source, log *ackLog) error {
	clusterClient, err := c.newClient()
	if err != nil {
		return err
	}
	defer clusterClient.Close()
	session := &publish.Session{
		Client: clusterClient, Match: c.Match, Source: frames,
		Options:  client.PublishOptions{Delay: c.Delay, OnSaved: log.recordSaved, OnGap: log.recordGap},
		Duration: c.Duration, SaveTimeout: c.SaveTimeout, KeepsOpen: c.KeepOpen, EndsAtEOF: c.EndAtEOF,
		OnEpoch: func(grant protocol.Grant, config *protocol.StreamConfig) {
			fmt.Printf("publishing match %s, epoch %d: %s\n", c.Match, grant.Epoch, publish.DescribeTracks(config))
			if grant.Delay > 0 {
				fmt.Printf("the match has a spectator delay of %v\n", grant.Delay.Duration())
			}
		},
		OnFrame: log.recordFrame, OnWarning: printWarning, OnNotice: func(message string) { fmt.Fprintln(os.Stderr, message) },
	}
	err = session.Run(ctx)
	if session.IsLeftOpen() {
		fmt.Printf("match %s stays open; publish it again, or end it with: tuvalo end --match %[1]s\n", c.Match)
	}
	frameCount, savedCount := session.CountFrames()
	if frameCount > 0 || err == nil {
		fmt.Printf("published %d frames, saved %d\n", frameCount, savedCount)
	}
	if err == nil && savedCount < frameCount {
		return fmt.Errorf("%d frames were not saved", frameCount-savedCount)
	}
	return err
}

func printWarning(message string) { fmt.Fprintln(os.Stderr, "warning:", message) }

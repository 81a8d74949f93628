package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/media/container"
	"tuvalo.example/spectator/internal/media/source"
	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

func init() {
	registerCommand(groupMatch, "publish", "Publish the synthetic encoder, a video file or a pipe.", &publishCommand{})
}

type publishCommand struct {
	clientFlags
	Match       string        `required:"" placeholder:"ID" help:"Match to create or continue."`
	Input       string        `placeholder:"FILE" help:"Video file with H.264, VP8, VP9 or AV1, and optionally AAC or Opus, or - for standard input. Default: the synthetic encoder."`
	FrameRate   float64       `placeholder:"FPS" help:"Replace the timing of --input with this frame rate. Default: its timestamps, or else its declared rate, or else 30."`
	NoAudio     bool          `help:"Publish --input without its sound."`
	Duration    time.Duration `help:"End the match after this much video. Default: at the end of a file, or on SIGINT or SIGTERM."`
	KeepOpen    bool          `help:"Never end the match, so that another publish can continue it. End it with 'tuvalo end'."`
	EndAtEOF    bool          `name:"end-at-eof" help:"End the match at the end of a pipe too, even after a crash."`
	SaveTimeout time.Duration `default:"60s" help:"How long to wait at the end for the remaining frames to be saved."`
	AckLog      string        `placeholder:"FILE" help:"Write a JSON line for each frame, save acknowledgement and gap."`

	BitrateKbps      *int           `placeholder:"2500" help:"Bitrate of the synthetic encoder, 150 to 8000."`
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
	case c.Input != "" && (c.BitrateKbps != nil || c.AudioKbps != 0 || c.KeyframeInterval != nil || c.Seed != 0):
		return errors.New("--bitrate-kbps, --audio-kbps, --keyframe-interval and --seed apply only to the synthetic encoder; " +
			"--input is never re-encoded")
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
		})
	}
	config := synthetic.DefaultConfig(c.Match)
	config.Seed, config.AudioKbps = c.Seed, c.AudioKbps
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
	for err = source.ErrConfigChanged; errors.Is(err, source.ErrConfigChanged); {
		err = c.publishEpoch(ctx, clusterClient, frames, log)
	}
	if log.frameCount > 0 || err == nil {
		fmt.Printf("published %d frames, saved %d\n", log.frameCount, log.savedCount)
	}
	if err == nil && log.savedCount < log.frameCount {
		return fmt.Errorf("%d frames were not saved", log.frameCount-log.savedCount)
	}
	return err
}

// publishEpoch waits for saving even after a signal or an error. It leaves the match open
// after a source.InputError, at the end of a pipe, and with --keep-open.
func (c *publishCommand) publishEpoch(
	ctx context.Context, clusterClient *client.Client, frames source.Source, log *ackLog,
) error {
	options := frames.GetOptions()
	options.OnSaved, options.OnGap = log.recordSaved, log.recordGap
	gate := &epochGate{checkQuorum: func() error { return checkQuorum(ctx, clusterClient, c.Match) }, log: log}
	options.OnSaveError = func(reason string) {
		gate.isSavingStopped.Store(reason != "")
		if reason == "" {
			fmt.Fprintln(os.Stderr, "saving has resumed")
		} else {
			printWarning("frames are live but not being saved: " + reason)
		}
	}
	options.OnOrigin = func(node string) { fmt.Fprintf(os.Stderr, "the active origin is %s\n", node) }
	options.OnConnectionError = func(reason string) {
		if reason == "" {
			fmt.Fprintln(os.Stderr, "frames reach an origin again")
		} else {
			printWarning("no frame reaches an origin; reconnecting: " + reason)
		}
	}
	var publisher *client.Publisher
	var err error
	if log.frameCount == 0 {
		publisher, err = clusterClient.Publish(ctx, c.Match, options)
	} else {
		grantCtx, cancel := c.newGrantContext(ctx)
		defer cancel()
		publisher, err = requestNextEpoch(grantCtx, clusterClient, c.Match, options)
		if err != nil {
			err = fmt.Errorf("%w; this command has not ended match %s", err, c.Match)
		}
	}
	if err != nil {
		return err
	}
	defer log.closeEpoch()
	defer publisher.Close()
	fmt.Printf("publishing match %s, epoch %d: %s\n", c.Match, publisher.Grant().Epoch, describeTracks(&options.Config))
	copyErr, keepsOpen := c.copyFrames(ctx, publisher, frames, log), c.KeepOpen
	isRecorded := func() bool { return !publisher.Grant().Unrecorded || log.hasSavedFrames() }
	warnOfPostponement := sync.OnceFunc(func() {
		printWarning("the new color space, aspect ratio, rotation or audio format applies " +
			"once the frames are saved and a coordinator answers")
	})
	for errors.Is(copyErr, source.ErrConfigChanged) && !gate.canCloseEpoch(ctx, isRecorded()) && frames.PostponeConfigChange() {
		warnOfPostponement()
		copyErr = c.copyFrames(ctx, publisher, frames, log)
	}
	_, isInputError := errors.AsType[*source.InputError](copyErr)
	if errors.Is(copyErr, source.ErrPipeClosed) {
		if keepsOpen = !c.EndAtEOF; !errors.Is(copyErr, container.ErrTruncated) {
			copyErr = nil
		}
		isInputError = keepsOpen && copyErr != nil
	}

	finishCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), c.SaveTimeout)
	defer cancel()
	if (isInputError || keepsOpen && copyErr == nil) && isRecorded() {
		log.waitForAcknowledgements(finishCtx)
	}
	if errors.Is(copyErr, source.ErrConfigChanged) && ctx.Err() != nil {
		copyErr, isInputError = nil, false // no epoch follows a signal
	}
	if isInputError {
		return fmt.Errorf("%w; match %s has not ended, so publishing it again continues it", copyErr, c.Match)
	}
	if keepsOpen {
		if copyErr == nil {
			fmt.Printf("match %s stays open; publish it again, or end it with: tuvalo end --match %[1]s\n", c.Match)
		}
		return copyErr
	}
	finishErr := publisher.Finish(finishCtx)
	switch {
	case errors.Is(finishErr, context.DeadlineExceeded):
		finishErr = fmt.Errorf("the match was not saved within --save-timeout %v: %w", c.SaveTimeout, finishErr)
	case errors.Is(copyErr, finishErr):
		finishErr = nil // both report the publisher's final error
	}
	return errors.Join(copyErr, finishErr)
}

func describeTracks(config *protocol.StreamConfig) string {
	description := fmt.Sprintf("%s %dx%d", config.Codec, config.Width, config.Height)
	if config.HasAudio() {
		description += fmt.Sprintf(", %s %d Hz", config.Audio.Codec, config.Audio.SampleRate)
	}
	return description
}

// newGrantContext outlasts a signal by --save-timeout if that signal must end the match, which needs the grant.
func (c *publishCommand) newGrantContext(ctx context.Context) (context.Context, context.CancelFunc) {
	if c.KeepOpen {
		return context.WithCancel(ctx)
	}
	grantCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		_ = wait.Sleep(grantCtx, c.SaveTimeout) // it ends early once the grant is no longer needed
		cancel()
	})
	return grantCtx, func() {
		stop()
		cancel()
	}
}

// copyFrames also stops when publisher fails while the input has no frame, and warns of such a stall.
func (c *publishCommand) copyFrames(
	ctx context.Context, publisher *client.Publisher, frames source.Source, log *ackLog,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-publisher.Done():
			cancel()
		case <-ctx.Done():
		}
	}()
	stallTimer := time.AfterFunc(protocol.StallTimeout, func() {
		printWarning(fmt.Sprintf("no frame for %v: match %s is stalled, and another encoder can take it over",
			protocol.StallTimeout, c.Match))
	})
	defer stallTimer.Stop()
	err := source.CopyFrames(ctx, publisher, frames, c.Duration, func(frame *protocol.Frame) {
		if !stallTimer.Reset(protocol.StallTimeout) {
			fmt.Fprintln(os.Stderr, "the input has frames again")
		}
		log.recordFrame(frame)
	})
	return cmp.Or(publisher.Err(), err)
}

func printWarning(message string) { fmt.Fprintln(os.Stderr, "warning:", message) }

// Package publish sends a source's frames to a match, in a new epoch after each change of its format.
// The publish command and the ingest role share it.
package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/media/container"
	"tuvalo.example/spectator/internal/media/source"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

// Session is one run of a source. Its callbacks must not be nil.
type Session struct {
	Client *client.Client
	Match  string
	Source source.Source
	// Options apply to each epoch. The session sets Config and all callbacks but OnSaved and OnGap, which may be nil.
	Options client.PublishOptions
	// Duration, unless it is 0, is the timestamp at which the source ends.
	Duration time.Duration
	// SaveTimeout bounds the wait for the last acknowledgements.
	SaveTimeout time.Duration
	// GrantTimeout, unless it is 0, is how long the first epoch waits as later ones do: through outages of
	// the coordinators, and for the origins to give up a previous connection.
	GrantTimeout time.Duration
	// KeepsOpen never ends the match. EndsAtEOF ends it also at the end of a pipe.
	KeepsOpen, EndsAtEOF bool

	OnEpoch             func(protocol.Grant, *protocol.StreamConfig)
	OnFrame             func(*protocol.Frame)
	OnWarning, OnNotice func(message string)

	counter    frameCounter
	isLeftOpen bool
}

// Run publishes until the source or ctx ends, and then waits for saving.
func (s *Session) Run(ctx context.Context) (err error) {
	for err = source.ErrConfigChanged; errors.Is(err, source.ErrConfigChanged); {
		err = s.publishEpoch(ctx)
	}
	return err
}

// CountFrames returns, after Run, how many frames were published and how many of them are saved.
func (s *Session) CountFrames() (frameCount, savedCount int) {
	return s.counter.frameCount, s.counter.getSavedCount()
}

// IsLeftOpen reports whether Run has returned without an error, and has not ended the match.
func (s *Session) IsLeftOpen() bool { return s.isLeftOpen }

func (s *Session) buildOptions(gate *epochGate) client.PublishOptions {
	options, encoder := s.Options, s.Source.GetOptions()
	options.Config, options.OnKeyframeRequest, options.OnBitrate = encoder.Config, encoder.OnKeyframeRequest, encoder.OnBitrate
	options.OnSaved = func(saved protocol.Saved) {
		if s.Options.OnSaved != nil {
			s.Options.OnSaved(saved)
		}
		s.counter.addAcknowledged(int(saved.Last-saved.First)+1, 0)
	}
	options.OnGap = func(first, last uint32) {
		if s.Options.OnGap != nil {
			s.Options.OnGap(first, last)
		}
		s.counter.addAcknowledged(0, int(last-first)+1)
	}
	options.OnSaveError = func(reason string) {
		gate.isSavingStopped.Store(reason != "")
		if reason == "" {
			s.OnNotice("saving has resumed")
		} else {
			s.OnWarning("frames are live but not being saved: " + reason)
		}
	}
	options.OnOrigin = func(node string) { s.OnNotice("the active origin is " + node) }
	options.OnConnectionError = func(reason string) {
		if reason == "" {
			s.OnNotice("frames reach an origin again")
		} else {
			s.OnWarning("no frame reaches an origin; reconnecting: " + reason)
		}
	}
	return options
}

func (s *Session) startEpoch(ctx context.Context, options client.PublishOptions) (*client.Publisher, error) {
	if s.counter.frameCount == 0 && s.GrantTimeout == 0 {
		return s.Client.Publish(ctx, s.Match, options)
	} else if s.counter.frameCount == 0 {
		ctx, cancel := context.WithTimeout(ctx, s.GrantTimeout)
		defer cancel()
		return s.requestNextEpoch(ctx, options)
	}
	grantCtx, cancel := s.newGrantContext(ctx)
	defer cancel()
	publisher, err := s.requestNextEpoch(grantCtx, options)
	if err != nil {
		err = fmt.Errorf("%w; this command has not ended match %s", err, s.Match)
	}
	return publisher, err
}

// publishEpoch waits for saving even after ctx has ended, and after an error. It leaves the match open
// after a source.InputError, at the end of a pipe, and with KeepsOpen.
func (s *Session) publishEpoch(ctx context.Context) error {
	gate := &epochGate{checkQuorum: func() error { return checkQuorum(ctx, s.Client, s.Match) }, counter: &s.counter}
	options := s.buildOptions(gate)
	publisher, err := s.startEpoch(ctx, options)
	if err != nil {
		return err
	}
	defer s.counter.closeEpoch()
	defer publisher.Close()
	s.OnEpoch(publisher.Grant(), &options.Config)
	copyErr, keepsOpen := s.copyFrames(ctx, publisher), s.KeepsOpen
	isRecorded := func() bool { return !publisher.Grant().Unrecorded || s.counter.getSavedCount() > 0 }
	warnOfPostponement := sync.OnceFunc(func() {
		s.OnWarning("the new color space, aspect ratio, rotation or audio format applies " +
			"once the frames are saved and a coordinator answers")
	})
	for errors.Is(copyErr, source.ErrConfigChanged) && !gate.canCloseEpoch(ctx, isRecorded()) && s.Source.PostponeConfigChange() {
		warnOfPostponement()
		copyErr = s.copyFrames(ctx, publisher)
	}
	_, isInputError := errors.AsType[*source.InputError](copyErr)
	if errors.Is(copyErr, source.ErrPipeClosed) {
		if keepsOpen = !s.EndsAtEOF; !errors.Is(copyErr, container.ErrTruncated) {
			copyErr = nil
		}
		isInputError = keepsOpen && copyErr != nil
	}

	finishCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), s.SaveTimeout)
	defer cancel()
	if (isInputError || keepsOpen && copyErr == nil) && isRecorded() {
		savingCtx, cancel := cancelWithPublisher(finishCtx, publisher)
		s.counter.waitForAcknowledgements(savingCtx)
		cancel()
	}
	if errors.Is(copyErr, source.ErrConfigChanged) && ctx.Err() != nil {
		copyErr, isInputError = nil, false // no epoch follows a signal
	}
	if isInputError {
		return fmt.Errorf("%w; match %s has not ended, so publishing it again continues it", copyErr, s.Match)
	}
	if keepsOpen {
		s.isLeftOpen = copyErr == nil
		return copyErr
	}
	finishErr := publisher.Finish(finishCtx)
	switch {
	case errors.Is(finishErr, context.DeadlineExceeded):
		finishErr = fmt.Errorf("the match was not saved within --save-timeout %v: %w", s.SaveTimeout, finishErr)
	case errors.Is(copyErr, finishErr):
		finishErr = nil // both report the publisher's final error
	}
	return errors.Join(copyErr, finishErr)
}

// DescribeTracks returns the codecs, the picture size and the sample rate in config.
func DescribeTracks(config *protocol.StreamConfig) string {
	description := fmt.Sprintf("%s %dx%d", config.Codec, config.Width, config.Height)
	if config.HasAudio() {
		description += fmt.Sprintf(", %s %d Hz", config.Audio.Codec, config.Audio.SampleRate)
	}
	return description
}

// newGrantContext outlasts ctx by SaveTimeout if the end of ctx must end the match, which needs the grant.
func (s *Session) newGrantContext(ctx context.Context) (context.Context, context.CancelFunc) {
	if s.KeepsOpen {
		return context.WithCancel(ctx)
	}
	grantCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		_ = wait.Sleep(grantCtx, s.SaveTimeout) // it ends early once the grant is no longer needed
		cancel()
	})
	return grantCtx, func() {
		stop()
		cancel()
	}
}

// cancelWithPublisher returns a context that also ends when publisher fails.
func cancelWithPublisher(ctx context.Context, publisher *client.Publisher) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		select {
		case <-publisher.Done():
			cancel()
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}

// copyFrames also stops when publisher fails while the input has no frame, and warns of such a stall.
func (s *Session) copyFrames(ctx context.Context, publisher *client.Publisher) error {
	ctx, cancel := cancelWithPublisher(ctx, publisher)
	defer cancel()
	stallTimer := time.AfterFunc(protocol.StallTimeout, func() {
		s.OnWarning(fmt.Sprintf("no frame for %v: match %s is stalled, and another encoder can take it over",
			protocol.StallTimeout, s.Match))
	})
	defer stallTimer.Stop()
	err := source.CopyFrames(ctx, publisher, s.Source, s.Duration, func(frame *protocol.Frame) {
		if !stallTimer.Reset(protocol.StallTimeout) {
			s.OnNotice("the input has frames again")
		}
		s.counter.frameCount++
		s.OnFrame(frame)
	})
	return cmp.Or(publisher.Err(), err)
}

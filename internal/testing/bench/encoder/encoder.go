// Package encoder publishes a scenario's matches, logs what each encoder did, and
// replays the matches afterwards.
//
// Run executes in a worker process that a fault may kill or pause. It writes each
// frame's log entry to the parent process before it sends the frame, so the log
// covers every frame that anyone can have received.
package encoder

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"sync"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/runclock"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
	"tuvalo.example/spectator/protocol"
)

const (
	// SaveTimeout is how long an encoder waits for its last acknowledgements.
	SaveTimeout = 5 * time.Second
	// connectLead is how long before its first frame an encoder connects, so that
	// the first frame is on schedule.
	connectLead = 500 * time.Millisecond
	// maxLag is how far behind schedule an encoder still catches up. Beyond it the
	// encoder skips frames, as a game does after a pause.
	maxLag        = 500 * time.Millisecond
	retryInterval = 100 * time.Millisecond
	// minPolledMatchCount matches cause about eight times as many wake-ups as pollNetwork does.
	minPolledMatchCount = 32
)

// Config describes the work of one worker process.
type Config struct {
	Matches []scenario.Match
	Seed    int64
	Clock   runclock.Clock
	Client  *client.Client
	// Output receives the events, for Log.ReadEvents.
	Output io.Writer
}

// Run publishes the matches, each from its start or from now, until they end. It
// fails only if it cannot write to Output; other failures are logged there.
func Run(ctx context.Context, config Config) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	output := newLogWriter(config.Output, cancel)
	if len(config.Matches) >= minPolledMatchCount && runtime.GOMAXPROCS(0) == 1 {
		go func() {
			if err := pollNetwork(ctx); err != nil {
				cancel(err)
			}
		}()
	}
	frames := newFrameLoop(config.Clock, output)
	go frames.run(ctx)
	var group sync.WaitGroup
	for _, match := range config.Matches {
		if config.Clock.Now() >= match.End {
			continue
		}
		encoder := &matchEncoder{Config: &config, match: match, log: output, frames: frames}
		group.Go(func() {
			if err := encoder.publishMatch(ctx); err != nil {
				encoder.logEvent(event{Error: fmt.Sprintf("the encoder stopped at %v: %v", config.Clock.Now().Round(time.Millisecond), err)})
			}
		})
	}
	group.Wait()
	return context.Cause(ctx)
}

// matchEncoder is one epoch of one match.
type matchEncoder struct {
	*Config
	match     scenario.Match
	log       *logWriter
	frames    *frameLoop
	source    *synthetic.Encoder
	publisher *client.Publisher
	events    eventPlan
}

func (e *matchEncoder) logEvent(entry event) {
	entry.MatchIndex = e.match.Index
	writeEvent(e.log, &e.log.pending.Others, entry)
}

func (e *matchEncoder) logSave(saved protocol.Saved) {
	writeEvent(e.log, &e.log.pending.Saves, saveEvent{MatchIndex: e.match.Index, Save: checker.SaveAck{At: e.Clock.Now(), Saved: saved}})
}

func (e *matchEncoder) publishMatch(ctx context.Context) (err error) {
	group := e.match.Group
	e.source, err = synthetic.NewEncoder(synthetic.Config{
		Match: e.match.ID, Seed: uint64(e.Seed), BitrateKbps: group.BitrateKbps, AudioKbps: group.AudioKbps,
		KeyframeInterval: group.KeyframeInterval, KeyframeSizeRatio: group.KeyframeSizeRatio, FrameSizeCV: group.FrameSizeCV,
		HasThirdLayer: group.TemporalLayers == protocol.MaxLayerCount,
	})
	if err != nil {
		return err
	}
	if group.Scheduled && e.Clock.Now() < e.match.Start-connectLead {
		if err := e.Client.ScheduleMatch(ctx, e.match.ID, protocol.Schedule{BitrateKbps: group.GetTotalKbps()}); err != nil {
			return err
		}
	}
	e.Clock.SleepUntil(ctx, e.match.Start-connectLead)
	if err := e.connectPublisher(ctx); err != nil {
		return err
	}
	defer e.publisher.Close()
	grant := e.publisher.Grant()
	e.source.StartEpoch(grant.Epoch, grant.TimestampBase.Duration())
	for _, origin := range grant.Origins {
		e.logEvent(event{Origins: []string{origin.Node}})
	}
	if err := e.frames.writeFrames(ctx, e, e.publisher); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, SaveTimeout)
	defer cancel()
	if err := e.publisher.Finish(ctx); err != nil {
		e.logEvent(event{Warning: err.Error()})
	}
	return nil
}

// connectPublisher retries until the match's end, because a fault may have taken
// the coordinators' quorum, and a killed predecessor counts as active for a moment.
func (e *matchEncoder) connectPublisher(ctx context.Context) (err error) {
	options := client.PublishOptions{
		Config:            e.source.StreamConfig(),
		Delay:             e.match.Group.Delay,
		OnKeyframeRequest: e.source.RequestKeyframe,
		OnBitrate: func(targetKbps int) {
			e.logEvent(event{Target: checker.Target{At: e.Clock.Now(), Kbps: targetKbps}})
			e.source.SetBitrate(targetKbps)
		},
		OnSaved: e.logSave,
	}
	for attempt := 0; ; attempt++ {
		if e.publisher, err = e.Client.Publish(ctx, e.match.ID, options); err == nil {
			return nil
		}
		now := e.Clock.Now()
		if now >= e.match.End || !e.Clock.SleepUntil(ctx, now+retryInterval) {
			return err
		}
		if attempt == 0 {
			e.logEvent(event{Warning: fmt.Sprintf("publish was retried at %v: %v", now.Round(time.Millisecond), err)})
		}
	}
}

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
	registerCommand(groupMatch, "watch",
		"Watch a live match, print statistics, and optionally write a video file.", &watchCommand{})
}

// watchProgressInterval is the period of the statistics on standard error.
const watchProgressInterval = 2 * time.Second

type watchCommand struct {
	clientFlags
	Match    string        `required:"" placeholder:"ID" help:"Match to watch."`
	Site     string        `placeholder:"NAME" help:"Site whose relays to use. Default: that of the token."`
	MaxLayer int           `default:"2" enum:"0,1,2" help:"Highest temporal layer to receive. Each layer less halves the frame rate."`
	Duration time.Duration `help:"Stop after this time. Default: at the end of the match, or on SIGINT or SIGTERM."`
	Wait     bool          `help:"Wait for the match to start, and through interruptions. --duration then counts from the first frame."`
	Output   string        `placeholder:"FILE" help:"Write the frames to a .mp4, .webm, .h264 or .ivf file, or - for standard output."`
}

func (c *watchCommand) Run(ctx context.Context) error {
	if c.Duration < 0 {
		return fmt.Errorf("--duration %v must not be negative", c.Duration)
	}
	clusterClient, err := c.newSiteClient(c.Site)
	if err != nil {
		return err
	}
	defer clusterClient.Close()
	total := watchStatistics{startTime: time.Now()}
	if c.Wait {
		fmt.Fprintln(os.Stderr, "waiting for the first frame of match", c.Match)
	}
	viewer, err := clusterClient.Watch(ctx, c.Match, client.WatchOptions{
		BaseLayerOnly: c.MaxLayer == 0, ExcludesT2: c.MaxLayer == 1, Audio: true, AcceptsReordering: true, Wait: c.Wait,
	})
	if err != nil {
		return err
	}
	defer viewer.Close()
	output := media.OutputFile{Path: c.Output, Interrupted: ctx.Done(), OnWarning: printWarning}
	if c.Wait {
		frame, err := viewer.ReadFrame(ctx)
		if errors.Is(err, io.EOF) {
			err = fmt.Errorf("match %s has ended before a frame arrived", c.Match)
		} else if err == nil {
			total.startTime = time.Now()
			err = recordFrame(&frame, &output, &total)
		}
		if err != nil {
			return errors.Join(err, output.Close())
		}
	}
	if c.Duration > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.Duration)
		defer cancel()
	}

	err = errors.Join(receiveFrames(ctx, viewer, &output, &total), output.Close())
	if total.frameCount == 0 {
		if err != nil {
			return err
		}
		return errors.Join(fmt.Errorf("received no frame of match %s", c.Match), viewer.Status().LastError)
	}
	summary := os.Stdout
	if c.Output == "-" {
		summary = os.Stderr
	}
	status := viewer.Status()
	status.LastError = nil // a viewer that has finished is not reconnecting
	_, printErr := fmt.Fprintln(summary, "total:", total.formatLine(status))
	return errors.Join(err, printErr)
}

// receiveFrames returns nil at the end of the match and when ctx ends.
func receiveFrames(ctx context.Context, viewer *client.Viewer, output *media.OutputFile, total *watchStatistics) error {
	recent := watchStatistics{startTime: time.Now()}
	for ctx.Err() == nil {
		readCtx, cancel := context.WithDeadline(ctx, recent.startTime.Add(watchProgressInterval))
		frame, err := viewer.ReadFrame(readCtx)
		intervalEnded := readCtx.Err() != nil
		cancel()
		switch {
		case err == nil:
			recent.addFrame(&frame)
			if err := recordFrame(&frame, output, total); err != nil {
				return err
			}
		case errors.Is(err, io.EOF) || errors.Is(err, ctx.Err()):
			return nil
		case intervalEnded:
			fmt.Fprintln(os.Stderr, recent.formatLine(viewer.Status()))
			recent = watchStatistics{startTime: time.Now()}
		default:
			return err
		}
	}
	return nil
}

// recordFrame writes a stale frame too, because later frames may reference it.
func recordFrame(frame *client.Frame, output *media.OutputFile, total *watchStatistics) error {
	total.addFrame(frame)
	if err := output.WriteFrame(frame.Config, &frame.Frame); err != nil {
		return fmt.Errorf("--output: %w", err)
	}
	return nil
}

// watchStatistics summarizes the frames received since startTime.
type watchStatistics struct {
	startTime                         time.Time
	frameCount, staleCount, byteCount int
	countByKind                       [protocol.T2 + 1]int
	audioCount                        int // frameCount counts only pictures
	ageSum, maxAge                    time.Duration
}

func (s *watchStatistics) addFrame(frame *client.Frame) {
	s.byteCount += len(frame.Payload)
	if frame.Kind == protocol.Audio {
		s.audioCount++
		return
	}
	age := time.Since(frame.CapturedAt)
	s.frameCount++
	s.countByKind[frame.Kind]++
	s.ageSum, s.maxAge = s.ageSum+age, max(s.maxAge, age)
	if frame.Stale {
		s.staleCount++
	}
}

func (s *watchStatistics) formatLine(status client.ViewerStatus) string {
	seconds := time.Since(s.startTime).Seconds()
	var t2Count string
	if count := s.countByKind[protocol.T2]; count > 0 {
		t2Count = fmt.Sprintf(" %d T2,", count)
	}
	line := fmt.Sprintf("%d frames (%d key, %d T0, %d T1,%s %d stale), %.1f fps, %.0f kbit/s, "+
		"age mean %d ms max %d ms, relay %q, level %q",
		s.frameCount, s.countByKind[protocol.Keyframe], s.countByKind[protocol.T0], s.countByKind[protocol.T1], t2Count,
		s.staleCount, float64(s.frameCount)/seconds, float64(s.byteCount)*8/1000/seconds,
		s.ageSum.Milliseconds()/int64(max(1, s.frameCount)), s.maxAge.Milliseconds(), status.Relay, status.Level)
	if s.audioCount > 0 {
		line += fmt.Sprintf(", %d audio packets", s.audioCount)
	}
	if status.ConnectionCount > 1 {
		line += fmt.Sprintf(", failovers %d", status.ConnectionCount-1)
	}
	if status.WaitState != "" {
		line += fmt.Sprintf(", the match is %s", status.WaitState)
	}
	if status.LastError != nil {
		line += fmt.Sprintf(", reconnecting after %q", status.LastError)
	}
	return line
}

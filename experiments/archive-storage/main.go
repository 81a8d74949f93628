// Command archive-storage measures the archive's store against a plain synced file,
// which is the disk's limit, and against frames stored directly in Pebble.
// journal/decisions/archive-storage.md has the results.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/archive/store"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

const (
	frameInterval = 33333 * time.Microsecond
	gopFrameCount = 60
	// keyframeSizeRatio is relative to the mean frame, as in the scenarios.
	keyframeSizeRatio = 8
	// payloadPoolSize exceeds every compression window.
	payloadPoolSize = 64 << 20
	seekCount       = 200
)

type commonFlags struct {
	Directory string `required:"" help:"Data directory, on the disk to measure."`
	Matches   int    `default:"2000" help:"Number of interleaved matches."`
}

type writeCommand struct {
	commonFlags
	Engine     string        `default:"segments" enum:"segments,file,pebble,pebble-blob" help:"One of ${enum}."`
	FrameBytes int           `default:"10400" help:"Mean payload size."`
	FrameRate  int           `help:"Frames per second in total (default: as many as possible)."`
	Duration   time.Duration `default:"10s" help:"How long to write."`
}

type readCommand struct{ commonFlags }

func main() {
	var commands struct {
		Write writeCommand `cmd:"" help:"Write frames, and exit without closing, as a crash does."`
		Read  readCommand  `cmd:"" help:"Time the restart of the segments engine, and random seeks."`
	}
	parsed := kong.Parse(&commands)
	parsed.FatalIfErrorf(parsed.Run())
}

func getMatchID(index int) cluster.MatchKey {
	return cluster.MatchKey(fmt.Sprintf("match-%04d", index))
}

// newFrame returns frame number index of all matches. Their keyframes are staggered.
func (c *writeCommand) newFrame(index int, pool []byte) *record.Record {
	match, number := index%c.Matches, index/c.Matches
	frame := record.NewMarker(record.TypeFrame, getMatchID(match), protocol.FrameID{Epoch: 1, Sequence: uint32(number + 1)})
	frame.Timestamp = time.Duration(number) * frameInterval
	size := c.FrameBytes * keyframeSizeRatio
	if (number+match)%gopFrameCount != 0 {
		size = c.FrameBytes * (gopFrameCount - keyframeSizeRatio) / (gopFrameCount - 1)
		if number > 0 {
			frame.Kind, frame.Reference = protocol.T0, uint32(number)
		}
	}
	frame.Payload = pool[mathrand.IntN(len(pool)-size):][:size]
	return &frame
}

func (c *writeCommand) Run() error {
	if err := os.MkdirAll(c.Directory, 0o700); err != nil {
		return err
	}
	target, err := openEngine(c.Engine, c.Directory)
	if err != nil {
		return err
	}
	pool := make([]byte, payloadPoolSize)
	_, _ = rand.Read(pool)
	var pending sync.WaitGroup
	var latencies []time.Duration // owned by the engine's committing goroutine, like commitError
	var commitError error
	byteCount, start := 0, time.Now()
	for index := 0; time.Since(start) < c.Duration && err == nil; index++ {
		due := time.Now()
		if c.FrameRate > 0 { // latency counts from the scheduled time, so a stall is not hidden
			due = start.Add(time.Duration(index) * time.Second / time.Duration(c.FrameRate))
			time.Sleep(time.Until(due))
		}
		frame := c.newFrame(index, pool)
		byteCount += len(frame.Payload)
		pending.Add(1)
		err = target.Submit(context.Background(), frame, func(err error) {
			latencies, commitError = append(latencies, time.Since(due)), errors.Join(commitError, err)
			pending.Done()
		})
	}
	if err != nil {
		return err
	}
	pending.Wait()
	seconds := time.Since(start).Seconds()
	var usage syscall.Rusage
	err = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	fmt.Printf("%s: %.0f payload MB/s, %.0f frames/s, %.2f cores, latency %s\n", c.Engine, float64(byteCount)/1e6/seconds,
		float64(len(latencies))/seconds, float64(usage.Utime.Nano()+usage.Stime.Nano())/1e9/seconds, formatPercentiles(latencies))
	return errors.Join(err, commitError)
}

func (c *readCommand) Run() error {
	start := time.Now()
	opened, err := store.Open(store.Options{Directory: c.Directory})
	if err != nil {
		return err
	}
	fmt.Printf("restart with %.1f GB: %v\n", float64(opened.GetUsage().Stored)/1e9, time.Since(start).Round(time.Millisecond))
	var firstFrameTimes, gopTimes []time.Duration
	for range seekCount {
		start, match := time.Now(), getMatchID(mathrand.IntN(c.Matches))
		summary, summaryError := opened.GetSummary(match)
		timestamp := mathrand.N(summary.GetEpoch(1).LastTimestamp + 1)
		first, keyframeError := opened.FindKeyframe(match, 1, timestamp)
		sequences := record.Range{First: first, Last: uint32(timestamp.Duration()/frameInterval) + 1}
		err := opened.ReadFrames(context.Background(), match, 1, record.RangeSet{sequences}, func([]byte) error {
			if len(firstFrameTimes) == len(gopTimes) {
				firstFrameTimes = append(firstFrameTimes, time.Since(start))
			}
			return nil
		})
		if err := errors.Join(summaryError, keyframeError, err); err != nil {
			return err
		}
		gopTimes = append(gopTimes, time.Since(start))
	}
	fmt.Printf("seek to the keyframe: %s\nseek through the requested frame: %s\n", formatPercentiles(firstFrameTimes), formatPercentiles(gopTimes))
	return opened.Close()
}

func formatPercentiles(samples []time.Duration) string {
	slices.Sort(samples)
	getMillis := func(percent int) float64 { return samples[(len(samples)-1)*percent/100].Seconds() * 1000 }
	return fmt.Sprintf("p50 %.1f ms, p99 %.1f ms, max %.1f ms", getMillis(50), getMillis(99), getMillis(100))
}

package replayer

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/mp4"
	"github.com/cespare/xxhash/v2"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/protocol"
)

const (
	// bufferDuration of unplayed video, as in the browser player, triggers the next request.
	bufferDuration = 4 * time.Second
	retryInterval  = 250 * time.Millisecond
)

type viewer struct {
	*audience
	random     *rand.Rand
	match      string
	recording  *client.Recording
	index      protocol.RecordingIndex
	hasSegment bool
	readBuffer [16 << 10]byte
}

func (v *viewer) run(ctx context.Context, viewerClient *client.Client) {
	startedAt, waits := v.Clock.Now(), &v.result.Starts
	v.repeatUntilDone(ctx, func() (err error) {
		v.recording, err = viewerClient.OpenRecording(ctx, v.match)
		return err
	})
	for {
		if !v.index.Complete {
			v.repeatUntilDone(ctx, func() error { return v.fetchIndex(ctx) })
		}
		var segments []protocol.Segment
		if ctx.Err() == nil {
			position := v.random.IntN(len(v.index.Segments))
			for v.index.Segments[position].Dependent {
				position--
			}
			segments = v.index.Segments[position:]
			v.repeatUntilDone(ctx, func() error { return v.fetchSegment(ctx, &segments[0]) })
		}
		elapsed := v.Clock.Now() - startedAt
		if v.updateResult(func(*Result) { waits.Add(elapsed) }); ctx.Err() != nil || !v.playUntilSeek(ctx, segments) {
			return
		}
		startedAt, waits = v.Clock.Now(), &v.result.Seeks
	}
}

// playUntilSeek requires that the first of segments has just arrived. It returns false once ctx has ended.
func (v *viewer) playUntilSeek(ctx context.Context, segments []protocol.Segment) bool {
	seekAt := v.LeaveAt
	if mean := v.Group.MeanSeekInterval; mean > 0 {
		seekAt = v.Clock.Now() + time.Duration(v.random.ExpFloat64()*float64(mean))
	}
	emptyAt := v.Clock.Now() + (segments[0].End - segments[0].Start).Duration()
	for _, segment := range segments[1:] {
		if emptyAt-bufferDuration >= seekAt || v.Clock.Now() >= seekAt || !v.Clock.SleepUntil(ctx, emptyAt-bufferDuration) {
			break
		}
		v.repeatUntilDone(ctx, func() error { return v.fetchSegment(ctx, &segment) })
		now := v.Clock.Now()
		v.updateResult(func(result *Result) { result.Stalls.Add(now - emptyAt) })
		emptyAt = max(emptyAt, now) + (segment.End - segment.Start).Duration()
	}
	return v.Clock.SleepUntil(ctx, min(seekAt, emptyAt)) && v.Clock.Now() < v.LeaveAt
}

func (v *viewer) repeatUntilDone(ctx context.Context, request func() error) {
	for ctx.Err() == nil {
		err := request()
		if err == nil || ctx.Err() != nil {
			return
		}
		v.updateResult(func(result *Result) {
			result.FailedRequestCount, result.LastFailure = result.FailedRequestCount+1, err.Error()
		})
		v.Clock.SleepUntil(ctx, v.Clock.Now()+retryInterval)
	}
}

func (v *viewer) fetchIndex(ctx context.Context) (err error) {
	if v.index, err = v.recording.GetIndex(ctx, ""); err == nil && len(v.index.Segments) == 0 {
		err = fmt.Errorf("match %s has no segment yet", v.match)
	}
	return err
}

// fetchSegment checks each frame of a segment's first copy, and the hash of every other copy.
func (v *viewer) fetchSegment(ctx context.Context, segment *protocol.Segment) error {
	response, err := v.recording.Get(ctx, segment.Name)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	key, digest := v.match+"/"+segment.Name, xxhash.New()
	var isKnown bool
	v.updateResult(func(result *Result) { _, isKnown = result.Digests[key] })
	var content bytes.Buffer
	var output io.Writer = digest
	if !isKnown {
		output = io.MultiWriter(digest, &content)
	}
	size, err := io.CopyBuffer(output, response.Body, v.readBuffer[:])
	if err != nil {
		return err
	}
	var corruption error
	var capturedAt time.Duration
	arrivedAt := v.Clock.Now()
	if !isKnown {
		capturedAt, corruption = checkFrames(v.match, segment, content.Bytes())
	}
	v.updateResult(func(result *Result) {
		result.SegmentCount, result.ByteCount = result.SegmentCount+1, result.ByteCount+size
		if !v.hasSegment {
			v.hasSegment, result.ViewerCount = true, result.ViewerCount+1
		}
		if earliness := capturedAt + v.Delay - arrivedAt; !isKnown && v.Delay > 0 && earliness > 0 {
			result.Early = append(result.Early, checker.Example{
				AtSeconds: arrivedAt.Seconds(), Match: v.match, Detail: fmt.Sprintf("segment %s arrived %v before its release", segment.Name, earliness),
			})
		}
		if result.addDigest(key, digest.Sum64()); corruption != nil {
			result.Corruption = fmt.Sprintf("segment %s: %v", key, corruption)
		}
	})
	return nil
}

// checkFrames compares a segment with the tags that the synthetic encoder put into its frames.
// It returns the capture time of the last.
func checkFrames(match string, segment *protocol.Segment, content []byte) (capturedAt time.Duration, err error) {
	file, err := mp4.DecodeFile(bytes.NewReader(content))
	if err != nil || len(file.Segments) != 1 || len(file.Segments[0].Fragments) != 1 {
		return 0, fmt.Errorf("it is not one MP4 fragment: %w", err)
	}
	samples, err := file.Segments[0].Fragments[0].GetFullSamples(nil)
	if err != nil || len(samples) != int(segment.Last-segment.First)+1 {
		return 0, fmt.Errorf("it has %d samples: %w", len(samples), err)
	}
	var offset protocol.Microseconds // the epoch's timestamp base
	for index, sample := range samples {
		tag, err := synthetic.ParseTag(avc.ConvertSampleToByteStream(sample.Data))
		if index == 0 {
			offset = segment.Start - protocol.ToMicroseconds(tag.Timestamp)
		}
		if err != nil || tag.MatchHash != synthetic.HashMatch(match) || tag.Sequence != segment.First+uint32(index) ||
			sample.IsSync() != (tag.Kind == protocol.Keyframe) || protocol.Microseconds(sample.DecodeTime) != offset+protocol.ToMicroseconds(tag.Timestamp) {
			return 0, fmt.Errorf("sample %d at %d µs has the tag %+v", index, sample.DecodeTime, tag)
		}
		capturedAt = tag.CaptureTime
	}
	return capturedAt, nil
}

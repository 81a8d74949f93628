package history

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/archive/object"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/objecttier"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/internal/objectstore"
	"tuvalo.example/spectator/internal/objectstore/bucket"
	"tuvalo.example/spectator/protocol"
)

const (
	fillConcurrency = 32
	// uploadedFrameCount frames are two seconds of a match.
	uploadedFrameCount = keyframePeriod
	// uploadsPerSecond is the rate at which the upload phase ends matches, and so at which they become due.
	uploadsPerSecond = 12
	minUploadRate    = 10
)

// listObjectArguments returns nil without an object store.
func listObjectArguments(config objectstore.Config, directory string) map[cluster.Role][]string {
	if config.URL == "" {
		return nil
	}
	arguments := map[cluster.Role][]string{cluster.RoleCoordinator: config.FormatArguments(), cluster.RoleArchive: config.FormatArguments()}
	if directory != "" {
		arguments[cluster.RoleCoordinator] = append(config.FormatArguments(), "--object-store-adopt="+directory)
	}
	return arguments
}

// fillBucket writes the finished matches into directory.
func (b *benchmark) fillBucket(ctx context.Context, directory string) error {
	target, err := bucket.Open(b.ObjectStore, func() []string { return []string{directory} })
	if err != nil {
		return err
	}
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(fillConcurrency)
	for index := 0; index < b.dataset.MatchCount && ctx.Err() == nil; index++ {
		if match, records := b.newMatch(index, []string{"archive-0", "archive-1", "archive-2"}); match.IsFinished() {
			stored := bucket.Record{MatchRecord: match.MatchRecord, EndUptime: match.EndMark.Uptime}
			writers.Go(func() error { return storeMatch(ctx, target, directory, stored, records) })
		}
	}
	return writers.Wait()
}

// storeMatch writes a finished match into directory as a cluster would.
// records are those of one archive node, with the frames in order. The match gets no bit rates for its playlist.
func storeMatch(ctx context.Context, target *bucket.Bucket, directory string, match bucket.Record, records []record.Record) (err error) {
	described := object.Description{Keyframes: map[uint32][]record.Keyframe{}}
	for _, stored := range records {
		if stored.Type != record.TypeMatch {
			described.Summary.Add(&stored)
			described.Summary.FrameBytes += int64(stored.Size())
		}
		if stored.Type == record.TypeFrame && stored.Kind == protocol.Keyframe {
			keyframe := record.Keyframe{Sequence: stored.Sequence, Timestamp: protocol.ToMicroseconds(stored.Timestamp)}
			described.Keyframes[stored.Epoch] = append(described.Keyframes[stored.Epoch], keyframe)
		}
	}
	readFrames := func(epoch uint32, sequences record.RangeSet, visit func([]byte) error) (err error) {
		for _, stored := range records {
			if err == nil && stored.Type == record.TypeFrame && stored.Epoch == epoch && sequences.Contains(stored.Sequence) {
				err = visit(stored.Append(nil))
			}
		}
		return err
	}
	if match.Object, err = object.Upload(ctx, target, directory, &match.MatchRecord, &described, readFrames); err != nil {
		return err
	}
	return target.PutRecord(ctx, match)
}

// measureUpload ends short matches for one window, and compares the latency of saving while they move with that of the window
// before. Their rate bounds the result, which shows whether the moves keep up. It does nothing without an object store.
func (b *benchmark) measureUpload(ctx context.Context) error {
	if b.ObjectStore.URL == "" {
		return nil
	}
	ids := make([]string, max(1, int(uploadsPerSecond*b.Window.Seconds())))
	publishers, dueAt := errgroup.Group{}, time.Now().Add(objecttier.DefaultUploadDelay)
	for index, ticks := 0, time.Tick(time.Second/uploadsPerSecond); index < len(ids); index++ {
		ids[index] = rand.Text()
		publishers.Go(func() error { return b.publishShortMatch(ctx, ids[index]) })
		<-ticks
	}
	if err := errors.Join(publishers.Wait(), wait.Sleep(ctx, time.Until(dueAt)-b.Window)); err != nil {
		return err
	}
	var completedAt time.Time
	latencies, err := b.measureSaving(ctx, func([]string) (err error) {
		for index := 0; index < len(ids) && err == nil; index++ {
			err = waitUntil(ctx, func() error { return b.checkReleased(ctx, ids[index]) })
		}
		completedAt = time.Now()
		return err
	})
	if err != nil {
		return err
	}
	before := latencies.getQuantile(0.99, dueAt.Add(-b.Window), dueAt)
	b.addMeasurement(Measurement{Name: "uploaded_per_s", Value: float64(len(ids)) / completedAt.Sub(dueAt).Seconds(), Min: minUploadRate})
	b.addMeasurement(Measurement{Name: "save_p99_before_upload_ms", Value: before})
	b.addMeasurement(Measurement{
		Name: "save_p99_during_upload_ms", Value: latencies.getQuantile(0.99, dueAt, completedAt), Max: maxLatencyRatio * before,
	})
	return nil
}

func (b *benchmark) publishShortMatch(ctx context.Context, id string) error {
	publisher, err := b.client.Publish(ctx, id, client.PublishOptions{Config: streamConfig})
	if err != nil {
		return err
	}
	defer publisher.Close()
	frame := client.EncodedFrame{Kind: protocol.Keyframe, Payload: make([]byte, frameSize)}
	for index := 0; index < uploadedFrameCount && err == nil; index++ {
		_, err = publisher.WriteFrame(frame)
		frame.Kind, frame.Timestamp = protocol.T0, frame.Timestamp+frameInterval
	}
	return errors.Join(err, publisher.Finish(ctx))
}

func (b *benchmark) checkReleased(ctx context.Context, id string) error {
	var match cluster.MatchRecord
	err := b.client.Call(ctx, http.MethodGet, "/v1/matches/"+id+"/assignment", id, &match)
	if err == nil && !match.IsReleased() {
		return fmt.Errorf("match %s has not moved to the object store", id)
	}
	return err
}

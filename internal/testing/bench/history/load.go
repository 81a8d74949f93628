package history

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

const (
	// startInterval gives 15 times the mean rate of the peak.
	startInterval = 20 * time.Millisecond
	// maxOpenRequestCount bounds the load on a cluster that does not keep up.
	maxOpenRequestCount = 64
	encoderCount        = 10
	frameSize           = 10_400
	keyframePeriod      = 60
)

// sample is an operation that began at startedAt.
type sample struct {
	startedAt time.Time
	duration  time.Duration
}

// sampleSet is safe for concurrent use.
type sampleSet struct {
	mutex   sync.Mutex
	samples []sample
}

// addSample records an operation that ends now.
func (s *sampleSet) addSample(startedAt time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.samples = append(s.samples, sample{startedAt, time.Since(startedAt)})
}

func (s *sampleSet) timeOperation(operation func() error) error {
	defer s.addSample(time.Now())
	return operation()
}

// getQuantile returns milliseconds, for the samples that began from start until end. It is NaN without one.
func (s *sampleSet) getQuantile(quantile float64, start, end time.Time) float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var durations []time.Duration
	for _, candidate := range s.samples {
		if !candidate.startedAt.Before(start) && !candidate.startedAt.After(end) {
			durations = append(durations, candidate.duration)
		}
	}
	if slices.Sort(durations); len(durations) == 0 {
		return math.NaN()
	}
	return durations[int(math.Ceil(quantile*float64(len(durations))))-1].Seconds() * 1000
}

func (s *sampleSet) getP99() float64 { return s.getQuantile(0.99, time.Time{}, time.Now()) }

// requestLatencies are those of the live path.
type requestLatencies struct{ start, end, ticket sampleSet }

// measureRequests starts and ends matches at a fixed rate for duration. After each it requests a replay ticket for the
// result of chooseReplay, which receives the ID of that match.
func (d *deployment) measureRequests(ctx context.Context, duration time.Duration, chooseReplay func(string) string) (*requestLatencies, error) {
	latencies := &requestLatencies{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxOpenRequestCount)
	for ticks, deadline := time.Tick(startInterval), time.Now().Add(duration); time.Now().Before(deadline) && ctx.Err() == nil; <-ticks {
		group.Go(func() error {
			var publisher *client.Publisher
			id := rand.Text()
			if err := latencies.start.timeOperation(func() (err error) {
				publisher, err = d.client.Publish(ctx, id, client.PublishOptions{Config: streamConfig})
				return err
			}); err != nil {
				return err
			}
			defer publisher.Close()
			_, err := publisher.WriteFrame(client.EncodedFrame{Kind: protocol.Keyframe, Payload: formatPayload(id, 1)})
			replayed := chooseReplay(id)
			return errors.Join(err, latencies.end.timeOperation(func() error { return publisher.Finish(ctx) }),
				latencies.ticket.timeOperation(func() error {
					return d.client.Call(ctx, http.MethodGet, "/v1/matches/"+replayed+"/replay-ticket", replayed, nil)
				}))
		})
	}
	return latencies, group.Wait()
}

// measureSaving runs action while encoderCount matches are saved at 2.5 Mbit/s. It returns the time from each frame to its
// acknowledgement, and fails unless every frame is saved.
func (d *deployment) measureSaving(ctx context.Context, action func(ids []string) error) (*sampleSet, error) {
	latencies, ids, isStopped := &sampleSet{}, make([]string, encoderCount), make(chan struct{})
	var encoders errgroup.Group
	var firstSaves sync.WaitGroup
	for index := range ids {
		ids[index] = rand.Text()
		firstSaves.Add(1)
		encoders.Go(func() error {
			notifySaved := sync.OnceFunc(firstSaves.Done)
			defer notifySaved()
			_ = wait.Sleep(ctx, frameInterval*time.Duration(index)/encoderCount) // Publish reports the end of ctx
			return d.runEncoder(ctx, ids[index], isStopped, func(writtenAt time.Time) {
				latencies.addSample(writtenAt)
				notifySaved()
			})
		})
	}
	firstSaves.Wait()
	err := action(ids)
	close(isStopped)
	return latencies, errors.Join(err, encoders.Wait())
}

func (d *deployment) runEncoder(ctx context.Context, id string, isStopped <-chan struct{}, onSaved func(writtenAt time.Time)) error {
	var writeTimes sync.Map // by sequence
	publisher, err := d.client.Publish(ctx, id, client.PublishOptions{Config: streamConfig, OnSaved: func(saved protocol.Saved) {
		for sequence := saved.First; sequence <= saved.Last; sequence++ {
			writtenAt, _ := writeTimes.LoadAndDelete(sequence)
			onSaved(writtenAt.(time.Time))
		}
	}})
	if err != nil {
		return fmt.Errorf("start match %s: %w", id, err)
	}
	defer publisher.Close()
	ticks, payload := time.Tick(frameInterval), make([]byte, frameSize)
	for index := uint32(0); ; index++ {
		frame := client.EncodedFrame{Kind: protocol.T0, Timestamp: time.Duration(index) * frameInterval, Payload: payload}
		if index%keyframePeriod == 0 {
			frame.Kind = protocol.Keyframe
		}
		writeTimes.Store(index+1, time.Now())
		if _, err := publisher.WriteFrame(frame); err != nil {
			return err
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return ctx.Err()
		case <-isStopped:
			return publisher.Finish(ctx)
		}
	}
}

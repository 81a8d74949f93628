package nodeapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/internal/node/clock"
)

const (
	// SamplesPath maps a FramesQuery to the record.SampleList of consecutive frames from its first on.
	// The list may end before the query's last frame.
	SamplesPath = "/v2/archive/samples"
	// MaxSampleCount is the most samples in one response.
	MaxSampleCount = 32768
	// BitratePath maps a cluster.MatchKey to the Variant of the frames that the node holds.
	BitratePath = "/v2/archive/bitrate"
	// URLTokenHeader carries the signed part of a replay URL in each request of a relay.
	URLTokenHeader = "Tuvalo-Url-Token"

	// failurePenalty is how long a node that has failed a read is asked last.
	failurePenalty = 10 * time.Second
	// slowBatchTimeout ends a batch at its next frame. That counts as a failure, so the next batch prefers another node.
	slowBatchTimeout = time.Second
)

var errSlowBatch = fmt.Errorf("the batch has taken over %v", slowBatchTimeout)

// Variant is what a multivariant playlist declares of a recording.
type Variant struct {
	// Peak and Average are the two segment bit rates of RFC 8216, section 4.1, in bit/s. They are 0 without a frame.
	Peak    int64 `json:"peak"`
	Average int64 `json:"average"`
	// Formats has the distinct formats of the keyframes.
	Formats []isobmff.Format `json:"formats"`
}

// LimitConnections makes requests wait while a node has count connections. It must precede the first request.
func (c *Client) LimitConnections(count int) {
	c.httpClient.Transport.(*http.Transport).MaxConnsPerHost = count
}

// WithURLToken returns a client for a relay's requests about the match of urlToken. It shares the
// connections of c, so it needs no Close.
func (c *Client) WithURLToken(urlToken string) *Client {
	derived := *c
	derived.httpClient = &http.Client{Transport: urlTokenTransport{c.httpClient.Transport, urlToken}}
	return &derived
}

type urlTokenTransport struct {
	next     http.RoundTripper
	urlToken string
}

func (t urlTokenTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set(URLTokenHeader, t.urlToken)
	return t.next.RoundTrip(request)
}

// ReadBatch returns consecutive frames from query.First on: at least one, and no more once their
// records have query.MaxBytes. No connection stays in use after it has returned.
func (c *Client) ReadBatch(ctx context.Context, replicas []Replica, query FramesQuery) ([]record.Record, error) {
	return readFromAny(ctx, c, replicas, query, func(node string, query FramesQuery) (frames []record.Record, err error) {
		byteCount, deadline := 0, time.Now().Add(slowBatchTimeout)
		err = c.readFromNode(ctx, node, query, func(frame *record.Record) error {
			if byteCount >= query.MaxBytes {
				return fmt.Errorf("the response exceeds max_bytes %d", query.MaxBytes)
			}
			frames, byteCount = append(frames, *frame), byteCount+frame.Size()
			if time.Now().After(deadline) {
				return errSlowBatch
			}
			return nil
		})
		return frames, err
	})
}

// ReadSamples returns the samples of consecutive frames from query.First on, and at least one.
func (c *Client) ReadSamples(ctx context.Context, replicas []Replica, query FramesQuery) ([]isobmff.Sample, error) {
	return readFromAny(ctx, c, replicas, query, func(node string, query FramesQuery) (samples []isobmff.Sample, err error) {
		response := <-CallNodes[record.SampleList](ctx, c, []string{node}, SamplesPath, query)
		for sequence, sample := range response.Body.All() {
			if expected := query.First + uint32(len(samples)); sequence != expected || sequence > query.Last {
				return nil, fmt.Errorf("received the sample of frame %d; expected %d of at most %d",
					sequence, expected, query.Last)
			}
			samples = append(samples, sample)
		}
		return samples, response.Err
	})
}

// ListKeyframes returns all keyframes that node holds at or after query.Timestamp.
func (c *Client) ListKeyframes(ctx context.Context, node string, query KeyframeQuery) (keyframes []record.Keyframe, err error) {
	for {
		page := <-CallNodes[[]record.Keyframe](ctx, c, []string{node}, KeyframeListPath, query)
		if keyframes = append(keyframes, page.Body...); page.Err != nil || len(page.Body) < MaxKeyframeCount {
			return keyframes, page.Err
		}
		query.Timestamp = page.Body[len(page.Body)-1].Timestamp + 1
	}
}

type readFailure struct {
	time time.Duration
	// hadResult is true if the node was only slow, or failed partway.
	hadResult bool
}

func (c *Client) findRecentFailure(node string) (failure readFailure, hasFailed bool) {
	stored, _ := c.failureTimes.Load(node)
	failure, hasFailed = stored.(readFailure)
	return failure, hasFailed && clock.Now()-failure.time < failurePenalty
}

// readFromAny returns the first result of read that is not empty, from the replicas that hold query.First.
// Nodes that have failed recently come last, so that a paused one delays a series of reads only once.
func readFromAny[T any](
	ctx context.Context, c *Client, replicas []Replica, query FramesQuery, read func(string, FramesQuery) ([]T, error),
) ([]T, error) {
	var preferred, slow, penalized []string
	for index := range replicas {
		node := replicas[index].Node
		failure, hasFailed := c.findRecentFailure(node)
		switch {
		case !replicas[index].Summary.GetEpoch(query.Epoch).Frames.Contains(query.First):
		case hasFailed && failure.hadResult:
			slow = append(slow, node)
		case hasFailed:
			penalized = append(penalized, node)
		default:
			preferred = append(preferred, node)
		}
	}
	var failures []error
	for _, node := range slices.Concat(preferred, slow, penalized) {
		var result []T
		source := FindReplica(replicas, node)
		err := c.VerifyCopy(ctx, query.Match, &source, query.Epoch)
		if err == nil {
			result, err = read(node, query.limitTo(&source))
		}
		if err != nil && !errors.Is(err, io.EOF) && ctx.Err() == nil {
			c.failureTimes.Store(node, readFailure{clock.Now(), len(result) > 0})
		}
		if len(result) > 0 || ctx.Err() != nil {
			return result, ctx.Err()
		}
		failures = append(failures, fmt.Errorf("%s: %w", node, cmp.Or(err, io.EOF)))
	}
	return nil, &UnreadableError{Epoch: query.Epoch, Sequence: query.First, Cause: errors.Join(failures...)}
}

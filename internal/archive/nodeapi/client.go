package nodeapi

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
)

const (
	// ResponseTimeout bounds the wait for a JSON response, or for the next frame.
	ResponseTimeout = 2 * time.Second
	readBufferSize  = 32 << 10

	defaultStragglerTimeout = 150 * time.Millisecond
	// maxRangeCount bounds the size of a request on FramesPath.
	maxRangeCount = 16384
)

var errStalled = fmt.Errorf("no frame within %v", ResponseTimeout)

// Client calls archive nodes by ID. It is safe for concurrent use.
type Client struct {
	// StragglerTimeout is how long CollectAnswers waits for further nodes once the answers suffice.
	StragglerTimeout time.Duration

	getView    func() *cluster.View
	httpClient *http.Client
	// failureTimes maps a node to its last readFailure in readFromAny.
	failureTimes *sync.Map
	// readsObjects adds ObjectParameter to each request.
	readsObjects bool
	// doubtsRecords is set by WithUnconfirmedRecords.
	doubtsRecords bool
}

// NewClient returns a client that finds addresses with getView. tlsConfig may be nil.
func NewClient(getView func() *cluster.View, tlsConfig *tls.Config) *Client {
	return &Client{
		StragglerTimeout: defaultStragglerTimeout,
		getView:          getView, httpClient: httpapi.NewClient(tlsConfig), failureTimes: &sync.Map{},
	}
}

// Close releases idle connections.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

func (c *Client) getURL(node, path string) (string, error) {
	member, isMember := c.getView().Nodes[node]
	if !isMember {
		return "", errors.New("not a member of the cluster")
	}
	query := url.Values{NodeParameter: {node}}
	if c.readsObjects {
		query.Set(ObjectParameter, "true")
	}
	return member.Cluster.AddToURL(member.InternalURL + path + "?" + query.Encode()), nil
}

// Response is one node's answer to CallNodes. Err names the node.
type Response[T any] struct {
	Node string
	Body T
	Err  error
}

// CallNodes posts request to all nodes concurrently. The channel receives one
// response for each node, and need not be drained.
func CallNodes[T any](ctx context.Context, c *Client, nodes []string, path string, request any) <-chan Response[T] {
	responses := make(chan Response[T], len(nodes))
	for _, node := range nodes {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, ResponseTimeout)
			defer cancel()
			response := Response[T]{Node: node}
			address, err := c.getURL(node, path)
			if err == nil {
				err = httpapi.CallJSON(ctx, c.httpClient, http.MethodPost, address, request, &response.Body)
			}
			if err != nil {
				response.Err = fmt.Errorf("%s: %w", node, err)
			}
			responses <- response
		}()
	}
	return responses
}

// ReadFrames calls visit with each frame of query in order, and verifies each
// checksum. It takes every frame from the first of replicas that holds it and has
// not failed. A node that fails after some progress is tried again later. visit
// owns the record.
func (c *Client) ReadFrames(
	ctx context.Context, replicas []Replica, query FramesQuery, visit func(*record.Record) error,
) error {
	var visitError error
	failures := make([]error, len(replicas))
	for remaining := query.ListRanges(); len(remaining) > 0; {
		query.Range, query.LaterRanges = remaining[0], remaining[1:min(len(remaining), maxRangeCount)]
		source := -1
		for index := range replicas {
			if failures[index] == nil && replicas[index].Summary.GetEpoch(query.Epoch).Frames.Contains(query.First) {
				source = index
				break
			}
		}
		if source < 0 {
			return &UnreadableError{Epoch: query.Epoch, Sequence: query.First, Cause: errors.Join(failures...)}
		}
		var visited record.RangeSet
		err := c.readFromNode(ctx, replicas[source].Node, query.limitTo(&replicas[source]), func(frame *record.Record) error {
			visited = visited.Add(record.Range{First: query.First, Last: frame.Sequence})
			visitError = visit(frame)
			return visitError
		})
		if visitError != nil || ctx.Err() != nil {
			return cmp.Or(visitError, ctx.Err())
		}
		if len(visited) > 0 {
			clear(failures)
		}
		if len(visited) == 0 || !errors.Is(err, io.EOF) {
			failures[source] = fmt.Errorf("%s: %w", replicas[source].Node, err)
		}
		remaining = remaining.Subtract(visited)
	}
	return nil
}

// UnreadableError says that no node that holds a frame has returned it.
type UnreadableError struct {
	Epoch, Sequence uint32
	Cause           error
}

func (e *UnreadableError) Error() string {
	return fmt.Sprintf("read frame %d of epoch %d: %v", e.Sequence, e.Epoch, e.Cause)
}

// readFromNode returns io.EOF at the end of the response.
func (c *Client) readFromNode(
	ctx context.Context, node string, query FramesQuery, visit func(*record.Record) error,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stallTimer := time.AfterFunc(ResponseTimeout, func() { cancel(errStalled) })
	defer stallTimer.Stop()
	body, err := c.requestFrames(ctx, node, query)
	if err != nil {
		return err
	}
	defer body.Close()
	source := bufio.NewReaderSize(body, readBufferSize)
	for sequence := query.First; ; sequence++ {
		if sequence > query.Last && len(query.LaterRanges) > 0 {
			query.Range, query.LaterRanges = query.LaterRanges[0], query.LaterRanges[1:]
			sequence = query.First
		}
		stallTimer.Reset(ResponseTimeout)
		frame, err := record.Read(source)
		stallTimer.Stop()
		if err != nil {
			return err
		}
		isOfOtherEpoch := frame.Match != query.Match || frame.Epoch != query.Epoch
		if frame.Type != record.TypeFrame || isOfOtherEpoch || frame.Sequence != sequence {
			return fmt.Errorf("received frame %d of epoch %d; expected %d of epoch %d",
				frame.Sequence, frame.Epoch, sequence, query.Epoch)
		}
		if err := visit(&frame); err != nil {
			return err
		}
	}
}

func (c *Client) requestFrames(ctx context.Context, node string, query FramesQuery) (io.ReadCloser, error) {
	address, err := c.getURL(node, FramesPath)
	if err != nil {
		return nil, err
	}
	body, _ := json.Marshal(query) // strings and integers are always encodable
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	if err := httpapi.ReadError(response); err != nil {
		return nil, errors.Join(err, response.Body.Close())
	}
	return response.Body, nil
}

// MergeSummaries returns the summary of the union of replicas.
func MergeSummaries(replicas []Replica) record.Summary {
	var union record.Summary
	for index := range replicas {
		union.Merge(&replicas[index].Summary)
	}
	return union
}

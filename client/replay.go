package client

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"tuvalo.example/spectator/protocol"
)

const replayBufferSize = 64 << 10

// ReplayOptions selects a part of a match. The zero value selects all saved frames.
type ReplayOptions struct {
	// From is a timestamp. The replay starts at the last keyframe at or before it, or with Audio
	// at an earlier one if audio of the range was published before that keyframe.
	From time.Duration
	// To is the highest timestamp to return, or 0 for no limit.
	To time.Duration
	// Audio adds the frames of the audio track, in the order in which they were published.
	Audio bool
	// Events adds a frame of kind protocol.EventFrame for each timed event, starting with the latest of
	// each key. protocol.ParseEvent decodes it.
	Events bool
	// AcceptsReordering says that the caller applies each frame's PresentationOffset. Without it,
	// an epoch with B-frames ends the replay with protocol.CodeUnsupportedVersion.
	AcceptsReordering bool
	// OnGap, if set, is called by ReadFrame for each range of frames that was not saved or is lost.
	OnGap func(protocol.ReplayGap)
}

func (o *ReplayOptions) encodeQuery(from time.Duration) string {
	query := url.Values{"from": {from.String()}, protocol.LayerCountParameter: {strconv.Itoa(protocol.MaxLayerCount)}}
	if o.To != 0 {
		query.Set("to", o.To.String())
	}
	if tracks := protocol.ListTracks(o.Audio, o.Events); tracks != nil {
		query.Set(protocol.TracksParameter, protocol.FormatTracks(tracks))
	}
	if o.AcceptsReordering {
		query.Set(protocol.ReorderingParameter, "true")
	}
	return query.Encode()
}

// ReplayReader reads saved frames in order. It is not safe for concurrent use.
type ReplayReader struct {
	body       io.Closer
	source     *bufio.Reader
	onGap      func(protocol.ReplayGap)
	info       protocol.ReplayInfo
	config     protocol.StreamConfig
	assembler  protocol.Assembler
	events     protocol.EventFilter
	frameCount int // in body
	result     error
	buffer     [protocol.MaxMessageSize]byte

	// openBody requests the replay from a timestamp. Each later call starts at another relay.
	openBody func(from time.Duration) (io.ReadCloser, error)
	// failureCount bodies have failed since the last new frame. Beyond relayCount, the replay fails.
	failureCount, relayCount int
	// cursor has the last frames returned, and gapEnd the last one reported absent.
	cursor protocol.Cursor
	gapEnd protocol.FrameID
	// resumeFrom is the timestamp of the last video frame, or ReplayOptions.From before the first frame.
	resumeFrom time.Duration
	// lossError describes the first lost gap. A later body starts after it, and does not report it again.
	lossError error
}

// Replay opens the archive of a live or finished match. If its relay fails, it continues on
// another. ctx applies until Close.
func (c *Client) Replay(ctx context.Context, match string, options ReplayOptions) (*ReplayReader, error) {
	recording, err := c.OpenRecording(ctx, match)
	if err != nil {
		return nil, err
	}
	var response *http.Response
	openBody := func(from time.Duration) (_ io.ReadCloser, err error) {
		if response != nil {
			recording.avoidRelay(response)
		}
		if response, err = recording.Get(ctx, "replay?"+options.encodeQuery(from)); err != nil { //nolint:bodyclose // the reader closes it
			return nil, err
		}
		return response.Body, nil
	}
	body, err := openBody(options.From)
	if err != nil {
		return nil, err
	}
	reader := newReplayReader(body, options.OnGap)
	reader.openBody, reader.resumeFrom, reader.relayCount = openBody, options.From, len(recording.ticket.URLs)
	if err := reader.readInfo(); err != nil {
		_ = reader.Close()
		return nil, fmt.Errorf("read the replay: %w", err)
	}
	return reader, nil
}

// DeleteMatch permanently deletes a match that no encoder is publishing.
func (c *Client) DeleteMatch(ctx context.Context, match string) error {
	if err := protocol.ValidateMatchID(match); err != nil {
		return err
	}
	return c.Call(ctx, http.MethodDelete, "/v1/matches/"+match, match, nil)
}

// SetKept exempts a live or finished match from retention, or ends that.
func (c *Client) SetKept(ctx context.Context, match string, isKept bool) error {
	if err := protocol.ValidateMatchID(match); err != nil {
		return err
	}
	method := http.MethodDelete
	if isKept {
		method = http.MethodPost
	}
	return c.Call(ctx, method, "/v1/matches/"+match+"/keep", match, nil)
}

func newReplayReader(body io.ReadCloser, onGap func(protocol.ReplayGap)) *ReplayReader {
	return &ReplayReader{body: body, source: bufio.NewReaderSize(body, replayBufferSize), onGap: onGap}
}

func (r *ReplayReader) readInfo() error {
	message, err := r.receiveMessage()
	if err != nil {
		return err
	}
	info, isInfo := message.(*protocol.ReplayInfo)
	if !isInfo {
		return fmt.Errorf("the first message is %T; expected ReplayInfo", message)
	}
	r.info = *info
	return nil
}

// Info describes the whole stored match.
func (r *ReplayReader) Info() protocol.ReplayInfo { return r.info }

// Config returns the codec configuration of the frame that ReadFrame returned last.
func (r *ReplayReader) Config() protocol.StreamConfig { return r.config }

// Close ends the replay.
func (r *ReplayReader) Close() error {
	r.openBody = nil
	return r.body.Close()
}

// ReadFrame returns the next frame, whose payload is valid until the next call. It
// returns io.EOF only after every saved frame of the requested range. After another
// error the frames read so far are valid, but more may exist. If saved frames are lost, it
// returns all others and then a *protocol.Error with protocol.CodeDataLoss.
func (r *ReplayReader) ReadFrame() (protocol.Frame, error) {
	for r.result == nil {
		frame, isComplete, err := r.readMessage()
		if r.result = err; isComplete {
			r.frameCount++
		}
		if !isComplete || frame.Compare(r.cursor.GetNewest()) <= 0 {
			continue
		}
		// A later body repeats the cursor's keyframe. Without it, frames may be absent after the cursor.
		if r.cursor.Epoch != 0 && (r.frameCount == 1 || r.failureCount > 0 && !r.cursor.Precedes(&frame.FrameHeader)) {
			r.result = r.resumeBody(protocol.Errorf(protocol.CodeUnavailable,
				"frame %v at %v does not continue the replay after frame %v at %v",
				frame.FrameID, frame.Timestamp, r.cursor.FrameID, r.resumeFrom))
			continue
		}
		r.cursor.Advance(&frame.FrameHeader)
		r.resumeFrom, r.failureCount = r.cursor.Timestamp.Duration(), 0
		if r.events.PassFrame(&frame) {
			return frame, nil
		}
	}
	return protocol.Frame{}, r.result
}

func (r *ReplayReader) readMessage() (frame protocol.Frame, isComplete bool, err error) {
	message, err := r.receiveMessage()
	switch message := message.(type) {
	case *protocol.Chunk:
		return r.assembler.Add(message)
	case *protocol.StreamConfig:
		r.config = *message
	case *protocol.ReplayGap:
		r.recordGap(message)
	case *protocol.ReplayEnd:
		if err = cmp.Or(r.lossError, io.EOF); message.FrameCount != r.frameCount {
			err = fmt.Errorf("the replay had %d frames; its frame_count is %d", r.frameCount, message.FrameCount)
		}
	}
	return frame, false, err
}

func (r *ReplayReader) recordGap(gap *protocol.ReplayGap) {
	if gap.Lost && r.lossError == nil {
		r.lossError = protocol.NewLossError(r.info.Match, protocol.FrameID{Epoch: gap.Epoch, Sequence: gap.First})
	}
	if last := (protocol.FrameID{Epoch: gap.Epoch, Sequence: gap.Last}); r.onGap != nil && last.Compare(r.gapEnd) > 0 {
		r.gapEnd = last
		r.onGap(*gap)
	}
}

// receiveMessage returns the next message other than an Error. It replaces a body that
// is truncated or ends with a temporary error.
func (r *ReplayReader) receiveMessage() (protocol.Message, error) {
	for {
		message, err := protocol.ReadPrefixed(r.source, &r.buffer)
		relayError, isError := message.(*protocol.Error)
		switch {
		case err != nil:
			err = r.resumeBody(fmt.Errorf("the replay was interrupted after %d frames: %w", r.frameCount, err))
		case !isError:
			return message, nil
		case relayError.IsRetryable():
			err = r.resumeBody(relayError)
		default:
			err = relayError
		}
		if err != nil {
			return nil, err
		}
	}
}

// resumeBody replaces a failed body with one that starts at the cursor's GOP, or returns cause.
func (r *ReplayReader) resumeBody(cause error) error {
	if r.failureCount++; r.openBody == nil || r.failureCount > r.relayCount {
		return cause
	}
	_ = r.body.Close()
	body, err := r.openBody(r.resumeFrom)
	if errors.Is(err, io.EOF) {
		// net/http wraps io.EOF if a connection closes before the response. To the caller it would mean success.
		err = &protocol.Error{Code: protocol.AsError(err).Code, Message: err.Error()}
	}
	if err != nil {
		return errors.Join(cause, err)
	}
	r.source.Reset(body)
	r.body, r.assembler, r.frameCount = body, protocol.Assembler{}, 0
	return nil
}

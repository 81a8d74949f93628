package client

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"tuvalo.example/spectator/protocol"
)

const replayBufferSize = 64 << 10

// ReplayOptions selects a part of a match. The zero value selects all saved frames.
type ReplayOptions struct {
	// From is a timestamp. The replay starts at the last keyframe at or before it.
	From time.Duration
	// To is the highest timestamp to return, or 0 for no limit.
	To time.Duration
	// OnGap, if set, is called by ReadFrame for each range of frames that was not saved or is lost.
	OnGap func(protocol.ReplayGap)
}

// ReplayReader reads saved frames in order. It is not safe for concurrent use.
type ReplayReader struct {
	body       io.Closer
	source     *bufio.Reader
	onGap      func(protocol.ReplayGap)
	info       protocol.ReplayInfo
	config     protocol.StreamConfig
	assembler  protocol.Assembler
	frameCount int // in body
	result     error
	buffer     [protocol.MaxMessageSize]byte

	// openBody requests the replay again, from a timestamp.
	openBody func(from time.Duration) (io.ReadCloser, error)
	// cursor is the last frame returned, and gapEnd the last one reported absent. hasAdvanced
	// is true if body has supplied a frame after the previous body's last.
	cursor      protocol.Cursor
	gapEnd      protocol.FrameID
	hasAdvanced bool
}

// Replay opens the archive of a live or finished match. If its relay fails, it continues on
// another. ctx applies until Close.
func (c *Client) Replay(ctx context.Context, match string, options ReplayOptions) (*ReplayReader, error) {
	recording, err := c.OpenRecording(ctx, match)
	if err != nil {
		return nil, err
	}
	openBody := func(from time.Duration) (io.ReadCloser, error) {
		query := url.Values{"from": {from.String()}}
		if options.To != 0 {
			query.Set("to", options.To.String())
		}
		response, err := recording.Get(ctx, "replay?"+query.Encode())
		if err != nil {
			return nil, err
		}
		return response.Body, nil
	}
	body, err := openBody(options.From)
	if err != nil {
		return nil, err
	}
	reader, err := newReplayReader(body, options.OnGap)
	if err == nil {
		reader.openBody = openBody
	}
	return reader, err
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

func newReplayReader(body io.ReadCloser, onGap func(protocol.ReplayGap)) (*ReplayReader, error) {
	r := &ReplayReader{body: body, source: bufio.NewReaderSize(body, replayBufferSize), onGap: onGap}
	message, err := protocol.ReadPrefixed(r.source, &r.buffer)
	if info, isInfo := message.(*protocol.ReplayInfo); isInfo {
		r.info = *info
		return r, nil
	}
	_ = body.Close()
	if err == nil {
		err = fmt.Errorf("the first message is %T; expected ReplayInfo", message)
	}
	return nil, fmt.Errorf("read the replay: %w", err)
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
		if isComplete && frame.Compare(r.cursor.FrameID) > 0 {
			r.cursor.Advance(&frame.FrameHeader)
			r.hasAdvanced = true
			return frame, nil
		}
	}
	return protocol.Frame{}, r.result
}

func (r *ReplayReader) readMessage() (frame protocol.Frame, isComplete bool, err error) {
	message, err := protocol.ReadPrefixed(r.source, &r.buffer)
	if err != nil {
		return frame, false, r.resumeBody(fmt.Errorf("the replay was interrupted after %d frames: %w", r.frameCount, err))
	}
	switch message := message.(type) {
	case *protocol.Chunk:
		return r.assembler.Add(message)
	case *protocol.StreamConfig:
		r.config = *message
	case *protocol.ReplayGap:
		if last := (protocol.FrameID{Epoch: message.Epoch, Sequence: message.Last}); r.onGap != nil && last.Compare(r.gapEnd) > 0 {
			r.gapEnd = last
			r.onGap(*message)
		}
	case *protocol.Error:
		err = message
	case *protocol.ReplayEnd:
		if err = io.EOF; message.FrameCount != r.frameCount {
			err = fmt.Errorf("the replay had %d frames; its frame_count is %d", r.frameCount, message.FrameCount)
		}
	}
	return frame, false, err
}

// resumeBody replaces a truncated body with one that starts at the cursor's GOP, or returns cause.
func (r *ReplayReader) resumeBody(cause error) error {
	if r.openBody == nil || !r.hasAdvanced {
		return cause
	}
	body, err := r.openBody(r.cursor.Timestamp.Duration())
	if err != nil {
		return errors.Join(cause, err)
	}
	_ = r.body.Close()
	r.source.Reset(body)
	r.body, r.assembler, r.frameCount, r.hasAdvanced = body, protocol.Assembler{}, 0, false
	return nil
}

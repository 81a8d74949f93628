package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/protocol"
)

// history records what encoders have sent and what was acknowledged. It is safe for concurrent use.
type history struct {
	client *client.Client

	mutex          sync.Mutex
	matches        map[cluster.MatchKey]*matchHistory
	encoderCount   int
	destroyedNodes []string
	// wasInOutage reports whether a coordinator can have missed a quorum of running archive nodes since a time.
	wasInOutage func(since time.Time) bool
}

type matchHistory struct {
	// sent holds the payloads, each of which names its encoder. saved holds the acknowledged ones.
	sent  map[string]protocol.FrameID
	saved map[protocol.FrameID]string
	// endedAfter precedes the match's end: it is when the last acknowledged frame was sent.
	endedAfter time.Time
	// listedEnd is the later EndedAt of its record and its manifests, as in retention. It was first read at endedBefore.
	// It is zero while the record has no end.
	listedEnd, endedBefore, manifestEnd time.Time
	// lacksQuorum is true if two nodes of the unfinished match have lost their disks, so nobody can tell what they held.
	// It is also true if a restored coordinator chose two nodes that no longer existed, because too few others ran.
	lacksQuorum bool
	// hasLostDisks is true if two of its disks were emptied, so acknowledged frames are absent until one returns.
	hasLostDisks bool
	// isDestroyed is true if every copy of some acknowledged frames is gone.
	isDestroyed  bool
	mayBeDeleted bool
	// mayBeKept is true after a request to keep it, and isKept after one that succeeded.
	mayBeKept, isKept bool
	// isListedAsInterrupted is true if listedEnd is that of an interruption, which an End replaces.
	isListedAsInterrupted bool
}

// recordedEncoder writes one epoch.
type recordedEncoder struct {
	*client.Publisher
	history  *history
	match    *matchHistory
	name     string
	payloads []string    // guarded by history.mutex
	sentAt   []time.Time // guarded by history.mutex
}

func newHistory(d *deployment) *history {
	return &history{client: d.client, wasInOutage: d.wasInOutage, matches: map[cluster.MatchKey]*matchHistory{}}
}

// ensureMatch requires the mutex.
func (h *history) ensureMatch(key cluster.MatchKey) *matchHistory {
	if h.matches[key] == nil {
		h.matches[key] = &matchHistory{sent: map[string]protocol.FrameID{}, saved: map[protocol.FrameID]string{}}
	}
	return h.matches[key]
}

func (h *history) startEncoder(ctx context.Context, id string) (*recordedEncoder, error) {
	e, requestedAt := &recordedEncoder{history: h}, time.Now()
	var err error
	e.Publisher, err = h.client.Publish(ctx, id, client.PublishOptions{Config: testConfig, OnSaved: func(saved protocol.Saved) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		for sequence := saved.First; sequence <= saved.Last; sequence++ {
			// If two encoders get one frame acknowledged, no replay equals the concatenation.
			e.match.saved[protocol.FrameID{Epoch: saved.Epoch, Sequence: sequence}] += e.payloads[sequence-1]
		}
		e.match.endedAfter = e.sentAt[saved.Last-1]
	}})
	if err != nil {
		return nil, err
	}
	assignment, err := auth.NewInsecure().VerifyAssignment(auth.PurposeGrant, e.Grant().Signed)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.encoderCount++
	e.match, e.name = h.ensureMatch(assignment.Key()), fmt.Sprint("encoder-", h.encoderCount)
	existing := slices.DeleteFunc(assignment.Archives, func(id string) bool { return slices.Contains(h.destroyedNodes, id) })
	e.match.lacksQuorum = e.match.lacksQuorum || len(existing) < nodeapi.Quorum && h.wasInOutage(requestedAt)
	return e, err
}

// writeFrame sends a frame of size bytes, which is a multiple of 100.
func (e *recordedEncoder) writeFrame(size int) error {
	e.history.mutex.Lock()
	frame := archivetest.NewFrame(e.name, e.Grant().Epoch, uint32(len(e.payloads)+1))
	payload := bytes.Repeat(frame.Payload[:100], size/100)
	e.payloads, e.sentAt, e.match.sent[string(payload)] = append(e.payloads, string(payload)), append(e.sentAt, time.Now()), frame.FrameID
	e.history.mutex.Unlock()
	_, err := e.WriteFrame(client.EncodedFrame{Kind: frame.Kind, Timestamp: frame.Timestamp / 10, Payload: payload})
	return err
}

// checkReplay returns a violation if the replay of match is wrong, and otherwise the reason why it failed, if it did.
func (h *history) checkReplay(ctx context.Context, match *cluster.MatchRecord) (violation, failure error) {
	h.mutex.Lock()
	recorded := h.ensureMatch(match.Key())
	missing, isDeleted, lacksQuorum := maps.Clone(recorded.saved), recorded.mayBeDeleted, recorded.lacksQuorum
	isDestroyed, hasLostDisks := recorded.isDestroyed, recorded.hasLostDisks
	h.mutex.Unlock()
	reader, err := h.client.Replay(ctx, match.Match, client.ReplayOptions{})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	for {
		frame, err := reader.ReadFrame()
		switch isLoss := err != nil && protocol.AsError(err).Code == protocol.CodeDataLoss; {
		case errors.Is(err, io.EOF) && len(missing) > 0:
			return fmt.Errorf("the replay of %s succeeded without %d acknowledged frames", match.Key(), len(missing)), nil
		case errors.Is(err, io.EOF), isLoss && lacksQuorum && (len(missing) == 0 || isDestroyed):
			return nil, nil
		case isLoss && !isDeleted && !hasLostDisks:
			return fmt.Errorf("%w, and lacks %d acknowledged frames", err, len(missing)), nil
		case err != nil:
			return nil, fmt.Errorf("the replay of %s lacks %d acknowledged frames: %w", match.Key(), len(missing), err)
		}
		h.mutex.Lock()
		sentID := recorded.sent[string(frame.Payload)]
		h.mutex.Unlock()
		if expected, isSaved := missing[frame.FrameID]; sentID != frame.FrameID || isSaved && expected != string(frame.Payload) {
			return fmt.Errorf("frame %v of %s is %.30q, from another match or encoder", frame.FrameID, match.Key(), frame.Payload), nil
		}
		delete(missing, frame.FrameID)
	}
}

func (h *history) markDeleted(key cluster.MatchKey) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.ensureMatch(key).mayBeDeleted = true
}

// permitsDeletion reports whether the operator has deleted key, or true clocks and sizes let retention do so.
func (h *history) permitsDeletion(key cluster.MatchKey, config Config) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	match := h.ensureMatch(key)
	const maxRecordOverhead = 100
	laterBytes := 0
	for _, other := range h.matches {
		for payload := range other.sent {
			// A kept match counts toward the size whatever its age.
			if other == match || other.mayBeKept || other.listedEnd.IsZero() ||
				other.endedAfter.After(other.endedBefore) || other.endedBefore.After(match.endedAfter) {
				laterBytes += len(payload) + maxRecordOverhead
			}
		}
	}
	isExpired := config.RetentionAge > 0 && time.Since(match.endedAfter) > config.RetentionAge ||
		config.RetentionMiB > 0 && laterBytes > int(config.RetentionMiB)<<20
	return match.mayBeDeleted || isExpired && !match.isKept
}

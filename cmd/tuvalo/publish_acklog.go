package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"sync"
	"time"

	"tuvalo.example/spectator/protocol"
)

// ackLog counts published and saved frames, and writes the --ack-log file. Lines
// are unbuffered, so the file survives a crash of the process.
type ackLog struct {
	file       *os.File // nil without --ack-log
	frameCount int      // owned by the goroutine that writes frames

	mutex                sync.Mutex
	savedCount, gapCount int
	writeErr             error
}

func createAckLog(path string) (*ackLog, error) {
	if path == "" {
		return &ackLog{}, nil
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, fmt.Errorf("--ack-log: %w", err)
	}
	return &ackLog{file: file}, nil
}

func (l *ackLog) recordFrame(frame *protocol.Frame) {
	l.frameCount++
	if l.file != nil {
		l.writeLine(map[string]any{
			"event": "frame", "epoch": frame.Epoch, "sequence": frame.Sequence, "reference": frame.Reference,
			"kind": frame.Kind.String(), "timestamp_us": frame.Timestamp.Microseconds(),
			"presentation_offset_us": frame.PresentationOffset.Microseconds(),
			"size":                   len(frame.Payload), "sha256": fmt.Sprintf("%x", sha256.Sum256(frame.Payload)),
		})
	}
}

func (l *ackLog) recordSaved(saved protocol.Saved) {
	l.mutex.Lock()
	l.savedCount += int(saved.Last-saved.First) + 1
	l.mutex.Unlock()
	l.writeLine(map[string]any{"event": "saved", "epoch": saved.Epoch, "first": saved.First, "last": saved.Last})
}

func (l *ackLog) recordGap(first, last uint32) {
	l.mutex.Lock()
	l.gapCount += int(last-first) + 1
	l.mutex.Unlock()
	l.writeLine(map[string]any{"event": "gap", "first": first, "last": last})
}

func (l *ackLog) hasSavedFrames() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.savedCount > 0
}

// waitForAcknowledgements returns true when every frame is saved or in a gap, or false when ctx ends.
func (l *ackLog) waitForAcknowledgements(ctx context.Context) (isComplete bool) {
	const pollInterval = 10 * time.Millisecond
	for ; !isComplete && ctx.Err() == nil; time.Sleep(pollInterval) {
		l.mutex.Lock()
		isComplete = l.savedCount+l.gapCount >= l.frameCount
		l.mutex.Unlock()
	}
	return isComplete
}

// closeEpoch stops waiting for the frames that a closed publisher has left unacknowledged.
func (l *ackLog) closeEpoch() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.gapCount = l.frameCount - l.savedCount
}

func (l *ackLog) writeLine(fields map[string]any) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.file != nil && l.writeErr == nil {
		l.writeErr = json.NewEncoder(l.file).Encode(fields)
	}
}

// Close returns the first write error, if any.
func (l *ackLog) Close() error {
	if l.file == nil {
		return nil
	}
	if err := cmp.Or(l.writeErr, l.file.Close()); err != nil {
		return fmt.Errorf("--ack-log: %w", err)
	}
	return nil
}

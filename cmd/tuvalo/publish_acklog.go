package main

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"sync"

	"tuvalo.example/spectator/protocol"
)

// ackLog writes the --ack-log file. Lines are unbuffered, so the file survives a crash of the process.
type ackLog struct {
	file *os.File // nil without --ack-log

	mutex    sync.Mutex
	writeErr error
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
	l.writeLine(map[string]any{"event": "saved", "epoch": saved.Epoch, "first": saved.First, "last": saved.Last})
}

func (l *ackLog) recordGap(first, last uint32) {
	l.writeLine(map[string]any{"event": "gap", "first": first, "last": last})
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

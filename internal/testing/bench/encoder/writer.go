package encoder

import (
	"encoding/gob"
	"fmt"
	"io"
	"runtime"
	"sync"

	"tuvalo.example/spectator/internal/testing/bench/checker"
)

// eventBatch is one write to a worker's log. The two frequent kinds of event have their
// own lists, because gob's cost grows with the number of fields, set or not.
type eventBatch struct {
	Frames []frameEvent
	Saves  []saveEvent
	Others []event
}

type frameEvent struct {
	MatchIndex      int
	Frame           checker.Frame
	IsExtraKeyframe bool
}

type saveEvent struct {
	MatchIndex int
	Save       checker.SaveAck
}

// event is a rare entry of a worker's log. One field besides MatchIndex is set.
type event struct {
	MatchIndex     int
	Origins        []string
	Target         checker.Target
	Stall          Stall
	Warning, Error string
}

// logWriter writes the events of goroutines that run at about the same time with one
// system call. It is safe for concurrent use.
type logWriter struct {
	onError func(error)

	mutex   sync.Mutex
	output  *gob.Encoder
	pending eventBatch
}

func newLogWriter(output io.Writer, onError func(error)) *logWriter {
	return &logWriter{output: gob.NewEncoder(output), onError: onError}
}

// writeEvent appends entry to list, which is part of w.pending, and returns once it is written.
func writeEvent[Event any](w *logWriter, list *[]Event, entry Event) {
	addEvent(w, list, entry)
	runtime.Gosched() // lets the other runnable goroutines add their events
	w.flushBatch()
}

// addEvent is writeEvent for a caller that calls flushBatch itself.
func addEvent[Event any](w *logWriter, list *[]Event, entry Event) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	*list = append(*list, entry)
}

func (w *logWriter) flushBatch() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	batch := &w.pending
	if len(batch.Frames)+len(batch.Saves)+len(batch.Others) == 0 {
		return
	}
	if err := w.output.Encode(batch); err != nil {
		w.onError(fmt.Errorf("write the encoder log: %w", err))
	}
	*batch = eventBatch{Frames: batch.Frames[:0], Saves: batch.Saves[:0], Others: batch.Others[:0]}
}

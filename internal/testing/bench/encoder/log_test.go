package encoder

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"

	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
	"tuvalo.example/spectator/protocol"
)

func TestEventIsReadableOnceWriteEventReturns(t *testing.T) {
	matches := make([]scenario.Match, 20)
	for index := range matches {
		matches[index].Index = index
	}
	var output bytes.Buffer
	writer := newLogWriter(&output, func(err error) { t.Error(err) })
	// readMatchLog returns what the parent would have if the worker were killed now.
	readMatchLog := func(index int) *checker.MatchLog {
		writer.mutex.Lock()
		written := bytes.Clone(output.Bytes())
		writer.mutex.Unlock()
		log := NewLog(matches)
		if err := log.ReadEvents(bytes.NewReader(written)); err != nil {
			t.Error(err)
		}
		return log.Matches[index]
	}
	var encoders sync.WaitGroup
	for index := range matches {
		encoders.Go(func() {
			var expected checker.MatchLog
			for sequence := uint32(1); sequence <= 5; sequence++ {
				frame := checker.Frame{FrameID: protocol.FrameID{Epoch: 1, Sequence: sequence}, Size: uint32(index)}
				save := checker.SaveAck{Saved: protocol.Saved{Epoch: 1, First: sequence, Last: sequence}}
				expected.Frames, expected.Saves = append(expected.Frames, frame), append(expected.Saves, save)
				writeEvent(writer, &writer.pending.Frames, frameEvent{MatchIndex: index, Frame: frame})
				if actual := readMatchLog(index).Frames; !slices.Equal(actual, expected.Frames) {
					t.Errorf("match %d has frames %v; expected %v", index, actual, expected.Frames)
				}
				writeEvent(writer, &writer.pending.Saves, saveEvent{MatchIndex: index, Save: save})
				if actual := readMatchLog(index).Saves; !slices.Equal(actual, expected.Saves) {
					t.Errorf("match %d has saves %v; expected %v", index, actual, expected.Saves)
				}
			}
		})
	}
	encoders.Wait()
}

func TestWriteEventReportsAClosedOutput(t *testing.T) {
	reader, output := io.Pipe()
	reader.Close()
	var reported error
	writer := newLogWriter(output, func(err error) { reported = err })
	if writeEvent(writer, &writer.pending.Others, event{Warning: "warning"}); !errors.Is(reported, io.ErrClosedPipe) {
		t.Errorf("the reported error is %v; expected io.ErrClosedPipe", reported)
	}
}

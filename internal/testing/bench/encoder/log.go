package encoder

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

// batchInterval is how long ReadEvents lets events accumulate, so that it does
// not wake once per frame.
const batchInterval = 10 * time.Millisecond

// Stall is an interval in which an encoder did not run and skipped its frames.
type Stall struct {
	MatchGroup  string
	From, Until time.Duration
}

// Log collects the events of one host's workers. Its exported fields may be read
// once every call of ReadEvents has returned.
type Log struct {
	// Matches is keyed by match index.
	Matches map[int]*checker.MatchLog
	Stalls  []Stall
	// Errors are encoders that stopped early. Warnings are failures that a fault can explain.
	Errors, Warnings []string

	mutex                    sync.Mutex
	encodedCount, savedCount int
}

// NewLog returns an empty log for matches.
func NewLog(matches []scenario.Match) *Log {
	log := &Log{Matches: map[int]*checker.MatchLog{}}
	for _, match := range matches {
		log.Matches[match.Index] = &checker.MatchLog{Match: match.ID}
	}
	return log
}

// ReadEvents applies the output of one call of Run until it ends. A killed worker
// may leave part of a batch, about frames that it had not yet sent.
func (l *Log) ReadEvents(input io.Reader) error {
	reader := bufio.NewReaderSize(input, 1<<20)
	decoder := gob.NewDecoder(reader)
	for {
		var batch eventBatch
		if err := decoder.Decode(&batch); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read the encoder log: %w", err)
		}
		l.applyBatch(&batch)
		if reader.Buffered() == 0 {
			time.Sleep(batchInterval)
		}
	}
}

func (l *Log) applyBatch(batch *eventBatch) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.encodedCount += len(batch.Frames)
	for _, entry := range batch.Frames {
		match := l.Matches[entry.MatchIndex]
		if match.Frames = append(match.Frames, entry.Frame); entry.IsExtraKeyframe {
			match.ExtraKeyframes = append(match.ExtraKeyframes, entry.Frame.CapturedAt)
		}
	}
	for _, entry := range batch.Saves {
		l.savedCount += int(entry.Save.Last) - int(entry.Save.First) + 1
		match := l.Matches[entry.MatchIndex]
		match.Saves = append(match.Saves, entry.Save)
	}
	for index := range batch.Others {
		l.applyEvent(&batch.Others[index])
	}
}

func (l *Log) applyEvent(entry *event) {
	switch match := l.Matches[entry.MatchIndex]; {
	case entry.Target != checker.Target{}:
		match.Targets = append(match.Targets, entry.Target)
	case entry.Stall != Stall{}:
		l.Stalls = append(l.Stalls, entry.Stall)
	case entry.Error != "":
		l.Errors = append(l.Errors, match.Match+": "+entry.Error)
	case entry.Warning != "":
		l.Warnings = append(l.Warnings, match.Match+": "+entry.Warning)
	default:
		match.Origins = slices.Compact(slices.Sorted(slices.Values(append(match.Origins, entry.Origins...))))
	}
}

// CountFrames returns the totals so far, for progress output.
func (l *Log) CountFrames() (encodedCount, savedCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.encodedCount, l.savedCount
}

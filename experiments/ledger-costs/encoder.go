package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/node/wait"
)

// encoder is a `tuvalo publish` process. Its --ack-log is a FIFO, so that each line gets its arrival time.
type encoder struct {
	*localcluster.Process
	match     string
	logClosed chan struct{}

	mutex                  sync.Mutex
	savedTimes             []time.Time
	frameCount, savedCount int
}

// startEncoder publishes match. name must be unique, because it names the FIFO and the log file.
func startEncoder(nodes *localcluster.Cluster, match, name string) (*encoder, error) {
	path := filepath.Join(nodes.Spec.Directory, name+".acks")
	if err := unix.Mkfifo(path, 0o600); err != nil {
		return nil, err
	}
	process, err := nodes.StartClient(name, "publish", "--match", match, "--ack-log", path)
	if err != nil {
		return nil, err
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	e := &encoder{Process: process, match: match, logClosed: make(chan struct{})}
	go e.readAckLog(file)
	return e, nil
}

func (e *encoder) readAckLog(file *os.File) {
	defer close(e.logClosed)
	defer file.Close()
	for decoder := json.NewDecoder(file); ; {
		var line struct {
			Event       string
			First, Last int
		}
		if decoder.Decode(&line) != nil {
			return
		}
		e.mutex.Lock()
		switch line.Event {
		case "frame":
			e.frameCount++
		case "saved":
			e.savedCount += line.Last - line.First + 1
			e.savedTimes = append(e.savedTimes, time.Now())
		}
		e.mutex.Unlock()
	}
}

func (e *encoder) getSavedTimes() []time.Time {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.savedTimes
}

// waitForSave returns the times of all acknowledgements, once the last one is later than after.
func (e *encoder) waitForSave(ctx context.Context, after time.Time) ([]time.Time, error) {
	for {
		if times := e.getSavedTimes(); len(times) > 0 && times[len(times)-1].After(after) {
			return times, nil
		}
		select {
		case <-e.logClosed:
			return nil, errors.Join(errors.New("the encoder exited; see "+e.LogPath), e.Wait(ctx))
		default:
		}
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return nil, err
		}
	}
}

// measurePause returns the longest interval between two acknowledgements that overlaps start to end.
func (e *encoder) measurePause(ctx context.Context, start, end time.Time) (pause time.Duration, err error) {
	times, err := e.waitForSave(ctx, end)
	for index := 1; index < len(times) && times[index-1].Before(end); index++ {
		if times[index].After(start) {
			pause = max(pause, times[index].Sub(times[index-1]))
		}
	}
	return pause, err
}

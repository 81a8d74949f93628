package report

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/encoder"
	"tuvalo.example/spectator/internal/testing/bench/fault"
	"tuvalo.example/spectator/internal/testing/bench/monitor"
	"tuvalo.example/spectator/internal/testing/bench/replayer"
)

// Shard is everything that one host recorded. A local run has one shard.
type Shard struct {
	// RunID is equal on hosts that were given the same scenario, seed and hosts.
	RunID uint64
	// StartedAt is run time 0 on the reference host's wall clock.
	StartedAt      time.Time
	ScenarioName   string
	ScenarioSource []byte
	Seed           int64
	// HostName is one of HostNames, which lists every host of the run.
	HostName  string
	HostNames []string
	Host      Host

	Results []*checker.Result
	Matches []checker.MatchSummary
	Stalls  []encoder.Stall
	Replays []*replayer.Result
	// SegmentLoadCounts has an entry for each of the host's relays that ran at the end.
	SegmentLoadCounts []float64
	// ExtraKeyframes holds capture times by match group.
	ExtraKeyframes map[string][]time.Duration
	Faults         []*fault.Record
	// Usages and PinnedCores are keyed by node ID.
	Usages      map[string]monitor.Usage
	PinnedCores map[string][]int
	// Snapshots are from run time 0 and from the end of each phase.
	Snapshots []monitor.Snapshot
	// Tree is set on the reference host.
	Tree *monitor.TreeHistory

	InvalidReasons, Errors, Warnings []string
}

// WriteGobFile stores a Shard, or another value that processes of one build
// exchange, as compressed gob.
func WriteGobFile(path string, value any) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	return errors.Join(gob.NewEncoder(compressor).Encode(value), compressor.Close(), file.Close())
}

// ReadGobFile is the inverse of WriteGobFile.
func ReadGobFile[T any](path string) (*T, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var value T
	decompressor, err := gzip.NewReader(file)
	if err == nil {
		err = gob.NewDecoder(decompressor).Decode(&value)
	}
	if err == nil {
		_, err = io.Copy(io.Discard, decompressor) // The checksum is verified at the end.
	}
	if err != nil {
		return nil, fmt.Errorf("%s is incomplete, or was not written by this version of tuvalo-bench: %w", path, err)
	}
	return &value, nil
}

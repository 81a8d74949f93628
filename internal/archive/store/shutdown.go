package store

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"maps"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// Segments alone equal a backup, after which an interrupted match may have continued. Close therefore writes
// a file outside the segments and the index, and the next process removes it before its first vote.
// A rebuilt index that finds the file knows that this directory has cast no vote since.

const (
	shutdownFileName = "shutdown.json"
	// maxInterruptionAge bounds the number of matches that Close reads.
	maxInterruptionAge = 24 * time.Hour
)

// shutdownState is the content of the file shutdownFileName.
type shutdownState struct {
	LogEnd cluster.LogEnd `json:"log_end"`
	// LastFrames holds the last frame of each interrupted match that had at least record.TrustVote, without a trusted end.
	LastFrames map[cluster.MatchKey]protocol.FrameID `json:"last_frames"`
	// isConfirmed is true once the coordinators have returned a log end that LogEnd covers.
	isConfirmed bool
}

// isInterrupted reports whether summary has no End, and no frame after the interruption in its manifest.
func isInterrupted(summary *record.Summary) bool {
	return !summary.Manifest.EndedAt.IsZero() && !summary.HasEnd() && summary.GetLastFrame() == summary.Manifest.LastFrame
}

// TrackInterruption tells Close whether to examine match, whose holders have the records in union.
func (s *Store) TrackInterruption(match cluster.MatchKey, union *record.Summary) {
	s.trustMutex.Lock()
	defer s.trustMutex.Unlock()
	if isInterrupted(union) && time.Since(union.Manifest.EndedAt) < maxInterruptionAge {
		s.interruptedMatches[match] = struct{}{}
	} else {
		delete(s.interruptedMatches, match)
	}
}

func (s *Store) getShutdownPath() string {
	return s.options.FileSystem.PathJoin(s.options.Directory, shutdownFileName)
}

// writeShutdownState follows the last commit. A process that has cast no vote keeps the file of the previous one.
func (s *Store) writeShutdownState() error {
	state := shutdownState{LogEnd: s.GetLogEnd(), LastFrames: map[cluster.MatchKey]protocol.FrameID{}}
	for match := range s.interruptedMatches {
		held, summaryError := s.GetSummary(match)
		stored, trustError := s.readStoredTrust(match)
		if err := cmp.Or(summaryError, trustError); err != nil {
			return err
		}
		if isInterrupted(&held) && stored.Limit >= record.TrustVote && stored.TrustedEnd == nil {
			state.LastFrames[match] = held.Manifest.LastFrame
		}
	}
	if !s.IsTrustInitialized() || len(state.LastFrames) == 0 || s.checkIndexSpace() != nil {
		return nil
	}
	file, err := s.options.FileSystem.Create(s.getShutdownPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(state), file.Sync(), file.Close(),
		syncDirectory(s.options.FileSystem, s.options.Directory))
}

// loadShutdownState keeps the matches of the file that a rebuilt index has found whole. It precedes the first commit.
// A file that is absent or invalid names no match.
func (s *Store) loadShutdownState() {
	if s.identity.WasInitialized || s.identity.HasLostRecords {
		return
	}
	file, err := s.options.FileSystem.Open(s.getShutdownPath())
	if err != nil {
		return
	}
	defer file.Close()
	var state shutdownState
	if data, err := io.ReadAll(file); err != nil || json.Unmarshal(data, &state) != nil {
		return
	}
	if s.openedEnd != (position{state.LogEnd.Segment, state.LogEnd.Offset}) {
		return
	}
	maps.DeleteFunc(state.LastFrames, func(match cluster.MatchKey, last protocol.FrameID) bool {
		held, err := s.GetSummary(match)
		return err != nil || !isInterrupted(&held) || held.Manifest.LastFrame != last || !s.hasManifestFrames(&held)
	})
	s.shutdown = state
}

// compareLogEnd discards the matches if the node has reported more, because the directory is then a copy or has had a successor.
func (state *shutdownState) compareLogEnd(reported cluster.LogEnd) {
	switch {
	case reported.Disk == "":
	case coversPosition(state.LogEnd, reported):
		state.isConfirmed = true
	default:
		state.LastFrames = nil
	}
}

// hasAllVotes reports whether the rebuilt index has every frame of match for which the node has voted.
func (state *shutdownState) hasAllVotes(match cluster.MatchKey) bool {
	_, isListed := state.LastFrames[match]
	return isListed && state.isConfirmed
}

// removeShutdownState precedes the first vote of a process.
func (s *Store) removeShutdownState() error {
	if err := s.options.FileSystem.Remove(s.getShutdownPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// An earlier attempt may have removed the file without a sync.
	return syncDirectory(s.options.FileSystem, s.options.Directory)
}

package snapshot

import (
	"crypto/sha256"
	"encoding/json"
	"maps"
	"slices"

	"tuvalo.example/spectator/protocol"
)

// Revisions mean nothing to another coordinator, or after a restart. Routes and descriptions are the same on all
// coordinators, though, and are nearly all of a snapshot. So a relay that changes coordinator names its matches by digests.

// digestSize makes a collision among 20,000 matches as rare as one in 10^10 changes of coordinator.
const digestSize = 8

// removedMatch stands for a match that is not kept, in Update.KeptViewerCounts.
const removedMatch = -1

// digestList identifies each match of a snapshot by everything but its statistics.
type digestList struct {
	// ids is sorted. values has digestSize bytes for each.
	ids    []string
	values []byte
}

func (s *Snapshot) getDigests() *digestList {
	s.digestOnce.Do(func() {
		s.digests.ids = slices.Sorted(maps.Keys(s.Matches))
		for _, id := range s.digests.ids {
			match := s.Matches[id]
			match.ViewerCount, match.Quality = 0, nil
			encoded, _ := json.Marshal(&match) // it has no ratio, and its times were decoded from JSON
			digest := sha256.Sum256(encoded)
			s.digests.values = append(s.digests.values, digest[:digestSize]...)
		}
	})
	return &s.digests
}

func hashDigests(values []byte) []byte {
	hash := sha256.Sum256(values)
	return hash[:]
}

// computeFullUpdate returns the update that turns a snapshot with knownDigests, which may be empty, into s.
func (s *Snapshot) computeFullUpdate(knownDigests []byte) *Update {
	update := &Update{Version: s.Version, IsFull: true, Relays: s.Relays}
	if len(knownDigests) == 0 {
		update.Matches = slices.Collect(maps.Values(s.Matches))
		return update
	}
	update.BaseHash = hashDigests(knownDigests)
	knownIndexes := make(map[[digestSize]byte]int, len(knownDigests)/digestSize)
	for digest := range slices.Chunk(knownDigests, digestSize) {
		knownIndexes[[digestSize]byte(digest)] = len(update.KeptViewerCounts)
		update.KeptViewerCounts = append(update.KeptViewerCounts, removedMatch)
	}
	digests := s.getDigests()
	for index, id := range digests.ids {
		if knownIndex, isKnown := knownIndexes[[digestSize]byte(digests.values[index*digestSize:])]; isKnown {
			update.KeptViewerCounts[knownIndex] = s.Matches[id].ViewerCount
		} else {
			update.Matches = append(update.Matches, s.Matches[id])
		}
	}
	return update
}

// listKeptMatches returns the matches of previous that the full update u keeps.
func (u *Update) listKeptMatches(previous *Snapshot) (map[string]Match, error) {
	kept := make(map[string]Match, len(u.KeptViewerCounts)+len(u.Matches))
	if len(u.KeptViewerCounts) == 0 {
		return kept, nil
	}
	digests := previous.getDigests()
	if len(u.KeptViewerCounts) != len(digests.ids) || !slices.Equal(u.BaseHash, hashDigests(digests.values)) {
		return nil, protocol.Errorf(protocol.CodeBadRequest, "update %v keeps matches of another snapshot than %v", u.Version, previous.Version)
	}
	for index, viewerCount := range u.KeptViewerCounts {
		match := previous.Matches[digests.ids[index]]
		// The log refreshes the quality of a match with viewers in turn.
		if match.ViewerCount = viewerCount; viewerCount == 0 {
			match.Quality = nil
		}
		if viewerCount != removedMatch {
			kept[match.Match] = match
		}
	}
	return kept, nil
}

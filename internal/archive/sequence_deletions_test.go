package archive

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// retentionLog keeps the log lines of retention's deletions. It is safe for concurrent use.
type retentionLog struct {
	mutex sync.Mutex
	lines []string
	times []time.Time
}

func (l *retentionLog) Write(line []byte) (int, error) {
	if text := string(line); strings.Contains(text, "match deleted by retention") {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.lines, l.times = append(l.lines, text), append(l.times, time.Now())
	}
	return len(line), nil
}

// findDeletion returns the first line about key and its time, or the current time if there is none.
func (l *retentionLog) findDeletion(key cluster.MatchKey) (line string, deletedAt time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.IndexFunc(l.lines, func(line string) bool { return strings.Contains(line, string(key)) })
	if index < 0 {
		return "retention logged no deletion of it\n", time.Now()
	}
	return l.lines[index], l.times[index]
}

// checkDeletions stops the test unless each of deleted was permitted by the ends that were read before its deletion.
// A restored coordinator can date an end again (LD28), so the end in records applies if a restore preceded the deletion.
// It also does if it has replaced an interruption before then, as the End of a match with an alias does.
func (s *sequence) checkDeletions(deleted, records []cluster.MatchRecord) {
	for _, match := range deleted {
		if match.Epoch == 0 || match.State != protocol.MatchDeleted {
			continue // a cancelled schedule, which its recording may have replaced since the list
		}
		line, deletedAt := s.retentionLog.findDeletion(match.Key())
		s.recordListedEnds(records, func(recorded *matchHistory, current *cluster.MatchRecord) bool {
			if recorded.isListedAsInterrupted && current.IsFinished() && current.EndedAt.Before(deletedAt) {
				return true
			}
			return slices.ContainsFunc(s.restoreTimes, func(restoredAt time.Time) bool {
				return restoredAt.After(recorded.endedBefore) && restoredAt.Before(deletedAt)
			})
		})
		if !s.history.permitsDeletion(match.Key(), s.config) {
			s.t.Fatalf("at %v, a match was deleted without a reason; its record is %+v\n%sthe restores were at %v\n%s",
				time.Now(), match, line, s.restoreTimes, s.formatUsage(records))
		}
		s.history.markDeleted(match.Key())
	}
	s.recordListedEnds(records, func(*matchHistory, *cluster.MatchRecord) bool { return true })
}

// recordListedEnds updates listedEnd and endedBefore of the matches that satisfy isSelected.
func (s *sequence) recordListedEnds(records []cluster.MatchRecord, isSelected func(*matchHistory, *cluster.MatchRecord) bool) {
	s.history.mutex.Lock()
	defer s.history.mutex.Unlock()
	for _, match := range records {
		recorded := s.history.ensureMatch(match.Key())
		for _, summary := range s.readSummaries(match.Key()) {
			if summary.Manifest.EndedAt.After(recorded.manifestEnd) {
				recorded.manifestEnd = summary.Manifest.EndedAt
			}
		}
		end := match.EndedAt
		if !end.IsZero() && recorded.manifestEnd.After(end) {
			end = recorded.manifestEnd
		}
		if !isSelected(recorded, &match) {
			continue
		}
		if recorded.isListedAsInterrupted = match.Abandoned; !end.Equal(recorded.listedEnd) {
			recorded.listedEnd, recorded.endedBefore = end, time.Now()
		}
	}
}

// readSummaries returns the summaries of key on the running archive nodes, by node ID.
func (d *deployment) readSummaries(key cluster.MatchKey) map[string]record.Summary {
	summaries := map[string]record.Summary{}
	for _, a := range d.archives {
		if d.stopByID[a.id] == nil {
			continue
		}
		if summary, err := a.server.store.GetSummary(key); err == nil {
			summaries[a.id] = summary
		}
	}
	return summaries
}

// formatUsage returns the inputs of retention and of permitsDeletion for every match.
func (s *sequence) formatUsage(records []cluster.MatchRecord) string {
	s.history.mutex.Lock()
	defer s.history.mutex.Unlock()
	var text strings.Builder
	for key, recorded := range s.history.matches {
		sentBytes := 0
		for payload := range recorded.sent {
			sentBytes += len(payload)
		}
		fmt.Fprintf(&text, "%s: %d bytes sent, endedAfter %v, endedBefore %v, listedEnd %v, mayBeKept %t, mayBeDeleted %t\n",
			key, sentBytes, recorded.endedAfter, recorded.endedBefore, recorded.listedEnd, recorded.mayBeKept, recorded.mayBeDeleted)
		if index := slices.IndexFunc(records, func(match cluster.MatchRecord) bool { return match.Key() == key }); index >= 0 {
			fmt.Fprintf(&text, "\trecord %+v\n", records[index])
		}
		for node, summary := range s.readSummaries(key) {
			fmt.Fprintf(&text, "\t%s: %d bytes, manifest EndedAt %v\n", node, summary.FrameBytes, summary.Manifest.EndedAt)
		}
	}
	return text.String()
}

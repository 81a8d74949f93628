package cluster

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"tuvalo.example/spectator/protocol"
)

// maxIDCharacter follows every character of a match ID.
const maxIDCharacter = "\x7f"

// ListQuery selects a page of matches. Each match has a cursor, and the page is in their ascending byte order.
type ListQuery struct {
	// States may have protocol.MatchInterrupted, which protocol.MatchEnded includes.
	States []protocol.MatchState
	// ShowsWithheldEnds selects by the record itself instead of by MatchRecord.HideUnreleased.
	ShowsWithheldEnds bool
	// IsByEnd orders by end time, newest first, instead of by ID. States must then have only those with an end.
	IsByEnd bool
	// Prefix of the ID requires the order by ID. EndedSince and EndedBefore require IsByEnd, and count in microseconds.
	Prefix                  string
	EndedSince, EndedBefore time.Time
	// After is the cursor of the previous page's last match, or empty.
	After string
	Limit int
}

// FormatEndCursor returns the cursor of a match in the order by end time.
func FormatEndCursor(endedAt time.Time, id string) string {
	return fmt.Sprintf("%019d-%s", math.MaxInt64-max(endedAt.UnixMicro(), 0), id)
}

// ParseEndCursor is the inverse of FormatEndCursor.
func ParseEndCursor(cursor string) (endedAt time.Time, id string, err error) {
	digits, id, _ := strings.Cut(cursor, "-")
	inverted, err := strconv.ParseInt(digits, 10, 64)
	if endedAt = time.UnixMicro(math.MaxInt64 - inverted); err != nil || FormatEndCursor(endedAt, id) != cursor {
		return endedAt, id, protocol.Errorf(protocol.CodeBadRequest, "after %.200q must be the next of a page in the same order", cursor)
	}
	return endedAt, id, nil
}

// FormatCursor returns the position of match in the order of q.
func (q *ListQuery) FormatCursor(match *MatchRecord) string {
	if q.IsByEnd {
		return FormatEndCursor(match.EndedAt, match.Match)
	}
	return match.Match
}

// GetCursorRange returns exclusive bounds on the cursors that q selects. Either may be empty, which is no bound.
func (q *ListQuery) GetCursorRange() (after, before string) {
	if !q.EndedBefore.IsZero() {
		after = FormatEndCursor(q.EndedBefore, maxIDCharacter)
	}
	if !q.EndedSince.IsZero() {
		before = FormatEndCursor(q.EndedSince, maxIDCharacter)
	}
	if last := len(q.Prefix) - 1; last >= 0 {
		after, before = q.Prefix[:last]+string([]byte{q.Prefix[last] - 1})+maxIDCharacter, q.Prefix+maxIDCharacter
	}
	return max(after, q.After), before
}

// Selects reports whether match belongs to the page or to a later one.
func (q *ListQuery) Selects(match *MatchRecord) bool {
	if !q.ShowsWithheldEnds {
		match = new(match.HideUnreleased())
	}
	cursor := q.FormatCursor(match)
	after, before := q.GetCursorRange()
	hasState := slices.Contains(q.States, match.State) || match.Abandoned && slices.Contains(q.States, protocol.MatchInterrupted)
	return hasState && cursor > after && (before == "" || cursor < before)
}

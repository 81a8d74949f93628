package cluster

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"tuvalo.example/spectator/protocol"
)

// delaySeparator is no legal character of a match ID.
const delaySeparator = "~"

// WithDelay returns the key of a match that starts with the spectator delay. k must have none.
// Every frame, grant and signed URL names its key, so no loss of data can separate a match from its delay.
func (k MatchKey) WithDelay(delay protocol.Milliseconds) MatchKey {
	if delay == 0 {
		return k
	}
	return k + MatchKey(delaySeparator+strconv.FormatInt(int64(delay), 10))
}

// GetDelay returns the argument of WithDelay, or 0. The key of a schedule has none.
func (k MatchKey) GetDelay() time.Duration {
	_, digits, hasDelay := strings.Cut(string(k), delaySeparator)
	if !hasDelay {
		return 0
	}
	delay, err := strconv.ParseInt(digits, 10, 32)
	if err != nil {
		return protocol.MaxDelay
	}
	return protocol.Milliseconds(delay).Duration()
}

// GetDelay returns the spectator delay of the match, or of its schedule.
func (m *MatchRecord) GetDelay() protocol.Milliseconds {
	if m.Epoch == 0 {
		return m.ScheduledDelay
	}
	return protocol.ToMilliseconds(m.Key().GetDelay())
}

// IsEndWithheld reports whether the match has ended or is interrupted, and spectators may not know that yet.
func (m *MatchRecord) IsEndWithheld() bool {
	return m.State == protocol.MatchEnded && m.Key().GetDelay() > 0 &&
		(m.ReleasedEnd.IsZero() || !m.ReleasedEnd.Equal(m.EndedAt))
}

// IsWithholding reports whether the match is delayed, and is live as far as spectators may know.
func (m *MatchRecord) IsWithholding() bool {
	return m.IsEndWithheld() || m.State == protocol.MatchLive && m.Key().GetDelay() > 0
}

// HideUnreleased returns the record as spectators may know it. While IsWithholding, nothing in its
// description, route or URL token changes when the encoder stalls, is replaced or ends the match.
func (m *MatchRecord) HideUnreleased() MatchRecord {
	if !m.IsWithholding() {
		return *m
	}
	hidden := MatchRecord{
		State: protocol.MatchLive, StartedAt: m.StartedAt, Title: m.Title, StartsAt: m.StartsAt, KeepVersion: m.KeepVersion,
	}
	hidden.Assignment = Assignment{
		Match: m.Match, Incarnation: m.Incarnation, Epoch: 1, // an end on request takes the next epoch
		ReplicaSet: m.ReplicaSet, ScheduledKbps: m.ScheduledKbps,
	}
	origins := slices.Concat(m.ListFormerOrigins(m.Origins), m.Origins)
	hidden.Origins = slices.Sorted(slices.Values(origins[max(0, len(origins)-MaxEpochOriginCount):]))
	return hidden
}

// ListFormerOrigins returns FormerOrigins for a next epoch on origins. Spectators' routes keep naming them.
func (m *MatchRecord) ListFormerOrigins(origins []string) []string {
	former := slices.DeleteFunc(slices.Clone(m.FormerOrigins), func(id string) bool { return slices.Contains(m.Origins, id) })
	former = slices.DeleteFunc(append(former, m.Origins...), func(id string) bool { return slices.Contains(origins, id) })
	return former[max(0, len(former)-MaxEpochOriginCount):]
}

// MayBeDelayed reports whether the match has a spectator delay, or can still get one at its start.
func (a Assignment) MayBeDelayed() bool { return a.Epoch == 0 || a.Key().GetDelay() > 0 }

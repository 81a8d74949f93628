// Package revocation holds the list of revoked token subjects, and the updates in which coordinators
// send it to relays. It does no I/O. See journal/decisions/revocation.md.
package revocation

import (
	"crypto/sha256"
	"encoding/base64"
	"maps"
	"time"

	"tuvalo.example/spectator/protocol"
)

// InitialVersion is that of a list that has never been changed. Every other version is random.
const InitialVersion = "0"

// SubjectHash stands for a token's subject in relays and in signed URLs. It is empty for a token without one.
type SubjectHash string

// HashSubject returns the first 128 bits of the subject's SHA-256 digest.
func HashSubject(subject string) SubjectHash {
	if subject == "" {
		return ""
	}
	digest := sha256.Sum256([]byte(subject))
	return SubjectHash(base64.RawURLEncoding.EncodeToString(digest[:16]))
}

// List is immutable. A nil List is one that the node has not received yet.
type List struct {
	Version string `json:"version"`
	// EndTimes has the Unix time at which each revocation ends.
	EndTimes map[SubjectHash]int64 `json:"end_times,omitempty"`
}

// GetVersion returns "" if l is nil.
func (l *List) GetVersion() string {
	if l == nil {
		return ""
	}
	return l.Version
}

// CheckSubject returns CodeRevoked if subject is revoked at now, and CodeUnavailable if that is unknown.
func (l *List) CheckSubject(subject SubjectHash, now time.Time) error {
	switch {
	case subject == "":
		return nil
	case l == nil:
		return protocol.Errorf(protocol.CodeUnavailable, "this node has not received the list of revoked subjects yet")
	case now.Unix() < l.EndTimes[subject]:
		return protocol.Errorf(protocol.CodeRevoked, "an operator has revoked the token's subject until %s",
			time.Unix(l.EndTimes[subject], 0).UTC().Format(time.RFC3339))
	}
	return nil
}

// Update leads to the list with Version. An end time of 0 removes its subject.
type Update struct {
	List
	// BaseVersion is that of the list to which EndTimes apply. It is empty if they are the whole list.
	BaseVersion string `json:"base_version,omitempty"`
}

// Apply returns the list that follows base, which has u.BaseVersion unless that is empty.
func (u *Update) Apply(base *List) *List {
	next := &List{Version: u.Version, EndTimes: map[SubjectHash]int64{}}
	if u.BaseVersion != "" {
		maps.Copy(next.EndTimes, base.EndTimes)
	}
	maps.Copy(next.EndTimes, u.EndTimes)
	maps.DeleteFunc(next.EndTimes, func(_ SubjectHash, endTime int64) bool { return endTime == 0 })
	return next
}

// MergeUpdates returns one update with the effect of consecutive updates, of which there is at least one.
func MergeUpdates(updates []Update) *Update {
	merged := &Update{BaseVersion: updates[0].BaseVersion, List: List{EndTimes: map[SubjectHash]int64{}}}
	for _, update := range updates {
		merged.Version = update.Version
		maps.Copy(merged.EndTimes, update.EndTimes)
	}
	return merged
}

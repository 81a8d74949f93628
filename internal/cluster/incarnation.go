package cluster

import (
	"cmp"
	"crypto/rand"
	"strconv"
	"strings"
	"time"
)

// Neither separator is a legal character of a match ID.
const (
	keySeparator       = "@"
	broadcastSeparator = "+"
)

// randomLength characters of rand.Text have 50 bits.
const randomLength = 10

// MatchKey identifies one incarnation of a match. Coordinators that have lost data can
// grant a match ID twice, so every table of frames, epochs or tombstones is indexed by key.
//
// Its form is ID@CREATED-RANDOM, with the Unix time in milliseconds in base 36. The key
// of a match in segment format 1 is its ID. A scheduled match adds +STARTED-RANDOM when it starts.
// A started match with a spectator delay ends with ~MILLISECONDS.
type MatchKey string

// NewMatchKey returns a key that no other match has. It does not rely on createdAt for that.
func NewMatchKey(id string, createdAt time.Time) MatchKey {
	return MatchKey(FormatKeyPrefix(id) + generateSuffix(createdAt))
}

func generateSuffix(createdAt time.Time) string {
	return strconv.FormatInt(max(createdAt.UnixMilli(), 0), 36) + "-" + rand.Text()[:randomLength]
}

// NewBroadcastKey returns the key under which the schedule with key k starts. It differs for each call,
// because a rollback of etcd lets one schedule start twice.
func (k MatchKey) NewBroadcastKey(startedAt time.Time) MatchKey {
	return MatchKey(k.FormatBroadcastPrefix() + generateSuffix(startedAt))
}

// FormatScheduleKey returns the key under which archive nodes store the schedule with key k. It never has frames, so
// its tombstone deletes none. Its CreatedAt precedes that of every broadcast.
func (k MatchKey) FormatScheduleKey() MatchKey {
	return MatchKey(k.FormatBroadcastPrefix() + "0-schedule")
}

// IsScheduleKey reports whether k is a result of FormatScheduleKey.
func (k MatchKey) IsScheduleKey() bool { return k == k.FormatScheduleKey() }

// BroadcastSuffix returns what NewBroadcastKey has added, or "" for any other key.
func (k MatchKey) BroadcastSuffix() string {
	_, suffix, _ := strings.Cut(string(k), broadcastSeparator)
	return suffix
}

// FormatBroadcastPrefix returns the start of every key that NewBroadcastKey returns for k.
func (k MatchKey) FormatBroadcastPrefix() string { return string(k.StreamKey()) + broadcastSeparator }

// StreamKey returns the key by which live viewers know the match. That is the key of its schedule, if it had one, and otherwise k.
func (k MatchKey) StreamKey() MatchKey {
	key, _, _ := strings.Cut(string(k), broadcastSeparator)
	return MatchKey(key)
}

// SharesStream reports whether k and other are equal, or are the keys of a schedule and of one of its broadcasts.
func (k MatchKey) SharesStream(other MatchKey) bool {
	return k == other || k.StreamKey() == other || k == other.StreamKey()
}

// FormatKeyPrefix returns the start of every key that NewMatchKey returns for id.
func FormatKeyPrefix(id string) string { return id + keySeparator }

// Name returns the match ID under which the match was created.
func (k MatchKey) Name() string {
	name, _, _ := strings.Cut(string(k), keySeparator)
	return name
}

// CreatedAt returns the start of a broadcast, and the zero time for a key of segment format 1.
func (k MatchKey) CreatedAt() time.Time {
	_, suffix, _ := strings.Cut(string(k), keySeparator)
	digits, _, _ := strings.Cut(cmp.Or(k.BroadcastSuffix(), suffix), "-")
	milliseconds, err := strconv.ParseInt(digits, 36, 64)
	if err != nil {
		return time.Time{}
	}
	return time.UnixMilli(milliseconds).UTC()
}

// Key returns the key of the match's incarnation.
func (a Assignment) Key() MatchKey {
	if a.Incarnation == "" {
		return MatchKey(a.Match)
	}
	return a.Incarnation
}

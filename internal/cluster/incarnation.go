package cluster

import (
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// keySeparator is not a legal character of a match ID.
const keySeparator = "@"

// MatchKey identifies one incarnation of a match. Coordinators that have lost data can
// grant a match ID twice, so every table of frames, epochs or tombstones is indexed by key.
//
// Its form is ID@CREATED-RANDOM, with the Unix time in milliseconds in base 36. The key
// of a match in segment format 1 is its ID.
type MatchKey string

// NewMatchKey returns a key that no other match has. It does not rely on createdAt for that.
func NewMatchKey(id string, createdAt time.Time) MatchKey {
	const randomLength = 10 // 50 bits
	return MatchKey(fmt.Sprint(id, keySeparator, strconv.FormatInt(max(createdAt.UnixMilli(), 0), 36), "-", rand.Text()[:randomLength]))
}

// FormatKeyPrefix returns the start of every key that NewMatchKey returns for id.
func FormatKeyPrefix(id string) string { return id + keySeparator }

// Name returns the match ID under which the match was created.
func (k MatchKey) Name() string {
	name, _, _ := strings.Cut(string(k), keySeparator)
	return name
}

// CreatedAt returns the zero time for a key of segment format 1.
func (k MatchKey) CreatedAt() time.Time {
	_, suffix, _ := strings.Cut(string(k), keySeparator)
	digits, _, _ := strings.Cut(suffix, "-")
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

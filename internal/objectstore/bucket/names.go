package bucket

import (
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"tuvalo.example/spectator/internal/cluster"
)

// The names of a cluster's objects, below its directory. They are a stored format; see README.md.
const (
	framesPrefix    = "/frames/"
	recordPrefix    = "/records/"
	endPrefix       = "/ends/"
	aliasPrefix     = "/aliases/"
	tombstonePrefix = "/deleted/"
	ownerPrefix     = "/owners/"

	// separator precedes every character of a match ID, so names are in the order of their IDs.
	separator = "!"
	// afterSeparator lies between separator and the characters of an ID.
	afterSeparator = "*"
	// ownershipSeparator precedes the optional Record.OwnershipID in the name of an end.
	ownershipSeparator = "-"
	randomLength       = 16
)

var (
	directoryPattern = regexp.MustCompile(`^cluster-[a-z2-7]{16}$`)
	unsafePattern    = regexp.MustCompile(`[^0-9A-Za-z@-]`)
	cursorPattern    = regexp.MustCompile(`^[\w.-]{0,160}\x7f?`)
	escapePattern    = regexp.MustCompile(`(_[0-9a-f]{2})+`)
)

// NewDirectory returns a directory that no cluster has.
func NewDirectory() string { return "cluster-" + generateRandom() }

// IsDirectory reports whether name has the form of a result of NewDirectory.
func IsDirectory(name string) bool { return directoryPattern.MatchString(name) }

// NewObjectName returns a StoredObject.Name that no upload has.
func NewObjectName() string { return generateRandom() }

func generateRandom() string { return strings.ToLower(rand.Text()[:randomLength]) }

// formatSuffix escapes the part of key after its ID, which a backup can fill with any text.
func formatSuffix(key cluster.MatchKey) string {
	suffix := strings.TrimPrefix(string(key), key.Name())
	return separator + unsafePattern.ReplaceAllStringFunc(suffix, func(character string) (escaped string) {
		for _, value := range []byte(character) {
			escaped += fmt.Sprintf("_%02x", value)
		}
		return escaped
	}) + separator
}

func parseKey(id, suffix string) cluster.MatchKey {
	return cluster.MatchKey(id + escapePattern.ReplaceAllStringFunc(suffix, func(escaped string) string {
		decoded, _ := hex.DecodeString(strings.ReplaceAll(escaped, "_", "")) // the pattern admits only digits
		return string(decoded)
	}))
}

// formatAfter returns what follows the names with cursor. A user can send any text, which a server could take for a path.
func formatAfter(cursor string) string { return cursorPattern.FindString(cursor) + afterSeparator }

// formatKeyPrefix returns the start of the names of one kind that belong to key.
func formatKeyPrefix(directory, kind string, key cluster.MatchKey) string {
	return directory + kind + key.Name() + formatSuffix(key)
}

// FormatFramesName returns the name of the object with the frames of the match with key.
func FormatFramesName(key cluster.MatchKey, object *cluster.StoredObject) string {
	return formatKeyPrefix(object.Directory, framesPrefix, key) + object.Name
}

// formatRecordName makes the latest version the last name. A rollback of etcd can repeat a RecordVersion, but no KeepVersion.
func formatRecordName(match *Record) string {
	prefix := formatKeyPrefix(match.Object.Directory, recordPrefix, match.Key())
	return fmt.Sprintf("%s%08x%016x", prefix, match.KeepVersion, match.RecordVersion)
}

// parseRecordName returns an empty key for a name that formatRecordName cannot return.
func parseRecordName(directory, name string) cluster.MatchKey {
	return parseNameKey(directory+recordPrefix, name)
}

// parseNameKey returns the key of a record, an upload or a tombstone whose directory and kind are start, or "".
func parseNameKey(start, name string) cluster.MatchKey {
	fields := strings.Split(strings.TrimPrefix(name, start), separator)
	if len(fields) != 3 {
		return ""
	}
	return parseKey(fields[0], fields[1])
}

// Alias is an entry of the index of the aliases that truncate their original ID. The match may not need its alias.
type Alias struct{ ID, OriginalID string }

// formatAliasName returns "" if the alias of key contains its whole ID. It omits the part of that ID that the alias has,
// because servers limit a name's last component to 255 bytes.
func formatAliasName(directory string, key cluster.MatchKey) string {
	if len(key.Name()) <= cluster.AliasStemLength {
		return ""
	}
	return directory + aliasPrefix + key.FormatAlias() + separator + key.Name()[cluster.AliasStemLength:]
}

func parseAliasName(directory, name string) (_ Alias, isValid bool) {
	alias, rest, hasSeparator := strings.Cut(strings.TrimPrefix(name, directory+aliasPrefix), separator)
	if !hasSeparator || !cluster.MayTruncateID(alias) {
		return Alias{}, false
	}
	return Alias{ID: alias, OriginalID: alias[:cluster.AliasStemLength] + rest}, true
}

// End is an entry of the index by end time. It may be outdated, so only a Record decides anything.
type End struct {
	// Cursor is the cluster.FormatEndCursor of the match under its original ID.
	Cursor  string
	Key     cluster.MatchKey
	EndedAt time.Time
	IsKept  bool
	// Uptime is Record.EndUptime, rounded down to seconds.
	Uptime time.Duration
	// OwnershipID is that of the Record.
	OwnershipID string
}

func formatEndPrefix(directory string, key cluster.MatchKey, endedAt time.Time) string {
	return directory + endPrefix + cluster.FormatEndCursor(endedAt, key.Name()) + formatSuffix(key)
}

func formatEndName(match *Record) string {
	prefix := formatEndPrefix(match.Object.Directory, match.Key(), match.EndedAt)
	name := fmt.Sprintf("%s%08x%s%x", prefix, match.KeepVersion, separator, uint64(max(match.EndUptime, 0)/time.Second))
	if match.OwnershipID != "" {
		name += ownershipSeparator + match.OwnershipID
	}
	return name
}

func parseEndName(directory, name string) (end End, isValid bool) {
	fields := strings.Split(strings.TrimPrefix(name, directory+endPrefix), separator)
	if len(fields) != 4 {
		return end, false
	}
	endedAt, id, timeError := cluster.ParseEndCursor(fields[0])
	keepVersion, keepError := strconv.ParseUint(fields[2], 16, 32)
	uptimeField, ownershipID, _ := strings.Cut(fields[3], ownershipSeparator)
	seconds, uptimeError := strconv.ParseUint(uptimeField, 16, 32)
	end = End{fields[0], parseKey(id, fields[1]), endedAt, keepVersion%2 == 1, time.Duration(seconds) * time.Second, ownershipID}
	return end, cmp.Or(timeError, keepError, uptimeError) == nil
}

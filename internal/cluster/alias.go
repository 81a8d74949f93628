package cluster

import (
	"crypto/sha256"
	"fmt"
	"regexp"
)

const (
	// AliasStemLength is the most characters that an alias takes from the original ID. That leaves space for the suffix
	// in a match ID of 128 characters.
	AliasStemLength = 115
	// AliasSeparator follows those characters.
	AliasSeparator = "."
)

var aliasPattern = regexp.MustCompile(`^(.+)\.[0-9a-f]{12}$`)

// FormatAlias returns the ID of the match with key k while its own ID belongs to another incarnation.
func (k MatchKey) FormatAlias() string {
	digest := sha256.Sum256([]byte(k))
	return fmt.Sprintf("%.*s%s%x", AliasStemLength, k.Name(), AliasSeparator, digest[:6])
}

// ListOriginalIDs returns the IDs under which the match that is now id may have been created, unless MayTruncateID.
func ListOriginalIDs(id string) []string {
	if aliasAndName := aliasPattern.FindStringSubmatch(id); aliasAndName != nil {
		return aliasAndName
	}
	return []string{id}
}

// MayTruncateID reports whether id can be the alias of a match whose original ID is longer than AliasStemLength.
func MayTruncateID(id string) bool {
	ids := ListOriginalIDs(id)
	return len(ids) > 1 && len(ids[1]) == AliasStemLength
}

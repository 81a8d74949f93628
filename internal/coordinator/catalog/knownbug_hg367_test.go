//go:build knownbugs

package catalog

import (
	"errors"
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

// The etcd of a clone has the hashes of the IDs that its original has moved to another prefix.
func TestKnownBugHG367CloneWithAnotherPrefixCannotUseAMovedID(t *testing.T) {
	t.Parallel()
	f := newMovingFixture(t)
	f.moveMatch("final")
	f.config.URL += "-clone"
	f.openTier()
	var failures []string
	if _, doubt, err := f.tier.LookUpID(t.Context(), "final", true); doubt != nil || err != nil {
		failures = append(failures, errors.Join(doubt, err).Error())
	}
	knownbug.Bug{ID: "HG367", Symptom: "object store"}.ExpectFailures(t, failures)
}

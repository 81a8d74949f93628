// Package knownbug marks the test of an open bug as expected to fail. See docs/testing.md.
package knownbug

import (
	"regexp"
	"testing"
)

// Bug describes an open bug.
type Bug struct {
	// ID is the bug's ID in docs/known-issues.md.
	ID string
	// Symptom is a regular expression that matches each failure that the bug causes.
	Symptom string
	// IsTimingDependent also accepts a run without a failure.
	IsTimingDependent bool
}

// ExpectFailures fails the test if one of failures does not match Symptom, or if
// failures is empty and IsTimingDependent is false.
func (b Bug) ExpectFailures(t testing.TB, failures []string) {
	t.Helper()
	symptom := regexp.MustCompile(b.Symptom)
	if b.ID == "" || symptom.MatchString("") {
		t.Errorf("%+v needs an ID, and a Symptom that does not match the empty string", b)
	}
	for _, failure := range failures {
		if !symptom.MatchString(failure) {
			t.Errorf("%s: a failure does not match the symptom %q: %s", b.ID, b.Symptom, failure)
		}
	}
	switch {
	case len(failures) > 0:
		t.Logf("%s: failure 1 of %d: %s", b.ID, len(failures), failures[0])
	case b.IsTimingDependent:
		t.Logf("%s: the timing-dependent symptom did not occur in this run", b.ID)
	default:
		t.Errorf("%s: the symptom %q is gone; if the bug is fixed, make this a regular test and remove the entry from docs/known-issues.md", b.ID, b.Symptom)
	}
}

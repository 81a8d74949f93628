//go:build knownbugs

package store

import (
	"strings"
	"syscall"
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugHG16LackOfSpaceAtASyncOfTheIndexPanics(t *testing.T) {
	var failures []string
	if output, err := runWithFailingIndexSync(t, syscall.ENOSPC, writeEmptyCheckpoint); err != nil {
		firstLine, _, _ := strings.Cut(output, "\n")
		failures = append(failures, firstLine)
	}
	knownbug.Bug{ID: "HG16", Symptom: "^panic: archive index: .*no space left on device"}.ExpectFailures(t, failures)
}

package archive

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// auditPeriod covers a heartbeat and the audit after it.
const auditPeriod = 5 * membership.HeartbeatInterval / 2

// publishMatch saves 0.4 MiB.
func (d *deployment) publishMatch(id string) *recordedEncoder {
	encoder := testenv.Must(newHistory(d).startEncoder(d.t.Context(), id))(d.t)
	d.t.Cleanup(encoder.Close)
	for range 10 {
		testenv.RequireNoError(d.t, encoder.writeFrame(42_000))
	}
	return encoder
}

// startDeploymentWithLiveMatch publishes the match "live". Its encoder then sends nothing, so it
// stays live only because the abandon timeout exceeds the test's duration.
func startDeploymentWithLiveMatch(t *testing.T, config Config) *deployment {
	d := startDeploymentWithoutArchives(t, config, time.Hour)
	d.addInitialArchives()
	d.publishMatch("live")
	return d
}

func (d *deployment) requireMatches(expected string) {
	d.t.Helper()
	checkMatches := func() error {
		records, err := d.listRecords("all")
		var ids []string
		for _, match := range records {
			ids = append(ids, match.Match)
		}
		if actual := fmt.Sprint(ids); err == nil && actual != expected {
			return fmt.Errorf("the matches are %s; expected %s", actual, expected)
		}
		return err
	}
	testenv.WaitUntil(d.t, testTimeout, checkMatches)
	time.Sleep(auditPeriod)
	testenv.RequireNoError(d.t, checkMatches())
}

func TestRetentionBySizeDeletesOnlyTheOldestEndedMatches(t *testing.T) {
	t.Parallel()
	d := startDeploymentWithLiveMatch(t, Config{RetentionMiB: 1})
	for _, id := range []string{"m3", "m2", "m1"} {
		testenv.RequireNoError(t, d.publishMatch(id).Finish(t.Context()))
	}
	d.requireMatches("[live m1]")
}

func TestRetentionByAgeDeletesOnlyEndedMatchesOfThatAge(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	const retentionAge = 4 * time.Second
	d := startDeploymentWithLiveMatch(t, Config{RetentionAge: retentionAge})
	encoder := d.publishMatch("old")
	endedAfter := time.Now()
	testenv.RequireNoError(t, encoder.Finish(t.Context()))
	d.waitForFirstRecord("deleted")
	if age := time.Since(endedAfter); age < retentionAge {
		t.Errorf("the match was deleted at the age of %v, expected at least %v", age, retentionAge)
	}
	d.requireMatches("[live]")
}

package objecttier

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/objectstore"
	"tuvalo.example/spectator/internal/objectstore/bucket"
	"tuvalo.example/spectator/internal/testing/storetest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

const day = 24 * time.Hour

// The wall clock says that every match is 400 days old.
func TestAgeCountsFromTheOwnershipUnlessThisEtcdMarkedTheEnd(t *testing.T) {
	now := time.Now()
	for _, test := range []struct {
		name, ownershipID              string
		endUptime, startUptime, uptime time.Duration
		expected                       bool
	}{
		{"31 days after a loss (WA206)", "other", 20 * day, 0, 31 * day, true},
		{"29 days after a loss", "other", 0, 0, 29 * day, false},
		{"29 days after an adoption", "other", day, 100 * day, 129 * day, false},
		{"29 days after an adoption from an older etcd", "other", 300 * day, 100 * day, 129 * day, false},
		{"31 days after an adoption", "other", 120 * day, 100 * day, 131 * day, true},
		{"29 days after an own end", "own", 20 * day, 0, 49 * day, false},
		{"31 days after an own end that precedes the ownership", "own", 20 * day, 50 * day, 51 * day, true},
		{"etcd was rolled back to before an own end", "own", 41 * day, 0, 40 * day, false},
		{"29 days after an end without an ID", "", 20 * day, 0, 49 * day, false},
		{"31 days after an end without an ID", "", 20 * day, 0, 51 * day, true},
		{"a day after the adoption of an end without an ID", "", 20 * day, 50 * day, 51 * day, false},
		{"31 days after that adoption", "", 20 * day, 50 * day, 81 * day, true},
		{"29 days after the adoption of a leading end without an ID", "", 300 * day, 100 * day, 129 * day, false},
	} {
		counter := uptimeCounter{uptime: test.uptime, ownership: store.Ownership{ID: "own", StartUptime: test.startUptime}}
		limit := ageLimit{uptimeCounter: counter, endedBefore: now.Add(-30 * day), maxAge: 30 * day}
		end := store.EndMark{EndedAt: now.Add(-400 * day), Uptime: test.endUptime, OwnershipID: test.ownershipID}
		if actual := limit.isExceeded(end); actual != test.expected {
			t.Errorf("%s: isExceeded = %t, expected %t", test.name, actual, test.expected)
		}
	}
}

// Each match ends on day 20 of its etcd. With a limit of 30 days, day 31 of the second etcd expires those of the first.
func checkAgeAfterLossOfEtcd(f *fixture) {
	t, ctx := f.t, f.t.Context()
	keys := map[string]cluster.MatchKey{}
	putMatch := func(id string) {
		match := f.newMatch(id)
		match.Object, match.EndMark.Uptime = cluster.StoredObject{Directory: f.directory, Name: bucket.NewObjectName(), Size: 1}, 20*day
		testenv.RequireNoError(t, f.putRecord(ctx, &match))
		keys[id] = match.Key()
	}
	putMatch("before")
	putMatch("recalled")
	f.Store, _ = storetest.Start(t, 1<<30)
	testenv.RequireNoError(t, f.Store.AddDirectory(ctx, f.directory, false))
	putMatch("after")
	testenv.RequireNoError(t, f.Store.AddDirectory(ctx, f.directory, false)) // as by a second coordinator

	var recalled store.Match
	testenv.WaitUntil(t, time.Minute, func() (err error) { // a lookup can time out on a busy machine
		recalled, err = f.RecallMatch(ctx, keys["recalled"])
		return err
	})
	recalled.KeepVersion = 2 // it was kept and released again
	testenv.RequireNoError(t, f.putRecord(ctx, &recalled))
	testenv.RequireNoError(t, f.Store.ReleaseMatch(ctx, recalled))

	limit := testenv.Must(f.readAgeLimit(ctx, f.directory, 30*day))(t)
	limit.uptime, limit.endedBefore = 31*day, time.Now().Add(day)
	ends, _, err := f.bucket.ListEnds(ctx, f.directory, "", objectstore.MaxPageSize)
	if err != nil || len(ends) != len(keys) {
		t.Fatalf("the index has %+v, with the error %v; expected %d ends", ends, err, len(keys))
	}
	for _, end := range ends {
		var match store.Match
		testenv.WaitUntil(t, time.Minute, func() (err error) {
			match, _, err = f.LookUpKey(ctx, end.Key)
			return err
		})
		byIndex, byRecord := limit.isExceeded(newEndMark(end)), limit.isExceeded(match.EndMark)
		if expected := end.Key != keys["after"]; byIndex != expected || byRecord != expected {
			t.Errorf("%s: isExceeded = %t by the index and %t by the record, expected %t", end.Key, byIndex, byRecord, expected)
		}
	}
}

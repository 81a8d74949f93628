package overload

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/testenv"
)

// admitUntilRefused returns the reservations that admit granted.
func admitUntilRefused(admit func(*Reservation) error) (granted []*Reservation) {
	for r := new(Reservation); admit(r) == nil; r = new(Reservation) {
		granted = append(granted, r)
	}
	return granted
}

func admitViewers(c *Controller, class Class, count int) []*Reservation {
	return admitUntilRefused(func(r *Reservation) error {
		if count--; count < 0 {
			return ErrNoReplayCapacity
		}
		return c.Admit(r, class, DefaultByteRate)
	})
}

func countRevoked(reservations []*Reservation) (count int) {
	for _, r := range reservations {
		if r.IsRevoked() {
			count++
		}
	}
	return count
}

func requireBetween[T int | float64 | time.Duration](t *testing.T, name string, actual, least, most T) {
	t.Helper()
	if actual < least || actual > most {
		t.Fatalf("%s = %v; expected %v to %v", name, actual, least, most)
	}
}

func TestBurstIsAdmittedUpToEachLimit(t *testing.T) {
	for resource, test := range map[Resource]struct {
		limits                  Limits
		newCount, resumingCount int
	}{
		CPU:         {Limits{CoreCount: 0.5}, 596, 1000},
		Uplink:      {Limits{DeviceRate: 120 * DefaultByteRate}, 100, 10},
		Egress:      {Limits{EgressRate: 400 * DefaultByteRate}, 400, 0},
		Descriptors: {Limits{DescriptorCount: 850}, 850, 0},
		Viewers:     {Limits{ViewerCount: 7}, 7, 0},
	} {
		c := New(test.limits)
		newCount := len(admitViewers(c, NewViewer, 1000))
		requireBetween(t, resource.String()+": new viewers", newCount, test.newCount, test.newCount)
		testenv.RequireErrorContains(t, c.Admit(new(Reservation), NewViewer, 0), resource.String())
		resumingCount := len(admitViewers(c, ResumingViewer, 1000))
		requireBetween(t, resource.String()+": resuming viewers", resumingCount, test.resumingCount, test.resumingCount)
		testenv.RequireNoError(t, c.Admit(new(Reservation), ChildRelay, 0))
		if status := c.GetStatus(); status.State != Full || status.Lacking != resource {
			t.Errorf("%v: status = %+v; expected Full", resource, status)
		}
	}
}

// TestPromisesHoldForTheFailureOfAnyOneRelay also checks that standby reservations take no capacity from new viewers.
func TestPromisesHoldForTheFailureOfAnyOneRelay(t *testing.T) {
	const limit = 50
	for seed := range uint64(200) {
		c, random := New(Limits{ViewerCount: limit}), rand.New(rand.NewPCG(seed, 0))
		var viewers []*Reservation
		standbys := map[string][]*Reservation{}
		for range 300 {
			switch r, relay := new(Reservation), strconv.Itoa(random.IntN(3)); random.IntN(8) {
			case 0, 1:
				if isAdmitted := c.Admit(r, NewViewer, 0) == nil; isAdmitted != (len(viewers) < limit) {
					t.Fatalf("seed %d: admission beside %d viewers = %v", seed, len(viewers), isAdmitted)
				} else if isAdmitted {
					viewers = append(viewers, r)
				}
			case 2:
				if len(viewers) > 0 {
					c.Release(viewers[0])
					viewers = viewers[1:]
				}
			default:
				if c.ReserveStandby(r, relay, 0) == nil {
					standbys[relay] = append(standbys[relay], r)
				}
			}
		}
		reserved := slices.DeleteFunc(standbys["0"], (*Reservation).IsRevoked)
		requireBetween(t, "reported standbys", c.CountStandbys()["0"], len(reserved), len(reserved))
		for _, r := range reserved {
			testenv.RequireNoError(t, c.Admit(r, ResumingViewer, 0))
		}
		requireBetween(t, "viewers after the failure", c.GetStatus().ViewerCount, len(viewers)+len(reserved), limit)
		requireBetween(t, "revoked viewers", countRevoked(viewers), 0, 0)
	}
}

func TestEachRelayIsPromisedAllOfTheRoom(t *testing.T) {
	c := New(Limits{ViewerCount: 100})
	admitViewers(c, NewViewer, 70)
	for _, relay := range []string{"a", "b", ""} {
		admitUntilRefused(func(r *Reservation) error { return c.ReserveStandby(r, relay, 0) })
	}
	admitViewers(c, NewViewer, 10)
	if counts, expected := c.CountStandbys(), map[string]int{"a": 20, "b": 20, "": 20}; !maps.Equal(counts, expected) {
		t.Fatalf("standbys = %v; expected %v", counts, expected)
	}
}

func TestReplaysYieldDescriptorsToStandbysAndBothToViewers(t *testing.T) {
	c := New(Limits{CoreCount: 8, DescriptorCount: 100})
	replays := admitUntilRefused(func(r *Reservation) error { return c.AdmitReplay(r, new(Reservation)) })
	requireBetween(t, "replays", len(replays), 100, 100)
	if status := c.GetStatus(); status.State != Open || status.ReplayCount != 100 {
		t.Fatalf("status = %+v; expected Open with 100 replays", status)
	}
	admitViewers(c, NewViewer, 30)
	requireBetween(t, "revoked of the newest replays", countRevoked(replays[70:]), 30, 30)
	standbys := admitUntilRefused(func(r *Reservation) error {
		return c.ReserveStandby(r, strconv.Itoa(c.GetStatus().StandbyCount%3), 0)
	})
	requireBetween(t, "standbys", len(standbys), 70, 70)
	requireBetween(t, "revoked replays", countRevoked(replays), 100, 100)
	requireBetween(t, "further viewers", len(admitViewers(c, NewViewer, 1000)), 70, 70)
	requireBetween(t, "revoked standbys", countRevoked(standbys), 70, 70)
}

func TestReplaysYieldMemoryAndEgress(t *testing.T) {
	c := New(Limits{CoreCount: 8, MemoryBytes: 10 * replayRequestMemory, EgressRate: 10 * DefaultByteRate})
	requests := admitUntilRefused(func(r *Reservation) error { return c.AdmitReplay(new(Reservation), r) })
	requireBetween(t, "requests", len(requests), 10, 10)
	c.Update(0, Sample{UnsentBytes: 4 * replayRequestMemory})
	requireBetween(t, "revoked requests", countRevoked(requests), 4, 4)
	admitViewers(c, NewViewer, 7)
	requireBetween(t, "replay rate", c.GetStatus().ReplayRate, 3*DefaultByteRate, 3*DefaultByteRate)
	admitViewers(c, NewViewer, 3)
	c.Update(0, Sample{})
	testenv.RequireErrorContains(t, c.AdmitReplay(new(Reservation), new(Reservation)), "no capacity")
}

func TestRippleOfTheBitrateRevokesNoPromise(t *testing.T) {
	c := New(Limits{EgressRate: 100 * DefaultByteRate})
	viewers := admitViewers(c, NewViewer, 70)
	standbys := admitUntilRefused(func(r *Reservation) error { return c.ReserveStandby(r, "a", 0) })
	for _, step := range []struct{ percent, revokedCount int }{{104, 0}, {110, 4}} {
		for _, r := range viewers {
			c.SetByteRate(r, DefaultByteRate*int64(step.percent)/100)
		}
		c.Update(0, Sample{})
		requireBetween(t, "revoked standbys", countRevoked(standbys), step.revokedCount, step.revokedCount)
	}
}

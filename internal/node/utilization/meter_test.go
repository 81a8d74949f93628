package utilization

import "testing"

func TestOverloadRevokesOnlyTheNewestRevocableReservations(t *testing.T) {
	var ledger Ledger
	var viewers [20]Reservation
	var child Reservation
	hasQueue := false
	meter := Meter{{FailoverLimit: 1.25, HasLastingQueue: func() bool { return hasQueue }, GetUtilization: func() float64 {
		_, byteRate := ledger.GetTotals()
		return GetRatio(byteRate, 1000)
	}}}
	for index := range viewers {
		ledger.SetByteRate(&viewers[index], 50, true)
	}
	for index := range viewers { // a new rate does not make a reservation newer
		ledger.SetByteRate(&viewers[len(viewers)-1-index], 100, true)
	}
	ledger.SetByteRate(&child, 100, false)
	if _, share := meter.FindOverloaded(); share != 0 {
		t.Errorf("excess share without a queue = %v, expected 0", share)
	}
	hasQueue = true
	for range 2 {
		_, share := meter.FindOverloaded()
		ledger.RevokeNewest(share)
	}
	for index := range viewers {
		if ledger.SetByteRate(&viewers[index], 100, true); viewers[index].IsRevoked() != (index >= 11) {
			t.Errorf("viewer %d: IsRevoked = %v, expected only the first 11 to stay", index, viewers[index].IsRevoked())
		}
	}
	_, refusesNew := meter.FindExhausted(false)
	_, refusesFailover := meter.FindExhausted(true)
	if count, _ := ledger.GetTotals(); count != 12 || child.IsRevoked() || !refusesNew || refusesFailover {
		t.Errorf("%d reservations, child revoked %v, refuses new %v and failover %v; expected 12, false, true and false",
			count, child.IsRevoked(), refusesNew, refusesFailover)
	}
}

func TestBurstLimitAppliesOnlyToFailoverWithoutAQueue(t *testing.T) {
	for _, c := range []struct {
		utilization                    float64
		isFailover, hasQueue, expected bool
	}{{1.1, false, false, true}, {1.1, true, true, false}, {1.5, true, false, false}, {1.5, true, true, true}, {1.6, true, false, true}} {
		meter := Meter{{
			FailoverLimit: 1.2, BurstLimit: 1.6,
			HasLastingQueue: func() bool { return c.hasQueue }, GetUtilization: func() float64 { return c.utilization },
		}}
		if _, exhausted := meter.FindExhausted(c.isFailover); exhausted != c.expected {
			t.Errorf("%+v: exhausted = %v", c, exhausted)
		}
	}
}

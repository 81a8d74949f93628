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

package overload

import (
	"container/list"
	"slices"
	"sync/atomic"
	"time"
)

// demand is what one reservation needs, or the sum of several.
type demand struct {
	// sessionCount counts the subscribers that get frames, which a paused one does not.
	viewerCount, sessionCount, descriptorCount int64
	// The rates are those of Rates: Present, Moving and Peak.
	presentRate, byteRate, peakRate int64
	memoryBytes                     int64
}

func (d demand) add(other demand, sign int64) demand {
	return demand{
		viewerCount:     d.viewerCount + sign*other.viewerCount,
		sessionCount:    d.sessionCount + sign*other.sessionCount,
		descriptorCount: d.descriptorCount + sign*other.descriptorCount,
		presentRate:     d.presentRate + sign*other.presentRate,
		byteRate:        d.byteRate + sign*other.byteRate,
		peakRate:        d.peakRate + sign*other.peakRate,
		memoryBytes:     d.memoryBytes + sign*other.memoryBytes,
	}
}

// omitPeaks returns the demand by which a failover is judged, because its viewers would lose frames to an estimate.
func (d demand) omitPeaks() demand {
	d.peakRate = d.presentRate
	return d
}

// addViewer omits the rate of a first viewer, so that no limit of the rate keeps a node empty.
func (d demand) addViewer(viewer demand) demand {
	if d.byteRate == 0 {
		viewer.presentRate, viewer.byteRate, viewer.peakRate = 0, 0, 0
	}
	return d.add(viewer, 1)
}

// Reservation is the capacity of one connection or replay request. Its zero value holds none.
type Reservation struct {
	// OnRevoke may be nil. It must neither block nor call the controller.
	OnRevoke func()
	// IsOptional makes a standby reservation yield to the others of its relay. It must be set before ReserveStandby.
	IsOptional bool

	isRevoked, shouldMove atomic.Bool
	health                atomic.Uint32
	// Controller.mutex guards the remaining fields.
	demand  demand
	account *account
	element *list.Element
	// grantedRate is the presentRate for which the holder was admitted, or for which its standby was kept.
	grantedRate int64
	// probationEnd is 0 unless the holder is a NewViewer.
	probationEnd time.Duration
}

// IsRevoked reports whether the controller has taken the capacity back. The holder must then close its connection.
func (r *Reservation) IsRevoked() bool { return r.isRevoked.Load() }

// SetHealth records what the holder's own connection shows.
func (r *Reservation) SetHealth(health Health) { r.health.Store(uint32(health)) }

// account is a set of reservations.
type account struct {
	total   demand
	members list.List // of *Reservation, oldest first
	// isStandby marks the standbys of the viewers of relay.
	isStandby bool
	relay     string
}

// getNewest returns nil if the account is empty.
func (a *account) getNewest() *Reservation {
	if element := a.members.Back(); element != nil {
		return element.Value.(*Reservation)
	}
	return nil
}

// findOptional returns the oldest optional standby, or nil, and the sum of all. They are the last members.
func (a *account) findOptional() (oldest *list.Element, total demand) {
	for element := a.members.Back(); element != nil && element.Value.(*Reservation).IsOptional; element = element.Prev() {
		oldest, total = element, total.add(element.Value.(*Reservation).demand, 1)
	}
	return oldest, total
}

// ledger holds all reservations, so that a burst of joins counts before its load can be measured.
type ledger struct {
	viewers, relays, replays account
	// standbys has an account for each relay that a standby has named.
	standbys     []*account
	standbyCount int64
	// matchCount matches hold matchDescriptorCount descriptors each.
	matchCount int64
}

func (l *ledger) sumSubscribers() demand { return l.viewers.total.add(l.relays.total, 1) }

// sumAfterFailure returns the load once all of standbys have resumed. Other standbys keep their descriptors.
func (l *ledger) sumAfterFailure(standbys *account) demand {
	load := l.sumSubscribers().add(standbys.total, 1)
	load.descriptorCount += l.standbyCount - standbys.total.descriptorCount
	return load
}

func (l *ledger) getStandbyAccount(relay string) *account {
	index := slices.IndexFunc(l.standbys, func(a *account) bool { return a.relay == relay })
	if index >= 0 {
		return l.standbys[index]
	}
	l.standbys = slices.DeleteFunc(l.standbys, func(a *account) bool { return a.members.Len() == 0 })
	l.standbys = append(l.standbys, &account{isStandby: true, relay: relay})
	return l.standbys[len(l.standbys)-1]
}

// insert makes r the newest member of a.
func (l *ledger) insert(r *Reservation, a *account, needed demand) {
	l.remove(r)
	r.isRevoked.Store(false)
	r.account, r.element, r.demand = a, a.members.PushBack(r), needed
	a.total = a.total.add(needed, 1)
	if a.isStandby {
		l.standbyCount++
	}
}

func (l *ledger) remove(r *Reservation) {
	a := r.account
	if a == nil {
		return
	}
	a.members.Remove(r.element)
	a.total, r.account, r.element = a.total.add(r.demand, -1), nil, nil
	if a.isStandby {
		l.standbyCount--
	}
}

func (l *ledger) revoke(r *Reservation) {
	l.remove(r)
	r.isRevoked.Store(true)
	if r.OnRevoke != nil {
		r.OnRevoke()
	}
}

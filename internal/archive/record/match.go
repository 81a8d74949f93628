package record

import (
	"encoding/json"
	"reflect"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// NewMatch returns a record of TypeMatch, or a tombstone if match is deleted.
func NewMatch(match *cluster.MatchRecord) Record {
	if match.State == protocol.MatchDeleted {
		return Record{Type: TypeTombstone, Match: match.Key()}
	}
	stored := *match
	stored.Stalled = false
	return newJSONRecord(TypeMatch, match.Key(), &stored)
}

// NewLedgers returns a record of TypeLedgers.
func NewLedgers(match cluster.MatchKey, ledgers cluster.LedgerSet) Record {
	return newJSONRecord(TypeLedgers, match, ledgers)
}

func newJSONRecord(recordType Type, match cluster.MatchKey, payload any) Record {
	marker := Record{Type: recordType, Match: match}
	marker.Payload, _ = json.Marshal(payload) // it has only strings, integers and times that were valid JSON
	return marker
}

// parseMatchState returns what a record of TypeMatch, TypeLedgers or TypeEpoch adds to Summary.Record
// and Summary.Ledgers. An invalid payload adds nothing.
func (r *Record) parseMatchState() (match *cluster.MatchRecord, ledgers cluster.LedgerSet) {
	switch r.Type {
	case TypeMatch:
		if json.Unmarshal(r.Payload, &match) == nil && match != nil {
			return match, match.Ledgers
		}
	case TypeLedgers:
		if json.Unmarshal(r.Payload, &ledgers) == nil {
			return nil, ledgers
		}
	case TypeEpoch:
		if descriptor, err := r.ParseDescriptor(); err == nil {
			return nil, descriptor.Ledgers
		}
	}
	return nil, cluster.LedgerSet{}
}

// mergeMatchState changes only s.Record and s.Ledgers, and not the memory that they refer to. match may be nil.
func (s *Summary) mergeMatchState(match *cluster.MatchRecord, ledgers cluster.LedgerSet) (isChanged bool) {
	s.Ledgers, isChanged = s.Ledgers.Merge(ledgers)
	if match != nil && s.Record != nil {
		match = new(cluster.MergeRecords(*s.Record, *match))
	}
	if match != nil && !reflect.DeepEqual(match, s.Record) {
		s.Record, isChanged = match, true
	}
	return isChanged
}

func (s *Summary) hasMatchState(candidate *Record) bool {
	merged := *s
	return !merged.mergeMatchState(candidate.parseMatchState())
}

// GetDecision returns the decision of s.Record, which is empty without one. It is immutable.
func (s *Summary) GetDecision() *cluster.Decision {
	if s.Record == nil {
		return &cluster.Decision{}
	}
	return &s.Record.Decision
}

package cluster

// adoptRecordedStart replaces what m has inferred of its start with what other has recorded. These fields never change
// once a match has started, so RecordVersion, which a rebuilt record can raise above any other, does not order them.
func (m *MatchRecord) adoptRecordedStart(other *MatchRecord) {
	if m.IsStartInferred && other.Epoch > 0 && !other.IsStartInferred && !other.IsStartsAtUnknown {
		m.Title, m.StartsAt, m.StartedAt, m.ScheduledKbps = other.Title, other.StartsAt, other.StartedAt, other.ScheduledKbps
		m.IsStartInferred, m.IsStartsAtUnknown = false, false
	}
}

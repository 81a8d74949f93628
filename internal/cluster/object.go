package cluster

// StoredObject locates the verified copy of a recording's frames in the object store.
type StoredObject struct {
	// Directory is that of the cluster that has uploaded the object. Name is random for each upload.
	Directory string `json:"directory"`
	Name      string `json:"name"`
	Size      int64  `json:"size"`
	// IndexOffset is where the object's index begins.
	IndexOffset int64 `json:"index_offset"`
	// FormerReplicas is the last replica set of a released match. Replay URLs contain it, and so do not change.
	FormerReplicas ReplicaSet `json:"former_replicas,omitzero"`
}

// IsStored reports whether the object store has the frames. Archive nodes may have them too.
func (m *MatchRecord) IsStored() bool { return m.Object.Name != "" }

// IsReleased reports whether only the object store has the frames.
func (m *MatchRecord) IsReleased() bool { return m.IsStored() && len(m.Archives) == 0 }

// ToReleased returns the record of a stored match without its archive nodes.
func (m MatchRecord) ToReleased() MatchRecord {
	m.Object.FormerReplicas, m.ReplicaSet = m.GetSignedReplicas(), ReplicaSet{Ledgers: m.Ledgers}
	return m
}

// MergeStored adds the object store's record of the match to m, and reports whether that was later.
func (m *MatchRecord) MergeStored(stored *MatchRecord) (isChanged bool) {
	if m.IsStored() && m.RecordVersion >= stored.RecordVersion && m.KeepVersion >= stored.KeepVersion {
		return false
	}
	id := m.Match
	*m = MergeRecords(*m, *stored)
	m.Match = id
	return true
}

// GetSignedReplicas returns the replica set that the replay URLs of the match name.
func (m *MatchRecord) GetSignedReplicas() ReplicaSet {
	if m.IsReleased() {
		return m.Object.FormerReplicas
	}
	replicas := m.ReplicaSet
	replicas.Ledgers = LedgerSet{}
	return replicas
}

// ObjectStoreHealth is one node's view of the object store.
type ObjectStoreHealth struct {
	URL string `json:"url"`
	// Directory is the one that the node knows as its cluster's. It is empty until it knows one.
	Directory string `json:"directory,omitempty"`
	// Error says why requests fail, or why a recording cannot be moved or deleted.
	Error string `json:"error,omitempty"`
	// IsUnreachable is true while the probe of a coordinator fails.
	IsUnreachable bool `json:"unreachable,omitempty"`
}

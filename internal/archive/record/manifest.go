package record

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// Manifest is the part of the coordinators' record that releases without ledgers stored on the archive nodes.
// Nodes only copy it. Its slices are immutable.
type Manifest struct {
	cluster.ReplicaSet
	// AddedArchives have replaced other nodes. Each had the earlier votes once it had copied the match in its AddedVersions.
	AddedArchives []string          `json:"added_archives,omitempty"`
	AddedVersions map[string]uint32 `json:"added_versions,omitempty"`
	// Disks is empty if the match began on release 3c65ee8 or earlier.
	Disks []string `json:"archive_disks,omitempty"`

	StartedAt time.Time `json:"started_at,omitzero"`
	Title     string    `json:"title,omitempty"`
	// EndedAt is when the match ended or was abandoned with LastFrame as its last stored
	// frame. A later frame voids it, because an abandoned match can become live again.
	EndedAt     time.Time        `json:"ended_at,omitzero"`
	LastFrame   protocol.FrameID `json:"last_frame,omitzero"`
	KeepVersion uint32           `json:"keep_version,omitempty"`
	// FrameCount is the number of frames that were stored at EndedAt. Earlier releases leave it 0.
	FrameCount uint64 `json:"frame_count,omitempty"`
	// CaptureBounds is in increasing order.
	CaptureBounds []CaptureBound `json:"capture_bounds,omitempty"`
}

// HasContinued reports whether s has a frame after the interruption that match records.
func (s *Summary) HasContinued(match *cluster.MatchRecord) bool {
	return match.Abandoned && match.EndedAt.Equal(s.Manifest.EndedAt) &&
		s.Manifest.LastFrame.Compare(s.GetLastFrame()) < 0
}

// NewManifest returns a record of TypeManifest.
func NewManifest(match cluster.MatchKey, manifest Manifest) Record {
	return newJSONRecord(TypeManifest, match, manifest)
}

// ParseManifest returns the zero Manifest for an invalid payload.
func (r *Record) ParseManifest() (manifest Manifest) {
	if json.Unmarshal(r.Payload, &manifest) != nil {
		return Manifest{}
	}
	return manifest
}

// Merge keeps the later value of each part. Of two replica sets with one version it keeps
// the first, so that at most one of them is stored by all nodes that they share.
func (m *Manifest) Merge(other Manifest) (isChanged bool) {
	if len(other.Archives) == 0 {
		return false
	}
	if len(m.Archives) == 0 || other.Version > m.Version {
		m.ReplicaSet, isChanged = other.ReplicaSet, true
		m.AddedArchives, m.AddedVersions, m.Disks = other.AddedArchives, other.AddedVersions, other.Disks
	}
	if m.StartedAt.IsZero() && !other.StartedAt.IsZero() {
		m.StartedAt, isChanged = other.StartedAt, true
	}
	if m.Title == "" && other.Title != "" {
		m.Title, isChanged = other.Title, true
	}
	if cmp.Or(other.LastFrame.Compare(m.LastFrame), other.EndedAt.Compare(m.EndedAt), cmp.Compare(other.FrameCount, m.FrameCount)) > 0 {
		m.EndedAt, m.LastFrame, m.FrameCount, isChanged = other.EndedAt, other.LastFrame, other.FrameCount, true
	}
	if other.KeepVersion > m.KeepVersion {
		m.KeepVersion, isChanged = other.KeepVersion, true
	}
	held, offered := m.getLatestCaptureBound(), other.getLatestCaptureBound()
	if cmp.Or(offered.Frame.Compare(held.Frame), cmp.Compare(held.UnixTime, offered.UnixTime)) > 0 {
		m.CaptureBounds, isChanged = other.CaptureBounds, true
	}
	return isChanged
}

// GetReplicaSet returns the latest replica set that the manifest or an epoch names. It
// has no Archives for a match of segment format 1 that was never reconciled since.
func (s *Summary) GetReplicaSet() cluster.ReplicaSet {
	latest := s.Manifest.ReplicaSet
	for _, epoch := range s.Epochs {
		if start := epoch.Descriptor; start != nil && (len(latest.Archives) == 0 || start.Version > latest.Version) {
			latest = start.ReplicaSet
		}
	}
	return latest
}

// GetLastFrame returns the highest frame, or zero without one.
func (s *Summary) GetLastFrame() protocol.FrameID {
	for _, epoch := range slices.Backward(s.Epochs) {
		if len(epoch.Frames) > 0 {
			return protocol.FrameID{Epoch: epoch.Epoch, Sequence: epoch.Frames.GetLast()}
		}
	}
	return protocol.FrameID{}
}

// HasFrames reports whether s has every frame of other.
func (s *Summary) HasFrames(other *Summary) bool {
	return !slices.ContainsFunc(other.Epochs, func(epoch EpochSummary) bool {
		return len(epoch.Frames.Subtract(s.GetEpoch(epoch.Epoch).Frames)) > 0
	})
}

// HasManifestFrames reports whether the manifest describes an end, and s has the frames of that time and no later one.
func (s *Summary) HasManifestFrames() bool {
	return !s.Manifest.EndedAt.IsZero() && s.GetLastFrame() == s.Manifest.LastFrame && s.countFrames() >= s.Manifest.FrameCount
}

// OmitLaterEpochs returns a view of s without the epochs after the manifest's LastFrame that began with ledgers.
func (s *Summary) OmitLaterEpochs() *Summary {
	view := *s
	view.Epochs = slices.DeleteFunc(slices.Clone(s.Epochs), func(epoch EpochSummary) bool {
		return epoch.Epoch > s.Manifest.LastFrame.Epoch && epoch.Descriptor != nil && epoch.Descriptor.HadLedgers
	})
	return &view
}

func (s *Summary) hasDescriptor(isMatching func(*Descriptor) bool) bool {
	return slices.ContainsFunc(s.Epochs, func(epoch EpochSummary) bool { return epoch.Descriptor != nil && isMatching(epoch.Descriptor) })
}

// HasLegacyRecords reports whether a release without ledgers has written one of the records.
func (s *Summary) HasLegacyRecords() bool {
	return len(s.Manifest.Archives) > 0 || s.hasDescriptor(func(start *Descriptor) bool { return !start.HadLedgers })
}

// WasAddedByEarlierRelease reports whether a release without ledgers names node as a replacement.
func (s *Summary) WasAddedByEarlierRelease(node string) bool {
	return slices.Contains(s.Manifest.AddedArchives, node) ||
		s.hasDescriptor(func(start *Descriptor) bool { return slices.Contains(start.AddedArchives, node) })
}

// BeganOnEarlierRelease reports whether the match began on release 3c65ee8 or earlier.
func (s *Summary) BeganOnEarlierRelease() bool {
	return s.HasLegacyRecords() && len(s.Manifest.Disks) == 0 && !s.hasDescriptor(func(start *Descriptor) bool { return len(start.Disks) > 0 })
}

// FinishedOnEarlierRelease reports, for a finished match, whether BeganOnEarlierRelease and no later release has left a trace of saving it.
func (s *Summary) FinishedOnEarlierRelease() bool {
	return s.BeganOnEarlierRelease() && len(s.Manifest.CaptureBounds) == 0 && !s.hasDescriptor(func(start *Descriptor) bool { return start.HadLedgers })
}

// HasUnprovenGap reports whether s lacks a frame before the manifest's LastFrame that no seal excludes.
func (s *Summary) HasUnprovenGap() bool {
	last := s.Manifest.LastFrame
	var lastTimestamp protocol.Microseconds
	for number := uint32(1); number <= last.Epoch; number++ {
		epoch := s.GetEpoch(number)
		lastTimestamp = max(lastTimestamp, epoch.LastTimestamp)
		isEmpty := len(epoch.Frames) == 0 && epoch.TimestampLimit != 0 && epoch.TimestampLimit <= lastTimestamp+1
		if unproven := epoch.ListUnproven(); len(unproven) > 0 && !isEmpty && (number < last.Epoch || unproven[0].First < last.Sequence) {
			return true
		}
	}
	return false
}

func (s *Summary) countFrames() (count uint64) {
	for _, epoch := range s.Epochs {
		count += CountFrames(epoch.Frames)
	}
	return count
}

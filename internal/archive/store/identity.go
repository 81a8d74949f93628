package store

import (
	"cmp"
	"crypto/rand"
	"slices"

	"tuvalo.example/spectator/internal/cluster"
)

// idLength characters of rand.Text have 60 bits.
const idLength = 12

// maxStoppedProcessCount is the number of restarts after which an undecided ledger needs the other nodes again.
const maxStoppedProcessCount = 16

// identity is stored in the index, so a rebuilt index counts as a new disk.
type identity struct {
	// Disk changes whenever the disk may lack a record that it has synced under that ID.
	Disk string `json:"incarnation"`
	// FileID is the result of Options.IdentifyFile for the index's directory.
	FileID string `json:"file_id,omitempty"`
	// EarlierLogEnds are those that the node had reported of other disks when it changed to this one.
	EarlierLogEnds []cluster.LogEnd `json:"earlier_log_ends,omitempty"`
	// UncomparedEnd is the end of the log at the first start since FinishStart.
	// Records that the node has written since then would hide a rollback.
	UncomparedEnd *position `json:"uncompared_end,omitempty"`
	// StoppedProcesses are the latest ones that have closed the store. Each was added after its last vote was
	// in the index, so even a snapshot that names it has all its votes.
	StoppedProcesses []string `json:"stopped_processes,omitempty"`
	legacyIdentity
}

func generateID() string { return rand.Text()[:idLength] }

// loadIdentity precedes the recovery of the segments.
func (s *Store) loadIdentity() error {
	if err := s.index.readJSON([]byte{prefixIdentity}, &s.identity); err != nil {
		return err
	}
	fileID, err := s.options.IdentifyFile(s.options.FileSystem.PathJoin(s.options.Directory, indexName))
	switch {
	case err != nil:
		return err
	case s.identity.Disk == "":
		s.identity.Disk, s.hasNewDisk = generateID(), true
	case s.identity.HasLostRecords:
		s.renewDisk("an earlier release has found a loss")
	case s.identity.FileID != "" && s.identity.FileID != fileID:
		s.renewDisk("its files are a copy")
	}
	s.identity.FileID = fileID
	return nil
}

// renewDisk makes the disk answer for no earlier vote, once the identity is stored. It must precede FinishStart.
func (s *Store) renewDisk(reason string) {
	if !s.hasNewDisk {
		s.options.Logger.Warn("the disk gets a new ID, because it may lack records that the node had synced",
			"reason", reason, "earlier_disk", s.identity.Disk)
		s.identity.Disk, s.identity.legacyIdentity, s.hasNewDisk = generateID(), legacyIdentity{}, true
		s.identity.StoppedProcesses = nil
	}
}

// storeOpenedEnd precedes the first write of a process.
func (s *Store) storeOpenedEnd() error {
	s.identity.UncomparedEnd = cmp.Or(s.identity.UncomparedEnd, new(s.logEnd))
	return s.index.writeIdentity(s.identity)
}

// FinishStart gives the process its IDs. reported holds the ends of the log that the coordinators remember. If the
// disk does not reach them, it was rolled back, or its last commits are damaged, or the node has since used another disk.
// Only one goroutine may call it, and only until it has succeeded.
func (s *Store) FinishStart(reported []cluster.LogEnd) error {
	if err := s.checkReserve(); err != nil {
		return err
	}
	for _, end := range reported {
		if !s.coversLogEnd(end) {
			s.renewDisk("the coordinators know a later end of the node's log")
			s.identity.EarlierLogEnds = append(s.identity.EarlierLogEnds, end)
		}
	}
	compared := s.identity
	compared.UncomparedEnd = nil
	if err := s.index.writeIdentity(compared); err != nil {
		return err
	}
	s.member.Store(&cluster.Member{Node: s.options.Node, Process: generateID(), Disk: compared.Disk})
	return nil
}

// storeStop adds this process to StoppedProcesses if the last checkpoint has succeeded. The committer and its checkpoint must have ended.
func (s *Store) storeStop() error {
	if s.IsStarting() || len(s.active.segmentSizes) > 0 || s.checkReserve() != nil {
		return nil //nolint:nilerr // the next process then counts as one after a crash
	}
	var stopped identity
	if err := s.index.readJSON([]byte{prefixIdentity}, &stopped); err != nil {
		return err
	}
	earlier := stopped.StoppedProcesses[max(len(stopped.StoppedProcesses)-maxStoppedProcessCount+1, 0):]
	stopped.StoppedProcesses = append(slices.Clip(earlier), s.GetMember().Process)
	return s.index.writeIdentity(stopped)
}

// listStoppedVoters returns those of StoppedProcesses that vote in one of ledgers. It must follow FinishStart.
func (s *Store) listStoppedVoters(ledgers []cluster.Ledger) (processes []string) {
	for _, ledger := range ledgers {
		if process := ledger.FindMember(s.options.Node).Process; slices.Contains(s.identity.StoppedProcesses, process) {
			processes = append(processes, process)
		}
	}
	return slices.Compact(processes)
}

func (s *Store) coversLogEnd(reported cluster.LogEnd) bool {
	covers := func(end cluster.LogEnd) bool {
		return end.Disk == reported.Disk &&
			cmp.Or(cmp.Compare(reported.Segment, end.Segment), cmp.Compare(reported.Offset, end.Offset)) <= 0
	}
	opened := cluster.LogEnd{Disk: s.identity.Disk, Segment: s.identity.UncomparedEnd.Segment, Offset: s.identity.UncomparedEnd.Offset}
	return reported.Disk == "" || covers(opened) || slices.ContainsFunc(s.identity.EarlierLogEnds, covers)
}

// GetMember returns how ledgers name this process. Its Process and Disk are empty until FinishStart has succeeded.
func (s *Store) GetMember() cluster.Member {
	return *cmp.Or(s.member.Load(), &cluster.Member{Node: s.options.Node})
}

// IsStarting reports whether FinishStart has yet to succeed.
func (s *Store) IsStarting() bool { return s.member.Load() == nil }

// GetLogEnd returns the end of the durable records, which the coordinators remember for FinishStart.
// It is zero while the store is starting, so that it does not replace the one that FinishStart needs.
func (s *Store) GetLogEnd() cluster.LogEnd {
	if s.IsStarting() {
		return cluster.LogEnd{}
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return cluster.LogEnd{Disk: s.GetMember().Disk, Segment: s.logEnd.Segment, Offset: s.logEnd.Offset}
}

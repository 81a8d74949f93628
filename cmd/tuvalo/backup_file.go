package main

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// backupVersion 2 has ledgers, which a release that reads only version 1 would drop.
const backupVersion = 2

// backupPage is one line of a backup, which is JSON Lines in gzip. The gzip trailer detects truncation and damage.
type backupPage struct {
	Version             int                   `json:"tuvalo_backup"`
	Records             []cluster.MatchRecord `json:"records"`
	ArchiveNodes        []string              `json:"archive_nodes,omitempty"`
	RemovedArchiveNodes []string              `json:"removed_archive_nodes,omitempty"`
	ArchiveDisks        map[string]string     `json:"archive_disks,omitempty"`
}

// backupSummary is what the commands keep of a whole backup. A million decoded records would take gigabytes.
type backupSummary struct {
	// lastPage names the nodes.
	lastPage     backupPage
	recordCount  int
	scheduledIDs map[string]bool
	// nodeSets holds each distinct Archives of the records.
	nodeSets map[string][]string
}

func newBackupSummary() *backupSummary {
	return &backupSummary{scheduledIDs: map[string]bool{}, nodeSets: map[string][]string{}}
}

func (s *backupSummary) addPage(page backupPage) {
	s.lastPage, s.recordCount = page, s.recordCount+len(page.Records)
	for _, match := range page.Records {
		if match.State == protocol.MatchScheduled {
			s.scheduledIDs[match.Match] = true
		}
		if len(match.Archives) > 0 {
			s.nodeSets[strings.Join(match.Archives, "\x00")] = match.Archives
		}
	}
}

// hasMatchOnUnknownNodes reports whether other names none of the archive nodes of some match of s.
func (s *backupSummary) hasMatchOnUnknownNodes(other *backupSummary) bool {
	knownNodes := slices.Concat(other.lastPage.ArchiveNodes, other.lastPage.RemovedArchiveNodes)
	for _, nodes := range s.nodeSets {
		if !slices.ContainsFunc(nodes, func(node string) bool { return slices.Contains(knownNodes, node) }) {
			return true
		}
	}
	return false
}

// summarizeBackup verifies the checksum of content. After an error, its summary has no records.
func summarizeBackup(content []byte) (*backupSummary, error) {
	summary := newBackupSummary()
	if err := visitBackup(content, func(page backupPage) error {
		summary.addPage(page)
		return nil
	}); err != nil {
		return newBackupSummary(), err
	}
	return summary, nil
}

// visitBackup calls visit with each page of content. It finds damage only at the end.
func visitBackup(content []byte, visit func(backupPage) error) error {
	lines, err := gzip.NewReader(bytes.NewReader(content))
	if err != nil {
		return err
	}
	for decoder := json.NewDecoder(lines); ; {
		var page backupPage
		if err := decoder.Decode(&page); errors.Is(err, io.EOF) && decoder.InputOffset() > 0 {
			return nil
		} else if err != nil {
			return err
		} else if page.Version < 1 || page.Version > backupVersion {
			return fmt.Errorf("tuvalo_backup is %d; this release reads versions 1 to %d", page.Version, backupVersion)
		} else if err := visit(page); err != nil {
			return err
		}
	}
}

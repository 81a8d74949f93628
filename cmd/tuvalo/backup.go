package main

import (
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/protocol"
)

const (
	// backupVersion 2 has ledgers, which a release that reads only version 1 would drop.
	backupVersion = 2
	// restoreBatchSize lets a coordinator answer before the client asks the next one too.
	restoreBatchSize  = 500
	restoreBatchBytes = 4 << 20
)

func init() {
	registerCommand(groupOperate, "backup",
		"Write the coordinators' match records, without frames, to a file.", &backupCommand{})
	registerCommand(groupOperate, "restore",
		"Add the match records of a backup that the coordinators lack.", &restoreCommand{})
}

// backupPage is one line of a backup, which is JSON Lines in gzip. The gzip trailer detects truncation and damage.
type backupPage struct {
	Version             int                   `json:"tuvalo_backup"`
	Records             []cluster.MatchRecord `json:"records"`
	ArchiveNodes        []string              `json:"archive_nodes,omitempty"`
	RemovedArchiveNodes []string              `json:"removed_archive_nodes,omitempty"`
	ArchiveDisks        map[string]string     `json:"archive_disks,omitempty"`
}

type backupCommand struct {
	clientFlags
	Output string `required:"" placeholder:"FILE" help:"File to write. It is replaced only by a complete backup."`
}

func (c *backupCommand) Run(ctx context.Context) error {
	adminClient, err := c.newClient()
	if err != nil {
		return err
	}
	if info, err := os.Lstat(c.Output); c.Output == "-" || err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("--output %s must be a regular file, because the backup is renamed to it", c.Output)
	}
	file, err := os.CreateTemp(filepath.Dir(c.Output), ".tuvalo-backup-*")
	if err != nil {
		return fmt.Errorf("--output: %w", err)
	}
	defer os.Remove(file.Name())
	backup, err := writeBackup(ctx, adminClient, file)
	err = errors.Join(err, file.Sync(), file.Close())
	if err == nil {
		err = checkReplacement(ctx, adminClient, c.Output, &backup)
	}
	if err == nil {
		err = os.Rename(file.Name(), c.Output)
	}
	if err == nil {
		_, err = fmt.Printf("Wrote %d match records to %s.\n", len(backup.Records), c.Output)
	}
	return err
}

// checkReplacement refuses to replace a backup at path by one of coordinators that have lost their data and cannot
// know it: they have no trace of any match, of one of its schedules, or of any archive node of one of its matches.
func checkReplacement(ctx context.Context, adminClient *client.Client, path string, next *backupPage) error {
	previous, _ := readBackup(path) // any other file has no records
	knownNodes := slices.Concat(next.ArchiveNodes, next.RemovedArchiveNodes)
	isLost := len(previous.Records) > 0 && len(next.Records) == 0
	for _, state := range []string{"deleted", "ended"} { // a backup omits the ended matches that only the object store has
		if isLost {
			var list protocol.MatchList
			if err := adminClient.Call(ctx, http.MethodGet, "/v1/matches?limit=1&state="+state, auth.AnyMatch, &list); err != nil {
				return err
			}
			isLost = len(list.Matches) == 0
		}
	}
	isKnown := map[string]bool{}
	for _, node := range knownNodes {
		isKnown[node] = true
	}
	for _, match := range previous.Records {
		isLost = isLost || len(match.Archives) > 0 && !slices.ContainsFunc(match.Archives, func(node string) bool { return isKnown[node] })
	}
	if !isLost {
		var err error
		if isLost, err = hasLostSchedule(ctx, adminClient, previous.Records, next.Records); err != nil {
			return err
		}
	}
	if isLost {
		return fmt.Errorf("--output %s has matches of which the coordinators know nothing, so it is unchanged; "+
			"run 'tuvalo restore' with it first, or choose another file", path)
	}
	return nil
}

// hasLostSchedule reports whether the ID of a schedule in previous is not in next, deleted or stored. A rebuild omits
// a schedule whose copies are on nodes that are down. Coordinators with cluster.DeletedRecordLimit deleted records may have forgotten it.
func hasLostSchedule(ctx context.Context, adminClient *client.Client, previous, next []cluster.MatchRecord) (bool, error) {
	missing := map[string]bool{}
	for _, match := range previous {
		if match.State == protocol.MatchScheduled {
			missing[match.Match] = true
		}
	}
	for _, match := range next {
		delete(missing, match.Match)
	}
	deletedCount := 0
	for after := ""; len(missing) > 0; {
		var deleted protocol.MatchList
		pagePath := "/v1/matches?state=deleted&limit=1000&after=" + url.QueryEscape(after)
		if err := adminClient.Call(ctx, http.MethodGet, pagePath, auth.AnyMatch, &deleted); err != nil {
			return false, err
		}
		for _, match := range deleted.Matches {
			delete(missing, match.Match)
		}
		if deletedCount, after = deletedCount+len(deleted.Matches), deleted.Next; after == "" {
			break
		}
	}
	if deletedCount >= cluster.DeletedRecordLimit {
		return false, nil
	}
	for id := range missing {
		var match cluster.MatchRecord
		err := adminClient.Call(ctx, http.MethodGet, "/v1/matches/"+id+"/assignment", auth.AnyMatch, &match)
		if err != nil || !match.IsStored() {
			return true, ctx.Err()
		}
	}
	return false, nil
}

func (p *backupPage) addPage(page backupPage) {
	p.Records, p.ArchiveNodes, p.RemovedArchiveNodes = append(p.Records, page.Records...), page.ArchiveNodes, page.RemovedArchiveNodes
	p.ArchiveDisks = page.ArchiveDisks
}

func writeBackup(ctx context.Context, adminClient *client.Client, output io.Writer) (backup backupPage, err error) {
	compressor := gzip.NewWriter(output)
	for after := ""; ; {
		var page membership.MatchPage
		pagePath := "/v1/backup?after=" + url.QueryEscape(after)
		if err := adminClient.Call(ctx, http.MethodGet, pagePath, auth.AnyMatch, &page); err != nil {
			return backup, err
		}
		line := backupPage{backupVersion, page.Records, page.ArchiveNodes, page.RemovedArchiveNodes, page.ArchiveDisks}
		if err := json.NewEncoder(compressor).Encode(line); err != nil {
			return backup, err
		}
		backup.addPage(line)
		after = page.Next
		if after == "" {
			return backup, compressor.Close()
		}
	}
}

type restoreCommand struct {
	clientFlags
	Input         string `required:"" xor:"source" placeholder:"FILE" help:"File from 'tuvalo backup'."`
	WithoutBackup bool   `required:"" xor:"source" help:"Only admit the running nodes of a cluster without credentials and --cluster-id."`
}

func (c *restoreCommand) Run(ctx context.Context) error {
	adminClient, err := c.newClient()
	if err != nil {
		return err
	}
	var backup backupPage
	if !c.WithoutBackup {
		backup, err = readBackup(c.Input)
	}
	if err != nil {
		return fmt.Errorf("--input %s must be a complete, unchanged file from 'tuvalo backup': %w", c.Input, err)
	}
	var total cluster.RestoreResult
	batches := slices.Collect(cluster.SplitRecords(backup.Records, restoreBatchSize, restoreBatchBytes))
	if len(batches) == 0 { // without records, it still has nodes
		batches = append(batches, nil)
	}
	for _, batch := range batches {
		var result cluster.RestoreResult
		page := membership.MatchPage{
			Records: batch, ArchiveNodes: backup.ArchiveNodes, RemovedArchiveNodes: backup.RemovedArchiveNodes, ArchiveDisks: backup.ArchiveDisks,
		}
		if err := adminClient.Post(ctx, "/v1/restore", auth.AnyMatch, page, &result); err != nil {
			return fmt.Errorf("the restore stopped after %d records, and can be repeated: %w", total.RestoredCount, err)
		}
		total.RestoredCount += result.RestoredCount
		total.ExistingCount += result.ExistingCount
		total.DeletedCount += result.DeletedCount
	}
	_, err = fmt.Printf("Match records in the backup: %d. Restored: %d. Already present: %d. Deleted since: %d.\n",
		len(backup.Records), total.RestoredCount, total.ExistingCount, total.DeletedCount)
	return err
}

// readBackup returns no record until it has verified the checksum of all.
func readBackup(path string) (backup backupPage, err error) {
	file, err := os.Open(path)
	if err != nil {
		return backupPage{}, err
	}
	defer file.Close()
	content, err := gzip.NewReader(file)
	if err != nil {
		return backupPage{}, err
	}
	for decoder := json.NewDecoder(content); ; {
		var page backupPage
		if err := decoder.Decode(&page); errors.Is(err, io.EOF) && decoder.InputOffset() > 0 {
			return backup, nil
		} else if err != nil {
			return backupPage{}, err
		} else if page.Version < 1 || page.Version > backupVersion {
			return backupPage{}, fmt.Errorf("tuvalo_backup is %d; this release reads versions 1 to %d",
				page.Version, backupVersion)
		}
		backup.addPage(page)
	}
}

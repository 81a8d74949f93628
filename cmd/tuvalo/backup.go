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

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/protocol"
)

const (
	// restoreBatchSize lets a coordinator answer within the client's timeout of 15 s. It writes nothing until it has asked
	// the object store about each missing record and its broadcast, 32 at a time and for up to 3 s each.
	restoreBatchSize  = 64
	restoreBatchBytes = 4 << 20
)

func init() {
	registerCommand(groupOperate, "backup",
		"Write the coordinators' match records, without frames, to a file.", &backupCommand{})
	registerCommand(groupOperate, "restore",
		"Add the match records of a backup that the coordinators lack.", &restoreCommand{})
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
	content, _ := os.ReadFile(c.Output) // any other file has no records
	previous, _ := summarizeBackup(content)
	backup := newBackupSummary()
	err = writeBackup(ctx, adminClient, file, func(page backupPage) {
		backup.addPage(page)
		for _, match := range page.Records {
			delete(previous.scheduledIDs, match.Match)
		}
	})
	err = errors.Join(err, file.Sync(), file.Close())
	if err == nil {
		err = checkReplacement(ctx, adminClient, c.Output, previous, backup)
	}
	if err == nil {
		err = os.Rename(file.Name(), c.Output)
	}
	if err == nil {
		_, err = fmt.Printf("Wrote %d match records to %s.\n", backup.recordCount, c.Output)
	}
	return err
}

// checkReplacement refuses to replace a backup at path by one of coordinators that have lost their data and cannot
// know it: they have no trace of any match, of one of its schedules, or of any archive node of one of its matches.
// previous.scheduledIDs must omit the IDs of next.
func checkReplacement(ctx context.Context, adminClient *client.Client, path string, previous, next *backupSummary) error {
	isLost := previous.recordCount > 0 && next.recordCount == 0
	for _, state := range []string{"deleted", "ended"} { // a backup omits the ended matches that only the object store has
		if isLost {
			var list protocol.MatchList
			if err := adminClient.Call(ctx, http.MethodGet, "/v1/matches?limit=1&state="+state, auth.AnyMatch, &list); err != nil {
				return err
			}
			isLost = len(list.Matches) == 0
		}
	}
	if isLost = isLost || previous.hasMatchOnUnknownNodes(next); !isLost {
		var err error
		if isLost, err = hasLostSchedule(ctx, adminClient, previous.scheduledIDs); err != nil {
			return err
		}
	}
	if isLost {
		return fmt.Errorf("--output %s has matches of which the coordinators know nothing, so it is unchanged; "+
			"run 'tuvalo restore' with it first, or choose another file", path)
	}
	return nil
}

// hasLostSchedule reports whether one of the scheduled IDs in missing is neither deleted nor stored. A rebuild omits
// a schedule whose copies are on nodes that are down. Coordinators with cluster.DeletedRecordLimit deleted records may have forgotten it.
func hasLostSchedule(ctx context.Context, adminClient *client.Client, missing map[string]bool) (bool, error) {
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
		if err != nil && protocol.AsError(err).Code != protocol.CodeUnknownMatch {
			return false, fmt.Errorf("cannot tell whether the scheduled match %q of the previous backup was played: %w", id, err)
		} else if !match.IsStored() {
			return true, nil
		}
	}
	return false, nil
}

func writeBackup(ctx context.Context, adminClient *client.Client, output io.Writer, onPage func(backupPage)) error {
	compressor := gzip.NewWriter(output)
	for after := ""; ; {
		var page membership.MatchPage
		pagePath := "/v1/backup?after=" + url.QueryEscape(after)
		if err := adminClient.Call(ctx, http.MethodGet, pagePath, auth.AnyMatch, &page); err != nil {
			return err
		}
		line := backupPage{backupVersion, page.Records, page.ArchiveNodes, page.RemovedArchiveNodes, page.ArchiveDisks}
		if err := json.NewEncoder(compressor).Encode(line); err != nil {
			return err
		}
		onPage(line)
		after = page.Next
		if after == "" {
			return compressor.Close()
		}
	}
}

type restoreCommand struct {
	clientFlags
	Input         string `required:"" xor:"source" placeholder:"FILE" help:"File from 'tuvalo backup'."`
	WithoutBackup bool   `required:"" xor:"source" help:"Only admit the running nodes of a cluster without credentials and --cluster-id."`
}

// maxRestorePostCount calls of Client.Post, which retries for 5 s, outlast the coordinators' wait for the nodes of lost data.
const maxRestorePostCount = 4

func (c *restoreCommand) Run(ctx context.Context) error {
	adminClient, err := c.newClient()
	if err != nil {
		return err
	}
	var content []byte // which may come from a pipe
	backup := newBackupSummary()
	if !c.WithoutBackup {
		if content, err = os.ReadFile(c.Input); err == nil {
			backup, err = summarizeBackup(content)
		}
	}
	if err != nil {
		return fmt.Errorf("--input %s must be a complete, unchanged file from 'tuvalo backup': %w", c.Input, err)
	}
	var total cluster.RestoreResult
	restoreBatch := func(records []cluster.MatchRecord) error {
		var result cluster.RestoreResult
		nodes := backup.lastPage
		page := membership.MatchPage{
			Records: records, ArchiveNodes: nodes.ArchiveNodes, RemovedArchiveNodes: nodes.RemovedArchiveNodes, ArchiveDisks: nodes.ArchiveDisks,
		}
		var err error
		for range maxRestorePostCount {
			err = adminClient.Post(ctx, "/v1/restore", auth.AnyMatch, page, &result)
			if err == nil || protocol.AsError(err).Code != protocol.CodeOverloaded {
				break
			}
		}
		total.RestoredCount += result.RestoredCount
		total.ExistingCount += result.ExistingCount
		total.DeletedCount += result.DeletedCount
		return err
	}
	if backup.recordCount == 0 { // it still has nodes
		err = restoreBatch(nil)
	} else {
		err = visitBackup(content, func(page backupPage) error {
			for batch := range cluster.SplitRecords(page.Records, restoreBatchSize, restoreBatchBytes) {
				if err := restoreBatch(batch); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err != nil {
		return fmt.Errorf("the restore stopped after %d records, and can be repeated: %w", total.RestoredCount, err)
	}
	_, err = fmt.Printf("Match records in the backup: %d. Restored: %d. Already present: %d. Deleted since: %d.\n",
		backup.recordCount, total.RestoredCount, total.ExistingCount, total.DeletedCount)
	return err
}

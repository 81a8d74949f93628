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
)

const (
	backupVersion = 1
	// restoreBatchSize lets a coordinator answer before the client asks the next one too.
	restoreBatchSize = 500
)

func init() {
	registerCommand(groupOperate, "backup",
		"Write the coordinators' match records, without frames, to a file.", &backupCommand{})
	registerCommand(groupOperate, "restore",
		"Add the match records of a backup that the coordinators lack.", &restoreCommand{})
}

// backupPage is one line of a backup, which is JSON Lines in gzip. The gzip trailer detects truncation and damage.
type backupPage struct {
	Version      int                   `json:"tuvalo_backup"`
	Records      []cluster.MatchRecord `json:"records"`
	ArchiveNodes []string              `json:"archive_nodes,omitempty"`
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
	matchCount, err := writeBackup(ctx, adminClient, file)
	err = errors.Join(err, file.Sync(), file.Close())
	if err == nil {
		err = os.Rename(file.Name(), c.Output)
	}
	if err == nil {
		_, err = fmt.Printf("Wrote %d match records to %s.\n", matchCount, c.Output)
	}
	return err
}

func writeBackup(ctx context.Context, adminClient *client.Client, output io.Writer) (matchCount int, err error) {
	compressor := gzip.NewWriter(output)
	for after := ""; ; {
		var page membership.MatchPage
		pagePath := "/v1/backup?after=" + url.QueryEscape(after)
		if err := adminClient.Call(ctx, http.MethodGet, pagePath, auth.AnyMatch, &page); err != nil {
			return 0, err
		}
		line := backupPage{backupVersion, page.Records, page.ArchiveNodes}
		if err := json.NewEncoder(compressor).Encode(line); err != nil {
			return 0, err
		}
		matchCount += len(page.Records)
		after = page.Next
		if after == "" {
			return matchCount, compressor.Close()
		}
	}
}

type restoreCommand struct {
	clientFlags
	Input string `required:"" placeholder:"FILE" help:"File from 'tuvalo backup'."`
}

func (c *restoreCommand) Run(ctx context.Context) error {
	adminClient, err := c.newClient()
	if err != nil {
		return err
	}
	backup, err := readBackup(c.Input)
	if err != nil {
		return fmt.Errorf("--input %s must be a complete, unchanged file from 'tuvalo backup': %w", c.Input, err)
	}
	var total cluster.RestoreResult
	for batch := range slices.Chunk(backup.Records, restoreBatchSize) {
		var result cluster.RestoreResult
		page := membership.MatchPage{Records: batch, ArchiveNodes: backup.ArchiveNodes}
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
		} else if page.Version != backupVersion {
			return backupPage{}, fmt.Errorf("tuvalo_backup is %d; this release reads version %d",
				page.Version, backupVersion)
		}
		backup.Records, backup.ArchiveNodes = append(backup.Records, page.Records...), page.ArchiveNodes
	}
}

package bucket

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/maypok86/otter/v2"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/objectstore"
	"tuvalo.example/spectator/protocol"
)

// FindByID returns the matches that were created under id and are not deleted, those of owned directories first.
func (b *Bucket) FindByID(ctx context.Context, id string) ([]Record, error) {
	if protocol.ValidateMatchID(id) != nil {
		return nil, nil
	}
	return b.findRecords(ctx, id+separator)
}

// FindByKey returns nil if the bucket lacks the match, or if it is deleted.
func (b *Bucket) FindByKey(ctx context.Context, key cluster.MatchKey) (*Record, error) {
	if protocol.ValidateMatchID(key.Name()) != nil {
		return nil, nil
	}
	records, err := b.findRecords(ctx, key.Name()+formatSuffix(key))
	if len(records) == 0 {
		return nil, err
	}
	return &records[0], nil
}

// findRecords returns the latest record of each key whose names start with prefix, from the first directory that has one.
func (b *Bucket) findRecords(ctx context.Context, prefix string) (records []Record, err error) {
	directories, err := b.ListDirectories(ctx)
	if err != nil {
		return nil, err
	}
	names, err := b.listInDirectories(ctx, directories, recordPrefix+prefix)
	if err != nil {
		return nil, err
	}
	seenKeys := map[cluster.MatchKey]bool{"": true}
	for index, directory := range directories {
		for _, name := range slices.Backward(names[index]) {
			if key := parseRecordName(directory, name); !seenKeys[key] {
				seenKeys[key] = true
				if match, err := b.readRecord(ctx, directory, key, name); err != nil {
					return nil, err
				} else if match != nil {
					records = append(records, *match)
				}
			}
		}
	}
	return records, nil
}

// FindForeignDirectory returns a directory of another cluster that has a record of key, or "".
func (b *Bucket) FindForeignDirectory(ctx context.Context, key cluster.MatchKey) (string, error) {
	directories, err := b.ListDirectories(ctx)
	if err != nil {
		return "", err
	}
	directories = slices.DeleteFunc(directories, b.IsOwned)
	names, err := b.listInDirectories(ctx, directories, recordPrefix+key.Name()+formatSuffix(key))
	if index := slices.IndexFunc(names, func(found []string) bool { return len(found) > 0 }); index >= 0 {
		return directories[index], nil
	}
	return "", err
}

// listInDirectories returns, for each of directories, all names that continue with prefix.
func (b *Bucket) listInDirectories(ctx context.Context, directories []string, prefix string) ([][]string, error) {
	return MapDirectories(directories, func(directory string) ([]string, error) {
		names, _, err := b.Client.ListNames(ctx, directory+prefix, "", math.MaxInt)
		return names, err
	})
}

// Tombstone says that the owner of Directory has deleted the match with Key.
type Tombstone struct {
	Directory string
	Key       cluster.MatchKey
}

// ListTombstones returns those of all directories for the matches that were created under id.
func (b *Bucket) ListTombstones(ctx context.Context, id string) (tombstones []Tombstone, err error) {
	directories, err := b.ListDirectories(ctx)
	if err != nil || protocol.ValidateMatchID(id) != nil {
		return nil, err
	}
	names, err := b.listInDirectories(ctx, directories, tombstonePrefix+id+separator)
	for index, directory := range directories {
		for _, name := range names[index] {
			tombstones = append(tombstones, Tombstone{directory, parseNameKey(directory+tombstonePrefix, name)})
		}
	}
	return tombstones, err
}

// readRecord returns nil if the match is deleted.
func (b *Bucket) readRecord(ctx context.Context, directory string, key cluster.MatchKey, name string) (*Record, error) {
	if isDeleted, err := b.HasTombstone(ctx, key, directory); isDeleted || err != nil {
		return nil, err
	}
	encoded, err := b.records.Get(ctx, name, otter.LoaderFunc[string, []byte](func(ctx context.Context, name string) ([]byte, error) {
		return b.Client.ReadObject(ctx, name, maxRecordSize)
	}))
	if errors.Is(err, objectstore.ErrNotFound) { // a full bucket deletes it before it has space for the tombstone
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var match Record
	// A record that named another directory could make its owner write there.
	if json.Unmarshal(encoded, &match) != nil || !match.IsReleased() || !match.IsFinished() || formatRecordName(&match) != name {
		b.records.Invalidate(name)
		return nil, fmt.Errorf("the object %q is not the record of match %q", name, key)
	}
	return &match, nil
}

// HasTombstone reports whether this cluster, or the owner of one of directories, has deleted the match.
func (b *Bucket) HasTombstone(ctx context.Context, key cluster.MatchKey, directories ...string) (bool, error) {
	directories = slices.Compact(slices.Sorted(slices.Values(slices.Concat(b.listOwned(), directories))))
	results, err := MapDirectories(directories, func(directory string) (bool, error) {
		return b.hasEmptyObject(ctx, formatKeyPrefix(directory, tombstonePrefix, key))
	})
	if slices.Contains(results, true) {
		return true, nil
	}
	return false, err
}

// ListIDs returns, in order, the original IDs in directory that start with prefix and follow after. It reads limit names,
// which may repeat an ID. next is the after of the following page, or empty on the last.
func (b *Bucket) ListIDs(ctx context.Context, directory, prefix, after string, limit int) (ids []string, next string, err error) {
	start := directory + recordPrefix
	names, hasMore, err := b.Client.ListNames(ctx, start+prefix, start+formatAfter(after), limit)
	for _, name := range names {
		if key := parseRecordName(directory, name); key != "" {
			ids = append(ids, key.Name())
		}
	}
	if ids = slices.Compact(ids); hasMore && len(ids) > 0 {
		next = ids[len(ids)-1]
	}
	return ids, next, err
}

// ListAliases is ListIDs for the aliases that truncate their original ID.
func (b *Bucket) ListAliases(
	ctx context.Context, directory, prefix, after string, limit int,
) (aliases []Alias, next string, err error) {
	start := directory + aliasPrefix
	names, hasMore, err := b.Client.ListNames(ctx, start+prefix, start+formatAfter(after), limit)
	for _, name := range names {
		if alias, isValid := parseAliasName(directory, name); isValid {
			aliases = append(aliases, alias)
		}
	}
	if hasMore && len(aliases) > 0 {
		next = aliases[len(aliases)-1].ID
	}
	return aliases, next, err
}

// FindTruncatedIDs returns the original IDs that alias truncates. It must be one for which cluster.MayTruncateID is true.
func (b *Bucket) FindTruncatedIDs(ctx context.Context, alias string) (ids []string, err error) {
	if protocol.ValidateMatchID(alias) != nil {
		return nil, nil
	}
	directories, err := b.ListDirectories(ctx)
	for index := 0; index < len(directories) && err == nil; index++ {
		var found []Alias
		found, _, err = b.ListAliases(ctx, directories[index], alias+separator, "", math.MaxInt)
		for _, entry := range found {
			ids = append(ids, entry.OriginalID)
		}
	}
	if len(ids) > 0 || err != nil {
		return ids, err
	}
	aliases, err := b.ScanAliases(ctx, alias[:cluster.AliasStemLength]) // only for an alias without an entry, or an unknown one
	if index := slices.IndexFunc(aliases, func(entry Alias) bool { return entry.ID == alias }); index >= 0 {
		return []string{aliases[index].OriginalID}, nil
	}
	return nil, err
}

// ScanAliases returns the aliases of the IDs that extend stem, which must have cluster.AliasStemLength characters. It derives
// them from the names of all those IDs' records, because an upload from before the index of aliases has no entry in it.
func (b *Bucket) ScanAliases(ctx context.Context, stem string) (aliases []Alias, err error) {
	if protocol.ValidateMatchID(stem) != nil {
		return nil, nil
	}
	directories, err := b.ListDirectories(ctx)
	for index := 0; index < len(directories) && err == nil; index++ {
		var names []string
		names, _, err = b.Client.ListNames(ctx, directories[index]+recordPrefix+stem, "", math.MaxInt)
		for _, name := range names {
			if key := parseRecordName(directories[index], name); len(key.Name()) > len(stem) {
				aliases = append(aliases, Alias{ID: key.FormatAlias(), OriginalID: key.Name()})
			}
		}
	}
	return aliases, err
}

// ListEnds is ListIDs for the entries whose cursors follow after, the newest first. It returns the latest of each key.
func (b *Bucket) ListEnds(ctx context.Context, directory, after string, limit int) (ends []End, next string, err error) {
	start := directory + endPrefix
	names, hasMore, err := b.Client.ListNames(ctx, start, start+formatAfter(after), limit)
	for _, name := range names {
		if end, isValid := parseEndName(directory, name); !isValid {
			continue
		} else if last := len(ends) - 1; last >= 0 && ends[last].Key == end.Key && ends[last].Cursor == end.Cursor {
			ends[last] = end
		} else {
			ends = append(ends, end)
		}
	}
	if hasMore && len(ends) > 0 {
		next = ends[len(ends)-1].Cursor
	}
	return ends, next, err
}

// ListOwners returns the arguments of PutOwner for directory.
func (b *Bucket) ListOwners(ctx context.Context, directory string) ([]string, error) {
	names, _, err := b.Client.ListNames(ctx, directory+ownerPrefix, "", math.MaxInt)
	for index, name := range names {
		names[index] = strings.TrimPrefix(name, directory+ownerPrefix)
	}
	return names, err
}

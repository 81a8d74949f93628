package bucket

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/objectstore"
)

// ErrDeleted is the result of PutRecord for a match that has a tombstone.
var ErrDeleted = errors.New("the object store has a tombstone of the match")

// HasFrames reports whether the object of the match with key exists, and has its size.
func (b *Bucket) HasFrames(ctx context.Context, key cluster.MatchKey, object *cluster.StoredObject) (bool, error) {
	size, err := b.Client.GetSize(ctx, FormatFramesName(key, object))
	if errors.Is(err, objectstore.ErrNotFound) {
		return false, nil
	}
	return size == object.Size, err
}

// PutRecord makes a stored match, or a later version of it, known to every reader of the bucket.
func (b *Bucket) PutRecord(ctx context.Context, match Record) error {
	match.MatchRecord = match.ToReleased()
	key, directory, endName := match.Key(), match.Object.Directory, formatEndName(&match)
	if !b.IsOwned(directory) {
		return fmt.Errorf("match %q is in the directory %s of another cluster", key, directory)
	}
	if name := formatAliasName(directory, key); name != "" { // first, so that every listed alias can be looked up
		if err := b.Client.PutObject(ctx, name, nil); err != nil {
			return err
		}
	}
	encoded, _ := json.Marshal(&match) // its times were decoded from JSON
	if err := b.Client.PutObject(ctx, formatRecordName(&match), encoded); err != nil {
		return err
	} else if err := b.Client.PutObject(ctx, endName, nil); err != nil {
		return err
	}
	// A deletion writes its tombstone before it lists the objects, so one of the two sees the other.
	if isDeleted, err := b.HasTombstone(ctx, key, directory); err != nil {
		return err
	} else if isDeleted {
		return cmp.Or(b.deleteObjects(ctx, directory, key, match.EndedAt), ErrDeleted)
	} else if match.KeepVersion == 0 {
		return nil
	}
	return b.deleteSelected(ctx, formatEndPrefix(directory, key, match.EndedAt), func(name string) bool { return name < endName })
}

// PutOwner must precede the first PutRecord in directory whose Record.OwnershipID is id.
func (b *Bucket) PutOwner(ctx context.Context, directory, id string) error {
	return b.Client.PutObject(ctx, directory+ownerPrefix+id, nil)
}

// DeleteLateUploads reads the names of up to limit uploads in directory that follow after, and removes those of deleted
// matches. A server can execute a write after its writer has given up. next is empty after the last upload.
func (b *Bucket) DeleteLateUploads(ctx context.Context, directory, after string, limit int) (next string, err error) {
	uploadStart, tombstoneStart := directory+framesPrefix, directory+tombstonePrefix
	uploads, hasMore, err := b.Client.ListNames(ctx, uploadStart, after, limit)
	if err != nil || len(uploads) == 0 {
		return "", err
	} else if hasMore {
		next = uploads[len(uploads)-1]
	}
	// Both kinds have the same order, so tombstones only needs to reach the current upload.
	var tombstones []string
	for hasMore = true; len(uploads) > 0; uploads = uploads[1:] {
		key := parseNameKey(uploadStart, uploads[0])
		name := formatKeyPrefix(directory, tombstonePrefix, key)
		if key != "" && hasMore && (len(tombstones) == 0 || tombstones[len(tombstones)-1] < name) {
			tombstones, hasMore, err = b.Client.ListNames(ctx, tombstoneStart, strings.TrimSuffix(name, separator), limit)
		}
		if _, isDeleted := slices.BinarySearch(tombstones, name); err == nil && isDeleted {
			err = b.Client.DeleteObject(ctx, uploads[0])
		}
		if err != nil {
			return after, err
		}
	}
	return next, nil
}

// DeleteOtherUploads frees what failed or repeated uploads of the match with key have left beside object.
// It fails if object is absent, because another upload may then have replaced it.
func (b *Bucket) DeleteOtherUploads(ctx context.Context, key cluster.MatchKey, object *cluster.StoredObject) error {
	prefix, ownName := formatKeyPrefix(object.Directory, framesPrefix, key), FormatFramesName(key, object)
	names, _, err := b.Client.ListNames(ctx, prefix, "", math.MaxInt)
	if err != nil || !slices.Contains(names, ownName) {
		return cmp.Or(err, fmt.Errorf("the object store does not list %q", ownName))
	}
	for _, name := range names {
		if name != ownName {
			err = cmp.Or(err, b.Client.DeleteObject(ctx, name))
		}
	}
	return cmp.Or(err, b.Client.AbortUploads(ctx, prefix))
}

// DeleteMatch deletes the match with key from the owned directories for good, also if its upload is still in progress.
func (b *Bucket) DeleteMatch(ctx context.Context, key cluster.MatchKey, endedAt time.Time) error {
	for _, directory := range b.listOwned() {
		name := formatKeyPrefix(directory, tombstonePrefix, key)
		err := b.Client.PutObject(ctx, name, nil)
		if err != nil && b.deleteObjects(ctx, directory, key, endedAt) == nil { // a full bucket may have space now
			err = b.Client.PutObject(ctx, name, nil)
		}
		if err != nil {
			return err
		} else if err := b.deleteObjects(ctx, directory, key, endedAt); err != nil {
			return err
		}
	}
	return nil
}

// deleteObjects removes the entry of the index last, so that retention finds what a crash leaves.
func (b *Bucket) deleteObjects(ctx context.Context, directory string, key cluster.MatchKey, endedAt time.Time) error {
	frames := formatKeyPrefix(directory, framesPrefix, key)
	prefixes := []string{
		formatKeyPrefix(directory, recordPrefix, key), formatAliasName(directory, key), frames, formatEndPrefix(directory, key, endedAt),
	}
	for _, prefix := range slices.DeleteFunc(prefixes, func(prefix string) bool { return prefix == "" }) {
		if err := b.deleteSelected(ctx, prefix, func(string) bool { return true }); err != nil {
			return err
		}
	}
	return b.Client.AbortUploads(ctx, frames)
}

func (b *Bucket) deleteSelected(ctx context.Context, prefix string, isSelected func(name string) bool) error {
	names, _, err := b.Client.ListNames(ctx, prefix, "", math.MaxInt)
	for _, name := range names {
		if err == nil && isSelected(name) {
			err = b.Client.DeleteObject(ctx, name)
		}
	}
	return err
}

package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"tuvalo.example/spectator/audit/record"
)

const (
	// RelayDeletionTimeout is how long relays may serve a deleted match.
	RelayDeletionTimeout = 5 * time.Second
	maxListAge           = 1500 * time.Millisecond
)

// happenedBefore reports whether the change with the time changed has happened, and precedes at.
func happenedBefore(changed, at time.Time) bool { return !changed.IsZero() && changed.Before(at) }

func (c *checker) mayBeDeleted(match string, at time.Time) bool {
	return happenedBefore(c.Matches[match].DeletionRequested, at)
}

// getSnapshotTime returns the time before which listing reflects every confirmed change.
func getSnapshotTime(listing record.Listing) time.Time {
	if listing.IsDescription {
		return listing.Start
	}
	return listing.Start.Add(-maxListAge)
}

// checkDeletions requires that no replay, download, list or description has a match after its confirmed deletion.
func (c *checker) checkDeletions() {
	checkRequest := func(request, match string, started time.Time, hasMatch bool) {
		if deleted := c.Matches[match].Deleted; happenedBefore(deleted, started) {
			c.checkedCount++
			if hasMatch {
				c.addViolation(started, "%s has %s, whose deletion was confirmed at %s", request, match, c.formatSubject(deleted, ""))
			}
		}
	}
	for _, replay := range c.Replays {
		checkRequest("a replay", replay.Match, replay.Started.Add(-RelayDeletionTimeout), len(replay.Frames) > 0 || replay.Failure == "")
	}
	for _, download := range c.Downloads {
		checkRequest(download.Name, download.Match, download.Started.Add(-RelayDeletionTimeout), true)
	}
	for _, listing := range c.Listings {
		entries := indexEntries(listing)
		for match := range c.Matches {
			if strings.HasPrefix(match, listing.Prefix) {
				_, isListed := entries[match]
				checkRequest(describeListing(listing), match, getSnapshotTime(listing), isListed)
			}
		}
	}
}

func (c *checker) checkDownloads() {
	firstDownloads := map[[2]string]record.Download{}
	for _, download := range c.Downloads {
		key := [2]string{download.Match, download.Name}
		first, isRepeated := firstDownloads[key]
		if !isRepeated {
			firstDownloads[key] = download
			continue
		}
		c.checkedCount++
		if download.Checksum != first.Checksum {
			c.addViolation(download.Started, "%s of %s differs from that at %s", download.Name, download.Match, c.formatSubject(first.Started, ""))
		}
	}
}

func indexEntries(listing record.Listing) map[string]record.Entry {
	entries := map[string]record.Entry{}
	for _, entry := range listing.Entries {
		entries[entry.Match] = entry
	}
	return entries
}

func describeListing(listing record.Listing) string {
	return fmt.Sprintf("a list (prefix %q, description %t, newest %t, range %t, %d entries, %v)", listing.Prefix, listing.IsDescription,
		listing.IsNewestFirst, !listing.Since.IsZero(), len(listing.Entries), listing.End.Sub(listing.Start).Round(time.Millisecond))
}

func isSelected(listing record.Listing, match string, endedAt time.Time) bool {
	return strings.HasPrefix(match, listing.Prefix) && !endedAt.Before(listing.Since) && (listing.Before.IsZero() || endedAt.Before(listing.Before))
}

// checkListings requires that a list has exactly the selected matches, once and in order, with their confirmed fields.
func (c *checker) checkListings() {
	for _, listing := range c.Listings {
		c.checkedCount++
		addViolation := func(format string, arguments ...any) {
			c.addViolation(listing.Start, "%s %s", describeListing(listing), fmt.Sprintf(format, arguments...))
		}
		entries, snapshotTime := indexEntries(listing), getSnapshotTime(listing)
		if len(entries) != len(listing.Entries) {
			addViolation("has a match twice")
		}
		if !slices.IsSortedFunc(listing.Entries, func(a, b record.Entry) int {
			if listing.IsNewestFirst {
				return b.EndedAt.Truncate(time.Microsecond).Compare(a.EndedAt.Truncate(time.Microsecond))
			}
			return cmp.Compare(a.Match, b.Match)
		}) {
			addViolation("is out of order")
		}
		for id, match := range c.Matches {
			entry, isListed := entries[id]
			switch {
			case isListed && !isSelected(listing, id, entry.EndedAt):
				addViolation("has the unselected %+v", entry)
			case !happenedBefore(match.Ended, snapshotTime) || c.mayBeDeleted(id, listing.End):
			case !isListed && isSelected(listing, id, match.EndedAt):
				addViolation("omits %s", id)
			case isListed && (entry.Title != id || !entry.EndedAt.Equal(match.EndedAt) || !entry.Kept && happenedBefore(match.Kept, snapshotTime)):
				addViolation("has %+v, expected ended_at %v and kept %t", entry, match.EndedAt, happenedBefore(match.Kept, snapshotTime))
			}
		}
	}
}

// checkWebhooks ignores a repeated ID. The others must be in order, and announce each match's start, end and complete recording.
func (c *checker) checkWebhooks() {
	isSeen, types, versions := map[string]bool{}, map[string][]string{}, map[string]int{}
	for _, webhook := range c.Webhooks {
		match := webhook.Data.Match
		if isSeen[webhook.ID] || !c.Matches[match].ExpectsWebhooks {
			continue
		}
		if webhook.Data.Version < versions[match] || webhook.Data.MissingFrameCount > 0 {
			c.addViolation(c.Started, "%+v follows version %d, or has missing frames", webhook, versions[match])
		}
		isSeen[webhook.ID], types[match], versions[match] = true, append(types[match], webhook.Type), webhook.Data.Version
	}
	for id, match := range c.Matches {
		if !match.ExpectsWebhooks {
			continue
		}
		c.checkedCount++
		hasLoss := slices.ContainsFunc(c.Replays, func(r *record.Replay) bool { return r.Match == id && record.GetErrorCode(r.Failure) == "data_loss" })
		switch expected := []string{"match.started", "match.ended", "match.saved"}; {
		case slices.Equal(types[id], expected):
		case hasLoss && slices.Equal(types[id], expected[:2]):
			c.addExcused(match.Ended, "%s has no match.saved, because its replay ends with data_loss", id)
		default:
			c.addViolation(match.Ended, "%s has the webhooks %q, expected %q", id, types[id], expected)
		}
	}
}

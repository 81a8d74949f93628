package feedback

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tuvalo.example/spectator/protocol"
)

const (
	// entryLifetime is how long a silent relay's viewers remain in the audience.
	// It far exceeds the time that they need to reconnect elsewhere.
	entryLifetime = 15 * time.Second

	// These limits bound memory and keep every sum far from overflow.
	maxEntryCount    = 4096
	maxRelayIDLength = 128
	maxViewerCount   = 1_000_000
	maxLinkRateKbps  = 100_000_000
)

// AudienceTable holds the youngest Audience entry of each relay for one match. The zero
// value is ready to use.
type AudienceTable struct {
	entries map[string]audienceEntry
}

type audienceEntry struct {
	audience  protocol.Audience
	countTime time.Duration
}

// Update merges entries received at now. It ignores entries with impossible
// values, and new relays beyond maxEntryCount.
func (t *AudienceTable) Update(now time.Duration, entries []protocol.Audience) {
	if t.entries == nil {
		t.entries = make(map[string]audienceEntry)
	}
	if len(t.entries) >= maxEntryCount {
		t.deleteExpired(now)
	}
	for _, audience := range entries {
		if !isValid(audience) {
			continue
		}
		countTime := now - time.Duration(audience.AgeMillis)*time.Millisecond
		previous, known := t.entries[audience.Relay]
		if known && countTime >= previous.countTime || !known && len(t.entries) < maxEntryCount {
			t.entries[audience.Relay] = audienceEntry{audience: audience, countTime: countTime}
		}
	}
}

// GetEntries returns a new slice of the unexpired entries, sorted by relay, with
// their ages at now.
func (t *AudienceTable) GetEntries(now time.Duration) []protocol.Audience {
	t.deleteExpired(now)
	entries := make([]protocol.Audience, 0, len(t.entries))
	for _, entry := range t.entries {
		entry.audience.AgeMillis = int(max(0, now-entry.countTime).Milliseconds())
		entries = append(entries, entry.audience)
	}
	slices.SortFunc(entries, func(a, b protocol.Audience) int { return cmp.Compare(a.Relay, b.Relay) })
	return entries
}

func (t *AudienceTable) deleteExpired(now time.Duration) {
	maps.DeleteFunc(t.entries, func(_ string, entry audienceEntry) bool { return now-entry.countTime >= entryLifetime })
}

func isValid(audience protocol.Audience) bool {
	return audience.Relay != "" && len(audience.Relay) <= maxRelayIDLength &&
		0 <= audience.AgeMillis && int64(audience.AgeMillis) < entryLifetime.Milliseconds() &&
		0 <= audience.StrugglingCount && audience.StrugglingCount <= audience.ViewerCount &&
		0 <= audience.JoinedCount && audience.JoinedCount <= audience.ViewerCount &&
		audience.ViewerCount <= maxViewerCount &&
		0 <= audience.StrugglingRateKbps && audience.StrugglingRateKbps <= maxLinkRateKbps
}

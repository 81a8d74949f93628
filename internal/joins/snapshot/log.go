package snapshot

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/cluster/membership"
)

const (
	// PublishInterval is the time between two updates.
	PublishInterval = time.Second
	// MaxUpdateWait is how long a coordinator holds a request for which it has no update.
	MaxUpdateWait = 2 * PublishInterval
	// retainedUpdateCount lets a relay that was delayed continue without a full snapshot.
	retainedUpdateCount = 30
	// Viewer counts and quality change all the time, so each update refreshes them for only
	// refreshedMatchCount matches, in turn. It also has each viewer count that has changed by
	// minViewerChange and by 1/viewerChangeDivisor, because placement depends on those.
	refreshedMatchCount = 100
	minViewerChange     = 16
	viewerChangeDivisor = 8
	// maxUpdateSize is several times a full snapshot at ten times the target size.
	maxUpdateSize = 256 << 20
)

// Log turns one coordinator's snapshots into updates. Each is encoded once for all relays.
// It is safe for concurrent use.
type Log struct {
	mutex     sync.Mutex
	version   membership.Version
	published *Snapshot
	// updates is encoded, and ends with that of version.
	updates    [][]byte
	encodeFull func() []byte
	appended   chan struct{}
	appendedAt time.Time
	closed     chan struct{}
	// refreshOffset is the position of the next match to refresh, among those that need it.
	refreshOffset int
}

// NewLog returns an empty log. generation must be random.
func NewLog(generation uint64) *Log {
	return &Log{
		version: membership.Version{Generation: generation}, appended: make(chan struct{}), closed: make(chan struct{}),
		published: &Snapshot{Matches: map[string]Match{}},
	}
}

// Append publishes current.
func (l *Log) Append(current *Snapshot) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	update := l.computeUpdate(current)
	published, err := update.Apply(l.published)
	if err != nil {
		return err
	}
	l.version, l.published, l.appendedAt = update.Version, published, time.Now()
	l.updates = append(l.updates[max(len(l.updates)+1-retainedUpdateCount, 0):], encodeUpdate(update))
	l.encodeFull = sync.OnceValue(func() []byte {
		matches := slices.Collect(maps.Values(published.Matches))
		return encodeUpdate(&Update{Version: update.Version, IsFull: true, Relays: published.Relays, Matches: matches})
	})
	close(l.appended)
	l.appended = make(chan struct{})
	return nil
}

func (l *Log) computeUpdate(current *Snapshot) *Update {
	update := &Update{Version: l.version, Relays: current.Relays}
	update.Version.Revision++
	if reflect.DeepEqual(current.Members, l.published.Members) {
		update.Members = nil
	} else if update.Members == nil {
		update.Members = []Member{}
	}
	var outdated []Match
	for _, id := range slices.Sorted(maps.Keys(current.Matches)) {
		match, known := current.Matches[id], l.published.Matches[id]
		isUrgent := differsBeyondStatistics(match, known)
		if match.Route == known.Route && match.Incarnation == known.Incarnation {
			match.Incarnation, match.Route = "", ""
		}
		if isUrgent {
			update.Matches = append(update.Matches, match)
		} else if match.ViewerCount != known.ViewerCount || !reflect.DeepEqual(match.Quality, known.Quality) {
			outdated = append(outdated, match)
		}
	}
	for range min(len(outdated), refreshedMatchCount) {
		l.refreshOffset = (l.refreshOffset + 1) % len(outdated)
		update.Matches = append(update.Matches, outdated[l.refreshOffset])
	}
	for id := range l.published.Matches {
		if _, isCurrent := current.Matches[id]; !isCurrent {
			update.RemovedMatches = append(update.RemovedMatches, id)
		}
	}
	return update
}

func differsBeyondStatistics(match, known Match) bool {
	viewerChange := max(match.ViewerCount-known.ViewerCount, known.ViewerCount-match.ViewerCount)
	match.ViewerCount, match.Quality = known.ViewerCount, known.Quality
	return match != known || viewerChange >= max(minViewerChange, known.ViewerCount/viewerChangeDivisor)
}

// WaitForUpdate is GetUpdate, but waits for one until ctx ends or the log is closed.
func (l *Log) WaitForUpdate(ctx context.Context, known membership.Version) []byte {
	for {
		encoded, appended := l.GetUpdate(known)
		if encoded != nil {
			return encoded
		}
		select {
		case <-appended:
		case <-ctx.Done():
			return nil
		case <-l.closed:
			return nil
		}
	}
}

// GetLatestRevision returns the revision of the latest update.
func (l *Log) GetLatestRevision() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.version.Revision
}

// Close ends all waits.
func (l *Log) Close() { close(l.closed) }

// GetUpdate returns the encoded update for a relay that has known. If there is none yet, it returns nil, and a
// channel that the next Append closes. A log that has stopped has none, because the relay may know more.
func (l *Log) GetUpdate(known membership.Version) (encoded []byte, appended <-chan struct{}) {
	l.mutex.Lock()
	version, updates, encodeFull, appended := l.version, l.updates, l.encodeFull, l.appended
	isCurrent := time.Since(l.appendedAt) < MaxUpdateWait
	l.mutex.Unlock()
	missedCount := version.Revision - known.Revision
	switch {
	case known == version || !isCurrent:
		return nil, appended
	case known.Generation != version.Generation || missedCount > uint64(len(updates)):
		return encodeFull(), nil
	}
	return updates[len(updates)-int(missedCount)], nil
}

func encodeUpdate(update *Update) []byte {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	_ = json.NewEncoder(writer).Encode(update) // every value was decoded from JSON or is a finite ratio
	_ = writer.Close()                         // a buffer accepts every write
	return buffer.Bytes()
}

// DecodeUpdate reads a result of Log.GetUpdate.
func DecodeUpdate(encoded io.Reader) (*Update, error) {
	var update Update
	reader, err := gzip.NewReader(encoded)
	var text []byte
	if err == nil {
		text, err = io.ReadAll(io.LimitReader(reader, maxUpdateSize))
	}
	if err == nil {
		err = json.Unmarshal(text, &update)
	}
	if err != nil {
		return nil, fmt.Errorf("decode a snapshot update: %w", err)
	}
	return &update, nil
}

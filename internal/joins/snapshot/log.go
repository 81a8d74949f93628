package snapshot

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"reflect"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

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
	// When many relays join or fail, only the maxCountChangeCount largest such changes are sent at once.
	refreshedMatchCount = 100
	minViewerChange     = 16
	viewerChangeDivisor = 8
	maxCountChangeCount = 500
	// maxFullUpdateCount bounds the encodings of one version. The relays of a failed coordinator share one or two.
	maxFullUpdateCount = 16
	// completeByteRate limits the snapshots for relays that have none, so that a thousand that start
	// together leave the CPU and the network to heartbeats. completeBurst holds those of all relays of the peak.
	completeByteRate = 256 << 20
	completeBurst    = 64 << 20
	// maxUpdateSize is several times a full snapshot at ten times the target size.
	maxUpdateSize = 256 << 20
)

// Log turns one coordinator's snapshots into updates. Each is encoded once for all relays.
// It is safe for concurrent use.
type Log struct {
	mutex     sync.Mutex
	published *Snapshot
	// updates is encoded, and ends with that of published.
	updates [][]byte
	// fullUpdates encodes published, by the Request.Digests that it answers.
	fullUpdates     map[string]func() []byte
	appended        chan struct{}
	appendedAt      time.Time
	completeLimiter *rate.Limiter
	closed          chan struct{}
	// refreshedID is the last match whose statistics had their turn.
	refreshedID string
}

// NewLog returns an empty log. generation must be random.
func NewLog(generation uint64) *Log {
	return &Log{
		appended: make(chan struct{}), closed: make(chan struct{}), completeLimiter: rate.NewLimiter(completeByteRate, completeBurst),
		published: &Snapshot{Version: membership.Version{Generation: generation}, Matches: map[string]Match{}},
	}
}

// Append publishes current. Calls must not overlap.
func (l *Log) Append(current *Snapshot) error {
	update := l.computeUpdate(current) // only Append writes l.published, so requests need not wait for this
	published, err := update.Apply(l.published)
	if err != nil {
		return err
	}
	var encoded []byte
	if update.Version.Revision > 1 { // no relay has revision 0
		encoded = encodeUpdate(update)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.published, l.appendedAt, l.fullUpdates = published, time.Now(), map[string]func() []byte{}
	l.updates = append(l.updates[max(len(l.updates)+1-retainedUpdateCount, 0):], encoded)
	close(l.appended)
	l.appended = make(chan struct{})
	return nil
}

func (l *Log) computeUpdate(current *Snapshot) *Update {
	update := &Update{Version: l.published.Version, Relays: current.Relays}
	update.Version.Revision++
	if reflect.DeepEqual(current.Members, l.published.Members) {
		update.Members = nil
	} else if update.Members == nil {
		update.Members = []Member{}
	}
	omitKnownRoute := func(match Match) Match {
		if known := l.published.Matches[match.Match]; match.Route == known.Route && match.Incarnation == known.Incarnation {
			match.Incarnation, match.Route = "", ""
		}
		return match
	}
	type countChange struct {
		id   string
		size int
	}
	var watchedIDs []string
	var countChanges []countChange
	for id, match := range current.Matches {
		known := l.published.Matches[id]
		switch change := max(match.ViewerCount-known.ViewerCount, known.ViewerCount-match.ViewerCount); {
		case differsBeyondStatistics(match, known):
			update.Matches = append(update.Matches, omitKnownRoute(match))
		case change >= max(minViewerChange, known.ViewerCount/viewerChangeDivisor):
			countChanges = append(countChanges, countChange{id, change})
		case hasStatistics(&match) || hasStatistics(&known):
			watchedIDs = append(watchedIDs, id)
		}
	}
	slices.SortFunc(countChanges, func(a, b countChange) int { return cmp.Or(b.size-a.size, cmp.Compare(a.id, b.id)) })
	for _, change := range countChanges[:min(len(countChanges), maxCountChangeCount)] {
		update.Matches = append(update.Matches, omitKnownRoute(current.Matches[change.id]))
	}
	slices.Sort(watchedIDs)
	start, _ := slices.BinarySearch(watchedIDs, l.refreshedID+"\x00")
	for offset := range min(len(watchedIDs), refreshedMatchCount) {
		l.refreshedID = watchedIDs[(start+offset)%len(watchedIDs)]
		update.Matches = append(update.Matches, omitKnownRoute(current.Matches[l.refreshedID]))
	}
	for id := range l.published.Matches {
		if _, isCurrent := current.Matches[id]; !isCurrent {
			update.RemovedMatches = append(update.RemovedMatches, id)
		}
	}
	return update
}

// hasStatistics selects matches to refresh even if they are unchanged, because a relay may have kept another coordinator's quality.
func hasStatistics(match *Match) bool { return match.ViewerCount > 0 || match.Quality != nil }

func differsBeyondStatistics(match, known Match) bool {
	match.ViewerCount, match.Quality = known.ViewerCount, known.Quality
	return match != known
}

// WaitForUpdate is GetUpdate, but waits for one until ctx ends or the log is closed.
// It also returns nil if a relay without a snapshot would not get its turn by then.
func (l *Log) WaitForUpdate(ctx context.Context, request Request) []byte {
	for {
		encoded, appended := l.GetUpdate(request)
		if encoded != nil {
			if request.Version.Revision == 0 && l.completeLimiter.WaitN(ctx, min(len(encoded), completeBurst)) != nil {
				return nil
			}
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
	return l.published.Version.Revision
}

// Close ends all waits.
func (l *Log) Close() { close(l.closed) }

// GetUpdate returns the encoded update that answers request. If there is none yet, it returns nil, and a
// channel that the next Append closes. A log that has stopped has none, because the relay may know more.
func (l *Log) GetUpdate(request Request) (encoded []byte, appended <-chan struct{}) {
	encode, appended := l.findUpdate(request)
	if encode == nil {
		return nil, appended
	}
	return encode(), nil
}

func (l *Log) findUpdate(request Request) (encode func() []byte, appended <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	published, known := l.published, request.Version
	missedCount := published.Version.Revision - known.Revision
	switch {
	case known == published.Version || time.Since(l.appendedAt) >= MaxUpdateWait:
		return nil, l.appended
	case known.Generation == published.Version.Generation && known.Revision > 0 && missedCount <= uint64(len(l.updates)):
		encoded := l.updates[len(l.updates)-int(missedCount)]
		return func() []byte { return encoded }, nil
	case l.fullUpdates[string(request.Digests)] == nil && len(l.fullUpdates) >= maxFullUpdateCount:
		request.Digests = nil
	}
	if l.fullUpdates[string(request.Digests)] == nil {
		l.fullUpdates[string(request.Digests)] = sync.OnceValue(func() []byte {
			return encodeUpdate(published.computeFullUpdate(request.Digests))
		})
	}
	return l.fullUpdates[string(request.Digests)], nil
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

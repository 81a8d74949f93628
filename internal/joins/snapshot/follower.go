package snapshot

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"tuvalo.example/spectator/internal/cluster/membership"
)

// MaxRequestSize holds the digests of 500,000 matches.
const MaxRequestSize = 4 << 20

// Request asks a coordinator for the update that follows a relay's snapshot.
// It is encoded as a line with Version in JSON, followed by Digests.
type Request struct {
	Version membership.Version
	// Digests, if not empty, describes the relay's matches, so that any coordinator can send only those that differ.
	Digests []byte
}

// DecodeRequest reads a result of Follower.EncodeRequest. The caller must limit encoded to MaxRequestSize.
func DecodeRequest(encoded io.Reader) (request Request, err error) {
	content, err := io.ReadAll(encoded)
	if err != nil {
		return request, err
	}
	line, digests, _ := bytes.Cut(content, []byte{'\n'})
	if request.Digests = digests; len(digests)%digestSize != 0 {
		return request, fmt.Errorf("the digests have %d bytes, which is no multiple of %d", len(digests), digestSize)
	}
	return request, json.Unmarshal(line, &request.Version)
}

// Follower chooses the coordinator that a relay asks. It stays with one until that fails.
type Follower struct {
	// Index, modulo the number of coordinators, is the one to ask.
	Index int
	// failureCount requests in a row have failed.
	failureCount int
}

// EncodeRequest returns the request of a relay that has latest, which may be nil.
func (f *Follower) EncodeRequest(latest *Snapshot) []byte {
	if latest == nil {
		latest = &Snapshot{}
	}
	encoded, _ := json.Marshal(latest.Version) // two integers always encode
	if encoded = append(encoded, '\n'); f.failureCount > 0 {
		encoded = append(encoded, latest.getDigests().values...)
	}
	return encoded
}

// RecordResult returns the delay before the next request. A first failure gets a short one, so
// that the updates of the next coordinator are still in time.
func (f *Follower) RecordResult(err error) time.Duration {
	if err == nil {
		f.failureCount = 0
		return 0
	}
	if f.Index, f.failureCount = f.Index+1, f.failureCount+1; f.failureCount == 1 {
		return rand.N(PublishInterval / 4)
	}
	return rand.N(PublishInterval)
}

package auth

import (
	"strings"
	"sync"
	"time"
)

const (
	// maxCachedSignatures exceeds the matches on one relay, and its joins within a few round trips.
	maxCachedSignatures = 4096
	// signatureCacheLifetime outlasts a reconnection storm.
	signatureCacheLifetime = 10 * time.Second
)

// signatureCache holds the content of JWTs whose signatures are valid. It is emptied when it is full, and
// signatureCacheLifetime after its first entry. Entries are shared and read-only. See journal/decisions/tls-handshakes.md.
type signatureCache[Content any] struct {
	mutex   sync.Mutex
	entries map[string]*Content // nil while no timer is pending
}

func (c *signatureCache[Content]) get(signed string) *Content {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries[signed]
}

func (c *signatureCache[Content]) put(signed string, content *Content) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries == nil {
		c.entries = map[string]*Content{}
		time.AfterFunc(signatureCacheLifetime, func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.entries = nil
		})
	}
	if len(c.entries) == maxCachedSignatures {
		clear(c.entries)
	}
	c.entries[strings.Clone(signed)] = content // signed may be part of a larger header
}

package subscription

import (
	"time"

	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/protocol"
)

const (
	// MaxLag is the source lag at which a relay looks for another parent.
	MaxLag = 300 * time.Millisecond
	// A new TCP connection falls behind for up to slowStartRoundTrips.
	slowStartRoundTrips = 4
	// IdleTimeout without a chunk means that a server has nothing left to send.
	IdleTimeout = 200 * time.Millisecond
)

// lagMeter measures a relay's source lag: the time since it last held every frame that
// its source held. A queue, a slow link or a paused process raises it. A silent or distant
// encoder does not.
//
// A Pong names the source's newest frame, and so proves such a time once that frame has
// arrived. From there, each frame advances the time by its duration.
type lagMeter struct {
	// syncedAt is assumed at the connection's start, until isProven.
	syncedAt time.Duration
	isProven bool
	// pong waits for its frame, if hasPong.
	pong    protocol.Pong
	hasPong bool
	newest  protocol.FrameID // of the latest Pong
	// pacedAt is where syncedAt would be if all frames had the same size. A large keyframe
	// that arrives at the stream's bitrate is no lag.
	pacedAt time.Duration
	// peakSize is that of the largest frame since the latest keyframe began.
	peakSize int

	chunkAt time.Duration
	// last is the connection's last complete frame, and lastTimestamp the highest of its epoch.
	last          protocol.FrameID
	lastTimestamp time.Duration
	// Since skippedAt, and until skipExpiry, some frame that was skipped could still be presented.
	skippedAt, skipExpiry time.Duration
}

func newLagMeter(now time.Duration) lagMeter { return lagMeter{syncedAt: now, chunkAt: now} }

func getDuration(byteCount, rateKbps int) time.Duration {
	return time.Duration(byteCount*8000/rateKbps) * time.Microsecond
}

func (m *lagMeter) recordChunk(now time.Duration, chunk *protocol.Chunk, streamKbps int) {
	if chunk.Kind == protocol.Keyframe || int(chunk.FrameSize) > m.peakSize {
		m.peakSize = int(chunk.FrameSize)
	}
	if m.chunkAt = now; streamKbps > 0 {
		m.pacedAt = min(max(m.pacedAt, m.syncedAt)+getDuration(len(chunk.Data), streamKbps), m.syncedAt+getDuration(m.peakSize, streamKbps), now)
	}
	if !chunk.IsLast() {
		return
	}
	timestamp := chunk.Timestamp
	if chunk.Epoch == m.last.Epoch {
		timestamp = max(timestamp, m.lastTimestamp)
		m.syncedAt = min(m.syncedAt+timestamp-m.lastTimestamp, now)
		if chunk.Sequence > m.last.Sequence+1 {
			if now >= m.skipExpiry {
				m.skippedAt = now
			}
			m.skipExpiry = chunk.CaptureTime + protocol.MaxFrameAge
		}
	}
	m.last, m.lastTimestamp = chunk.FrameID, timestamp
}

func (m *lagMeter) recordPong(pong protocol.Pong, sourceIsOrigin bool) {
	isIdle := pong.Newest == m.newest && pong.ClientTime > m.chunkAt+IdleTimeout
	if m.newest = pong.Newest; isIdle && !sourceIsOrigin {
		pong.Newest, m.hasPong = protocol.FrameID{}, false // it has expired or has already arrived
	}
	if !m.hasPong {
		m.pong, m.hasPong = pong, true
	}
}

// resolvePong takes the newest frame that the subscriber has from any connection.
func (m *lagMeter) resolvePong(held protocol.FrameID) {
	if m.hasPong && m.pong.Newest.Compare(held) <= 0 {
		m.syncedAt, m.isProven, m.hasPong = max(m.syncedAt, m.pong.ClientTime), true, false
	}
}

// getSkipTime returns since when the server has been skipping frames on this connection, or
// transport.Never. At LevelFull, the server itself lacks the frames that are missing.
func (c *connection) getSkipTime(now time.Duration) time.Duration {
	if c.level == protocol.LevelFull || now >= c.lag.skipExpiry {
		return transport.Never
	}
	return c.lag.skippedAt
}

// getLag returns the source lag beyond what a new connection would have too.
func (c *connection) getLag(now time.Duration) time.Duration {
	return now - min(max(c.lag.syncedAt, c.lag.pacedAt), c.getSkipTime(now)) - slowStartRoundTrips*c.clock.MinRTT()
}

// GetSyncTimes returns when the subscriber last held its source's newest frame, or 0 if
// that is unproven, and since when the source has been skipping frames, or transport.Never.
// The source lag counts from the earlier of the two.
func (s *Session) GetSyncTimes(now time.Duration) (syncedAt, skippedAt time.Duration) {
	c := s.current
	if c == nil || !c.lag.isProven {
		return 0, transport.Never
	}
	return max(c.lag.syncedAt, c.lag.pacedAt), c.getSkipTime(now)
}

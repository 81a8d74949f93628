package subscription

import (
	"time"

	"tuvalo.example/spectator/protocol"
)

const (
	// maxPictureGap exceeds the gaps of a link that carries only the keyframes of a 2 s GOP.
	maxPictureGap = 3 * time.Second
	// recoveryPictureCount pictures without a longer gap end LevelTooSlow.
	recoveryPictureCount = 5
)

// playback derives LevelTooSlow from what arrives, because the relay's Delivery waits
// behind the queued video. The level lasts until pictures are regular again, so an
// occasional keyframe does not end it.
type playback struct {
	isTooSlow bool
	// A picture is a complete frame that arrived before its deadline.
	hasPicture   bool
	pictureAt    time.Duration
	pictureCount int

	chunkAt      time.Duration
	wasChunkSlow bool
	keyframeSize int
	newest       protocol.FrameID // of the latest Heartbeat
}

func (p *playback) markTooSlow() { p.isTooSlow, p.pictureCount = true, 0 }

// isPlaying reports whether a new connection could still continue without a lost frame.
func (p *playback) isPlaying(now time.Duration) bool {
	return p.hasPicture && now < p.pictureAt+protocol.MaxFrameAge
}

// recordChunk finds a link too slow if two chunks in a row arrive at less than a keyframe
// per protocol.MaxFrameAge, and the next would be late. An outage delays only one chunk.
func (p *playback) recordChunk(now time.Duration, chunk *protocol.Chunk) {
	if chunk.Kind == protocol.Keyframe {
		p.keyframeSize = int(chunk.FrameSize)
	}
	age := now - chunk.CaptureTime
	transferTime := min(now-p.chunkAt, age)
	isSlow := transferTime.Seconds()*float64(p.keyframeSize) > protocol.MaxFrameAge.Seconds()*float64(len(chunk.Data))
	if isSlow && p.wasChunkSlow && age+transferTime > protocol.MaxFrameAge {
		p.markTooSlow()
	}
	p.chunkAt, p.wasChunkSlow = now, isSlow
	if !chunk.IsLast() || age > protocol.MaxFrameAge {
		return
	}
	if now > p.pictureAt+maxPictureGap {
		p.pictureCount = 0
	}
	p.hasPicture, p.pictureAt, p.pictureCount = true, now, p.pictureCount+1
	p.isTooSlow = p.isTooSlow && p.pictureCount < recoveryPictureCount
}

// recordHeartbeat finds a link too slow if the relay gets frames and sends it none.
func (p *playback) recordHeartbeat(now time.Duration, newest protocol.FrameID, level protocol.DeliveryLevel) {
	if p.hasPicture && now > p.pictureAt+maxPictureGap && level != protocol.LevelFull && newest != p.newest {
		p.markTooSlow()
	}
	p.newest = newest
}

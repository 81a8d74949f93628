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
	// A link that is slower than the stream soon has older pictures than maxKeepUpAge.
	maxKeepUpAge = time.Second
	// Within joinPeriod of the first picture, a relay has measured a fast link. Later, a missing rate means doubt,
	// or a still picture.
	joinPeriod = 3 * time.Second
)

// playback derives LevelTooSlow from what arrives, because the relay's Delivery waits
// behind the queued video. The level lasts until pictures are regular again, so an
// occasional keyframe does not end it.
type playback struct {
	isTooSlow bool
	// A picture is a complete frame that arrived before its deadline.
	hasPicture     bool
	pictureAt      time.Duration
	firstPictureAt time.Duration
	pictureCount   int
	// These are ages on arrival.
	pictureAge, firstPictureAge time.Duration
	// hasQueued is true if a spare's latest answer waited in the link's queue although no frame
	// arrived. The silence was then probably the link's own packet loss.
	hasQueued bool
	// isRelayStarved is that of the latest Heartbeat. Old pictures then say nothing about the link.
	isRelayStarved bool

	chunkAt      time.Duration
	wasChunkSlow bool
	keyframeSize int
	// keyframeKbps is the rate at which the latest keyframe's chunks followed its first, at keyframeAt.
	keyframeKbps int
	keyframeAt   time.Duration
	newest       protocol.FrameID // of the latest Heartbeat
}

func (p *playback) markTooSlow() { p.isTooSlow, p.pictureCount = true, 0 }

// isPlaying reports whether a new connection could still continue without a lost frame.
func (p *playback) isPlaying(now time.Duration) bool {
	return p.hasPicture && now < p.pictureAt+protocol.MaxFrameAge
}

// hasFallenBehind reports whether the latest picture was neither fresh nor as young as the first one.
func (p *playback) hasFallenBehind() bool { return p.pictureAge > max(p.firstPictureAge, maxKeepUpAge) }

// isKeepingUp reports whether the link has shown no sign of being slow.
func (p *playback) isKeepingUp() bool {
	return p.hasPicture && !p.hasQueued && (p.isRelayStarved || !p.hasFallenBehind())
}

func (p *playback) isJoining() bool { return p.pictureAt < p.firstPictureAt+joinPeriod }

// recordChunk finds a link too slow if two chunks in a row arrive at less than a keyframe
// per protocol.MaxFrameAge, and the next would be late. An outage delays only one chunk. The session's first chunk
// is never slow, because keyframeSize is still 0: its age is that of a cached keyframe.
func (p *playback) recordChunk(now time.Duration, chunk *protocol.Chunk) {
	age := now - chunk.CaptureTime
	transferTime := min(now-p.chunkAt, age)
	isSlow := transferTime.Seconds()*float64(p.keyframeSize) > protocol.MaxFrameAge.Seconds()*float64(len(chunk.Data))
	if isSlow && p.wasChunkSlow && age+transferTime > protocol.MaxFrameAge {
		p.markTooSlow()
	}
	p.chunkAt, p.wasChunkSlow = now, isSlow
	if chunk.Kind == protocol.Keyframe {
		p.recordKeyframeChunk(now, chunk)
	}
	if !chunk.IsLast() || age > protocol.MaxFrameAge {
		return
	}
	if now > p.pictureAt+maxPictureGap {
		p.pictureCount = 0
	}
	if !p.hasPicture {
		p.firstPictureAt, p.firstPictureAge = now, age
	}
	p.hasPicture, p.pictureAt, p.pictureAge, p.pictureCount = true, now, age, p.pictureCount+1
	p.isTooSlow = p.isTooSlow && p.pictureCount < recoveryPictureCount
}

func (p *playback) recordKeyframeChunk(now time.Duration, chunk *protocol.Chunk) {
	p.keyframeSize = int(chunk.FrameSize)
	if chunk.Offset == 0 {
		p.keyframeAt = now
	} else {
		p.keyframeKbps = int(chunk.Offset) * 8 / int((now-p.keyframeAt).Milliseconds()+1)
	}
}

// recordHeartbeat finds a link too slow if the relay gets frames and sends it none.
func (p *playback) recordHeartbeat(now time.Duration, newest protocol.FrameID, level protocol.DeliveryLevel) {
	if p.hasPicture && now > p.pictureAt+maxPictureGap && level != protocol.LevelFull && newest != p.newest {
		p.markTooSlow()
	}
	p.newest = newest
}

package subscription

import (
	"cmp"
	"time"

	"tuvalo.example/spectator/protocol"
)

const (
	// initialWindow is what a new TCP connection sends in its first round trip.
	initialWindow = 14_600
	// probeSize fits the initial window. TCP sends it unpaced, so its arrival times show the link's rate.
	probeSize = 12_000
	// A standby's padding delays the frames. It is requested only if they stay younger than maxWarmUpAge.
	maxWarmUpAge = 1300 * time.Millisecond
)

// paddingProbe measures a link that neither TCP's slow start nor a still picture lets a relay measure.
type paddingProbe struct {
	isRequested bool
	// byteCount bytes of the probe have arrived, the first message of them at startedAt.
	byteCount int
	startedAt time.Duration
	rateKbps  int
}

func (p *paddingProbe) recordPadding(now time.Duration, size int) {
	if p.byteCount == 0 {
		p.startedAt = now
	} else if p.byteCount < probeSize-size && p.byteCount+size >= probeSize-size {
		p.rateKbps = p.byteCount * 8 / int((now-p.startedAt).Milliseconds()+1)
	}
	p.byteCount += size
}

// getWarmUpSize returns the padding that opens a standby's congestion window to 1.5 times the stream's bitrate.
func (s *Session) getWarmUpSize() int {
	streamKbps := cmp.Or(s.bitrateKbps, s.linkKbps/2) // a stream may have no configured bitrate
	return streamKbps*int(s.current.clock.MinRTT().Milliseconds())*3/16 - initialWindow
}

// warmUpStandby requests padding if that is useful, and if the link is fast and has time for it.
func (s *Session) warmUpStandby(now time.Duration, standby *connection) {
	c, byteCount, linkKbps := s.current, s.getWarmUpSize(), s.linkKbps
	if c.level != protocol.LevelFull || byteCount <= initialWindow {
		return
	}
	// No relay names a rate during a still picture, and a very distant joiner cannot wait for one.
	isRateOverdue := c.clock.MinRTT() > distantRoundTrip && s.playback.hasPicture && !s.playback.isJoining()
	measuresLink := linkKbps == 0 && (isRateOverdue || c.clock.MinRTT() > protocol.EarlyWarmUpRoundTrip)
	if measuresLink {
		linkKbps = max(s.playback.keyframeKbps, standby.probe.rateKbps)
	}
	switch {
	case linkKbps > s.bitrateKbps:
		if !s.playback.hasPicture || now-c.captureTime+getDuration(byteCount, linkKbps) < maxWarmUpAge {
			standby.needsWarmUp = false
			s.sendOn(standby, &protocol.WarmUp{ByteCount: byteCount})
		}
	case measuresLink && !standby.probe.isRequested:
		standby.probe.isRequested = true
		s.sendOn(standby, &protocol.WarmUp{ByteCount: probeSize})
	}
}

// receivePadding takes no padding for an answer, because it may itself have delayed the current connection. The exception
// is padding in front of a distant standby's Pong that is due: a Resume need not wait for the rest of that slow start.
func (s *Session) receivePadding(now time.Duration, c *connection, size int) {
	c.probe.recordPadding(now, size)
	roundTrip := c.clock.MinRTT()
	if c != s.current && roundTrip > protocol.EarlyWarmUpRoundTrip && s.fault == faultSilence && now >= s.faultAt+roundTrip {
		c.lastReceivedAt = now
	}
	s.Tick(now)
}

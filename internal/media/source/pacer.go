package source

import (
	"math"
	"time"

	"tuvalo.example/spectator/protocol"
)

const (
	// An input is live if its smallest offset is steady over windowCount windows.
	windowDuration = 400 * time.Millisecond
	windowCount    = 3
	// Windows are shorter until an input has run for startupDuration, because its first frame ages while it is classified.
	startupWindowDuration, startupDuration = 100 * time.Millisecond, time.Second
	// maxRateError is how far a live source's speed may be from real time. It admits
	// 30 frames per second that are declared as 25.
	maxRateError = 0.25
	// maxLateness is how far a recording may fall behind and still catch up.
	maxLateness = time.Second
	// maxCountedWait bounds the part of a live frame's wait that counts as age. With their
	// true age, the keyframes of a source with long segments would reach no viewer.
	maxCountedWait = protocol.MaxFrameAge / 4
)

// pacer decides when each frame of an input is sent, and when it was captured. Its times are
// readings of one clock. A frame's offset is a time minus the frame's timestamp.
//
// A recording arrives as fast as it is read, so the offsets of its arrivals keep falling, and it is
// sent in real time from its start. A live source cannot run ahead of its captures, so its offsets
// level off, and the schedule follows them. That removes a startup burst and any clock drift.
type pacer struct {
	// sendOffset is the schedule: a frame is sent at its timestamp plus this.
	sendOffset time.Duration
	// windows holds up to windowCount complete windows, and then the current one.
	windows      []arrivalWindow
	firstArrival time.Duration
	// latestOffset is that of the latest arrival. realTimeOffset is the lowest of the first one and of all steady ones.
	latestOffset, realTimeOffset time.Duration
	isLive                       bool
	isRecording                  bool // final
	// isProvisional is true while isLive rests on the short windows of the startup.
	isProvisional bool
	// burstDuration is how much video a live source regularly delivers at once.
	burstDuration time.Duration
	// lowestOffset is the lowest sendOffset at which a frame of this epoch was due, if hasLowestOffset.
	lowestOffset    time.Duration
	hasLowestOffset bool
}

// arrivalWindow summarizes the arrivals within windowDuration of a first one.
type arrivalWindow struct {
	startTime            time.Duration
	minOffset, maxOffset time.Duration
}

func (p *pacer) observeArrival(now, timestamp time.Duration) {
	offset, duration := now-timestamp, windowDuration
	if p.latestOffset = offset; p.isProvisional && offset < p.sendOffset-maxCountedWait { // a recording has sped up
		p.isLive, p.isProvisional = false, false
	}
	if !p.isLive && now-p.firstArrival < startupDuration {
		duration = startupWindowDuration
	}
	if len(p.windows) == 0 {
		p.sendOffset, p.realTimeOffset, p.firstArrival = offset, offset, now
	} else if current := &p.windows[len(p.windows)-1]; now-current.startTime < duration {
		current.minOffset, current.maxOffset = min(current.minOffset, offset), max(current.maxOffset, offset)
		return
	}
	p.windows = p.windows[max(0, len(p.windows)-windowCount):]
	if !p.isRecording && p.isSteady() {
		// The delay that every window needed evens out regular bursts, and ignores a single stall.
		p.isLive, p.sendOffset, p.burstDuration = true, math.MaxInt64, math.MaxInt64
		p.isProvisional = now-p.windows[0].startTime < windowCount*windowDuration
		for _, window := range p.windows {
			p.sendOffset, p.realTimeOffset = min(p.sendOffset, window.maxOffset), min(p.realTimeOffset, window.minOffset)
			p.burstDuration = min(p.burstDuration, window.maxOffset-window.minOffset)
		}
	}
	p.windows = append(p.windows, arrivalWindow{startTime: now, minOffset: offset, maxOffset: offset})
}

// observeDiscontinuity moves a live source's schedule past the silence that timestamp omits.
// It precedes that frame's observeArrival.
func (p *pacer) observeDiscontinuity(now, timestamp time.Duration) {
	if silence := now - timestamp - p.sendOffset; p.isLive && silence > 0 {
		p.sendOffset, p.lowestOffset = p.sendOffset+silence, p.lowestOffset+silence
		p.realTimeOffset += silence
		for index := range p.windows {
			window := &p.windows[index]
			window.startTime, window.minOffset, window.maxOffset = window.startTime+silence, window.minOffset+silence, window.maxOffset+silence
		}
	}
}

func (p *pacer) isSteady() bool {
	for index := 1; index < len(p.windows); index++ {
		earlier, later := p.windows[index-1], p.windows[index]
		offsetChange := (later.minOffset - earlier.minOffset).Abs()
		if offsetChange.Seconds() > maxRateError*(later.startTime-earlier.startTime).Seconds() {
			return false
		}
	}
	return len(p.windows) == windowCount
}

// observeFullQueue reports that reading has paused while the frame with oldestTimestamp waits.
// A whole queue ahead of its schedule, an input is a recording if it is also ahead of real time.
// Otherwise it is catching up after a delay, and the schedule follows it.
func (p *pacer) observeFullQueue(now, oldestTimestamp time.Duration) {
	isAheadOfSchedule := now < oldestTimestamp+p.sendOffset
	if p.latestOffset < p.realTimeOffset-maxCountedWait && (isAheadOfSchedule || !p.isLive) {
		p.isLive, p.isRecording = false, true
	} else if isAheadOfSchedule && !p.isRecording {
		p.sendOffset = now - oldestTimestamp
	}
}

// startEpoch makes a recording start or continue now, at timestamp.
func (p *pacer) startEpoch(now, timestamp time.Duration) {
	if !p.isLive {
		p.sendOffset, p.hasLowestOffset = now-timestamp, false
	}
}

// measureLag is called for each frame that is sent. It returns how far the input has fallen behind real time.
func (p *pacer) measureLag() time.Duration {
	if !p.hasLowestOffset || p.sendOffset < p.lowestOffset {
		p.lowestOffset, p.hasLowestOffset = p.sendOffset, true
	}
	return p.sendOffset - p.lowestOffset - p.burstDuration
}

// scheduleFrame returns the times of the oldest frame that has arrived and was not sent.
func (p *pacer) scheduleFrame(now, timestamp time.Duration) (sendTime, captureTime time.Duration) {
	if !p.isLive {
		p.sendOffset = max(p.sendOffset, now-timestamp-maxLateness)
		return timestamp + p.sendOffset, now
	}
	captureOffset := min(p.windows[windowCount-1].minOffset, p.windows[windowCount].minOffset)
	return timestamp + p.sendOffset, timestamp + max(captureOffset, p.sendOffset-maxCountedWait)
}

package media

import (
	"cmp"
	"fmt"
	"sort"
	"time"

	"tuvalo.example/spectator/internal/media/container"
)

// holdTimeout is how long a picture waits for the later ones that would confirm its timestamp. Those of a pause or a low
// frame rate come too late for viewers, and only after the audio has passed the picture's decode time.
const holdTimeout = 500 * time.Millisecond

// readPackets runs demux. Afterwards no timer uses the reader.
func (r *reader) readPackets(demux container.Demuxer) (err error) {
	defer func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.stopHoldTimer()
		err = cmp.Or(r.timerErr, err)
	}()
	return demux(container.Options{OmitsAudio: r.OmitsAudio, OnWarning: func(message string) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.warnOnce(message)
	}}, r.receivePacket)
}

func (r *reader) receivePacket(packet container.Packet) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.interruptWait(func() error {
		if packet.Audio != nil {
			return r.handleAudio(&packet)
		}
		return r.handleVideo(packet)
	})
}

// interruptWait runs handle outside totalWait, and then sets holdTimer for the next picture that becomes overdue. The mutex is held.
func (r *reader) interruptWait(handle func() error) error {
	if r.stopHoldTimer(); !r.readStart.IsZero() {
		r.totalWait += time.Since(r.readStart)
	}
	err := r.timerErr
	if err == nil {
		err = handle()
	}
	index := sort.Search(len(r.pending), func(index int) bool { return !r.isOverdue(r.pending[index]) })
	if r.readStart = time.Now(); err == nil && index < len(r.pending) {
		var timer *time.Timer
		timer = time.AfterFunc(r.pending[index].arrival+holdTimeout-r.totalWait, func() {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if r.holdTimer == timer {
				r.emitOverduePictures()
			}
		})
		r.holdTimer = timer
	}
	return err
}

func (r *reader) stopHoldTimer() {
	if r.holdTimer != nil {
		r.holdTimer.Stop()
		r.holdTimer = nil
	}
}

// emitOverduePictures leaves a failure in timerErr. That includes a panic, which no caller could recover.
func (r *reader) emitOverduePictures() {
	defer func() {
		if cause := recover(); cause != nil {
			r.timerErr, r.hasFailed = fmt.Errorf("panic: %v", cause), true
		}
	}()
	r.timerErr = r.interruptWait(func() error { return r.emitPictures(false) })
}

// isOverdue also counts the audio that has followed p, which arrives at once after a stall.
func (r *reader) isOverdue(p *picture) bool {
	return r.totalWait >= p.arrival+holdTimeout || r.audioDuration >= p.audioDuration+holdTimeout
}

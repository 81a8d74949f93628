package feedback

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"tuvalo.example/spectator/protocol"
)

// runRequestedStream requests a keyframe before each of frameCount frames. It returns the longest
// queue on a link of 1.5 times the bitrate, and the longest time between two keyframes.
func runRequestedStream(bitrateKbps, gopLength, sizeRatio, frameCount int, restartsPeriod bool) (maxQueue, maxSpacing time.Duration) {
	var limiter KeyframeLimiter
	limiter.SetConfig(protocol.StreamConfig{BitrateKbps: bitrateKbps, KeyframeIntervalMillis: gopLength * 1000 / 30})
	meanSize, gopIndex := bitrateKbps*1000/8/30, 0
	var queue, keyframeAt time.Duration
	for index := range frameCount {
		now, kind, size := time.Duration(index)*frameInterval, protocol.T0, meanSize*(gopLength-sizeRatio)/(gopLength-1)
		limiter.Request(now, forgedID)
		if index > 0 && limiter.Poll(now) || gopIndex%gopLength == 0 {
			kind, size, maxSpacing, keyframeAt = protocol.Keyframe, sizeRatio*meanSize, max(maxSpacing, now-keyframeAt), now
			if restartsPeriod {
				gopIndex = 0
			}
		}
		gopIndex++
		limiter.ObserveFrame(now, newHeader(index+1, kind, now), size)
		queue = max(queue-frameInterval, 0) + time.Duration(float64(frameInterval)*float64(size)/float64(meanSize)/1.5)
		maxQueue = max(maxQueue, queue)
	}
	return maxQueue, maxSpacing
}

func TestRequestsNeverQueueMoreThanOneKeyframeOnAFastLink(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		gopLength := 30 * rapid.IntRange(1, 30).Draw(t, "gopSeconds")
		sizeRatio := rapid.IntRange(2, min(60, gopLength/2)).Draw(t, "sizeRatio")
		queue, _ := runRequestedStream(rapid.IntRange(150, 8000).Draw(t, "bitrateKbps"), gopLength, sizeRatio, 1800, rapid.Bool().Draw(t, "restartsPeriod"))
		if limit := time.Duration(sizeRatio+1) * frameInterval * 2 / 3; queue > limit {
			t.Fatalf("the queue reached %v; one keyframe takes at most %v", queue, limit)
		}
	})
}

func TestScarceKeyframesSplitTheirGOPEvenly(t *testing.T) {
	if _, spacing := runRequestedStream(2500, 300, 48, 901, false); spacing > 5100*time.Millisecond {
		t.Errorf("two keyframes of the first 30 s were %v apart; expected about half of the period of 10 s", spacing)
	}
}

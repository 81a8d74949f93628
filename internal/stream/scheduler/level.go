package scheduler

import (
	"time"

	"tuvalo.example/spectator/internal/stream/estimator"
	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/protocol"
)

// levelWindow spans two usual GOPs, so that the level does not change within one.
const levelWindow = 4 * time.Second

// frameCounts counts frames by protocol.FrameKind, with T2 frames as T1.
type frameCounts [protocol.T1 + 1]uint32

// deliveryHistory describes what a subscriber was sent. It affects no decision
// about frames. A frame is shed if it was dropped because of the subscriber's link.
type deliveryHistory struct {
	// sent and shed count the frames since windowStart.
	sent, shed  frameCounts
	windowStart time.Duration
	// shedTime and bitrateKbps are those of the latest frame shed, and
	// keyframeBytes is the size of the latest keyframe shed.
	shedTime                   time.Duration
	bitrateKbps, keyframeBytes int
}

func (h *deliveryHistory) recordShed(now time.Duration, frame *ring.Frame) {
	h.shed[min(frame.Kind, protocol.T1)]++
	h.shedTime, h.bitrateKbps = now, frame.Config.GetTotalBitrateKbps()
	if frame.Kind == protocol.Keyframe {
		h.keyframeBytes = frame.MessageBytes
	}
}

// updateLevel returns the level that follows current. It leaves LevelFull without waiting for the window's end.
// A keyframe needs delay in addition to its transfer at videoRate.
func (h *deliveryHistory) updateLevel(
	now time.Duration, current protocol.DeliveryLevel, delay time.Duration, videoRate float64,
) protocol.DeliveryLevel {
	if now-h.windowStart >= levelWindow || current == protocol.LevelFull && h.shed != (frameCounts{}) {
		current = h.computeLevel(current, delay, videoRate)
		h.sent, h.shed, h.windowStart = frameCounts{}, frameCounts{}, now
	}
	return current
}

func (h *deliveryHistory) computeLevel(current protocol.DeliveryLevel, delay time.Duration, videoRate float64) protocol.DeliveryLevel {
	shedKeyframe, sentNothing := h.shed[protocol.Keyframe] > 0, h.sent == frameCounts{}
	keptBaseLayer := !shedKeyframe && h.shed[protocol.T0] == 0
	switch {
	case h.shed == frameCounts{}:
		return protocol.LevelFull
	case keptBaseLayer && h.sent[protocol.T1] > 0:
		return protocol.LevelSomeT1
	case keptBaseLayer:
		return protocol.LevelBaseLayer
	case h.sent[protocol.T0] > 0:
		return protocol.LevelGOPStart
	case sentNothing && !shedKeyframe:
		return current // the window lies in the tail of a long GOP
	case !shedKeyframe:
		return protocol.LevelKeyframes
	case sentNothing && delay+estimator.DivideByRate(h.keyframeBytes, videoRate) > protocol.MaxFrameAge:
		return protocol.LevelTooSlow
	}
	return protocol.LevelSomeKeyframes
}

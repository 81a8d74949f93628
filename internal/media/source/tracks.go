package source

import (
	"time"

	"tuvalo.example/spectator/internal/media"
	"tuvalo.example/spectator/protocol"
)

// trackFilter skips the frames that a publisher would refuse because of the other track.
type trackFilter struct {
	highestTimestamp time.Duration // of the frames that were sent
	needsKeyframe    bool
}

// findSkipReason returns a warning, or "" if frame can be sent in the epoch that begins with epochStart.
func (f *trackFilter) findSkipReason(frame, epochStart *media.Frame) string {
	isLate := frame.Timestamp < f.highestTimestamp-protocol.MaxTrackSkew
	switch {
	case frame.Kind.IsVideo():
		if f.needsKeyframe = isLate || f.needsKeyframe && frame.Kind != protocol.Keyframe; f.needsKeyframe {
			return "video is skipped, because it arrives over 2s after its audio; " + media.InterleavingAdvice
		}
	case isLate:
		return "audio is skipped, because it arrives over 2s after its video; " + media.InterleavingAdvice
	case frame.Timestamp < epochStart.Timestamp || frame.Config.Audio != epochStart.Config.Audio:
		return "audio is skipped until a new epoch has started at a keyframe"
	}
	return ""
}

package replay

import (
	"fmt"
	"time"

	"tuvalo.example/spectator/internal/media/hls"
	"tuvalo.example/spectator/protocol"
)

// formatInitializationName names the initialization segment after the keyframe from which it is derived.
func formatInitializationName(segment *protocol.Segment) string {
	return fmt.Sprintf("%d-%d-init.mp4", segment.Epoch, segment.First)
}

// formatPlaylist returns the media playlist of RFC 8216. Lost frames are a segment like any
// other, without EXT-X-GAP, so that a player reports them instead of skipping them.
func formatPlaylist(segments []protocol.Segment, isComplete bool) []byte {
	targetDuration := hls.TargetDuration
	for _, segment := range segments {
		targetDuration = max(targetDuration, (segment.End - segment.Start).Duration().Round(time.Second))
	}
	playlist := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:%d\n#EXT-X-PLAYLIST-TYPE:EVENT\n",
		targetDuration/time.Second)
	var initializedEpoch uint32
	var previous protocol.Segment
	for _, segment := range segments {
		areBothPresent := !previous.Lost && !segment.Lost
		isContinuous := isContiguous(&previous, &segment) && segment.Start == previous.End && areBothPresent
		if previous.Epoch != 0 && !isContinuous {
			playlist = append(playlist, "#EXT-X-DISCONTINUITY\n"...)
		}
		if segment.Epoch != initializedEpoch && !segment.Lost {
			playlist = fmt.Appendf(playlist, "#EXT-X-MAP:URI=%q\n", formatInitializationName(&segment))
			initializedEpoch = segment.Epoch
		}
		duration := (segment.End - segment.Start).Duration()
		if segment.Lost {
			duration = time.Second // players request no empty segment
		}
		playlist, previous = fmt.Appendf(playlist, "#EXTINF:%.6f,\n%s\n", duration.Seconds(), segment.Name), segment
	}
	if isComplete {
		playlist = append(playlist, "#EXT-X-ENDLIST\n"...)
	}
	return playlist
}

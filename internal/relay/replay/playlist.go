package replay

import (
	"fmt"
	"time"

	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/protocol"
)

// formatInitializationName names the initialization segment after the keyframe from which it is derived.
func formatInitializationName(segment *protocol.Segment) string {
	return fmt.Sprintf("%d-%d-init.mp4", segment.Epoch, segment.First)
}

// formatPlaylist returns the media playlist of RFC 8216. Lost frames are a segment like any
// other, without EXT-X-GAP, so that a player reports them instead of skipping them.
func formatPlaylist(index *protocol.RecordingIndex) []byte {
	targetDuration := 2 * segmentGrid
	for _, config := range index.Configs { // so that it need not grow while the match is live
		interval := time.Duration(config.KeyframeIntervalMillis) * time.Millisecond
		targetDuration = max(targetDuration, min(interval, maxSegmentFrameCount*isobmff.DefaultFrameDuration))
	}
	for _, segment := range index.Segments {
		targetDuration = max(targetDuration, (segment.End - segment.Start).Duration())
	}
	playlist := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:%d\n#EXT-X-PLAYLIST-TYPE:EVENT\n", targetDuration.Round(time.Second)/time.Second)
	var initializedEpoch uint32
	var previous protocol.Segment
	for _, segment := range index.Segments {
		if previous.Epoch != 0 && (previous.Lost || segment.Lost || segment.Epoch != previous.Epoch || segment.First != previous.Last+1) {
			playlist = append(playlist, "#EXT-X-DISCONTINUITY\n"...)
		}
		if segment.Epoch != initializedEpoch && !segment.Lost {
			playlist, initializedEpoch = fmt.Appendf(playlist, "#EXT-X-MAP:URI=%q\n", formatInitializationName(&segment)), segment.Epoch
		}
		duration := (segment.End - segment.Start).Duration()
		if segment.Lost {
			duration = segmentGrid // players request no empty segment
		}
		playlist, previous = fmt.Appendf(playlist, "#EXTINF:%.6f,\n%s\n", duration.Seconds(), segment.Name), segment
	}
	if index.Complete {
		playlist = append(playlist, "#EXT-X-ENDLIST\n"...)
	}
	return playlist
}

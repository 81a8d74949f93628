package replay

import (
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/media/hls"
	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/protocol"
)

// interleavedScan describes the frames that begin a segment of an epoch with audio. Their timestamps
// increase only within each track, so a binary search over the sequences cannot find the segment's end.
type interleavedScan struct {
	// splitCount is the number of frames after which the limits end the segment, or 0 if all fit.
	splitCount uint32
	// end is that of the segment. Without a split, it is an estimate, and lastTimestamp the highest of the frames.
	end, nextStart, lastTimestamp time.Duration
	// reorderDelay is the time from the last picture's decoding to the last presentation, without a split.
	reorderDelay time.Duration
}

// scanSamples splits before a video frame if it can, so that the picture before it has its exact duration.
// Further samples never change a split.
func scanSamples(samples []isobmff.Sample, start time.Duration) interleavedScan {
	var videoCount int
	var beforeVideo interleavedScan
	firstVideoTimestamp, lastVideoTimestamp, lastTimestamp, lastPresentation := start, start, start, start
	for index, sample := range samples {
		if sample.Kind == protocol.EventFrame { // its timestamp lags while only the video pauses
			sample.Timestamp = lastTimestamp
		}
		elapsed := sample.Timestamp - start
		split := interleavedScan{splitCount: uint32(index), end: sample.Timestamp, nextStart: sample.Timestamp}
		if index > 0 && (elapsed > hls.MaxSegmentDuration || index == hls.MaxInterleavedFrameCount) {
			if beforeVideo.splitCount > 0 {
				return beforeVideo
			} else if elapsed.Round(time.Second) > hls.TargetDuration { // both tracks pause
				split.end = lastTimestamp + isobmff.DefaultFrameDuration
			}
			return split
		}
		lastTimestamp = max(lastTimestamp, sample.Timestamp)
		if !sample.Kind.IsVideo() {
			continue
		}
		lastPresentation = max(lastPresentation, sample.Timestamp+sample.PresentationOffset)
		if videoCount++; videoCount == 1 {
			firstVideoTimestamp = sample.Timestamp
		}
		if lastVideoTimestamp = sample.Timestamp; elapsed > 0 {
			beforeVideo = split
		}
	}
	const usualPacketDuration = 20 * time.Millisecond
	end := isobmff.EstimateEnd(firstVideoTimestamp, lastVideoTimestamp, videoCount)
	if end <= lastTimestamp {
		end = lastTimestamp + usualPacketDuration
	}
	return interleavedScan{end: end, lastTimestamp: lastTimestamp, reorderDelay: lastPresentation - lastVideoTimestamp}
}

// splitInterleaved is splitThrough for an epoch with audio. It reads no index in the usual case.
func (r *runCutter) splitInterleaved(last uint32, maxTimestamp time.Duration) {
	maxTimestamp += protocol.MaxTrackSkew
	for last-r.first >= hls.MaxInterleavedFrameCount || maxTimestamp-r.start > hls.MaxSegmentDuration {
		sequences := record.Range{First: r.first, Last: r.first + min(last-r.first, hls.MaxInterleavedFrameCount)}
		scan := r.frames.scanRange(r.epoch.Epoch, sequences, r.start)
		if scan.splitCount == 0 {
			return
		}
		r.cutBefore(r.first+scan.splitCount, scan.end, scan.nextStart)
	}
}

package mediatest

import (
	"cmp"
	"encoding/binary"
	"io"
	"slices"
	"time"
)

// FLVHeader starts an FLV file.
const FLVHeader = "FLV\x01\x05\x00\x00\x00\x09\x00\x00\x00\x00"

// FLV tag types.
const (
	FLVAudio = 8
	FLVVideo = 9
)

// Bodies of FLV tags. The VP8 frames have only headers, and the AAC packet has arbitrary data.
const (
	FLVKeyframe       = "\x91vp08\x30\x00\x00\x9d\x01\x2a\x10\x00\x10\x00\x00"
	FLVDeltaFrame     = "\xa1vp08\x31\x00\x00\x00"
	FLVAACConfig44100 = "\xaf\x00\x12\x10"
	FLVAACConfig48000 = "\xaf\x00\x11\x90"
	FLVAACPacket      = "\xaf\x01data"
)

// AppendFLVTag rounds timestamp to milliseconds.
func AppendFLVTag(content []byte, tagType byte, timestamp time.Duration, body string) []byte {
	start, milliseconds := len(content), uint32(timestamp.Round(time.Millisecond).Milliseconds())
	content = binary.BigEndian.AppendUint32(content, uint32(tagType)<<24|uint32(len(body)))
	content = binary.BigEndian.AppendUint32(content, milliseconds<<8|milliseconds>>24)
	content = append(append(content, 0, 0, 0), body...)
	return binary.BigEndian.AppendUint32(content, uint32(len(content)-start))
}

// FLVTag is one frame of ListFLVTags.
type FLVTag struct {
	Type byte
	// CaptureTime is the true time of the frame. Timestamp equals it until a test changes it.
	CaptureTime, Timestamp time.Duration
	Body                   string
}

// ListFLVTags returns 25 pictures per second with a keyframe each second, and AAC at 44.1 kHz, in the order of their capture.
func ListFLVTags(duration time.Duration) (tags []FLVTag) {
	tags = append(tags, FLVTag{Type: FLVAudio, Body: FLVAACConfig44100})
	for videoTime, sampleCount := time.Duration(0), 0; videoTime < duration; {
		audioTime := time.Duration(sampleCount) * time.Second / 44100
		tag := FLVTag{FLVVideo, videoTime, videoTime, FLVDeltaFrame}
		if videoTime%time.Second == 0 {
			tag.Body = FLVKeyframe
		}
		if audioTime < videoTime {
			tag, sampleCount = FLVTag{FLVAudio, audioTime, audioTime, FLVAACPacket}, sampleCount+1024
		} else {
			videoTime += 40 * time.Millisecond
		}
		tag.Body = string(binary.BigEndian.AppendUint64([]byte(tag.Body), uint64(tag.CaptureTime)))
		tags = append(tags, tag)
	}
	return tags
}

// GetCaptureTime returns the CaptureTime of the tag that has payload.
func GetCaptureTime(payload []byte) time.Duration {
	return time.Duration(binary.BigEndian.Uint64(payload[len(payload)-8:]))
}

// BuildFLV returns a file with tags.
func BuildFLV(tags []FLVTag) []byte {
	content := []byte(FLVHeader)
	for _, tag := range tags {
		content = AppendFLVTag(content, tag.Type, tag.Timestamp, tag.Body)
	}
	return content
}

// WriteLiveFLV writes each tag at its CaptureTime, and then closes output.
func WriteLiveFLV(output io.WriteCloser, tags []FLVTag) {
	defer output.Close()
	startTime, content := time.Now(), []byte(FLVHeader)
	for _, tag := range tags {
		time.Sleep(tag.CaptureTime - time.Since(startTime))
		if _, err := output.Write(AppendFLVTag(content, tag.Type, tag.Timestamp, tag.Body)); err != nil {
			return // the reader has failed, and reports that
		}
		content = nil
	}
}

// SortFLVTags orders tags as a muxer does that stores the audio audioDelay after its video.
func SortFLVTags(tags []FLVTag, audioDelay time.Duration) {
	getPosition := func(tag FLVTag) time.Duration {
		if tag.Type == FLVAudio {
			return tag.CaptureTime + audioDelay
		}
		return tag.CaptureTime
	}
	slices.SortStableFunc(tags[1:], func(a, b FLVTag) int { return cmp.Compare(getPosition(a), getPosition(b)) })
}

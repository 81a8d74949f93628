// Package webm writes VP8 with Opus as WebM, the only file format in which browsers play VP8.
package webm

import (
	"encoding/binary"
	"io"
	"time"

	elements "github.com/at-wat/ebml-go/webm"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/protocol"
)

// The type of the files.
const (
	Extension   = ".webm"
	ContentType = "video/webm"
)

const (
	// Each is the number and the Matroska TrackType of its track.
	videoTrack = 1
	audioTrack = 2
	// A cluster is buffered until the next keyframe or one of these limits. Its blocks' times have 16 bits.
	maxClusterDuration = 5 * time.Second
	maxClusterSize     = 1 << 20
	// maxPause bounds the silence that one frame can cause. A longer pause is shortened in both tracks.
	maxPause = 30 * time.Minute
	// opusPreRoll is what RFC 7845 recommends to decode before the target of a seek.
	opusPreRoll = 80 * time.Millisecond
)

// Writer writes a file whose time starts at its first frame. That is playable as a stream. With
// the trailer and the header of EncodeIndex, players can also seek to the parts that they have not read.
type Writer struct {
	output      io.Writer
	firstConfig protocol.StreamConfig
	lastConfig  protocol.StreamConfig
	// audio is the zero value for a file without sound.
	audio isobmff.GaplessTrack
	// A timestamp minus origin is the time in the file, and lastTime the highest such time.
	origin, lastTime time.Duration
	// cluster has the encoded start of the next cluster, whose time is clusterTicks.
	cluster      []byte
	clusterTicks int64
	// offset is that of the next cluster in the file, and segmentOffset that of the segment's content.
	offset, segmentOffset int64
	cuePoints             []elements.CuePoint
	err                   error
}

// newAudioFormat returns nil unless the epoch with config has Opus.
func newAudioFormat(config protocol.StreamConfig) (*isobmff.AudioFormat, error) {
	if !config.Audio.IsOpus() {
		return nil, nil
	}
	return isobmff.NewAudioFormat(config)
}

// CheckConfig returns an error unless a file whose first epoch has first can hold the epoch with config.
func CheckConfig(first, config protocol.StreamConfig) error {
	if name := codec.FindName(config.Codec); name != codec.VP8 {
		return protocol.Errorf(protocol.CodeBadRequest, "epoch %d is %s, and WebM is only for VP8; use MP4", config.Epoch, name)
	}
	if config.Display != first.Display {
		return protocol.Errorf(protocol.CodeBadRequest,
			"epoch %d changes the aspect ratio or the rotation, which a WebM file cannot; export each part with from and to", config.Epoch)
	}
	format, err := newAudioFormat(config)
	if err != nil || format == nil {
		return err
	}
	if firstFormat, _ := newAudioFormat(first); firstFormat == nil || !firstFormat.CanContinue(format) {
		return protocol.Errorf(protocol.CodeBadRequest,
			"epoch %d adds sound or changes its format, which a WebM file cannot; export each part with from and to", config.Epoch)
	}
	return nil
}

// NewWriter writes the header. start is the timestamp of the first frame, a keyframe of an epoch with config.
// end is that of the last frame, or start if it is unknown.
func NewWriter(output io.Writer, config protocol.StreamConfig, start, end time.Duration) (*Writer, error) {
	if err := CheckConfig(config, config); err != nil {
		return nil, err
	}
	w := &Writer{output: output, firstConfig: config, lastConfig: config, origin: start}
	if format, _ := newAudioFormat(config); format != nil { // CheckConfig has parsed it
		w.audio = *format.NewGaplessTrack()
	}
	header, err := w.encodeHeader(end-start, 0)
	if err == nil {
		w.offset = int64(len(header))
		_, err = output.Write(header)
	}
	return w, err
}

// Fork returns a Writer that continues the file in output, without its cues. It must follow Flush.
func (w *Writer) Fork(output io.Writer) *Writer {
	fork := *w
	fork.output, fork.cluster, fork.cuePoints = output, nil, nil
	return &fork
}

// GetOffset returns the number of bytes in the file so far.
func (w *Writer) GetOffset() int64 { return w.offset }

func convertToTicks(fileTime time.Duration) int64 {
	return fileTime.Round(time.Millisecond).Milliseconds()
}

// WriteFrame appends a picture or an audio packet of the epoch with config. It omits events, and sound other than Opus.
func (w *Writer) WriteFrame(config protocol.StreamConfig, frame *protocol.Frame) error {
	if frame.Kind == protocol.EventFrame {
		return nil
	} else if config != w.lastConfig {
		if err := CheckConfig(w.firstConfig, config); err != nil {
			return err
		}
		w.lastConfig = config
	}
	w.origin += max(frame.Timestamp-w.origin-w.lastTime-maxPause, 0)
	fileTime, hasOpus := frame.Timestamp-w.origin, config.Audio.IsOpus()
	w.lastTime = max(w.lastTime, fileTime)
	switch {
	case frame.Kind == protocol.Audio && hasOpus:
		w.audio.AddPacket(fileTime, frame.Payload, w.addAudioBlock)
	case frame.Kind.IsVideo():
		if hasOpus { // no later packet can be earlier
			w.audio.AddSilence(fileTime-protocol.MaxTrackSkew, w.addAudioBlock)
		} else if w.firstConfig.Audio.IsOpus() {
			w.audio.AddSilence(fileTime, w.addAudioBlock)
		}
		w.addBlock(videoTrack, fileTime, frame.Payload, frame.Kind == protocol.Keyframe)
	}
	return w.err
}

func (w *Writer) addAudioBlock(fileTime time.Duration, packet []byte) {
	w.addBlock(audioTrack, fileTime, packet, true)
}

// addBlock encodes by hand, because a relay runs it for every frame of a match before it sends the first byte.
func (w *Writer) addBlock(track byte, fileTime time.Duration, data []byte, isKeyframe bool) {
	const trackMarker, keyframeFlag, blockHeaderSize = 0x80, 0x80, 4
	ticks, isCuePoint := convertToTicks(fileTime), track == videoTrack && isKeyframe
	elapsed := time.Duration(ticks-w.clusterTicks) * time.Millisecond
	if isCuePoint || elapsed.Abs() > maxClusterDuration || len(w.cluster) > maxClusterSize {
		_ = w.Flush() // w.err has the error
	}
	if isCuePoint {
		w.cuePoints = append(w.cuePoints, elements.CuePoint{CueTime: uint64(ticks), CueTrackPositions: []elements.CueTrackPosition{
			{CueTrack: videoTrack, CueClusterPosition: uint64(w.offset - w.segmentOffset)},
		}})
	}
	if len(w.cluster) == 0 {
		w.clusterTicks = max(ticks, 0)
		w.cluster = appendElementHeader(appendElementHeader(w.cluster, clusterID, 0), timestampID, 8)
		w.cluster = binary.BigEndian.AppendUint64(w.cluster, uint64(w.clusterTicks))
	}
	var flags byte
	if isKeyframe {
		flags = keyframeFlag
	}
	w.cluster = binary.BigEndian.AppendUint32(append(w.cluster, simpleBlockID...), shortSizeMarker|uint32(blockHeaderSize+len(data)))
	w.cluster = binary.BigEndian.AppendUint16(append(w.cluster, trackMarker|track), uint16(ticks-w.clusterTicks))
	w.cluster = append(append(w.cluster, flags), data...)
}

// Flush ends the cluster and writes it, after which the file is playable.
func (w *Writer) Flush() error {
	return w.writeCluster(int64(len(w.cluster) - len(clusterID) - longSizeLength))
}

// FinishStream is the last Flush of a file without an index. The cluster has no size, so the rest of a longer file can be appended.
func (w *Writer) FinishStream() error { return w.writeCluster(unknownSize) }

func (w *Writer) writeCluster(size int64) error {
	if w.err == nil && len(w.cluster) > 0 {
		appendElementHeader(w.cluster[:0], clusterID, size)
		_, w.err = w.output.Write(w.cluster)
		w.offset += int64(len(w.cluster))
	}
	w.cluster = w.cluster[:0]
	return w.err
}

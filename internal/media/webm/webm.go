// Package webm writes VP8 with Opus as WebM, the only file format in which browsers play VP8.
package webm

import (
	"bytes"
	"io"
	"slices"
	"time"

	"github.com/at-wat/ebml-go"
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

// Writer writes a file whose time starts at its first frame. It never seeks, so the file has no cues.
type Writer struct {
	output      io.Writer
	firstConfig protocol.StreamConfig
	lastConfig  protocol.StreamConfig
	// audio is nil for a file without sound.
	audio *isobmff.GaplessTrack
	// A timestamp minus origin is the time in the file, and lastTime the highest such time.
	origin, lastTime time.Duration
	cluster          elements.Cluster
	clusterSize      int
	err              error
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
		w.audio = format.NewGaplessTrack()
	}
	return w, w.writeHeader(output, end-start)
}

// writeHeader writes the same number of bytes for any lastTime.
func (w *Writer) writeHeader(output io.Writer, lastTime time.Duration) error {
	config := &w.firstConfig
	tracks := []elements.TrackEntry{{
		TrackNumber: videoTrack, TrackUID: videoTrack, TrackType: videoTrack, CodecID: "V_VP8",
		Video: &elements.Video{PixelWidth: uint64(config.Width), PixelHeight: uint64(config.Height)},
	}}
	if w.audio != nil {
		tracks = append(tracks, elements.TrackEntry{
			TrackNumber: audioTrack, TrackUID: audioTrack, TrackType: audioTrack, CodecID: "A_OPUS",
			CodecPrivate: w.audio.EncodeOpusHead(), SeekPreRoll: uint64(opusPreRoll),
			Audio: &elements.Audio{SamplingFrequency: 48_000, Channels: uint64(config.Audio.ChannelCount)},
		})
	}
	info := elements.Info{
		TimecodeScale: uint64(time.Millisecond), MuxingApp: "tuvalo", WritingApp: "tuvalo",
		Duration: float64(convertToTicks(max(lastTime, 0) + isobmff.DefaultFrameDuration)),
	}
	return writeElements(output, &struct {
		Header  elements.EBMLHeader    `ebml:"EBML"`
		Segment elements.SegmentStream `ebml:"Segment,size=unknown"`
	}{*elements.DefaultEBMLHeader, elements.SegmentStream{Info: info, Tracks: elements.Tracks{TrackEntry: tracks}}})
}

// writeElements calls output.Write once.
func writeElements(output io.Writer, value any) error {
	var encoded bytes.Buffer
	if err := ebml.Marshal(value, &encoded); err != nil {
		return err
	}
	_, err := encoded.WriteTo(output)
	return err
}

func convertToTicks(fileTime time.Duration) int64 {
	return fileTime.Round(time.Millisecond).Milliseconds()
}

// WriteFrame appends a picture or an audio packet of the epoch with config. It omits sound other than Opus.
func (w *Writer) WriteFrame(config protocol.StreamConfig, frame *protocol.Frame) error {
	if config != w.lastConfig {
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
		} else if w.audio != nil {
			w.audio.AddSilence(fileTime, w.addAudioBlock)
		}
		w.addBlock(videoTrack, fileTime, frame.Payload, frame.Kind == protocol.Keyframe)
	}
	return w.err
}

func (w *Writer) addAudioBlock(fileTime time.Duration, packet []byte) {
	w.addBlock(audioTrack, fileTime, packet, true)
}

func (w *Writer) addBlock(track uint64, fileTime time.Duration, data []byte, isKeyframe bool) {
	ticks := convertToTicks(fileTime)
	elapsed := time.Duration(ticks-int64(w.cluster.Timecode)) * time.Millisecond
	if track == videoTrack && isKeyframe || elapsed.Abs() > maxClusterDuration || w.clusterSize > maxClusterSize {
		_ = w.Flush() // w.err has the error
		w.cluster.Timecode = uint64(ticks)
	}
	w.clusterSize += len(data)
	w.cluster.SimpleBlock = append(w.cluster.SimpleBlock, ebml.Block{
		TrackNumber: track, Timecode: int16(ticks - int64(w.cluster.Timecode)), Keyframe: isKeyframe, Data: [][]byte{slices.Clone(data)},
	})
}

// Flush writes the buffered frames, after which the file is complete.
func (w *Writer) Flush() error {
	if w.err == nil && len(w.cluster.SimpleBlock) > 0 {
		w.err = writeElements(w.output, &struct {
			Cluster elements.Cluster `ebml:"Cluster"`
		}{w.cluster})
	}
	w.cluster.SimpleBlock, w.clusterSize = nil, 0
	return w.err
}

// UpdateDuration writes the header again with the duration of the frames so far. file must be the output.
func (w *Writer) UpdateDuration(file io.WriterAt) error {
	return w.writeHeader(io.NewOffsetWriter(file, 0), w.lastTime)
}

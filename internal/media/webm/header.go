package webm

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/at-wat/ebml-go"
	elements "github.com/at-wat/ebml-go/webm"

	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/protocol"
)

// Element IDs of RFC 8794 and RFC 9559.
const (
	segmentID     = "\x18\x53\x80\x67"
	clusterID     = "\x1f\x43\xb6\x75"
	cuesID        = "\x1c\x53\xbb\x6b"
	timestampID   = "\xe7"
	simpleBlockID = "\xa3"
	voidID        = "\xec"
)

// An element's size has 4 or 8 bytes here, whatever its value, so that it can be replaced.
const (
	shortSizeMarker = 1 << 28
	longSizeMarker  = 1 << 56
	longSizeLength  = 8
	unknownSize     = longSizeMarker - 1
)

func appendElementHeader(buffer []byte, id string, size int64) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, id...), longSizeMarker|uint64(size))
}

// EncodeIndex returns the cues, which end the file, and the header that replaces the one of NewWriter. It must follow Flush.
func (w *Writer) EncodeIndex() (header, trailer []byte, err error) {
	var cues bytes.Buffer
	if err := ebml.Marshal(&struct{ Cues elements.Cues }{elements.Cues{CuePoint: w.cuePoints}}, &cues); err != nil {
		return nil, nil, err
	}
	header, err = w.encodeHeader(w.lastTime, int64(cues.Len()))
	return header, cues.Bytes(), err
}

// encodeHeader returns the same number of bytes for any arguments. cuesSize is 0 for a stream without cues.
func (w *Writer) encodeHeader(lastTime time.Duration, cuesSize int64) ([]byte, error) {
	var prefix, seekHead, description bytes.Buffer
	info := elements.Info{
		TimecodeScale: uint64(time.Millisecond), MuxingApp: "tuvalo", WritingApp: "tuvalo",
		Duration: float64(convertToTicks(max(lastTime, 0) + isobmff.DefaultFrameDuration)),
	}
	prefixError := ebml.Marshal(&struct{ EBML elements.EBMLHeader }{*elements.DefaultEBMLHeader}, &prefix)
	w.segmentOffset = int64(prefix.Len() + len(segmentID) + longSizeLength)
	var index struct {
		SeekHead struct {
			Seek struct {
				SeekID       []byte
				SeekPosition uint64 `ebml:"SeekPosition,size=8"`
			}
		}
	}
	index.SeekHead.Seek.SeekID, index.SeekHead.Seek.SeekPosition = []byte(cuesID), uint64(w.offset-w.segmentOffset)
	err := errors.Join(prefixError, ebml.Marshal(&index, &seekHead), ebml.Marshal(&struct {
		Info   elements.Info
		Tracks trackList
	}{info, trackList{w.listTracks()}}, &description))
	if err != nil {
		return nil, err
	}
	segmentSize, firstElement := w.offset+cuesSize-w.segmentOffset, seekHead.Bytes()
	if cuesSize == 0 {
		segmentSize, firstElement = unknownSize, make([]byte, seekHead.Len())
		appendElementHeader(firstElement[:0], voidID, int64(len(firstElement)-len(voidID)-longSizeLength))
	}
	return slices.Concat(appendElementHeader(prefix.Bytes(), segmentID, segmentSize), firstElement, description.Bytes()), nil
}

type trackList struct{ TrackEntry []trackEntry }

// trackEntry replaces elements.TrackEntry, whose Video has no display size and no projection.
type trackEntry struct {
	TrackNumber, TrackUID uint64
	CodecID               string
	CodecPrivate          []byte `ebml:",omitempty"`
	TrackType             uint64
	SeekPreRoll           uint64 `ebml:",omitempty"`
	Audio                 *elements.Audio
	Video                 *videoSettings
}

type videoSettings struct {
	PixelWidth, PixelHeight     uint64
	DisplayWidth, DisplayHeight uint64 `ebml:",omitempty"`
	Projection                  *projection
}

// projection has degrees. A yaw of 180 mirrors the picture, and the roll is counterclockwise.
type projection struct {
	ProjectionType                        uint64
	ProjectionPoseYaw, ProjectionPoseRoll float64
}

func describeVideo(config *protocol.StreamConfig) *videoSettings {
	video, display := &videoSettings{PixelWidth: uint64(config.Width), PixelHeight: uint64(config.Height)}, config.Display
	if aspect := display.PixelAspect; aspect[0] != 0 { // browsers take these as pixels, and not only as a ratio
		ratio := float64(aspect[0]) / float64(aspect[1])
		video.DisplayWidth = uint64(math.Round(float64(config.Width) * max(ratio, 1)))
		video.DisplayHeight = uint64(math.Round(float64(config.Height) / min(ratio, 1)))
	}
	if display.Rotation != 0 || display.Mirrored {
		matrix := display.GetMatrix()
		video.Projection = &projection{ProjectionPoseRoll: math.Atan2(float64(matrix[2]), float64(matrix[3])) * 180 / math.Pi}
		if display.Mirrored {
			video.Projection.ProjectionPoseYaw = 180
		}
	}
	return video
}

func (w *Writer) listTracks() []trackEntry {
	config := &w.firstConfig
	tracks := []trackEntry{{
		TrackNumber: videoTrack, TrackUID: videoTrack, TrackType: videoTrack, CodecID: "V_VP8",
		Video: describeVideo(config),
	}}
	if config.Audio.IsOpus() {
		tracks = append(tracks, trackEntry{
			TrackNumber: audioTrack, TrackUID: audioTrack, TrackType: audioTrack, CodecID: "A_OPUS",
			CodecPrivate: w.audio.EncodeOpusHead(), SeekPreRoll: uint64(opusPreRoll),
			Audio: &elements.Audio{SamplingFrequency: 48_000, Channels: uint64(config.Audio.ChannelCount)},
		})
	}
	return tracks
}

package container

import (
	"fmt"
	"math"
	"slices"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/timeline"
	"tuvalo.example/spectator/protocol"
)

const matroskaVideoType, matroskaAudioType, matroskaSubtitleType = 1, 2, 17

var matroskaCodecs = map[string]codec.Name{
	"V_MPEG4/ISO/AVC": codec.H264, "V_VP8": codec.VP8, "V_VP9": codec.VP9, "V_AV1": codec.AV1,
}

// matroskaTrack is a TrackEntry element. A number whose default is not 0 is a slice, for getValue.
type matroskaTrack struct {
	TrackNumber, TrackType, CodecDelay uint64
	FlagEnabled, FlagDefault           []uint64
	CodecID                            string
	CodecPrivate                       []byte
	Video                              matroskaVideo
	ContentEncodings                   struct{ ContentEncoding []matroskaEncoding }
}

type matroskaVideo struct {
	PixelWidth, PixelHeight, DisplayUnit                         uint64
	PixelCropLeft, PixelCropRight, PixelCropTop, PixelCropBottom uint64
	DisplayWidth, DisplayHeight                                  []uint64
	Colour                                                       struct {
		Primaries, TransferCharacteristics, MatrixCoefficients []uint64
		Range                                                  uint64
	}
	Projection struct {
		ProjectionType                        uint64
		ProjectionPoseYaw, ProjectionPoseRoll float64
	}
}

type matroskaEncoding struct {
	ContentEncodingType uint64
	ContentCompression  struct {
		ContentCompAlgo     uint64
		ContentCompSettings []byte
	}
}

// getValue returns the value of an optional element.
func getValue(values []uint64, defaultValue uint64) uint64 {
	if len(values) == 0 {
		return defaultValue
	}
	return values[0]
}

// matroskaVideoTrack is the video track that is published.
type matroskaVideoTrack struct {
	number  uint64
	headers Packet
	// isAnnexB is true for H.264 without length prefixes, as Chromium's MediaRecorder writes it.
	isAnnexB bool
	// strippedPrefix was removed from the start of each frame, as old versions of mkvmerge do.
	strippedPrefix []byte
}

func chooseMatroskaTrack(input stream, entries []matroskaTrack) (*matroskaVideoTrack, error) {
	const fullRange = 2
	for _, entry := range entries {
		if entry.TrackType != matroskaVideoType && entry.TrackType != matroskaAudioType {
			input.warnOfIgnoredTrack(entry.TrackType == matroskaSubtitleType)
		}
	}
	isOther := func(entry matroskaTrack) bool { return entry.TrackType != matroskaVideoType }
	entries = slices.DeleteFunc(slices.Clone(entries), isOther)
	var candidates []videoTrack
	for _, entry := range entries {
		candidates = append(candidates, videoTrack{
			codec: matroskaCodecs[entry.CodecID], description: fmt.Sprintf("the Matroska codec %.80q", entry.CodecID),
			isSecondary: entry.isSecondary(),
		})
	}
	index, err := input.chooseTrack(candidates)
	if err != nil {
		return nil, err
	}
	entry, color := entries[index], entries[index].Video.Colour
	getCodePoint := func(values []uint64) int { return int(getValue(values, codec.UnspecifiedColor)) }
	track := Track{
		Codec: candidates[index].codec, Display: entry.Video.getDisplay(input),
		Color: codec.NewColor(getCodePoint(color.Primaries), getCodePoint(color.TransferCharacteristics),
			getCodePoint(color.MatrixCoefficients), color.Range == fullRange),
	}
	video := &matroskaVideoTrack{
		number: entry.TrackNumber, headers: convertConfiguration(track, entry.CodecPrivate),
		isAnnexB: len(entry.CodecPrivate) == 0,
	}
	video.strippedPrefix, err = entry.getStrippedPrefix()
	return video, err
}

func (t *matroskaTrack) isSecondary() bool {
	return getValue(t.FlagEnabled, 1) == 0 || getValue(t.FlagDefault, 1) == 0
}

func (t *matroskaTrack) getStrippedPrefix() (prefix []byte, err error) {
	const compressionType, headerStripping = 0, 3
	for _, encoding := range t.ContentEncodings.ContentEncoding {
		switch {
		case encoding.ContentEncodingType != compressionType:
			return nil, errEncrypted
		case encoding.ContentCompression.ContentCompAlgo != headerStripping:
			return nil, fmt.Errorf("%w: found a compressed Matroska track; %s", codec.ErrUnsupported, remuxAdvice)
		}
		prefix = encoding.ContentCompression.ContentCompSettings
	}
	return prefix, nil
}

func (v *matroskaVideo) getDisplay(input stream) (display protocol.Display) {
	const rectangularProjection, unknownUnit = 0, 4
	if pose := v.Projection; pose.ProjectionType == rectangularProjection {
		// A yaw of 180 degrees mirrors the picture, and the roll is counterclockwise. ffmpeg applies no pitch either.
		xScale := math.Cos(pose.ProjectionPoseYaw * math.Pi / 180)
		sine, cosine := math.Sincos(pose.ProjectionPoseRoll * math.Pi / 180)
		display = input.findOrientation([4]float64{xScale * cosine, -xScale * sine, sine, cosine})
	}
	width, height := v.PixelWidth-v.PixelCropLeft-v.PixelCropRight, v.PixelHeight-v.PixelCropTop-v.PixelCropBottom
	if width != v.PixelWidth || height != v.PixelHeight {
		input.OnWarning(cropWarning)
	}
	if v.DisplayUnit != unknownUnit {
		displayWidth, displayHeight := getValue(v.DisplayWidth, width), getValue(v.DisplayHeight, height)
		display.PixelAspect = newPixelAspect(displayWidth*height, displayHeight*width)
	}
	return display
}

func (v *matroskaVideoTrack) convertSample(sample []byte, timestamp timeline.Input) Packet {
	sample = slices.Concat(v.strippedPrefix, sample)
	if v.isAnnexB {
		return Packet{Track: v.headers.Track, Data: sample, Input: timestamp}
	}
	return convertSample(v.headers.Track, sample, timestamp)
}

package container

import (
	"fmt"
	"math"
	"slices"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/timeline"
	"tuvalo.example/spectator/protocol"
)

var matroskaCodecs = map[string]codec.Name{
	"V_MPEG4/ISO/AVC": codec.H264, "V_VP8": codec.VP8, "V_VP9": codec.VP9, "V_AV1": codec.AV1,
}

// matroskaTrack is a TrackEntry element. A number whose default is not 0 is a slice, for getValue.
type matroskaTrack struct {
	TrackNumber, TrackType   uint64
	FlagEnabled, FlagDefault []uint64
	CodecID                  string
	CodecPrivate             []byte
	Video                    matroskaVideo
	ContentEncodings         struct{ ContentEncoding []matroskaEncoding }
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

// matroskaVideoTrack is the track that is published.
type matroskaVideoTrack struct {
	number  uint64
	headers Packet
	// isAnnexB is true for H.264 without length prefixes, as Chromium's MediaRecorder writes it.
	isAnnexB bool
	// strippedPrefix was removed from the start of each frame, as old versions of mkvmerge do.
	strippedPrefix []byte
}

func chooseMatroskaTrack(input stream, entries []matroskaTrack) (*matroskaVideoTrack, error) {
	const videoTrackType, fullRange, compressionType, headerStripping = 1, 2, 0, 3
	for _, entry := range entries {
		if entry.TrackType != videoTrackType {
			input.warnOfIgnoredTrack(map[uint64]string{2: "audio", 17: "subtitle"}[entry.TrackType])
		}
	}
	entries = slices.DeleteFunc(entries, func(entry matroskaTrack) bool { return entry.TrackType != videoTrackType })
	var candidates []videoTrack
	for _, entry := range entries {
		candidates = append(candidates, videoTrack{
			codec: matroskaCodecs[entry.CodecID], description: fmt.Sprintf("the Matroska codec %.80q", entry.CodecID),
			isSecondary: getValue(entry.FlagEnabled, 1) == 0 || getValue(entry.FlagDefault, 1) == 0,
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
	for _, encoding := range entry.ContentEncodings.ContentEncoding {
		switch {
		case encoding.ContentEncodingType != compressionType:
			return nil, errEncrypted
		case encoding.ContentCompression.ContentCompAlgo != headerStripping:
			return nil, fmt.Errorf("%w: found a compressed Matroska track; %s", codec.ErrUnsupported, remuxAdvice)
		}
		video.strippedPrefix = encoding.ContentCompression.ContentCompSettings
	}
	return video, nil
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
		input.warn(cropWarning)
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

package container

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/Eyevinn/mp4ff/mp4"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/protocol"
)

var mp4Codecs = map[string]codec.Name{
	"avc1": codec.H264, "avc3": codec.H264, "vp08": codec.VP8, "vp09": codec.VP9, "av01": codec.AV1,
}

const mp4EnabledFlag = 1

func getHandlerType(track *mp4.TrakBox) string {
	if track.Mdia == nil || track.Mdia.Hdlr == nil {
		return ""
	}
	return track.Mdia.Hdlr.HandlerType
}

// hasSampleTable takes a track that has a handler type.
func hasSampleTable(track *mp4.TrakBox) bool {
	media := track.Mdia
	if track.Tkhd == nil || media.Mdhd == nil || media.Mdhd.Timescale == 0 || media.Minf == nil || media.Minf.Stbl == nil {
		return false
	}
	table := media.Minf.Stbl
	return table.Stsd != nil && len(table.Stsd.Children) > 0 && table.Stsz != nil && table.Stts != nil
}

// chooseMP4Track returns a video track that has a sample table.
func chooseMP4Track(input stream, movie *mp4.MoovBox) (*mp4.TrakBox, error) {
	var tracks []*mp4.TrakBox
	var candidates []videoTrack
	for _, track := range movie.Traks {
		switch handlerType := getHandlerType(track); {
		case handlerType == "soun" || handlerType == "tmcd": // the latter only labels the first frame
			continue
		case handlerType != "vide":
			input.warnOfIgnoredTrack(slices.Contains([]string{"sbtl", "subt", "text"}, handlerType))
			continue
		case !hasSampleTable(track):
			return nil, errors.New("the MP4 index is corrupt: a video track lacks a sample table")
		}
		tracks = append(tracks, track)
		table := track.Mdia.Minf.Stbl
		tag := table.Stsd.Children[0].Type()
		if tag == "encv" {
			return nil, errEncrypted
		}
		candidates = append(candidates, videoTrack{
			codec: mp4Codecs[tag], description: fmt.Sprintf("the MP4 codec %q", tag),
			isSecondary: track.Tkhd.Flags&mp4EnabledFlag == 0,
			isStill:     movie.Mvex == nil && table.Stsz.GetNrSamples() <= 1,
		})
	}
	index, err := input.chooseTrack(candidates)
	if err != nil {
		return nil, err
	}
	return tracks[index], nil
}

// describeMP4Track returns the packet with the headers of track.
func describeMP4Track(input stream, movie *mp4.MvhdBox, track *mp4.TrakBox) (Packet, error) {
	descriptions := track.Mdia.Minf.Stbl.Stsd.Children
	entry, isVisual := descriptions[0].(*mp4.VisualSampleEntryBox)
	if !isVisual || len(descriptions) > 1 {
		return Packet{}, fmt.Errorf("%w: the MP4 joins clips with different parameters; %s",
			codec.ErrUnsupported, encodeAdvice)
	}
	var packet Packet
	packet.Codec, packet.Display = mp4Codecs[entry.Type()], getMP4Display(input, movie, track.Tkhd, entry)
	for _, child := range entry.Children {
		switch box := child.(type) {
		case *mp4.AvcCBox:
			packet.Data = joinParameterSets(box.DecConfRec)
		case *mp4.Av1CBox:
			packet.Data = box.ConfigOBUs
		case *mp4.VppCBox:
			packet.Color = codec.NewColor(int(box.ColourPrimaries), int(box.TransferCharacteristics),
				int(box.MatrixCoefficients), box.VideoFullRangeFlag != 0)
		case *mp4.ColrBox:
			if box.ColorType == "nclx" || box.ColorType == "nclc" {
				packet.Color = codec.NewColor(int(box.ColorPrimaries), int(box.TransferCharacteristics),
					int(box.MatrixCoefficients), box.FullRangeFlag)
			}
		case *mp4.ClapBox:
			isWhole := uint64(box.CleanApertureWidthN) == uint64(entry.Width)*uint64(box.CleanApertureWidthD) &&
				uint64(box.CleanApertureHeightN) == uint64(entry.Height)*uint64(box.CleanApertureHeightD)
			if !isWhole {
				input.OnWarning(cropWarning)
			}
		}
	}
	return packet, nil
}

// getLinearPart returns a matrix of ISO/IEC 14496-12 section 6.2.2 in the order of protocol.Display.GetMatrix.
func getLinearPart(matrix [9]int32) [4]float64 {
	if matrix == [9]int32{} {
		matrix = mp4.UnityMatrix()
	}
	return [4]float64{float64(matrix[0]), float64(matrix[1]), float64(matrix[3]), float64(matrix[4])}
}

// getMP4Display takes the pixel aspect ratio as ffmpeg does: from the matrices, or
// else the pasp box, or else the track's size.
func getMP4Display(
	input stream, movie *mp4.MvhdBox, header *mp4.TkhdBox, entry *mp4.VisualSampleEntryBox,
) protocol.Display {
	first, second := getLinearPart(header.Matrix), getLinearPart(movie.Matrix)
	a, b := first[0]*second[0]+first[1]*second[2], first[0]*second[1]+first[1]*second[3]
	c, d := first[2]*second[0]+first[3]*second[2], first[2]*second[1]+first[3]*second[3]
	xScale, yScale := math.Hypot(a, b), math.Hypot(c, d)
	display := input.findOrientation([4]float64{a / xScale, b / xScale, c / yScale, d / yScale})
	width, height := uint64(header.Width>>16), uint64(header.Height>>16)
	switch {
	case math.Abs(xScale/yScale-1) > 0.01:
		display.PixelAspect = newPixelAspect(uint64(xScale), uint64(yScale))
	case entry.Pasp != nil:
		display.PixelAspect = newPixelAspect(uint64(entry.Pasp.HSpacing), uint64(entry.Pasp.VSpacing))
	case width != uint64(entry.Width) || height != uint64(entry.Height):
		display.PixelAspect = newPixelAspect(width*uint64(entry.Height), height*uint64(entry.Width))
	}
	return display
}

// mp4Edit shows the samples from startTicks until before endTicks, starting at seconds of the movie.
type mp4Edit struct {
	startTicks, endTicks int64
	seconds              float64
}

// listMP4Edits returns at least one edit, in the order of the samples.
func listMP4Edits(movie *mp4.MoovBox, track *mp4.TrakBox) (edits []mp4Edit, err error) {
	const emptyEdit, normalRate = -1, 1 << 16
	var entries []mp4.ElstEntry
	if track.Edts != nil && len(track.Edts.Elst) > 0 && movie.Mvhd.Timescale != 0 {
		entries = track.Edts.Elst[0].Entries
	}
	var seconds float64
	for index, entry := range entries {
		duration := float64(entry.SegmentDuration) / float64(movie.Mvhd.Timescale)
		durationTicks := int64(math.Round(duration * float64(track.Mdia.Mdhd.Timescale)))
		edit := mp4Edit{startTicks: entry.MediaTime, endTicks: entry.MediaTime + durationTicks, seconds: seconds}
		if index == len(entries)-1 && (movie.Mvex != nil || duration == 0) {
			edit.endTicks = math.MaxInt64 // the list was written before the duration was known
		}
		seconds += duration
		if entry.MediaTime == emptyEdit {
			continue
		}
		// A duration is rounded to the movie's time scale, so it may reach a little into the next edit.
		roundingTicks := int64(track.Mdia.Mdhd.Timescale/movie.Mvhd.Timescale) + 1
		isBackward := len(edits) > 0 && edit.startTicks < edits[len(edits)-1].endTicks-roundingTicks
		if isBackward || entry.MediaRateFixed32() != normalRate {
			return nil, fmt.Errorf("%w: the MP4 edit list repeats or reorders frames, or changes their speed; %s",
				codec.ErrUnsupported, reencodeAdvice)
		}
		edits = append(edits, edit)
	}
	if len(edits) == 0 {
		seconds += math.MinInt32 / float64(track.Mdia.Mdhd.Timescale) // a composition time may be negative
		edits = []mp4Edit{{startTicks: math.MinInt32, endTicks: math.MaxInt64, seconds: seconds}}
	}
	return edits, nil
}

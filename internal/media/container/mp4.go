package container

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/Eyevinn/mp4ff/mp4"

	"tuvalo.example/spectator/internal/media/codec"
)

// An MP4 index is held in memory. These limits admit three days at 60 frames per second.
const (
	maxIndexSize   = 256 << 20
	maxSampleCount = 16 << 20
)

var mp4Codecs = map[string]codec.Name{"avc1": codec.H264, "avc3": codec.H264, "vp08": codec.VP8, "vp09": codec.VP9, "av01": codec.AV1}

var errIndexFollowsFrames = fmt.Errorf("%w: the index of this MP4 follows its frames, so it cannot be read from a pipe; "+
	"pass the file's name, or move the index (ffmpeg -c copy -movflags faststart)", codec.ErrUnsupported)

type mp4Demuxer struct {
	input  stream
	offset uint64 // of the next byte of input
	handle packetHandler

	movie *mp4.MoovBox
	video *mp4.TrakBox
	track Track
	runs  []sampleRun // indexed and not yet read
	ticks uint64      // the decoding time after the last indexed sample
}

// sampleRun holds samples that are adjacent in the file.
type sampleRun struct {
	offset, ticks uint64
	samples       []mp4.Sample
}

// readMP4 reads plain and fragmented files. It ignores edit lists and composition
// offsets: frames that are not reordered are presented at their decoding times.
func readMP4(input stream, handle packetHandler) error {
	d := &mp4Demuxer{input: input, handle: handle}
	for isComplete := false; !isComplete; isComplete = d.movie != nil && (d.movie.Mvex == nil || input.isAtEnd()) {
		start := d.offset
		header, err := mp4.DecodeHeader(d)
		if err != nil && d.movie == nil {
			return errors.New("the MP4 has no index (moov box), so its recording was not finished")
		}
		if err == nil {
			err = d.readBox(start, header)
		}
		if err == nil {
			err = d.seek(start + header.Size)
		}
		if err != nil {
			return err
		}
	}
	return d.readSamples()
}

func (d *mp4Demuxer) Read(buffer []byte) (int, error) {
	count, err := d.input.Read(buffer)
	d.offset += uint64(count)
	return count, err
}

func (d *mp4Demuxer) seek(offset uint64) error {
	distance, buffered := int64(offset-d.offset), int64(d.input.Buffered())
	if seeker, ok := d.input.unbuffered.(io.Seeker); ok && (distance < 0 || distance > buffered) {
		if _, err := seeker.Seek(distance-buffered, io.SeekCurrent); err == nil { // fails for a pipe
			d.input.Reset(d.input.unbuffered)
			d.offset = offset
			return nil
		}
	}
	if distance < 0 {
		return errIndexFollowsFrames
	}
	_, err := io.CopyN(io.Discard, d, distance)
	return err
}

func (d *mp4Demuxer) readBox(start uint64, header mp4.BoxHeader) error {
	switch {
	case int64(header.Size) < 0:
		return fmt.Errorf("MP4 box %q has the invalid size %d", header.Name, header.Size)
	case header.Name == "mdat":
		return d.readSamples()
	case header.Name != "moov" && (header.Name != "moof" || d.movie == nil):
		return nil
	case header.Size > maxIndexSize:
		return fmt.Errorf("MP4 box %q has %d bytes; the limit is %d", header.Name, header.Size, maxIndexSize)
	}
	box, err := mp4.DecodeBoxBody(start, header, d)
	switch box := box.(type) {
	case *mp4.MoovBox:
		return d.indexMovie(box)
	case *mp4.MoofBox:
		return d.indexFragment(start, box)
	}
	return fmt.Errorf("the MP4 index is corrupt: %w", err)
}

func isVideoTrack(track *mp4.TrakBox) bool {
	media := track.Mdia
	return track.Tkhd != nil && media != nil && media.Hdlr != nil && media.Hdlr.HandlerType == "vide" &&
		media.Mdhd != nil && media.Mdhd.Timescale != 0 && media.Minf != nil && media.Minf.Stbl != nil
}

func (d *mp4Demuxer) indexMovie(movie *mp4.MoovBox) error {
	index := slices.IndexFunc(movie.Traks, isVideoTrack)
	if index < 0 {
		return errors.New("the MP4 has no video track")
	}
	d.movie, d.video = movie, movie.Traks[index]
	table := d.video.Mdia.Minf.Stbl
	if table.Stsd == nil || len(table.Stsd.Children) == 0 || table.Stsz == nil || table.Stts == nil {
		return errors.New("the MP4 index is corrupt: the video track lacks a sample table")
	}
	if len(table.Stsd.Children) > 1 {
		return fmt.Errorf("%w: the MP4 joins clips with different parameters; %s", codec.ErrUnsupported, encodeAdvice)
	}
	sampleCount := table.Stsz.GetNrSamples()
	if sampleCount > maxSampleCount {
		return fmt.Errorf("the MP4 has %d frames; the limit is %d", sampleCount, maxSampleCount)
	}
	if err := d.selectCodec(table.Stsd.Children[0]); err != nil || sampleCount == 0 {
		return err
	}
	durations, durationErr := table.Stts.SampleDurations(sampleCount)
	chunks, chunkErr := d.video.GetRangesForSampleInterval(1, sampleCount)
	if err := errors.Join(durationErr, chunkErr); err != nil {
		return fmt.Errorf("the MP4 index is corrupt: %w", err)
	}
	index = 0
	for _, chunk := range chunks {
		var samples []mp4.Sample
		for size := uint64(0); size < chunk.Size && index < len(durations); index++ {
			samples = append(samples, mp4.Sample{Dur: durations[index], Size: table.Stsz.GetSampleSize(index + 1)})
			size += uint64(samples[len(samples)-1].Size)
		}
		d.addRun(chunk.Offset, samples)
	}
	return nil
}

func (d *mp4Demuxer) selectCodec(description mp4.Box) error {
	matrix := d.video.Tkhd.Matrix
	d.track = Track{Codec: mp4Codecs[description.Type()], IsRotated: matrix[0] < 0 || matrix[1] != 0}
	entry, ok := description.(*mp4.VisualSampleEntryBox)
	if !ok || d.track.Codec == "" {
		return newCodecError(fmt.Sprintf("the MP4 codec %q", description.Type()))
	}
	var headers []byte
	for _, child := range entry.Children {
		switch box := child.(type) {
		case *mp4.AvcCBox:
			headers = joinParameterSets(box.DecConfRec)
		case *mp4.Av1CBox:
			headers = box.ConfigOBUs
		case *mp4.VppCBox:
			d.track.Color = codec.NewColor(int(box.ColourPrimaries), int(box.TransferCharacteristics), int(box.MatrixCoefficients), box.VideoFullRangeFlag != 0)
		case *mp4.ColrBox:
			if box.ColorType == "nclx" || box.ColorType == "nclc" {
				d.track.Color = codec.NewColor(int(box.ColorPrimaries), int(box.TransferCharacteristics), int(box.MatrixCoefficients), box.FullRangeFlag)
			}
		}
	}
	return d.handle(Packet{Track: d.track, Data: headers})
}

// indexFragment computes the data offsets by ISO/IEC 14496-12 sections 8.8.7 and 8.8.8.
func (d *mp4Demuxer) indexFragment(start uint64, fragment *mp4.MoofBox) error {
	offset := start
	for _, track := range fragment.Trafs {
		switch {
		case track.Tfhd == nil:
			return errors.New("the MP4 index is corrupt: a track fragment lacks its header")
		case track.Tfhd.HasBaseDataOffset():
			offset = track.Tfhd.BaseDataOffset
		case track.Tfhd.DefaultBaseIfMoof():
			offset = start
		}
		baseOffset, isVideo := offset, track.Tfhd.TrackID == d.video.Tkhd.TrackID
		if isVideo && track.Tfdt != nil {
			d.ticks = track.Tfdt.BaseMediaDecodeTime()
		}
		defaults, _ := d.movie.Mvex.GetTrex(track.Tfhd.TrackID)
		for _, run := range track.Truns {
			run.AddSampleDefaultValues(track.Tfhd, defaults)
			if run.HasDataOffset() {
				offset = baseOffset + uint64(run.DataOffset)
			}
			if isVideo {
				d.addRun(offset, run.Samples)
			}
			offset += run.SizeOfData()
		}
	}
	return nil
}

func (d *mp4Demuxer) addRun(offset uint64, samples []mp4.Sample) {
	d.runs = append(d.runs, sampleRun{offset: offset, ticks: d.ticks, samples: samples})
	for _, sample := range samples {
		d.ticks += uint64(sample.Dur)
	}
}

func (d *mp4Demuxer) readSamples() error {
	for _, run := range d.runs {
		if err := d.seek(run.offset); err != nil {
			return err
		}
		for _, sample := range run.samples {
			data, err := readFrameData(d, sample.Size)
			if err == nil {
				err = d.handle(convertSample(d.track, data, float64(run.ticks)/float64(d.video.Mdia.Mdhd.Timescale)))
			}
			if err != nil {
				return err
			}
			run.ticks += uint64(sample.Dur)
		}
	}
	d.runs = nil
	return nil
}

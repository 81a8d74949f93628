package container

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/mp4"

	"tuvalo.example/spectator/internal/media/codec"
)

// An MP4 index is held in memory. These limits admit three days at 60 frames per second.
const (
	maxIndexSize   = 256 << 20
	maxSampleCount = 16 << 20
)

var errIndexFollowsFrames = fmt.Errorf(
	"%w: the index of this MP4 follows its frames, so it cannot be read from a pipe; "+
		"pass the file's name, or move the index (ffmpeg -c copy -movflags faststart)", codec.ErrUnsupported)

var errNoIndex = errors.New("the MP4 has no index (moov box), so it is truncated, an unfinished recording, " +
	"or a segment without its initialization segment")

type mp4Demuxer struct {
	input  stream
	offset uint64 // of the next byte of input
	handle packetHandler
	// fileStart is where the latest of several concatenated files begins. Its index counts offsets from there.
	fileStart uint64

	movie    *mp4.MoovBox
	video    *mp4.TrakBox
	track    Track
	timeBase int         // counts the moov boxes
	edits    []mp4Edit   // from the current one
	runs     []sampleRun // indexed and not yet read
	ticks    uint64      // the decoding time after the last indexed sample
}

// sampleRun holds samples that are adjacent in the file.
type sampleRun struct {
	offset, ticks uint64
	samples       []mp4.Sample
}

// readMP4 reads plain and fragmented files, also concatenated ones.
func readMP4(input stream, handle packetHandler) error {
	d := &mp4Demuxer{input: input, handle: handle}
	for d.movie == nil || !input.isAtEnd() {
		if size, _ := input.Peek(4); string(size) == "\x00\x00\x00\x00" && d.movie != nil {
			return d.readLastBox()
		}
		start := d.offset
		header, err := mp4.DecodeHeader(d)
		if err != nil && d.timeBase == 0 {
			return errNoIndex
		}
		if err == nil {
			err = d.readBox(start, header)
		}
		if err == nil && (d.movie == nil || d.movie.Mvex != nil) {
			err = d.seek(start + header.Size)
		}
		if errors.Is(err, io.EOF) && d.timeBase == 0 {
			return errNoIndex
		}
		if err != nil {
			return err
		}
		if d.movie != nil && d.movie.Mvex == nil {
			if hasNextFile, err := d.readPlainFile(start + header.Size); !hasNextFile {
				return err
			}
			d.movie = nil
		}
	}
	return d.readSamples()
}

// readLastBox follows a size of 0. That begins a box that extends to the end of the input, or
// padding that does. Any other zeros have replaced a box's header.
func (d *mp4Demuxer) readLastBox() error {
	const sizeLength, headerLength = 4, 8
	header, _ := d.input.Peek(headerLength) // padding may be shorter
	switch string(header[sizeLength:]) {
	case "mdat", "free", "skip":
		return d.readSamples()
	}
	for {
		value, err := d.input.ReadByte()
		switch {
		case errors.Is(err, io.EOF):
			return d.readSamples()
		case err != nil:
			return err
		case value != 0:
			return fmt.Errorf("the MP4 is damaged: it has zeros instead of a box at offset %d", d.offset)
		}
	}
}

func (d *mp4Demuxer) Read(buffer []byte) (int, error) {
	count, err := d.input.Read(buffer)
	d.offset += uint64(count)
	return count, err
}

func (d *mp4Demuxer) seek(offset uint64) error {
	distance, buffered := int64(offset-d.offset), int64(d.input.Buffered())
	if d.input.isFile && (distance < 0 || distance > buffered) {
		// Reading the byte before offset reveals an offset beyond the end.
		if _, err := d.input.unbuffered.(io.Seeker).Seek(distance-buffered-1, io.SeekCurrent); err != nil {
			return fmt.Errorf("the MP4 index is corrupt: %w", err)
		}
		d.input.Reset(d.input.unbuffered)
		d.offset, distance = offset-1, 1
	}
	if distance < 0 {
		return errIndexFollowsFrames
	}
	_, err := io.CopyN(io.Discard, d, distance)
	return err
}

func (d *mp4Demuxer) readBox(start uint64, header mp4.BoxHeader) error {
	switch {
	case int64(header.Size) < 0 || strings.ContainsFunc(header.Name, func(c rune) bool { return c < ' ' || c > '~' }):
		return fmt.Errorf("the MP4 is damaged: it has a box %q of %d bytes", header.Name, header.Size)
	case header.Name == "mdat":
		return d.readSamples()
	case header.Name == "ftyp" && d.movie != nil:
		d.fileStart = start
		return nil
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
	if errors.Is(err, avc.ErrLengthSize) {
		return errLengthSize
	} else if d.offset < start+header.Size && d.input.isAtEnd() { // mp4ff reports a short box without io.EOF
		return io.ErrUnexpectedEOF
	}
	return fmt.Errorf("the MP4 index is corrupt: %w", err)
}

func (d *mp4Demuxer) indexMovie(movie *mp4.MoovBox) (err error) {
	if movie.Mvhd == nil {
		return errors.New("the MP4 index is corrupt: it lacks the movie header")
	}
	d.video, err = chooseMP4Track(d.input, movie)
	if err != nil {
		return err
	}
	d.edits, err = listMP4Edits(movie, d.video)
	if err != nil {
		return err
	}
	headers, err := describeMP4Track(d.input, movie.Mvhd, d.video)
	if err != nil {
		return err
	}
	d.movie, d.track, d.timeBase = movie, headers.Track, d.timeBase+1
	if err := d.handle(headers); err != nil {
		return err
	}
	return d.indexSamples(d.video.Mdia.Minf.Stbl)
}

func (d *mp4Demuxer) indexSamples(table *mp4.StblBox) error {
	sampleCount := table.Stsz.GetNrSamples()
	if sampleCount == 0 {
		return nil
	} else if sampleCount > maxSampleCount {
		return fmt.Errorf("the MP4 has %d frames; the limit is %d", sampleCount, maxSampleCount)
	}
	offsets, offsetErr := make([]int32, sampleCount), error(nil)
	if table.Ctts != nil {
		offsets, offsetErr = table.Ctts.CompositionTimeOffsets(sampleCount)
	}
	durations, durationErr := table.Stts.SampleDurations(sampleCount)
	chunks, chunkErr := d.video.GetRangesForSampleInterval(1, sampleCount)
	if err := errors.Join(offsetErr, durationErr, chunkErr); err != nil {
		return fmt.Errorf("the MP4 index is corrupt: %w", err)
	}
	index := 0
	d.ticks = 0
	for _, chunk := range chunks {
		var samples []mp4.Sample
		for size := uint64(0); size < chunk.Size && index < len(durations); index++ {
			samples = append(samples, mp4.Sample{
				Dur: durations[index], Size: table.Stsz.GetSampleSize(index + 1), CompositionTimeOffset: offsets[index],
			})
			size += uint64(samples[len(samples)-1].Size)
		}
		d.addRun(d.fileStart+chunk.Offset, samples)
	}
	return nil
}

// indexFragment computes the data offsets by ISO/IEC 14496-12 sections 8.8.7 and 8.8.8.
func (d *mp4Demuxer) indexFragment(start uint64, fragment *mp4.MoofBox) error {
	offset := start
	for _, track := range fragment.Trafs {
		switch {
		case track.Tfhd == nil:
			return errors.New("the MP4 index is corrupt: a track fragment lacks its header")
		case track.Tfhd.HasBaseDataOffset():
			// A muxer that repeats its header in one output keeps counting from the first.
			if offset = track.Tfhd.BaseDataOffset; offset < start && d.fileStart+offset >= start {
				offset += d.fileStart
			}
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

// readSamples holds each packet back until the next is read, because damage to the end of a frame
// shows only there. That delays no live frame: a muxer has all the samples when it writes their index.
func (d *mp4Demuxer) readSamples() error {
	var previous Packet
	for _, run := range d.runs {
		err := d.seek(run.offset)
		for _, sample := range run.samples {
			var data []byte
			if err == nil {
				data, err = readFrameData(d, sample.Size)
			}
			if err != nil {
				return cmp.Or(d.handle(previous), err)
			}
			packet := d.applyEdits(data, int64(run.ticks)+int64(sample.CompositionTimeOffset))
			if previous.Data != nil {
				previous.Damage = cmp.Or(previous.Damage, packet.Damage)
			}
			if err := d.handle(previous); err != nil {
				return err
			}
			previous, run.ticks = packet, run.ticks+uint64(sample.Dur)
		}
	}
	d.runs = nil
	return d.handle(previous)
}

// applyEdits returns the packet for a sample with the composition time ticks.
func (d *mp4Demuxer) applyEdits(data []byte, ticks int64) Packet {
	for len(d.edits) > 1 && ticks >= d.edits[1].startTicks {
		d.edits = d.edits[1:]
	}
	edit, timescale := d.edits[0], float64(d.video.Mdia.Mdhd.Timescale)
	packet := convertSample(d.track, data, newTimestamp(edit.seconds+float64(ticks-edit.startTicks)/timescale, d.timeBase))
	packet.IsOmitted = ticks < edit.startTicks || ticks >= edit.endTicks
	return packet
}

package container

import (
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

	// samplesEnd is the highest offset after a sample that was read.
	samplesEnd uint64

	movie        *mp4.MoovBox
	video, audio *mp4Track // audio may be nil
	timeBase     int       // counts the moov boxes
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
	video := &mp4Track{}
	if video.box, err = chooseMP4Track(d.input, movie); err != nil {
		return err
	}
	if video.headers, err = describeMP4Track(d.input, movie.Mvhd, video.box); err != nil {
		return err
	}
	if err := video.indexMovie(movie, d.fileStart); err != nil {
		return err
	}
	d.movie, d.video, d.audio, d.timeBase = movie, video, chooseMP4Audio(d.input, movie), d.timeBase+1
	if d.audio != nil {
		if err := d.audio.indexMovie(movie, d.fileStart); err != nil {
			d.input.warnOfUnusableAudio(err)
			d.audio = nil
		} else if err := d.handle(d.audio.headers); err != nil {
			return err
		}
	}
	return d.handle(video.headers)
}

// findTrack returns the published track with trackID, or else one that is never read.
func (d *mp4Demuxer) findTrack(trackID uint32) *mp4Track {
	for _, track := range []*mp4Track{d.video, d.audio} {
		if track != nil && track.box.Tkhd.TrackID == trackID {
			return track
		}
	}
	return &mp4Track{}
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
		baseOffset, indexed := offset, d.findTrack(track.Tfhd.TrackID)
		if track.Tfdt != nil {
			indexed.ticks = track.Tfdt.BaseMediaDecodeTime()
		}
		defaults, _ := d.movie.Mvex.GetTrex(track.Tfhd.TrackID)
		for _, run := range track.Truns {
			run.AddSampleDefaultValues(track.Tfhd, defaults)
			if run.HasDataOffset() {
				offset = baseOffset + uint64(run.DataOffset)
			}
			indexed.addRun(offset, run.Samples)
			offset += run.SizeOfData()
		}
	}
	return nil
}

package isobmff

import (
	"bytes"
	"errors"
	"io"
	"math"
	"time"

	"github.com/Eyevinn/mp4ff/mp4"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/protocol"
)

// dataHeaderSize is that of an mdat box with a 64-bit size.
const dataHeaderSize = 16

// getDurationTicks shortens a pause of over 35 minutes, which players would read as negative.
func getDurationTicks(samples []Sample, index int, end time.Duration) uint32 {
	if index+1 < len(samples) {
		end = samples[index+1].Timestamp
	}
	return uint32(min((end - samples[index].Timestamp).Microseconds(), math.MaxInt32))
}

// Movie is the index of a seekable MP4 file, whose time starts at its first sample.
type Movie struct {
	samples []Sample
	// A chunk holds samples whose data is contiguous. dataEnd is the offset after the last one.
	chunkOffsets []uint64
	chunkLengths []uint32
	dataEnd      uint64
	// initialization describes the track without samples.
	initialization *mp4.InitSegment
}

// NewMovie returns a movie without samples. keyframe is the payload of the first one.
func NewMovie(config protocol.StreamConfig, keyframe []byte) (*Movie, error) {
	initialization, err := createInitialization(config, keyframe)
	return &Movie{initialization: initialization}, err
}

// AddSample appends a sample whose data is at offset in the file. The first must be a keyframe.
func (m *Movie) AddSample(sample Sample, offset uint64) {
	if sample.Kind == protocol.Keyframe || offset != m.dataEnd {
		m.chunkOffsets, m.chunkLengths = append(m.chunkOffsets, offset), append(m.chunkLengths, 0)
	}
	m.chunkLengths[len(m.chunkLengths)-1]++
	m.samples, m.dataEnd = append(m.samples, sample), offset+uint64(sample.Size)
}

// GetHeaderSize returns the size of the header that EncodeFraming returns.
func (m *Movie) GetHeaderSize() uint64 {
	return newFileType().Size() + dataHeaderSize + m.initialization.Moov.Size()
}

// EncodeFraming returns what precedes and follows the fragments that hold the samples. It may be called once.
//
// Until isWhole, the file is a fragmented MP4 without a trailer, and grows only by appending. The whole file is
// an ordinary MP4: one box header turns the fragments into the content of an mdat box, and the trailer has
// the index. A download that began earlier lacks that change, and so continues as a valid fragmented file,
// in which the trailer is free space:
//
//	growing: ftyp | free | moov | moof mdat | moof mdat ...
//	whole:   ftyp | mdat(moov | moof mdat | moof mdat ... | free header) | moov
func (m *Movie) EncodeFraming(isWhole bool) (header, trailer []byte, err error) {
	const freeHeaderSize = 8
	var start, end bytes.Buffer
	fileType, boxType, boxSize := newFileType(), "free", uint64(dataHeaderSize)
	if isWhole {
		boxType, boxSize = "mdat", m.dataEnd+freeHeaderSize-fileType.Size()
	}
	err = errors.Join(
		fileType.Encode(&start),
		mp4.EncodeHeaderWithSize(boxType, boxSize, true, &start),
		m.initialization.Moov.Encode(&start),
	)
	if isWhole {
		index := m.buildIndex()
		headerErr := mp4.EncodeHeaderWithSize("free", freeHeaderSize+index.Size(), false, &end)
		err = errors.Join(err, headerErr, index.Encode(&end))
	}
	return start.Bytes(), end.Bytes(), err
}

// EncodeLeadingIndex returns the header of a file that has its index first and no fragments, as release 3c65ee8
// served it. The offsets of the samples must count from the end of that header. It may be called once.
func (m *Movie) EncodeLeadingIndex() ([]byte, error) {
	var header bytes.Buffer
	fileType, index := mp4.NewFtyp("isom", 0, []string{"isom", "iso2", "mp41"}), m.buildIndex()
	for chunkIndex := range m.chunkOffsets { // index shares this slice
		m.chunkOffsets[chunkIndex] += fileType.Size() + index.Size() + dataHeaderSize
	}
	err := errors.Join(
		fileType.Encode(&header),
		index.Encode(&header),
		mp4.EncodeHeaderWithSize("mdat", dataHeaderSize+m.dataEnd, true, &header),
	)
	return header.Bytes(), err
}

func newFileType() *mp4.FtypBox {
	return mp4.NewFtyp("iso6", 0, []string{"iso6", "isom", "iso2", "mp41"})
}

// encodeHeader returns what precedes the data in a file without fragments.
func encodeHeader(dataEnd uint64) ([]byte, error) {
	var encoded bytes.Buffer
	fileType := newFileType()
	err := errors.Join(
		fileType.Encode(&encoded),
		mp4.EncodeHeaderWithSize("mdat", dataEnd-fileType.Size(), true, &encoded),
	)
	return encoded.Bytes(), err
}

// buildIndex adds the samples to the track of m.initialization.
func (m *Movie) buildIndex() *mp4.MoovBox {
	durations, chunks, keyframes := &mp4.SttsBox{}, &mp4.StscBox{}, &mp4.StssBox{}
	for index, length := range m.chunkLengths {
		_ = chunks.AddEntry(uint32(index+1), length, 1) // fails only unless the first chunk is 1
	}
	sizes := &mp4.StszBox{SampleNumber: uint32(len(m.samples)), SampleSize: make([]uint32, len(m.samples))}
	var totalTicks uint64
	var keyframeIndex int
	for sampleIndex, sample := range m.samples {
		if sample.Kind == protocol.Keyframe {
			keyframeIndex = sampleIndex
			keyframes.SampleNumber = append(keyframes.SampleNumber, uint32(sampleIndex+1))
		}
		end := EstimateEnd(m.samples[keyframeIndex].Timestamp, sample.Timestamp, sampleIndex+1-keyframeIndex)
		ticks := getDurationTicks(m.samples, sampleIndex, end)
		if last := len(durations.SampleCount) - 1; last >= 0 && durations.SampleTimeDelta[last] == ticks {
			durations.SampleCount[last]++
		} else {
			durations.SampleCount = append(durations.SampleCount, 1)
			durations.SampleTimeDelta = append(durations.SampleTimeDelta, ticks)
		}
		sizes.SampleSize[sampleIndex] = sample.Size
		totalTicks += uint64(ticks)
	}
	track := m.initialization.Moov.Trak
	table := track.Mdia.Minf.Stbl
	boxes := []mp4.Box{table.Stsd, durations, keyframes, chunks, sizes, &mp4.Co64Box{ChunkOffset: m.chunkOffsets}}
	*table = mp4.StblBox{}
	for _, box := range boxes {
		table.AddChild(box)
	}
	header := mp4.CreateMvhd()
	header.Version, header.Timescale, header.Duration, header.NextTrackID = 1, ticksPerSecond, totalTicks, trackID+1
	track.Tkhd.Version, track.Tkhd.Duration = 1, totalTicks
	track.Mdia.Mdhd.Version, track.Mdia.Mdhd.Duration = 1, totalTicks
	index := mp4.NewMoovBox()
	index.AddChild(header)
	index.AddChild(track)
	return index
}

// File is the output of a Writer.
type File interface {
	io.Writer
	io.WriterAt
}

// Writer writes an MP4 file in one pass, with its index at the end. It keeps only the index in memory.
type Writer struct {
	file   File
	movie  *Movie
	codec  codec.Name
	buffer []byte
}

// NewWriter starts file, which must be empty, for the frames of movie.
func NewWriter(file File, movie *Movie, name codec.Name) (*Writer, error) {
	movie.dataEnd = newFileType().Size() + dataHeaderSize
	header, err := encodeHeader(movie.dataEnd)
	if err == nil {
		_, err = file.WriteAt(header, 0) // fails on a pipe, which Close could not finish
	}
	if err == nil {
		_, err = file.Write(header)
	}
	return &Writer{file: file, movie: movie, codec: name}, err
}

// WriteFrame appends frame, whose reference must have been written.
func (w *Writer) WriteFrame(frame *protocol.Frame) error {
	if err := CheckPayload(w.codec, frame.Payload); err != nil {
		return err
	}
	w.buffer = AppendSampleData(w.buffer[:0], w.codec, frame.Payload)
	_, err := w.file.Write(w.buffer)
	if err == nil {
		sample := Sample{Timestamp: frame.Timestamp, Size: uint32(len(w.buffer)), Kind: frame.Kind}
		w.movie.AddSample(sample, w.movie.dataEnd)
	}
	return err
}

// Close writes the index, without which the file does not play. It leaves the file open.
func (w *Writer) Close() error {
	header, err := encodeHeader(w.movie.dataEnd)
	if err != nil {
		return err
	}
	if err := w.movie.buildIndex().Encode(w.file); err != nil {
		return err
	}
	_, err = w.file.WriteAt(header, 0)
	return err
}

package isobmff

import (
	"bytes"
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
	// Samples are in the order of their data. The first is a keyframe.
	Samples []Sample
	track   *mp4.TrakBox
}

// NewMovie returns a movie without samples. keyframe is the payload of the first one.
func NewMovie(config protocol.StreamConfig, keyframe []byte) (*Movie, error) {
	movie := &Movie{track: mp4.CreateEmptyTrak(trackID, ticksPerSecond, "video", "und")}
	return movie, describeTrack(movie.track, config, keyframe)
}

// EncodeHeader returns what precedes the samples' data in a file that plays while it is downloaded.
func (m *Movie) EncodeHeader() ([]byte, error) {
	index, dataSize := m.buildIndex()
	m.shiftChunks(newFileType().Size() + index.Size() + dataHeaderSize)
	return encodeHeader(dataSize, newFileType(), index)
}

func newFileType() *mp4.FtypBox { return mp4.NewFtyp("isom", 0, []string{"isom", "iso2", "mp41"}) }

func encodeHeader(dataSize uint64, boxes ...mp4.Box) ([]byte, error) {
	var encoded bytes.Buffer
	for _, box := range boxes {
		if err := box.Encode(&encoded); err != nil {
			return nil, err
		}
	}
	err := mp4.EncodeHeaderWithSize("mdat", dataHeaderSize+dataSize, true, &encoded)
	return encoded.Bytes(), err
}

// buildIndex makes each GOP a chunk, at its offset within the data.
func (m *Movie) buildIndex() (index *mp4.MoovBox, dataSize uint64) {
	durations, chunks, offsets, keyframes := &mp4.SttsBox{}, &mp4.StscBox{}, &mp4.Co64Box{}, &mp4.StssBox{}
	sizes := &mp4.StszBox{SampleNumber: uint32(len(m.Samples)), SampleSize: make([]uint32, len(m.Samples))}
	var totalTicks uint64
	var keyframeIndex int
	for sampleIndex, sample := range m.Samples {
		if sample.Kind == protocol.Keyframe {
			keyframeIndex = sampleIndex
			keyframes.SampleNumber, offsets.ChunkOffset = append(keyframes.SampleNumber, uint32(sampleIndex+1)), append(offsets.ChunkOffset, dataSize)
		}
		gopLength := sampleIndex + 1 - keyframeIndex
		if sampleIndex+1 == len(m.Samples) || m.Samples[sampleIndex+1].Kind == protocol.Keyframe {
			_ = chunks.AddEntry(uint32(len(offsets.ChunkOffset)), uint32(gopLength), 1) // fails only unless the first chunk is 1
		}
		ticks := getDurationTicks(m.Samples, sampleIndex, EstimateEnd(m.Samples[keyframeIndex].Timestamp, sample.Timestamp, gopLength))
		if last := len(durations.SampleCount) - 1; last >= 0 && durations.SampleTimeDelta[last] == ticks {
			durations.SampleCount[last]++
		} else {
			durations.SampleCount, durations.SampleTimeDelta = append(durations.SampleCount, 1), append(durations.SampleTimeDelta, ticks)
		}
		sizes.SampleSize[sampleIndex], dataSize, totalTicks = sample.Size, dataSize+uint64(sample.Size), totalTicks+uint64(ticks)
	}
	table := m.track.Mdia.Minf.Stbl
	boxes := []mp4.Box{table.Stsd, durations, keyframes, chunks, sizes, offsets}
	*table = mp4.StblBox{}
	for _, box := range boxes {
		table.AddChild(box)
	}
	header := mp4.CreateMvhd()
	header.Version, header.Timescale, header.Duration, header.NextTrackID = 1, ticksPerSecond, totalTicks, trackID+1
	m.track.Tkhd.Version, m.track.Tkhd.Duration = 1, totalTicks
	m.track.Mdia.Mdhd.Version, m.track.Mdia.Mdhd.Duration = 1, totalTicks
	index = mp4.NewMoovBox()
	index.AddChild(header)
	index.AddChild(m.track)
	return index, dataSize
}

func (m *Movie) shiftChunks(dataOffset uint64) {
	offsets := m.track.Mdia.Minf.Stbl.Co64.ChunkOffset
	for index := range offsets {
		offsets[index] += dataOffset
	}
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
	header, err := encodeHeader(0, newFileType())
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
	w.buffer = AppendSampleData(w.buffer[:0], w.codec, frame.Payload)
	_, err := w.file.Write(w.buffer)
	if err == nil {
		w.movie.Samples = append(w.movie.Samples, Sample{Timestamp: frame.Timestamp, Size: uint32(len(w.buffer)), Kind: frame.Kind})
	}
	return err
}

// Close writes the index, without which the file does not play. It leaves the file open.
func (w *Writer) Close() error {
	index, dataSize := w.movie.buildIndex()
	header, err := encodeHeader(dataSize, newFileType())
	if err != nil {
		return err
	}
	w.movie.shiftChunks(uint64(len(header)))
	if err := index.Encode(w.file); err != nil {
		return err
	}
	_, err = w.file.WriteAt(header, 0)
	return err
}

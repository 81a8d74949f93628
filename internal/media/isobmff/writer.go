package isobmff

import (
	"bytes"
	"errors"
	"io"

	"github.com/Eyevinn/mp4ff/mp4"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/protocol"
)

// File is the output of a Writer.
type File interface {
	io.Writer
	io.WriterAt
}

// Writer writes an MP4 file in one pass, with its index at the end. It keeps only the index in memory.
type Writer struct {
	file   File
	movie  *Movie
	epoch  uint32
	buffer []byte
}

// NewWriter returns a Writer whose first frame will be keyframe, of the epoch with config.
// It calls createFile, which must return an empty file, only if an MP4 file can hold that frame.
func NewWriter(config protocol.StreamConfig, keyframe *protocol.Frame, createFile func() (File, error)) (*Writer, error) {
	movie, err := NewMovie(config, keyframe, layoutTrailingIndex)
	if err != nil {
		return nil, err
	}
	file, err := createFile()
	if err != nil {
		return nil, err
	}
	w := &Writer{file: file, movie: movie, epoch: config.Epoch}
	header, err := w.encodeHeader()
	if err == nil {
		_, err = file.WriteAt(header, 0) // fails on a pipe, which Close could not finish
	}
	if err == nil {
		_, err = file.Write(header)
	}
	if err != nil {
		return nil, err
	}
	return w, nil
}

func (w *Writer) encodeHeader() ([]byte, error) {
	var encoded bytes.Buffer
	fileType := w.movie.newFileType(true)
	err := errors.Join(
		fileType.Encode(&encoded),
		mp4.EncodeHeaderWithSize("mdat", uint64(w.movie.size)-fileType.Size(), true, &encoded),
	)
	return encoded.Bytes(), err
}

// WriteFrame appends frame, whose epoch has config, and whose reference must have been written.
func (w *Writer) WriteFrame(config protocol.StreamConfig, frame *protocol.Frame) error {
	name := codec.FindName(config.Codec)
	if err := CheckPayload(name, frame); err != nil {
		return err
	}
	if config.Epoch != w.epoch {
		if err := w.movie.StartEpoch(config); err != nil {
			return err
		}
		w.epoch = config.Epoch
	}
	sample := DescribeSample(name, frame)
	if w.movie.NeedsFormat(&sample) {
		w.movie.AddFormat(config, frame)
	}
	slot, err := w.movie.AddSample(&sample)
	if err != nil || slot.IsOmitted {
		return err
	}
	prefix, _ := w.movie.Framing.EncodePrefix(&slot, 0, 0) // fails only with fragments
	w.buffer = AppendSampleData(append(w.buffer[:0], prefix...), name, frame)
	_, err = w.file.Write(w.buffer)
	return err
}

// Close writes the index, without which the file does not play. It leaves the file open.
func (w *Writer) Close() error {
	if len(w.movie.videoTimestamps) == 0 {
		return nil // WriteFrame has reported why
	}
	header, err := w.encodeHeader()
	if err != nil {
		return err
	}
	if err := w.movie.buildIndex().Encode(w.file); err != nil {
		return err
	}
	_, err = w.file.WriteAt(header, 0)
	return err
}

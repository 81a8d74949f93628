package media

import (
	"fmt"
	"os"

	"tuvalo.example/spectator/protocol"
)

// OutputFile is a command's video output. The file is created at the first frame,
// so a command that fails earlier leaves an existing file intact.
type OutputFile struct {
	// Path is a file name, "-" for standard output, or "" to discard the frames.
	Path string

	file   *os.File
	writer *Writer
	fourCC string
}

// WriteFrame appends frame, whose epoch has config. All epochs must use one codec.
func (o *OutputFile) WriteFrame(config protocol.StreamConfig, frame *protocol.Frame) error {
	if o.Path == "" {
		return nil
	}
	fourCC, err := getFourCC(config.Codec)
	if err == nil && o.writer == nil {
		o.fourCC, err = fourCC, o.createWriter(config)
	}
	if err != nil {
		return err
	}
	if fourCC != o.fourCC {
		return fmt.Errorf("epoch %d changes the codec to %q, and a file holds only one codec", frame.Epoch, config.Codec)
	}
	return o.writer.WriteFrame(frame)
}

func (o *OutputFile) createWriter(config protocol.StreamConfig) (err error) {
	o.file = os.Stdout
	if o.Path != "-" {
		if o.file, err = os.Create(o.Path); err != nil {
			return err
		}
	}
	o.writer, err = NewWriter(o.file, config)
	return err
}

// Close closes the file, if one was created.
func (o *OutputFile) Close() error {
	if o.file == nil || o.file == os.Stdout {
		return nil
	}
	return o.file.Close()
}

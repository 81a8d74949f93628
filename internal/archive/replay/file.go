package replay

import (
	"cmp"
	"io"
	"strings"

	"tuvalo.example/spectator/internal/media"
	"tuvalo.example/spectator/protocol"
)

// FileWriter writes the epochs of a replay as one video file.
type FileWriter struct {
	output io.Writer
	writer *media.Writer
	codec  string
}

// NewFileWriter returns a FileWriter, whose first call must be WriteConfig.
func NewFileWriter(output io.Writer) *FileWriter { return &FileWriter{output: output} }

// WriteConfig starts an epoch. All epochs must have the same codec.
func (f *FileWriter) WriteConfig(config protocol.StreamConfig) (err error) {
	if f.writer != nil {
		return checkSameCodec(f.codec, config)
	}
	f.codec = config.Codec
	f.writer, err = media.NewWriter(f.output, config)
	return err
}

// WriteFrame appends a frame of the current epoch.
func (f *FileWriter) WriteFrame(frame *protocol.Frame) error { return f.writer.WriteFrame(frame) }

// writeGap writes nothing: the file continues with a keyframe.
func (*FileWriter) writeGap(protocol.ReplayGap) error { return nil }

func checkSameCodec(codec string, config protocol.StreamConfig) error {
	if config.Codec == codec {
		return nil
	}
	// Codec strings of one family differ in profile and level, which the bitstream repeats.
	family, _, _ := strings.Cut(codec, ".")
	if strings.HasPrefix(config.Codec, family+".") {
		return nil
	}
	return protocol.Errorf(protocol.CodeBadRequest, "epoch %d changes the codec from %s to %s; export each part with from and to",
		config.Epoch, codec, config.Codec)
}

// checkFile returns the codec of the plan's file, or an error that would otherwise
// abort the response later.
func (p *plan) checkFile() (codec string, err error) {
	if p.requested == (interval{to: unbounded}) && p.quorumError != nil && !isSelfContained(&p.union, p.lastEpoch) {
		return "", p.quorumError
	}
	for _, epoch := range p.epochs[p.firstIndex:] {
		if epoch.start > p.requested.to {
			break
		}
		codec = cmp.Or(codec, epoch.Descriptor.Config.Codec)
		if err := checkSameCodec(codec, epoch.Descriptor.Config); err != nil {
			return "", err
		}
	}
	if codec == "" {
		return "", cmp.Or(p.quorumError, protocol.Errorf(protocol.CodeBadRequest, "match %s has no saved frame in the requested range", p.info.Match))
	}
	return codec, nil
}

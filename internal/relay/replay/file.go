package replay

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"tuvalo.example/spectator/internal/media"
	"tuvalo.example/spectator/protocol"
)

// fileSink writes one video file. checkFile must have accepted the plan.
type fileSink interface {
	sink
	finishFile() error
}

type fileType struct {
	extension, contentType string
	newSink                func(output io.Writer) fileSink
}

// fileWriter is the fileSink for Annex B and IVF.
type fileWriter struct {
	output io.Writer
	writer *media.Writer
}

func (*fileWriter) acceptsKind(kind protocol.FrameKind) bool { return kind == protocol.T2 }

func (f *fileWriter) writeConfig(config protocol.StreamConfig) (err error) {
	if f.writer == nil {
		f.writer, err = media.NewWriter(f.output, config)
	}
	return err
}

func (f *fileWriter) writeFrame(frame *protocol.Frame) error { return f.writer.WriteFrame(frame) }

// writeGap writes nothing: the file continues with the next decodable frame.
func (*fileWriter) writeGap(protocol.ReplayGap) error { return nil }

func (*fileWriter) finishFile() error { return nil }

func checkSameCodec(codec string, config protocol.StreamConfig) error {
	if config.Codec == codec {
		return nil
	}
	// Codec strings of one family differ in profile and level, which the bitstream repeats.
	family, _, _ := strings.Cut(codec, ".")
	if strings.HasPrefix(config.Codec, family+".") {
		return nil
	}
	return protocol.Errorf(protocol.CodeBadRequest,
		"epoch %d changes the codec from %s to %s; export each part with from and to",
		config.Epoch, codec, config.Codec)
}

// checkFile returns the codec of the plan's file, or an error that would otherwise
// abort the response later.
func (p *plan) checkFile() (codec string, err error) {
	lossError := p.checkLoss(protocol.FrameID{})
	if err := cmp.Or(p.quorumError, lossError); err != nil && p.requested == (interval{to: unbounded}) {
		return "", err
	}
	for _, config := range p.listRequestedConfigs() {
		codec = cmp.Or(codec, config.Codec)
		if err := checkSameCodec(codec, config); err != nil {
			return "", err
		}
	}
	if codec == "" {
		emptyError := protocol.Errorf(protocol.CodeBadRequest,
			"match %s has no saved frame in the requested range", p.info.Match)
		return "", cmp.Or(p.quorumError, lossError, emptyError)
	}
	return codec, nil
}

// listRequestedConfigs returns those of the epochs in the requested range.
func (p *plan) listRequestedConfigs() (configs []protocol.StreamConfig) {
	for _, epoch := range p.epochs[p.firstIndex:] {
		if epoch.start > p.requested.to {
			break
		}
		configs = append(configs, epoch.Descriptor.Config)
	}
	return configs
}

// listFileWarnings says what the plan's file with extension cannot hold.
func (p *plan) listFileWarnings(extension string) (warnings []string) {
	for _, config := range p.listRequestedConfigs() {
		warnings = append(warnings, media.ListFileWarnings(extension, config)...)
	}
	slices.Sort(warnings)
	return slices.Compact(warnings)
}

func (e *exchange) writeFile(ctx context.Context, w http.ResponseWriter, planned *plan) error {
	codec, err := planned.checkFile()
	if err != nil {
		return err
	}
	extension, contentType, err := media.GetFileType(codec)
	if err != nil {
		return protocol.Errorf(protocol.CodeBadRequest, "%v", err)
	}
	return e.streamFile(ctx, w, planned, fileType{extension, contentType, func(output io.Writer) fileSink {
		return &fileWriter{output: output}
	}})
}

// streamFile aborts the response after a failure that it could not foresee.
func (e *exchange) streamFile(ctx context.Context, w http.ResponseWriter, planned *plan, file fileType) error {
	writeContent := func(output io.Writer) error {
		content := file.newSink(output)
		if err := planned.streamEpochs(ctx, content); err != nil {
			return err
		}
		return content.finishFile()
	}
	if !e.request.ProtoAtLeast(1, 1) {
		// Without chunks, only the length tells a proxy that a body was cut short. That costs a second read.
		var size byteCounter
		if err := writeContent(&size); err != nil {
			return err
		}
		w.Header().Set("Content-Length", strconv.FormatInt(int64(size), 10))
	}
	w.Header().Set("Content-Type", file.contentType)
	for _, warning := range planned.listFileWarnings(file.extension) {
		w.Header().Add(protocol.WarningHeader, warning)
	}
	setFileName(w, planned.info.Match+file.extension)
	output := bufio.NewWriterSize(w, outputBufferSize)
	if err := writeContent(output); err != nil {
		e.service.abortResponse(ctx, planned.info.Match, err)
	}
	_ = output.Flush() // fails only if the client has disconnected
	return nil
}

// byteCounter is an io.Writer that discards its input.
type byteCounter int64

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

func setFileName(w http.ResponseWriter, name string) {
	w.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": name}))
}

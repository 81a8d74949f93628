package replay

import (
	"context"
	"io"
	"net/http"
	"time"

	"tuvalo.example/spectator/internal/media/webm"
	"tuvalo.example/spectator/protocol"
)

// webMWriter is the fileSink for the recording.webm of an unfinished match. Its frames have the offsets
// that they will have in the webMFile, from which a client may continue the download.
type webMWriter struct {
	output io.Writer
	// end is the timestamp of the last frame.
	end    time.Duration
	config protocol.StreamConfig
	writer *webm.Writer
	// segments are the listed ones that the writer has not passed. Each ends a cluster.
	segments []protocol.Segment
}

func (*webMWriter) acceptsKind(kind protocol.FrameKind) bool {
	return kind == protocol.T2 || kind == protocol.Audio
}

func (w *webMWriter) writeConfig(config protocol.StreamConfig) error {
	w.config = config
	return nil
}

func (w *webMWriter) writeFrame(frame *protocol.Frame) (err error) {
	if w.writer == nil {
		if w.writer, err = webm.NewWriter(w.output, w.config, frame.Timestamp, w.end); err != nil {
			return err
		}
	}
	for len(w.segments) > 0 && frame.Compare(getLastFrame(w.segments[:1])) > 0 {
		w.segments = w.segments[1:]
		_ = w.writer.Flush() // WriteFrame returns the error
	}
	return w.writer.WriteFrame(w.config, frame)
}

func (*webMWriter) writeGap(protocol.ReplayGap) error { return nil }

func (w *webMWriter) finishFile() error {
	if w.writer == nil {
		return nil
	}
	return w.writer.FinishStream()
}

func (e *exchange) writeWebM(ctx context.Context, w http.ResponseWriter, planned *plan) error {
	if _, err := planned.checkFile(); err != nil {
		return err
	}
	configs := planned.listRequestedConfigs()
	for _, config := range configs {
		if err := webm.CheckConfig(configs[0], config); err != nil {
			return err
		}
	}
	view, err := e.getSnapshot(ctx, 0)
	if err != nil {
		return err
	}
	end := min(planned.requested.to, planned.info.End.Duration())
	return e.streamFile(ctx, w, planned, fileType{webm.Extension, webm.ContentType, func(output io.Writer) fileSink {
		return &webMWriter{output: output, end: end, segments: view.settled}
	}})
}

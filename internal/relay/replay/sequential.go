package replay

import (
	"context"
	"io"
	"sync"

	"tuvalo.example/spectator/internal/node/panics"
)

// sequentialReader is the io.ReaderAt of a file that can only be written, from any offset on.
// Each read must continue the previous one, and end within the file.
type sequentialReader struct {
	ctx       context.Context
	writeFrom func(ctx context.Context, output io.Writer, offset int64) error

	pipe   *io.PipeReader
	cancel context.CancelFunc
	group  sync.WaitGroup
	err    error
}

func (r *sequentialReader) ReadAt(buffer []byte, offset int64) (count int, err error) {
	if r.pipe == nil {
		var output *io.PipeWriter
		r.pipe, output = io.Pipe()
		r.ctx, r.cancel = context.WithCancel(r.ctx)
		r.group.Go(func() {
			output.CloseWithError(panics.ConvertToError(func() error { return r.writeFrom(r.ctx, output, offset) }))
		})
	}
	count, r.err = io.ReadFull(r.pipe, buffer)
	return count, r.err
}

// Close waits for writeFrom, and returns the error of the last read.
func (r *sequentialReader) Close() error {
	if r.pipe != nil {
		r.cancel()
		_ = r.pipe.Close() // it never fails
		r.group.Wait()
	}
	return r.err
}

// skippingWriter discards its first skipCount bytes, if that is positive.
type skippingWriter struct {
	output    io.Writer
	skipCount int64
}

func (w *skippingWriter) Write(data []byte) (int, error) {
	skipped := int(min(max(w.skipCount, 0), int64(len(data))))
	w.skipCount -= int64(skipped)
	if skipped == len(data) {
		return skipped, nil
	}
	count, err := w.output.Write(data[skipped:])
	return skipped + count, err
}

package replay

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sort"
	"unsafe"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/media"
	"tuvalo.example/spectator/internal/media/webm"
	"tuvalo.example/spectator/protocol"
)

// webMFile is the layout of a finished match's WebM file: a header, the clusters of each segment, and the cues.
// With it a relay serves any range of the file.
type webMFile struct {
	header, trailer []byte
	parts           []webMPart
	size            int64
	warnings        []string
}

// webMPart holds the clusters of one segment, which end at the offset end.
type webMPart struct {
	segment protocol.Segment
	// writer has the state before the segment. It is only forked.
	writer *webm.Writer
	end    int64
}

func (f *webMFile) getMemorySize() int64 {
	return int64(cap(f.header)+cap(f.trailer)) + int64(len(f.parts))*int64(unsafe.Sizeof(webMPart{})+unsafe.Sizeof(webm.Writer{}))
}

// serveWebM keeps the stream for a URL that was signed before the end, so that no range continues other bytes.
func (e *exchange) serveWebM() error {
	if !e.wasSignedAfterEnd {
		return e.serveStream(e.writeWebM)
	}
	view, requested, segments, err := e.selectFile(webm.CheckConfig)
	if err != nil {
		return err
	} else if !view.index.Complete && requested.to > view.getFinalTimestamp() {
		return newPublicError("the end of match %s is not decided yet", e.match)
	}
	ctx, name := e.request.Context(), formatFileID(segments, requested)+webm.Extension
	file, release, err := acquireCached(ctx, e.service.cache, cacheKey{e.key, name}, func() (*webMFile, error) {
		return e.service.layOutWebM(view.plan, segments, requested)
	})
	if err != nil {
		return err
	}
	defer release()
	if slices.ContainsFunc(view.index.Configs, func(config protocol.StreamConfig) bool { return config.Display != protocol.Display{} }) {
		name += "-display" // release 1.0.0 omitted it from the header
	}
	e.setImmutableHeaders(name + packagingVersion)
	e.writer.Header().Set("Content-Type", webm.ContentType)
	e.writer.Header()[protocol.WarningHeader] = file.warnings
	setFileName(e.writer, e.match+webm.Extension)
	reader := &sequentialReader{ctx: ctx, writeFrom: func(ctx context.Context, output io.Writer, offset int64) error {
		return e.writeWebMFrom(ctx, view.plan, file, output, offset)
	}}
	// A range without a validator may continue the stream from before the end.
	e.serveRange(reader, file.size, e.request.URL.Query().Has(protocol.UnvalidatedRangeParameter))
	if err := reader.Close(); err != nil {
		e.service.abortResponse(ctx, e.match, err)
	}
	return nil
}

// layOutWebM reads only the archive's index, and writes a file whose payloads have the same sizes.
func (s *Service) layOutWebM(p *plan, segments []protocol.Segment, requested interval) (*webMFile, error) {
	sampled, err := s.fetchSampledSegments(p, segments)
	if err != nil {
		return nil, err
	}
	sampled = trimToInterval(sampled, requested)
	start := sampled[0].samples[0].Timestamp
	writer, err := webm.NewWriter(io.Discard, p.getConfig(sampled[0].Epoch), start, start)
	if err != nil {
		return nil, err
	}
	file := &webMFile{}
	var frame protocol.Frame
	for _, segment := range sampled {
		part, config := webMPart{segment: segment.Segment, writer: writer.Fork(nil)}, p.getConfig(segment.Epoch)
		for _, sample := range segment.samples {
			frame.Kind, frame.Timestamp = sample.Kind, sample.Timestamp
			frame.Payload = slices.Grow(frame.Payload[:0], int(sample.Size))[:sample.Size]
			copy(frame.Payload, sample.PacketPrefix[:])
			if err := writer.WriteFrame(config, &frame); err != nil {
				return nil, err
			}
		}
		_ = writer.Flush() // io.Discard never fails
		part.end = writer.GetOffset()
		file.parts = append(file.parts, part)
		file.warnings = append(file.warnings, media.ListFileWarnings(webm.Extension, config)...)
	}
	slices.Sort(file.warnings)
	file.warnings = slices.Clone(slices.Compact(file.warnings))
	file.header, file.trailer, err = writer.EncodeIndex()
	file.size = writer.GetOffset() + int64(len(file.trailer))
	return file, err
}

// writeWebMFrom writes file, which has the epochs of p, from offset to its end.
func (r *recording) writeWebMFrom(ctx context.Context, p *plan, file *webMFile, output io.Writer, offset int64) error {
	writeTail := func(data []byte, dataOffset int64) error {
		_, err := (&skippingWriter{output, offset - dataOffset}).Write(data)
		return err
	}
	if err := writeTail(file.header, 0); err != nil {
		return err
	}
	checkExistence := r.newExistenceCheck()
	for _, part := range file.parts[sort.Search(len(file.parts), func(index int) bool { return file.parts[index].end > offset }):] {
		latest, err := r.getSnapshot(ctx, maxSnapshotAge) // a download can outlast the archive nodes of p
		if err != nil {
			return err
		}
		source, epoch := new(*latest.newestPlan), p.getEpoch(part.segment.Epoch)
		source.checkExistence = checkExistence
		writer := part.writer.Fork(&skippingWriter{output, offset - part.writer.GetOffset()})
		sequences := record.Range{First: part.segment.First, Last: part.segment.Last}
		err = source.visitFrames(ctx, epoch.Epoch, sequences, func(stored *record.Record) error {
			stored.Timestamp += epoch.shift
			return writer.WriteFrame(epoch.Descriptor.Config, &stored.Frame)
		})
		if err == nil {
			err = writer.Flush()
		}
		if err != nil {
			return err
		} else if writer.GetOffset() != part.end {
			return fmt.Errorf("segment %s ends at offset %d; the archive's index says %d", part.segment.Name, writer.GetOffset(), part.end)
		}
	}
	return writeTail(file.trailer, file.size-int64(len(file.trailer)))
}

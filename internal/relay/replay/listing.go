package replay

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"strconv"
	"strings"
	"sync"

	"tuvalo.example/spectator/protocol"
)

// document is a playlist or an index. Viewers of a live match poll it, and it grows with the match.
type document struct {
	plain         []byte
	getCompressed func() []byte
}

func newDocument(plain []byte) *document {
	return &document{plain: plain, getCompressed: sync.OnceValue(func() []byte {
		var compressed bytes.Buffer
		writer, _ := gzip.NewWriterLevel(&compressed, gzip.BestSpeed) // neither a valid level nor a buffer fails
		_, _ = writer.Write(plain)
		_ = writer.Close()
		return compressed.Bytes()
	})}
}

func (e *exchange) writeDocument(contentType string, content *document) {
	const minCompressedSize = 16 << 10
	body, header := content.plain, e.writer.Header()
	if len(body) >= minCompressedSize && strings.Contains(e.request.Header.Get("Accept-Encoding"), "gzip") {
		body = content.getCompressed()
		header.Set("Content-Encoding", "gzip")
	}
	header.Set("Vary", "Accept-Encoding")
	header.Set("Content-Type", contentType)
	e.setCacheControl(refreshInterval, "")
	e.writeBody(body)
}

// getListedSnapshot waits for the archive only if segments may have been added.
func (e *exchange) getListedSnapshot() (*snapshot, error) {
	view, err := e.getSnapshot(e.request.Context(), maxSnapshotAge)
	if err == nil && !view.index.Complete {
		return e.getSnapshot(e.request.Context(), refreshInterval)
	}
	return view, err
}

func (e *exchange) servePlaylist() error {
	view, err := e.getListedSnapshot()
	if err == nil {
		e.writeDocument(protocol.PlaylistContentType, view.playlist())
	}
	return err
}

func (e *exchange) serveIndex() error {
	view, err := e.getListedSnapshot()
	if err != nil {
		return err
	}
	after := e.request.URL.Query().Get("after")
	if after == "" {
		e.writeDocument("application/json", view.listing())
		return nil
	}
	id, err := parseSegmentName(after)
	if err != nil {
		return err
	}
	index := view.index
	position, found := findSegment(index.Segments, id)
	if found {
		position++
	}
	index.Segments = index.Segments[position:]
	encoded, _ := json.Marshal(&index) // strings and integers are always encodable
	e.writeDocument("application/json", newDocument(encoded))
	return nil
}

// parseSegmentName returns the first frame of a media or initialization segment.
func parseSegmentName(name string) (protocol.FrameID, error) {
	if fields := strings.SplitN(name, "-", 3); len(fields) == 3 {
		epoch, epochError := strconv.ParseUint(fields[0], 10, 32)
		if sequence, err := strconv.ParseUint(fields[1], 10, 32); err == nil && epochError == nil {
			return protocol.FrameID{Epoch: uint32(epoch), Sequence: uint32(sequence)}, nil
		}
	}
	return protocol.FrameID{}, protocol.Errorf(protocol.CodeBadRequest, "%.80q is not the name of a segment; media.m3u8 and index.json list them", name)
}

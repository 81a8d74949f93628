package replay

import (
	"math"
	"slices"
	"sort"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/protocol"
)

// listCaptureBounds returns a bound for each keyframe and each epoch's last frame, in order.
// Timestamps cannot give them, because an encoder chooses those, and they omit the pauses between epochs.
func (x *archiveIndex) listCaptureBounds() (bounds []record.CaptureBound) {
	for _, epoch := range x.plan.epochs {
		indexed := x.epochs[epoch.Epoch]
		for index := 0; indexed != nil && index < len(indexed.keyframes); index++ {
			keyframe := indexed.keyframes[index]
			id := protocol.FrameID{Epoch: epoch.Epoch, Sequence: keyframe.Sequence}
			if epoch.Frames.Contains(id.Sequence) {
				bounds = append(bounds, record.CaptureBound{Frame: id, UnixTime: keyframe.IndexedAt})
			}
		}
	}
	for _, source := range x.plan.sources {
		bounds = append(bounds, source.LastFrames...)
	}
	bounds = append(bounds, x.plan.union.Manifest.CaptureBounds...)
	slices.SortFunc(bounds, func(a, b record.CaptureBound) int { return a.Frame.Compare(b.Frame) })
	// A keyframe that a backfill or a repair has stored late was captured before its successors.
	earliest := int64(math.MaxInt64)
	for index, bound := range slices.Backward(bounds) {
		earliest = min(earliest, bound.UnixTime)
		bounds[index].UnixTime = earliest
	}
	return bounds
}

// hasPassedCaptureLimit is false while every frame that exists is within the limit of the URL token.
func (e *exchange) hasPassedCaptureLimit() bool {
	return !e.captureLimit.IsZero() && time.Now().After(e.captureLimit)
}

// checkAccess returns an error unless the URL token permits the frames up to last. It must follow
// the query that found last, or a frame could be captured between the two.
func (e *exchange) checkAccess(view *snapshot, last protocol.FrameID) error {
	finishedAt := view.plan.finishedAt
	if !e.hasPassedCaptureLimit() || !finishedAt.IsZero() && !finishedAt.After(e.captureLimit) {
		return nil
	}
	bounds := view.captureBounds
	index := sort.Search(len(bounds), func(index int) bool { return bounds[index].Frame.Compare(last) >= 0 })
	if index < len(bounds) && bounds[index].UnixTime <= e.captureLimit.Unix() {
		return nil
	}
	return protocol.Errorf(protocol.CodeUnauthorized,
		"this URL's token has expired, so it reaches only frames captured before %s; ask a coordinator for another",
		e.captureLimit.UTC().Format(time.RFC3339))
}

// checkStreamAccess is checkAccess for a stream, which also has the frames that no segment lists yet.
func (e *exchange) checkStreamAccess(planned *plan) error {
	if !e.hasPassedCaptureLimit() {
		return nil
	}
	view, err := e.getSnapshot(e.request.Context(), minSnapshotAge)
	if err != nil {
		return err
	}
	last := planned.union.GetLastFrame()
	if index := view.findSegmentAfter(view.index.Segments, planned.requested.to); index >= 0 {
		last = getLastFrame(view.index.Segments[:index+1])
	}
	return e.checkAccess(view, last)
}

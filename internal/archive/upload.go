package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/object"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/archive/store"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/internal/objectstore/bucket"
	"tuvalo.example/spectator/protocol"
)

const (
	maxConcurrentUploads = 4
	// maxUploadCount includes the uploads that wait for a slot, and those whose results nobody has fetched.
	maxUploadCount = 1024
	// uploadResultLifetime is how long a result waits for the coordinator that has asked for it, or for its successor.
	uploadResultLifetime = time.Minute
	discardInterval      = 250 * time.Millisecond
)

// upload outlasts the requests that poll it.
type upload struct {
	directory string
	done      chan struct{} // closed once object and err are set
	object    cluster.StoredObject
	err       error
	// isClaimed is set by the first that takes the result, which is a request or discardUpload.
	isClaimed atomic.Bool
}

// newUploadHandler returns the function that answers on nodeapi.UploadPath. Its uploads end with serverContext.
func (s *server) newUploadHandler(
	serverContext context.Context,
) func(context.Context, nodeapi.UploadRequest) (cluster.StoredObject, error) {
	return func(ctx context.Context, request nodeapi.UploadRequest) (cluster.StoredObject, error) {
		job, err := s.startUpload(serverContext, &request)
		if err != nil {
			return cluster.StoredObject{}, err
		}
		select {
		case <-job.done:
			if !s.objects.claimUpload(request.Match.Key(), job) {
				return cluster.StoredObject{}, errors.New("another request has taken the result of the upload")
			}
			return job.object, job.err
		case <-time.After(nodeapi.ResponseTimeout / 2):
			return cluster.StoredObject{}, nil
		case <-ctx.Done():
			return cluster.StoredObject{}, ctx.Err()
		}
	}
}

// startUpload returns the match's upload if one exists.
func (s *server) startUpload(ctx context.Context, request *nodeapi.UploadRequest) (*upload, error) {
	tier, key := s.objects, request.Match.Key()
	if tier == nil {
		return nil, errNoObjectStore
	} else if err := cmp.Or(validateDirectory(request.Directory), record.ValidateKey(key)); err != nil {
		return nil, err
	} else if request.URL != s.config.ObjectStore.GetLocation() {
		return nil, protocol.Errorf(protocol.CodeUnavailable,
			"the archive node has --object-store %s, but the coordinator has %s", s.config.ObjectStore.URL, request.URL)
	} else if err := tier.bucket.GetProbeError(); err != nil { // also for an upload in progress, so that another holder is asked
		return nil, err
	}
	tier.uploadMutex.Lock()
	defer tier.uploadMutex.Unlock()
	if job := tier.uploads[key]; job != nil && job.directory == request.Directory {
		return job, nil
	} else if len(tier.uploads) >= maxUploadCount {
		return nil, protocol.Errorf(protocol.CodeOverloaded, "%d uploads are already in progress", maxUploadCount)
	} else if !s.requestMutex.TryRLock() {
		return nil, store.ErrClosed
	}
	job := &upload{directory: request.Directory, done: make(chan struct{})}
	tier.uploads[key] = job
	go func() {
		defer s.requestMutex.RUnlock()
		job.object, job.err = s.uploadMatch(ctx, request)
		close(job.done)
		s.discardUpload(ctx, key, job)
	}()
	return job, nil
}

// discardUpload removes an object that no request fetches, as when the coordinator has turned to another node. Nothing
// can name it, and the release of the match may have preceded it.
func (s *server) discardUpload(ctx context.Context, key cluster.MatchKey, job *upload) {
	for deadline := time.Now().Add(uploadResultLifetime); !job.isClaimed.Load() && time.Now().Before(deadline); {
		if summary, _ := s.store.GetSummary(key); summary.Deleted || wait.Sleep(ctx, discardInterval) != nil {
			break
		}
	}
	if s.objects.claimUpload(key, job) && job.err == nil {
		if err := s.objects.bucket.Client.DeleteObject(ctx, bucket.FormatFramesName(key, &job.object)); err != nil && ctx.Err() == nil {
			s.logger.Warn("cannot remove an unused upload", "error", err)
		}
	}
}

// claimUpload is true once for each upload.
func (t *objectTier) claimUpload(key cluster.MatchKey, job *upload) bool {
	t.uploadMutex.Lock()
	defer t.uploadMutex.Unlock()
	if t.uploads[key] == job {
		delete(t.uploads, key)
	}
	return !job.isClaimed.Swap(true)
}

func (s *server) uploadMatch(ctx context.Context, request *nodeapi.UploadRequest) (stored cluster.StoredObject, err error) {
	if err := s.objects.uploadSlots.Acquire(ctx, 1); err != nil {
		return stored, err
	}
	defer s.objects.uploadSlots.Release(1)
	match, key := &request.Match, request.Match.Key()
	described, err := s.describeCopy(ctx, match)
	if err != nil {
		return stored, err
	}
	stored, err = object.Upload(ctx, s.objects.bucket, request.Directory, match, described,
		func(epoch uint32, sequences record.RangeSet, visit func([]byte) error) error {
			return s.store.ReadFrames(ctx, key, epoch, sequences, visit)
		})
	if err != nil {
		return stored, err
	}
	// A deletion during the upload may have found nothing to remove. Without an answer, the coordinator checks again.
	if isDeleted, _ := s.objects.bucket.HasTombstone(ctx, key, request.Directory); isDeleted {
		err = s.objects.bucket.Client.DeleteObject(ctx, bucket.FormatFramesName(key, &stored))
		return stored, cmp.Or(err, fmt.Errorf("match %q was deleted", match.Match))
	}
	return stored, nil
}

// describeCopy fails unless this node has every decided frame, in the version that a relay would serve.
func (s *server) describeCopy(ctx context.Context, match *cluster.MatchRecord) (*object.Description, error) {
	found := s.peers.QueryRecording(ctx, match)
	own := nodeapi.FindReplica(found.Replicas, s.id)
	if own.Node == "" { // the others were faster
		var err error
		if own, err = s.store.GetReplica(match.Key()); err != nil {
			return nil, err
		}
		found.Replicas = s.peers.ExcludeConflicts(ctx, &found.Match, append(found.Replicas, own))
		own = nodeapi.FindReplica(found.Replicas, s.id)
	}
	if found.IsDeleted || own.Summary.Deleted || !match.Decision.IsFinal() {
		return nil, fmt.Errorf("match %q is deleted, released or undecided", match.Match)
	}
	union := nodeapi.MergeSummaries(found.Replicas)
	if found.Match.Decision.EpochAfterEnd != match.Decision.EpochAfterEnd || union.GetLastFrame().Epoch > match.Epoch {
		return nil, fmt.Errorf("the archive nodes know an epoch after epoch %d, which the coordinators' record lacks", match.Epoch)
	}
	described := &object.Description{
		Summary:    record.Summary{Manifest: union.Manifest, FrameBytes: own.Summary.FrameBytes, Epochs: union.Epochs},
		LastFrames: own.LastFrames, Keyframes: map[uint32][]record.Keyframe{},
	}
	for index := range union.Epochs {
		epoch := &described.Summary.Epochs[index]
		decided := match.Decision.GetEpoch(epoch.Epoch)
		epoch.Frames, epoch.LastTimestamp, epoch.Digest = decided.Frames, decided.LastTimestamp, decided.Digest
	}
	for _, decided := range match.Decision.Epochs {
		if absent := decided.Frames.Subtract(own.Summary.GetEpoch(decided.Epoch).Frames); len(absent) > 0 {
			return nil, fmt.Errorf("the node lacks frame %d of epoch %d", absent[0].First, decided.Epoch)
		} else if decided.Digest == 0 && len(found.Replicas) < nodeapi.Quorum {
			return nil, fmt.Errorf("epoch %d has no digest, and no other copy has answered", decided.Epoch)
		}
		keyframes, err := s.store.ListKeyframes(match.Key(), decided.Epoch, 0, math.MaxInt32)
		if err != nil {
			return nil, err
		}
		slices.SortStableFunc(keyframes, func(a, b record.Keyframe) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
		described.Keyframes[decided.Epoch] = slices.DeleteFunc(keyframes, func(keyframe record.Keyframe) bool {
			return !decided.Frames.Contains(keyframe.Sequence)
		})
	}
	var err error
	described.Variant, err = s.measureVariant(ctx, ctx, match.Key()) // the object keeps the result for good
	return described, cmp.Or(err, ctx.Err())
}

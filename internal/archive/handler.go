package archive

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/object"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/archive/store"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/protocol"
)

const (
	responseBufferSize = 32 << 10
	// A summary above largeSummarySize may be omitted from a batch. An inventory page ends at maxPageSize.
	largeSummarySize = 8 << 10
	maxPageSize      = 2 << 20
	// readerStallTimeout ends a response that its reader has stopped consuming.
	readerStallTimeout = 5 * time.Minute
)

// newHandler returns the node's internal API. Its append connections end with ctx.
func (s *server) newHandler(ctx context.Context) http.Handler {
	mux := http.NewServeMux()
	addRoute := func(pattern string, handler http.HandlerFunc, callers ...cluster.Role) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, request *http.Request) {
			if request, err := s.checkCaller(request, callers); err != nil {
				httpapi.WriteError(w, err)
			} else if expected := request.URL.Query().Get(nodeapi.NodeParameter); expected != "" && expected != s.id {
				httpapi.WriteError(w, protocol.Errorf(protocol.CodeUnavailable, "its address belongs to node %q", s.id))
			} else if !s.requestMutex.TryRLock() {
				httpapi.WriteError(w, store.ErrClosed)
			} else {
				defer s.requestMutex.RUnlock()
				handler(w, request)
			}
		})
	}
	serveAppend := func(w http.ResponseWriter, request *http.Request) { s.serveAppend(ctx, w, request) }
	addRoute("GET "+nodeapi.AppendPath, serveAppend, cluster.RoleOrigin)
	addRoute("POST "+nodeapi.ReplicasPath, newJSONHandler(s.listReplicas),
		cluster.RoleCoordinator, cluster.RoleRelay, cluster.RoleArchive, cluster.RoleOrigin)
	addRoute("POST "+nodeapi.FramesPath, s.serveFrames, cluster.RoleRelay, cluster.RoleArchive, cluster.RoleOrigin)
	addRoute("POST "+nodeapi.DigestsPath, newJSONHandler(s.computeDigests),
		cluster.RoleCoordinator, cluster.RoleRelay, cluster.RoleArchive, cluster.RoleOrigin)
	addRoute("POST "+nodeapi.ChecksumsPath, newJSONHandler(s.listChecksums),
		cluster.RoleCoordinator, cluster.RoleRelay, cluster.RoleArchive, cluster.RoleOrigin)
	addRoute("POST "+nodeapi.ArrivalsPath, newJSONHandler(s.listArrivals), cluster.RoleOrigin, cluster.RoleArchive)
	addRoute("POST "+nodeapi.RecordsPath, newJSONHandler(s.mergeRecords), cluster.RoleCoordinator)
	addRoute("POST "+nodeapi.MergePath, newJSONHandler(s.mergeMarkers), cluster.RoleCoordinator)
	addRoute("POST "+nodeapi.InventoryPath, newJSONHandler(s.listInventory), cluster.RoleCoordinator)
	addRoute("POST "+nodeapi.ComparisonPath, newJSONHandler(s.compareCopies), cluster.RoleCoordinator)
	addRoute("POST "+nodeapi.TombstonesPath, newJSONHandler(s.listTombstones), cluster.RoleCoordinator)
	addRoute("POST "+nodeapi.KeyframePath, newTieredHandler(s, s.findKeyframe, (*object.Reader).FindKeyframe), cluster.RoleRelay)
	addRoute("POST "+nodeapi.KeyframeListPath, newTieredHandler(s, s.listKeyframes, (*object.Reader).ListKeyframes),
		cluster.RoleRelay, cluster.RoleCoordinator)
	addRoute("POST "+nodeapi.SamplesPath, newTieredHandler(s, s.listSamples, (*object.Reader).ListSamples),
		cluster.RoleRelay, cluster.RoleCoordinator)
	addRoute("POST "+nodeapi.BitratePath, newTieredHandler(s, s.measureBitrates, (*object.Reader).GetVariant), cluster.RoleCoordinator)
	addRoute("POST "+nodeapi.ObjectPath, newJSONHandler(s.describeObject), cluster.RoleCoordinator, cluster.RoleRelay)
	addRoute("POST "+nodeapi.UploadPath, newJSONHandler(s.newUploadHandler(ctx)), cluster.RoleCoordinator)
	addRoute("POST "+nodeapi.DirectoryPath, newJSONHandler(s.storeDirectory), cluster.RoleCoordinator)
	return mux
}

func newJSONHandler[Input, Output any](handle func(context.Context, Input) (Output, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		var input Input
		if err := httpapi.ReadJSON(request, nodeapi.MaxRequestSize, &input); err != nil {
			httpapi.WriteError(w, err)
		} else if output, err := handle(request.Context(), input); err != nil {
			httpapi.WriteError(w, err)
		} else {
			httpapi.WriteJSON(w, http.StatusOK, output)
		}
	}
}

func (s *server) listReplicas(
	ctx context.Context, queries []nodeapi.ReplicaQuery,
) (replicas []nodeapi.Replica, err error) {
	replicas = make([]nodeapi.Replica, len(queries))
	for index := 0; index < len(queries) && err == nil; index++ {
		query := queries[index]
		err = cmp.Or(ctx.Err(), checkMatchAccess(ctx, query.Match))
		replicas[index].IsOmitted = query.OmitLarge && s.store.EstimateSummarySize(query.Match) > largeSummarySize
		if err == nil && !replicas[index].IsOmitted {
			replicas[index], err = s.store.GetReplica(query.Match)
			replicas[index].HasObjectStore = s.objects != nil
		}
	}
	return replicas, err
}

func (s *server) listArrivals(_ context.Context, query nodeapi.ArrivalsQuery) ([]nodeapi.Arrival, error) {
	return s.store.ListArrivals(query)
}

func (s *server) mergeRecords(ctx context.Context, matches []cluster.MatchRecord) ([]nodeapi.Replica, error) {
	for index := range matches {
		if err := record.ValidateKey(matches[index].Key()); err != nil {
			return nil, err
		}
	}
	diskError := s.store.MergeMatches(ctx, matches)
	replicas := make([]nodeapi.Replica, len(matches))
	for index := range matches {
		replica, err := s.store.GetReplica(matches[index].Key())
		if err != nil {
			return nil, err
		}
		replica.IsUnsynced = diskError != nil && !replica.Summary.Contains(new(record.NewMatch(&matches[index])))
		replicas[index] = replica
		s.repairer.Request(matches[index].Key())
	}
	return replicas, nil
}

func (s *server) mergeMarkers(ctx context.Context, requests []nodeapi.MergeRequest) ([]nodeapi.Replica, error) {
	var markers []record.Record
	var queries []nodeapi.ReplicaQuery
	for _, request := range requests {
		if err := record.ValidateKey(request.Match); err != nil {
			return nil, err
		}
		markers = append(markers, request.Markers.ListMarkers(request.Match)...)
		queries = append(queries, request.ReplicaQuery)
	}
	if err := s.store.Merge(ctx, markers...); err != nil {
		return nil, err
	}
	return s.listReplicas(ctx, queries)
}

func (s *server) listInventory(
	_ context.Context, query nodeapi.InventoryQuery,
) (page nodeapi.InventoryPage, err error) {
	keys, err := s.store.ListMatches(query.Prefix, query.After, nodeapi.MaxBatchSize)
	if len(keys) == nodeapi.MaxBatchSize {
		page.Next = keys[len(keys)-1]
	}
	for index, size := 0, 0; index < len(keys) && err == nil; index++ {
		if size > maxPageSize {
			page.Next = keys[index-1]
			break
		}
		entry := nodeapi.InventoryEntry{Match: keys[index]}
		entry.Replica, err = s.store.GetReplica(entry.Match)
		if !query.OmitDeleted || !entry.Summary.Deleted {
			page.Entries, size = append(page.Entries, entry), size+entry.Summary.EstimateSize()
		}
	}
	return page, err
}

func (s *server) compareCopies(_ context.Context, query nodeapi.ComparisonQuery) (nodeapi.ComparisonPage, error) {
	return s.store.CompareCopies(query)
}

func (s *server) listTombstones(_ context.Context, after cluster.MatchKey) ([]cluster.MatchKey, error) {
	return s.store.ListTombstones(after, nodeapi.MaxBatchSize)
}

func (s *server) findKeyframe(ctx context.Context, query nodeapi.KeyframeQuery) (sequence uint32, err error) {
	err = s.searchKeyframes(ctx, query, func() (err error) {
		sequence, err = s.store.FindKeyframe(query.Match, query.Epoch, query.Timestamp)
		return err
	})
	return sequence, err
}

func (s *server) listKeyframes(ctx context.Context, query nodeapi.KeyframeQuery) (keyframes []record.Keyframe, err error) {
	err = s.searchKeyframes(ctx, query, func() (err error) {
		keyframes, err = s.store.ListKeyframes(query.Match, query.Epoch, max(query.Timestamp, 0), nodeapi.MaxKeyframeCount)
		return err
	})
	return keyframes, err
}

// searchKeyframes checks the frames on both sides of search, because repair adds frames, and corruption or a deletion removes them.
func (s *server) searchKeyframes(ctx context.Context, query nodeapi.KeyframeQuery, search func() error) error {
	if err := checkMatchAccess(ctx, query.Match); err != nil {
		return err
	}
	if err := s.checkRequiredFrames(query); err != nil {
		return err
	}
	return cmp.Or(search(), s.checkRequiredFrames(query))
}

func (s *server) checkRequiredFrames(query nodeapi.KeyframeQuery) error {
	summary, err := s.store.GetSummary(query.Match)
	if summary.Deleted {
		return protocol.Errorf(protocol.CodeUnknownMatch, "match %q was deleted", query.Match.Name())
	} else if missing := query.RequiredFrames.Subtract(summary.GetEpoch(query.Epoch).Frames); err == nil && len(missing) > 0 {
		return protocol.Errorf(protocol.CodeUnavailable, "it lacks frame %d of epoch %d", missing[0].First, query.Epoch)
	}
	return err
}

func (s *server) serveFrames(w http.ResponseWriter, request *http.Request) {
	var query nodeapi.FramesQuery
	if err := httpapi.ReadJSON(request, nodeapi.MaxRequestSize, &query); err != nil {
		httpapi.WriteError(w, err)
		return
	} else if err := checkMatchAccess(request.Context(), query.Match); err != nil {
		httpapi.WriteError(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	output, controller := bufio.NewWriterSize(w, responseBufferSize), http.NewResponseController(w)
	var writeError error
	var byteCount int
	writeFrame := func(encoded []byte) error {
		_ = controller.SetWriteDeadline(time.Now().Add(readerStallTimeout)) // the write reports a closed connection
		_, writeError = output.Write(encoded)
		byteCount += len(encoded)
		if writeError == nil && query.MaxBytes > 0 && byteCount >= query.MaxBytes {
			writeError = io.EOF
		}
		return writeError
	}
	err := s.readEitherTier(request, query.Match, func() error {
		return s.store.ReadFrames(request.Context(), query.Match, query.Epoch, query.ListRanges(), writeFrame)
	}, func(reader *object.Reader) error {
		if byteCount > 0 { // the caller asks for the rest
			return nil
		}
		return reader.ReadFrames(request.Context(), query, writeFrame)
	})
	_ = output.Flush() // the caller notices a short response
	if err != nil && writeError == nil && request.Context().Err() == nil && !errors.Is(err, store.ErrNotHeld) &&
		protocol.AsError(err).Code != protocol.CodeUnknownMatch {
		s.logger.Error("cannot read frames", "match", query.Match, "error", err)
	}
}

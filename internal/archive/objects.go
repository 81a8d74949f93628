package archive

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/object"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/objectstore/bucket"
	"tuvalo.example/spectator/protocol"
)

const (
	objectProbeInterval = 10 * time.Second
	// directoryFile holds cluster.ObjectStoreHealth.Directory.
	directoryFile = "object-directory"
)

var errNoObjectStore = protocol.Errorf(protocol.CodeUnavailable, "the archive node has no --object-store")

// objectTier is a node's access to the object store. Relays read it through the node, so they need no credentials.
type objectTier struct {
	bucket  *bucket.Bucket
	library *object.Library

	directory      atomic.Pointer[string]
	directoryMutex sync.Mutex // serializes the writes of directory

	uploadSlots *semaphore.Weighted
	uploadMutex sync.Mutex
	uploads     map[cluster.MatchKey]*upload
}

// openObjectTier leaves s.objects nil without an object store.
func (s *server) openObjectTier() error {
	tier := &objectTier{uploadSlots: semaphore.NewWeighted(maxConcurrentUploads), uploads: map[cluster.MatchKey]*upload{}}
	opened, err := bucket.Open(s.config.ObjectStore, func() []string {
		if directory := tier.directory.Load(); directory != nil {
			return []string{*directory}
		}
		return nil
	})
	if opened == nil {
		return err
	}
	tier.bucket, tier.library, s.objects = opened, object.NewLibrary(opened), tier
	fileSystem, path := s.getDirectoryFile()
	if file, err := fileSystem.Open(path); err == nil { // the coordinators replace a file that is absent or damaged
		defer file.Close()
		if content, _ := io.ReadAll(file); bucket.IsDirectory(string(content)) {
			tier.directory.Store(new(string(content)))
		}
	}
	return nil
}

func (s *server) getDirectoryFile() (fileSystem vfs.FS, path string) {
	fileSystem = cmp.Or(s.fileSystem, vfs.Default)
	return fileSystem, fileSystem.PathJoin(s.directory, directoryFile)
}

// storeDirectory answers on nodeapi.DirectoryPath.
func (s *server) storeDirectory(_ context.Context, directory string) (string, error) {
	if s.objects == nil {
		return "", errNoObjectStore
	} else if err := validateDirectory(directory); err != nil {
		return "", err
	}
	s.objects.directoryMutex.Lock()
	defer s.objects.directoryMutex.Unlock()
	if stored := s.objects.directory.Load(); stored != nil {
		return *stored, nil
	}
	fileSystem, path := s.getDirectoryFile()
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", err
	}
	_, err = file.Write([]byte(directory))
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		s.objects.directory.Store(&directory)
	}
	return directory, err
}

func validateDirectory(directory string) error {
	if !bucket.IsDirectory(directory) {
		return protocol.Errorf(protocol.CodeBadRequest, "%.80q is not the name of a cluster's directory", directory)
	}
	return nil
}

// getObjectStoreHealth returns nil without an object store.
func (s *server) getObjectStoreHealth() *cluster.ObjectStoreHealth {
	if s.objects == nil {
		return nil
	}
	health := &cluster.ObjectStoreHealth{URL: s.config.ObjectStore.GetLocation()}
	if directory := s.objects.directory.Load(); directory != nil {
		health.Directory = *directory
	}
	if err := s.objects.bucket.GetProbeError(); err != nil {
		health.Error = err.Error()
	}
	return health
}

// checkObjectAccess fails at once during an outage, so that no request occupies one of a relay's few connections.
func (s *server) checkObjectAccess(ctx context.Context, key cluster.MatchKey) error {
	if s.objects == nil {
		return errNoObjectStore
	}
	return cmp.Or(checkMatchAccess(ctx, key), s.objects.bucket.GetProbeError())
}

// describeObject answers on nodeapi.ObjectPath.
func (s *server) describeObject(ctx context.Context, key cluster.MatchKey) (nodeapi.Replica, error) {
	if err := s.checkObjectAccess(ctx, key); err != nil {
		return nodeapi.Replica{}, err
	}
	reader, err := s.objects.library.OpenCurrent(ctx, key)
	if isDeleted := errors.Is(err, object.ErrDeleted); isDeleted || errors.Is(err, object.ErrAbsent) {
		return nodeapi.Replica{Summary: record.Summary{Deleted: isDeleted}}, nil
	} else if err != nil {
		return nodeapi.Replica{}, err
	}
	return reader.GetReplica(), nil
}

// keyedQuery names the match that a request reads.
type keyedQuery interface {
	cluster.MatchKey | nodeapi.FramesQuery | nodeapi.KeyframeQuery
}

func getQueriedKey[Query keyedQuery](query Query) cluster.MatchKey {
	switch query := any(query).(type) {
	case nodeapi.FramesQuery:
		return query.Match
	case nodeapi.KeyframeQuery:
		return query.Match
	}
	return any(query).(cluster.MatchKey)
}

// newTieredHandler is newJSONHandler for a query that either tier can answer.
func newTieredHandler[Query keyedQuery, Output any](
	s *server, readDisk func(context.Context, Query) (Output, error), readObject func(*object.Reader, context.Context, Query) (Output, error),
) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		newJSONHandler(func(ctx context.Context, query Query) (output Output, err error) {
			err = s.readEitherTier(request, getQueriedKey(query),
				func() (err error) { output, err = readDisk(ctx, query); return err },
				func(reader *object.Reader) (err error) { output, err = readObject(reader, ctx, query); return err })
			return output, err
		})(w, request)
	}
}

// readEitherTier calls readObject if the request asks for it, or if the node has a tombstone after readDisk. A reader
// that has chosen this node for its copy therefore continues when that is released.
func (s *server) readEitherTier(
	request *http.Request, key cluster.MatchKey, readDisk func() error, readObject func(*object.Reader) error,
) error {
	if !request.URL.Query().Has(nodeapi.ObjectParameter) {
		err := readDisk()
		if s.objects == nil {
			return err
		} else if summary, _ := s.store.GetSummary(key); !summary.Deleted {
			return err
		}
	}
	if err := s.checkObjectAccess(request.Context(), key); err != nil {
		return err
	}
	reader, err := s.objects.library.Open(request.Context(), key)
	if err != nil {
		return err
	}
	return readObject(reader)
}

package consensus

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/renameio/v2"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/node/wait"
)

const historyInterval = time.Second

// history is what a member remembers across restarts, beyond its log.
type history struct {
	// LockChangeTime is the ctime of the lock file when the log was last current. No program can
	// set a ctime, so it differs in a directory that was copied or restored from a backup of files.
	LockChangeTime int64 `json:"lock_change_time"`
	// PeerIndexes maps a peer's URL to the last memberState.AppliedIndex that it reported.
	PeerIndexes map[string]uint64 `json:"peer_indexes"`
	// HasUsedForce is true from a start of etcd with --force-new-cluster until a start without it.
	HasUsedForce bool `json:"has_used_force"`
}

// historyFile stores a history. It is safe for concurrent use, and a read never waits for the disk.
type historyFile struct {
	path           string
	lockChangeTime int64
	current        atomic.Pointer[history]

	writeMutex sync.Mutex
	written    []byte
}

// openHistory takes an absent file for that of a new directory, and a damaged one for that of a copy.
func openHistory(path, lockPath string) (*historyFile, error) {
	var lock unix.Stat_t
	if err := unix.Stat(lockPath, &lock); err != nil {
		return nil, err
	}
	f := &historyFile{path: path, lockChangeTime: lock.Ctim.Nano()}
	var stored history
	if content, err := os.ReadFile(path); errors.Is(err, os.ErrNotExist) {
		stored.LockChangeTime = f.lockChangeTime
	} else if json.Unmarshal(content, &stored) != nil {
		stored = history{}
	}
	f.current.Store(&stored)
	return f, nil
}

func (f *historyFile) isCopied() bool { return f.current.Load().LockChangeTime != f.lockChangeTime }

func (f *historyFile) applyChange(change func(*history)) error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	next := *f.current.Load()
	next.PeerIndexes = maps.Collect(maps.All(next.PeerIndexes))
	change(&next)
	f.current.Store(&next)
	content, _ := json.Marshal(next) // strings and integers are always encodable
	if bytes.Equal(content, f.written) {
		return nil
	}
	if err := renameio.WriteFile(f.path, content, fileutil.PrivateFileMode, renameio.WithTempDir(filepath.Dir(f.path))); err != nil {
		return err
	}
	f.written = content
	return nil
}

func (m *Member) loadHistory(lockPath string) error {
	file, err := openHistory(filepath.Join(m.config.Directory, "history.json"), lockPath)
	if err != nil {
		return err
	}
	m.history.Store(file)
	return file.applyChange(func(h *history) { h.HasUsedForce = h.HasUsedForce && m.config.ForceNewCluster })
}

// recordStart consumes --force-new-cluster, whether or not this start of etcd needed it.
func (m *Member) recordStart() {
	m.hasStarted = true
	if err := m.history.Load().applyChange(func(h *history) { h.HasUsedForce = m.config.ForceNewCluster }); err != nil {
		m.config.Logger.Error("cannot store the use of --force-new-cluster; remove the flag before a restart", "error", err)
	}
}

// isForced reports whether --force-new-cluster applies. It never does twice in one process. After
// a restart it may be a leftover, so it then needs both peers' word that they have no data.
func (m *Member) isForced(self memberState, peers []memberState) bool {
	if !m.config.ForceNewCluster || m.hasStarted || !self.hasLog() {
		return false
	}
	return !m.history.Load().current.Load().HasUsedForce ||
		len(peers) == len(m.peerURLs) && !slices.ContainsFunc(peers, memberState.canVote)
}

// recordHistory notes the peers' progress, and that a copied directory has caught up, until ctx is cancelled.
func (m *Member) recordHistory(ctx context.Context, server *etcdserver.EtcdServer) {
	for file := m.history.Load(); ctx.Err() == nil; _ = wait.Sleep(ctx, historyInterval) {
		isCurrent := !file.isCopied() || server.LinearizableReadNotify(ctx) == nil
		peers := m.fetchPeerStates(ctx)
		err := file.applyChange(func(h *history) {
			if isCurrent {
				h.LockChangeTime = file.lockChangeTime
			}
			for _, peer := range peers {
				if peer.AppliedIndex > 0 {
					h.PeerIndexes[peer.URL] = peer.AppliedIndex
				}
			}
		})
		if err != nil {
			m.config.Logger.Error("cannot store the progress of the other coordinators", "error", err)
		}
	}
}

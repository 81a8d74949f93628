package store

import (
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// runWithFailingIndexSync repeats t in a child process. There it calls write, whose sync
// fails with cause, and recovers a panic as net/http does. It returns the child's output and exit error.
func runWithFailingIndexSync(t *testing.T, cause error, write func(*Store) error) (output string, err error) {
	t.Helper()
	const childVariable = "FAIL_INDEX_SYNC"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=true")
		combined, err := child.CombinedOutput()
		return string(combined), err
	}
	disk := archivetest.NewDisk()
	var failsNextSync atomic.Bool
	options := newOptions(disk)
	options.FileSystem = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
		if isSync && strings.HasSuffix(operation.Path, ".log") && failsNextSync.Swap(false) {
			return cause
		}
		return nil
	}))
	s := testenv.Must(Open(options))(t) // a store that has panicked cannot be closed
	failsNextSync.Store(true)
	func() {
		defer func() { _ = recover() }()
		_ = write(s)
	}()
	os.Exit(0)
	return "", nil
}

func writeEmptyCheckpoint(s *Store) error { return s.index.writeCheckpoint(newTable()) }

func TestFailedIndexSyncEndsTheProcessAlthoughItsCallerRecovers(t *testing.T) {
	for name, write := range map[string]func(*Store) error{
		"checkpoint": writeEmptyCheckpoint,
		"identity":   func(s *Store) error { return s.FinishStart(nil) },
	} {
		t.Run(name, func(t *testing.T) {
			if output, err := runWithFailingIndexSync(t, syscall.EIO, write); err == nil || !strings.Contains(output, "panic: archive index") {
				t.Errorf("the process ended with error %v and output %q, expected the index's panic", err, output)
			}
		})
	}
}

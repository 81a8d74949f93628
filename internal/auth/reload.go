package auth

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// reloadInterval is the least time between two reads of a credential's files.
const reloadInterval = time.Second

// reloader holds the value parsed from some files, and parses them again when
// their contents change. It reads on use, so it needs no goroutine or signal.
// Invalid contents, such as a certificate copied before its key, keep the previous value.
type reloader[T any] struct {
	paths  []string
	parse  func(contents [][]byte) (T, error)
	logger *slog.Logger
	value  atomic.Pointer[T]

	mutex     sync.Mutex // guards the fields below
	readAt    time.Time
	contents  [][]byte
	lastError string
}

func newReloader[T any](logger *slog.Logger, parse func([][]byte) (T, error), paths ...string) (*reloader[T], error) {
	r := &reloader[T]{paths: paths, parse: parse, logger: cmp.Or(logger, slog.New(slog.DiscardHandler))}
	_, err := r.reload()
	return r, err
}

// get returns the current value. Callers never wait for another caller's file read.
func (r *reloader[T]) get() T {
	if r.mutex.TryLock() {
		if time.Since(r.readAt) >= reloadInterval {
			r.logReload(r.reload())
		}
		r.mutex.Unlock()
	}
	return *r.value.Load()
}

func (r *reloader[T]) reload() (changed bool, err error) {
	r.readAt = time.Now()
	contents := make([][]byte, len(r.paths))
	for index, path := range r.paths {
		if contents[index], err = ReadTextFile(path); err != nil {
			return false, err
		}
	}
	if slices.EqualFunc(contents, r.contents, bytes.Equal) {
		return false, nil
	}
	value, err := r.parse(contents)
	if err != nil {
		return false, fmt.Errorf("%s: %w", r.paths[0], err)
	}
	r.contents = contents
	r.value.Store(&value)
	return true, nil
}

// logReload logs a persistent error only once.
func (r *reloader[T]) logReload(changed bool, err error) {
	if changed {
		r.logger.Info("reloaded credential", "path", r.paths[0])
	}
	if err == nil {
		r.lastError = ""
	} else if err.Error() != r.lastError {
		r.lastError = err.Error()
		r.logger.Error("credential reload failed; the previous one stays in use", "error", err)
	}
}

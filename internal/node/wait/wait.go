// Package wait holds the two blocking idioms that the archive's goroutines share.
package wait

import (
	"context"
	"time"
)

// Notify wakes the receiver of a channel with capacity 1. It never blocks.
func Notify(ready chan<- struct{}) {
	select {
	case ready <- struct{}{}:
	default:
	}
}

// Sleep returns after duration or when ctx ends, with the error of ctx.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// StartCall runs call in a goroutine, so that its caller can abandon a system call that cannot be cancelled.
func StartCall(call func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	return result
}

package replay

import (
	"context"
	"io"
	"testing"

	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestPanicWhilePackagingFailsOnlyItsRequest(t *testing.T) {
	_, _, err := acquireCached(t.Context(), newCache(1<<20), cacheKey{}, func() (*movie, error) { panic("invalid frame") })
	testenv.RequireErrorContains(t, err, "panic: invalid frame")

	reader := sequentialReader{ctx: t.Context(), writeFrom: func(context.Context, io.Writer, int64) error { panic("invalid frame") }}
	_, _ = reader.ReadAt(make([]byte, 1), 0) // Close returns the error
	testenv.RequireErrorContains(t, reader.Close(), "panic: invalid frame")
}

//go:build knownbugs

package objectstore

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// The pipe of sendUpload has no buffer, so it behaves as a socket does when an upload exceeds its buffers.
func TestKnownBugHG368UploadFailsIfTheGatewayReadsItLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sendDelayedUpload := func(readDelay time.Duration) (time.Duration, error) {
			return sendUpload(t, func(remote net.Conn) {
				defer remote.Close()
				if wait.Sleep(t.Context(), readDelay) != nil {
					return
				}
				if request, err := http.ReadRequest(bufio.NewReader(remote)); err == nil {
					_, _ = io.Copy(io.Discard, request.Body)
					_, _ = io.WriteString(remote, "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 0\r\n\r\n")
				}
			})
		}
		_, err := sendDelayedUpload(15 * time.Second)
		testenv.RequireNoError(t, err)
		var failures []string
		if elapsed, err := sendDelayedUpload(25 * time.Second); err != nil {
			failures = append(failures, fmt.Sprintf("the upload has failed after %v: %v", elapsed, err))
		}
		knownbug.Bug{ID: "HG368", Symptom: `^the upload has failed after 20s: `}.ExpectFailures(t, failures)
	})
}

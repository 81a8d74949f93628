package node

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"tuvalo.example/spectator/internal/node/admission"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestHeaderLimitIsExact(t *testing.T) {
	const prefix, suffix = "GET / HTTP/1.1\r\nHost: localhost\r\nX-Padding: a\r\nX-Padding: ", "\r\n\r\n"
	rt := testenv.Must(newCoordinator(t, func(*Config) {}))(t)
	go func() {
		_ = rt.NewPublicServer(admission.RunningWork{}).Serve(t.Context(), NewProbeHandler(func() error { return nil }))
	}()
	expectedStatuses := map[int]int{maxHeaderSize: http.StatusOK, maxHeaderSize + 1: http.StatusRequestHeaderFieldsTooLarge}
	// net/http has different limits for the first request of a connection and for later ones.
	for _, sizes := range [][]int{{maxHeaderSize + 1}, {maxHeaderSize, maxHeaderSize, maxHeaderSize + 1}} {
		connection := testenv.Must(net.Dial("tcp", rt.PublicListener.Addr().String()))(t)
		reader := bufio.NewReader(connection)
		for index, size := range sizes {
			testenv.Must(io.WriteString(connection, prefix+strings.Repeat("a", size-len(prefix+suffix))+suffix))(t)
			response := testenv.Must(http.ReadResponse(reader, nil))(t)
			response.Body.Close()
			if response.StatusCode != expectedStatuses[size] {
				t.Errorf("request %d with %d bytes: status = %d, expected %d", index, size, response.StatusCode, expectedStatuses[size])
			}
		}
		connection.Close()
	}
}

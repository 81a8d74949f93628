package coordinator

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"testing"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// TCP_CORK puts the request and the FIN into one segment, so the coordinator finds both at once, as after a pause.
func TestRequestOfADisconnectedClientChangesNothing(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 1, Relays: 1}, Config{})
	address := f.coordinators[0].Public.String()
	connection := testenv.Must(net.Dial("tcp", address))(t).(*net.TCPConn)
	defer connection.Close()
	testenv.RequireNoError(t, testenv.Must(connection.SyscallConn())(t).Control(func(descriptor uintptr) {
		testenv.RequireNoError(t, unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CORK, 1))
	}))
	testenv.Must(fmt.Fprintf(connection, "POST /v1/nodes/relay-0/drain HTTP/1.1\r\nHost: %s\r\n\r\n", address))(t)
	testenv.RequireNoError(t, connection.CloseWrite())
	response := testenv.Must(http.ReadResponse(bufio.NewReader(connection), nil))(t)
	defer response.Body.Close()
	testenv.RequireErrorContains(t, httpapi.ReadResponse(response, nil), "closed its connection")
}

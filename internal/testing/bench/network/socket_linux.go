package network

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// Sizes and field offsets of struct inet_diag_req_v2 and struct inet_diag_msg.
// The netlink library's own dump does not parse memory, and it requests TCP_INFO,
// for which the kernel locks every socket of the node under test.
const (
	requestSize         = 56
	responseSize        = 72
	stateOffset         = 1
	localPortOffset     = 4
	remotePortOffset    = 6
	localAddressOffset  = 8
	remoteAddressOffset = 24
	inodeOffset         = 68
)

// ListSockets returns the namespace's IPv4 TCP connections, including those that
// a process has closed while the kernel still holds their data.
func (n *Namespace) ListSockets() ([]Socket, error) {
	body := make([]byte, requestSize)
	body[0], body[1], body[2] = unix.AF_INET, unix.IPPROTO_TCP, 1<<(netlink.INET_DIAG_SKMEMINFO-1)|1<<(netlink.INET_DIAG_CONG-1)
	binary.NativeEndian.PutUint32(body[4:], ^uint32(1<<netlink.TCP_TIME_WAIT|1<<netlink.TCP_LISTEN))
	request := nl.NewNetlinkRequest(nl.SOCK_DIAG_BY_FAMILY, unix.NLM_F_DUMP)
	request.AddRawData(body)
	var sockets []Socket
	err := n.Do(func() error {
		return request.ExecuteIter(unix.NETLINK_INET_DIAG, nl.SOCK_DIAG_BY_FAMILY, func(message []byte) bool {
			if len(message) >= responseSize {
				sockets = append(sockets, parseSocket(message))
			}
			return true
		})
	})
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return nil, fmt.Errorf("list TCP sockets: %w", err)
	}
	return sockets, nil
}

func parseAddress(address, port []byte) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(address)), binary.BigEndian.Uint16(port))
}

func parseSocket(message []byte) Socket {
	socket := Socket{
		Local:         parseAddress(message[localAddressOffset:], message[localPortOffset:]),
		Remote:        parseAddress(message[remoteAddressOffset:], message[remotePortOffset:]),
		IsEstablished: message[stateOffset] == netlink.TCP_ESTABLISHED,
		Inode:         binary.NativeEndian.Uint32(message[inodeOffset:]),
	}
	attributes, _ := nl.ParseRouteAttr(message[responseSize:])
	for _, attribute := range attributes {
		if attribute.Attr.Type == netlink.INET_DIAG_CONG {
			socket.CongestionControl = unix.ByteSliceToString(attribute.Value)
		}
		if attribute.Attr.Type != netlink.INET_DIAG_SKMEMINFO {
			continue
		}
		for _, field := range []int{unix.SK_MEMINFO_RMEM_ALLOC, unix.SK_MEMINFO_WMEM_QUEUED, unix.SK_MEMINFO_FWD_ALLOC} {
			// The forward allocation is signed, and negative for an instant.
			socket.MemoryBytes += uint64(max(0, int32(binary.NativeEndian.Uint32(attribute.Value[4*field:]))))
		}
	}
	return socket
}

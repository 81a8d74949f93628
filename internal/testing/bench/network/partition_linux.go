package network

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// Field offsets in the IPv4 and TCP headers.
const (
	sourceAddressOffset      = 12
	destinationAddressOffset = 16
	sourcePortOffset         = 0
	destinationPortOffset    = 2
)

// register is the first of the 32-bit registers of nftables.
const register = unix.NFT_REG32_00

// faultCounter makes the names of tables and devices unique.
var faultCounter atomic.Uint32

// direction locates the fields of the packets that pass hook.
type direction struct {
	hook                                 *nftables.ChainHook
	remoteAddress, remotePort, localPort uint32
}

var directions = []direction{
	{nftables.ChainHookInput, sourceAddressOffset, sourcePortOffset, destinationPortOffset},
	{nftables.ChainHookOutput, destinationAddressOffset, destinationPortOffset, sourcePortOffset},
}

// Partition silently drops node-to-node packets between the namespace and peers,
// which must not be empty, in both directions. Unless process is nil, it drops only that node's.
// Otherwise it sends one packet of its own, so the counters prove the filter even if the node is idle.
func (n *Namespace) Partition(peers []netip.Addr, ports PortBlock, process *Process) (RemoveFunc, error) {
	connection, err := nftables.New(nftables.WithNetNSFd(n.descriptor))
	if err != nil {
		return nil, err
	}
	table := connection.AddTable(&nftables.Table{
		Family: nftables.TableFamilyIPv4, Name: fmt.Sprintf("tuvalo_bench_%d_%d", os.Getpid(), faultCounter.Add(1)),
	})
	peerSet := &nftables.Set{Table: table, Name: "peers", KeyType: nftables.TypeIPAddr}
	socketSet := &nftables.Set{
		Table: table, Name: "sockets",
		KeyType: nftables.MustConcatSetType(nftables.TypeIPAddr, nftables.TypeInetService, nftables.TypeInetService),
	}
	var elements []nftables.SetElement
	for _, peer := range peers {
		elements = append(elements, nftables.SetElement{Key: peer.AsSlice()})
	}
	if err := errors.Join(connection.AddSet(peerSet, elements), connection.AddSet(socketSet, nil)); err != nil {
		return nil, err
	}
	var chains []*nftables.Chain
	for _, d := range directions {
		chains = append(chains, d.addDropChain(connection, peerSet, d.listSelectors(ports, process, socketSet)))
	}
	if err := connection.Flush(); err != nil {
		return nil, fmt.Errorf("add nftables table %s: %w", table.Name, err)
	}
	var setupErr error
	if process == nil {
		setupErr = n.Do(func() error { return sendSYN(peers[0], int(ports)) })
	} else {
		setupErr = n.addDialedSockets(connection, socketSet, ports, process)
	}
	return func() (Counters, error) {
		packetCount, countErr := countPackets(connection, chains)
		connection.DelTable(table)
		err := errors.Join(setupErr, countErr, connection.Flush())
		return Counters{MatchedPackets: packetCount, DroppedPackets: packetCount}, err
	}, nil
}

// addDialedSockets adds the connections that process has opened to ports. Neither an inbound packet nor
// one of a closed socket has a group ID. The filter is already in place, so no further connection can open.
func (n *Namespace) addDialedSockets(
	filter *nftables.Conn, set *nftables.Set, ports PortBlock, process *Process,
) error {
	sockets, err := n.ListSockets()
	if err != nil {
		return err
	}
	inodes := process.ListInodes()
	var elements []nftables.SetElement
	for _, socket := range sockets {
		if socket.Remote.Port()-uint16(ports) >= PortBlockSize || !slices.Contains(inodes, socket.Inode) {
			continue
		}
		key := socket.Remote.Addr().AsSlice()
		for _, port := range []uint16{socket.Remote.Port(), socket.Local.Port()} {
			key = append(binary.BigEndian.AppendUint16(key, port), 0, 0) // Each field fills a 32-bit register.
		}
		elements = append(elements, nftables.SetElement{Key: key})
	}
	if len(elements) == 0 {
		return nil
	}
	return errors.Join(filter.SetAddElements(set, elements), filter.Flush())
}

func loadAddress(offset uint32) expr.Any {
	return &expr.Payload{DestRegister: register, Base: expr.PayloadBaseNetworkHeader, Offset: offset, Len: 4}
}

func loadPort(destination, offset uint32) expr.Any {
	return &expr.Payload{DestRegister: destination, Base: expr.PayloadBaseTransportHeader, Offset: offset, Len: 2}
}

func matchPorts(offset uint32, first, count uint16) []expr.Any {
	return []expr.Any{loadPort(register, offset), &expr.Range{
		Op: expr.CmpOpEq, Register: register,
		FromData: binary.BigEndian.AppendUint16(nil, first), ToData: binary.BigEndian.AppendUint16(nil, first+count-1),
	}}
}

func matchSet(set *nftables.Set) expr.Any {
	return &expr.Lookup{SourceRegister: register, SetName: set.Name, SetID: set.ID}
}

// listSelectors returns the alternative conditions for a TCP packet to be the target's node-to-node traffic.
func (d direction) listSelectors(ports PortBlock, process *Process, sockets *nftables.Set) [][]expr.Any {
	dialed := matchPorts(d.remotePort, uint16(ports), PortBlockSize)
	if process == nil {
		return [][]expr.Any{dialed, matchPorts(d.localPort, uint16(ports), PortBlockSize)}
	}
	return [][]expr.Any{
		matchPorts(d.localPort, process.Port, 1),
		append(dialed,
			&expr.Meta{Key: expr.MetaKeySKGID, Register: register},
			&expr.Cmp{Op: expr.CmpOpEq, Register: register, Data: binary.NativeEndian.AppendUint32(nil, process.GroupID)}),
		{
			loadAddress(d.remoteAddress), loadPort(register+1, d.remotePort), loadPort(register+2, d.localPort),
			matchSet(sockets),
		},
	}
}

func (d direction) addDropChain(
	connection *nftables.Conn, peers *nftables.Set, selectors [][]expr.Any,
) *nftables.Chain {
	chain := connection.AddChain(&nftables.Chain{
		Table: peers.Table, Name: fmt.Sprintf("hook_%d", *d.hook),
		Type: nftables.ChainTypeFilter, Hooknum: d.hook, Priority: nftables.ChainPriorityFilter,
	})
	isTCP := []expr.Any{
		&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: register},
		&expr.Cmp{Op: expr.CmpOpEq, Register: register, Data: []byte{unix.IPPROTO_TCP}},
	}
	dropIfPeer := []expr.Any{
		loadAddress(d.remoteAddress), matchSet(peers), &expr.Counter{}, &expr.Verdict{Kind: expr.VerdictDrop},
	}
	for _, selector := range selectors {
		expressions := slices.Concat(isTCP, selector, dropIfPeer)
		connection.AddRule(&nftables.Rule{Table: peers.Table, Chain: chain, Exprs: expressions})
	}
	return chain
}

func countPackets(connection *nftables.Conn, chains []*nftables.Chain) (packetCount uint64, err error) {
	for _, chain := range chains {
		rules, err := connection.GetRules(chain.Table, chain)
		if err != nil {
			return 0, fmt.Errorf("read the nftables counters: %w", err)
		}
		for _, rule := range rules {
			for _, expression := range rule.Exprs {
				if counter, ok := expression.(*expr.Counter); ok {
					packetCount += counter.Packets
				}
			}
		}
	}
	return packetCount, nil
}

// sendSYN starts a TCP connection and abandons it.
func sendSYN(address netip.Addr, port int) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	if err = unix.Connect(socket, &unix.SockaddrInet4{Addr: address.As4(), Port: port}); errors.Is(err, unix.EINPROGRESS) {
		err = nil
	}
	return errors.Join(err, unix.Close(socket))
}

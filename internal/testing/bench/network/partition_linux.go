package network

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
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

// faultCounter makes the names of tables and devices unique.
var faultCounter atomic.Uint32

// Partition silently drops node-to-node packets between the namespace and peers,
// which must not be empty, in both directions. It then sends one packet of its
// own, so the counters prove the filter even if the node is idle.
func (n *Namespace) Partition(peers []netip.Addr, ports PortBlock) (RemoveFunc, error) {
	connection, err := nftables.New(nftables.WithNetNSFd(n.descriptor))
	if err != nil {
		return nil, err
	}
	table := connection.AddTable(&nftables.Table{
		Family: nftables.TableFamilyIPv4, Name: fmt.Sprintf("tuvalo_bench_%d_%d", os.Getpid(), faultCounter.Add(1)),
	})
	peerSet := &nftables.Set{Table: table, Name: "peers", KeyType: nftables.TypeIPAddr}
	var elements []nftables.SetElement
	for _, peer := range peers {
		elements = append(elements, nftables.SetElement{Key: peer.AsSlice()})
	}
	if err := connection.AddSet(peerSet, elements); err != nil {
		return nil, err
	}
	chains := []*nftables.Chain{
		addDropChain(connection, peerSet, ports, nftables.ChainHookInput, sourceAddressOffset),
		addDropChain(connection, peerSet, ports, nftables.ChainHookOutput, destinationAddressOffset),
	}
	if err := connection.Flush(); err != nil {
		return nil, fmt.Errorf("add nftables table %s: %w", table.Name, err)
	}
	probeErr := n.Do(func() error { return sendSYN(peers[0], int(ports)) })
	return func() (Counters, error) {
		packetCount, countErr := countPackets(connection, chains)
		connection.DelTable(table)
		return Counters{MatchedPackets: packetCount, DroppedPackets: packetCount}, errors.Join(probeErr, countErr, connection.Flush())
	}, nil
}

func addDropChain(connection *nftables.Conn, peers *nftables.Set, ports PortBlock, hook *nftables.ChainHook, addressOffset uint32) *nftables.Chain {
	chain := connection.AddChain(&nftables.Chain{
		Table: peers.Table, Name: fmt.Sprintf("hook_%d", *hook),
		Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: nftables.ChainPriorityFilter,
	})
	const register = 1
	for _, portOffset := range []uint32{sourcePortOffset, destinationPortOffset} {
		connection.AddRule(&nftables.Rule{Table: peers.Table, Chain: chain, Exprs: []expr.Any{
			&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: register},
			&expr.Cmp{Op: expr.CmpOpEq, Register: register, Data: []byte{unix.IPPROTO_TCP}},
			&expr.Payload{DestRegister: register, Base: expr.PayloadBaseTransportHeader, Offset: portOffset, Len: 2},
			&expr.Range{
				Op: expr.CmpOpEq, Register: register,
				FromData: binary.BigEndian.AppendUint16(nil, uint16(ports)),
				ToData:   binary.BigEndian.AppendUint16(nil, uint16(ports)+PortBlockSize-1),
			},
			&expr.Payload{DestRegister: register, Base: expr.PayloadBaseNetworkHeader, Offset: addressOffset, Len: 4},
			&expr.Lookup{SourceRegister: register, SetName: peers.Name, SetID: peers.ID},
			&expr.Counter{},
			&expr.Verdict{Kind: expr.VerdictDrop},
		}})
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

package ackfilter

import (
	"fmt"
	"math"
	"net"
	"slices"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"
)

const (
	// minTimeoutTicks is just below the 200 ms that TCP's retransmission timeout adds to the round trip.
	minTimeoutTicks = int32(190 * time.Millisecond >> tickShift)
	// maxClockLagTicks covers the resolution of the program's coarse clock.
	maxClockLagTicks = 16

	ethernetSize, ipv4Size, ipv6Size, tcpSize = 14, 20, 40, 20
	// timestampsPrefix begins options that are two NOPs and timestamps. SACK has the same size.
	timestampsPrefix, timestampsSize = 0x0101080a, 12
	// These are in the 16 bits that follow the acknowledgement number. The ECN flags include that of RFC 9768.
	ackFlag, ecnFlags, allFlags = 0x010, 0x1c0, 0xfff
)

// hook is a kind of attachment.
type hook struct {
	name        string
	programType ebpf.ProgramType
	attachType  ebpf.AttachType
	flags       uint32
	// dataOffset is that of the field data in the program's context, which data_end follows.
	dataOffset             int16
	passResult, dropResult int32
}

var (
	// The context is a struct xdp_md, and the results are XDP_PASS and XDP_DROP.
	xdpHook = hook{"xdp", ebpf.XDP, ebpf.AttachXDP, unix.BPF_F_XDP_HAS_FRAGS, 0, 2, 1}
	// They are a struct __sk_buff, TCX_NEXT, which runs the device's other programs, and TCX_DROP.
	tcHook = hook{"tc", ebpf.SchedCLS, ebpf.AttachTCXIngress, 0, 76, -1, 2}
)

// These are offsets in the TCP header.
const ackOffset, flagsOffset, windowOffset = 8, 12, 14

// These registers survive calls.
const (
	// headerRegister points to the packet's start, and then to its TCP header. endRegister follows its contiguous part.
	headerRegister, endRegister = asm.R6, asm.R7
	// tcpLengthRegister is the size of the TCP header and its data.
	tcpLengthRegister = asm.R8
	flowRegister      = asm.R9
)

const (
	portsField         = unsafe.Offsetof(Flow{}.ports)
	limitsField        = unsafe.Offsetof(Flow{}.limits)
	writeEndField      = unsafe.Offsetof(Flow{}.writeEnd)
	lastAckField       = unsafe.Offsetof(Flow{}.lastAck)
	progressTimeField  = unsafe.Offsetof(Flow{}.progressTime)
	passedAckField     = unsafe.Offsetof(Flow{}.passedAck)
	passedWindowField  = unsafe.Offsetof(Flow{}.passedWindow)
	firstDropTimeField = unsafe.Offsetof(Flow{}.firstDropTime)
)

type code = asm.Instructions

// buildProgram returns the filter. Its parts leave by the label "drop", by "pass", which changes no flow, or by
// one of buildRecording. It reads the packet in place, and its pointers have only constant offsets, because
// the verifier allows no others without CAP_PERFMON.
func buildProgram(h hook, tableDescriptor, hashShift int, readClock asm.Instruction) code {
	return slices.Concat(
		code{asm.LoadMem(headerRegister, asm.R1, h.dataOffset, asm.Word), asm.LoadMem(endRegister, asm.R1, h.dataOffset+4, asm.Word)},
		requireBytes(ethernetSize, "pass"), loadNumber(asm.R1, ethernetSize-2, asm.Half),
		code{asm.JEq.Imm(asm.R1, unix.ETH_P_IPV6, "ipv6"), asm.JNE.Imm(asm.R1, unix.ETH_P_IP, "pass")},
		buildIPv4Parser(), buildLookup(tableDescriptor, hashShift, 2*net.IPv4len),
		addLabel("ipv6", buildIPv6Parser()), buildLookup(tableDescriptor, hashShift, 2*net.IPv6len),
		buildLossCheck(readClock), buildDecision(),
		code{asm.Mov.Imm(asm.R0, h.dropResult).WithSymbol("drop"), asm.Return()},
		buildRecording(),
		code{asm.Mov.Imm(asm.R0, h.passResult).WithSymbol("pass"), asm.Return()},
	)
}

// requireBytes jumps to label unless size contiguous bytes follow headerRegister.
func requireBytes(size int32, label string) code {
	return code{asm.Mov.Reg(asm.R1, headerRegister), asm.Add.Imm(asm.R1, size), asm.JGT.Reg(asm.R1, endRegister, label)}
}

// loadNumber loads a number in network byte order at an offset from headerRegister.
func loadNumber(register asm.Register, offset int16, size asm.Size) code {
	if size == asm.Byte {
		return code{asm.LoadMem(register, headerRegister, offset, size)}
	}
	return code{asm.LoadMem(register, headerRegister, offset, size), asm.HostTo(asm.BE, register, size)}
}

func loadField(register asm.Register, field uintptr) asm.Instruction {
	return asm.LoadMem(register, flowRegister, int16(field), asm.Word)
}

func storeField(field uintptr, register asm.Register) asm.Instruction {
	return asm.StoreMem(flowRegister, int16(field), register, asm.Word)
}

func addLabel(label string, instructions code) code {
	instructions[0] = instructions[0].WithSymbol(label)
	return instructions
}

// buildIPv4Parser advances to the TCP header and sets tcpLengthRegister. It passes IP options and fragments.
func buildIPv4Parser() code {
	const ipv4WithoutOptions, fragmentBits = 0x45, 0x3fff
	return slices.Concat(
		requireBytes(ethernetSize+ipv4Size+tcpSize, "pass"),
		loadNumber(asm.R1, ethernetSize, asm.Byte), code{asm.JNE.Imm(asm.R1, ipv4WithoutOptions, "pass")},
		loadNumber(asm.R1, ethernetSize+9, asm.Byte), code{asm.JNE.Imm(asm.R1, unix.IPPROTO_TCP, "pass")},
		loadNumber(asm.R1, ethernetSize+6, asm.Half), code{asm.JSet.Imm(asm.R1, fragmentBits, "pass")},
		loadNumber(tcpLengthRegister, ethernetSize+2, asm.Half),
		code{asm.Sub.Imm(tcpLengthRegister, ipv4Size), asm.Add.Imm(headerRegister, ethernetSize+ipv4Size)},
	)
}

// buildIPv6Parser is the counterpart of buildIPv4Parser. It passes extension headers.
func buildIPv6Parser() code {
	return slices.Concat(
		requireBytes(ethernetSize+ipv6Size+tcpSize, "pass"),
		loadNumber(asm.R1, ethernetSize+6, asm.Byte), code{asm.JNE.Imm(asm.R1, unix.IPPROTO_TCP, "pass")},
		loadNumber(tcpLengthRegister, ethernetSize+4, asm.Half), code{asm.Add.Imm(headerRegister, ethernetSize+ipv6Size)},
	)
}

// buildLookup sets flowRegister and continues at "flow", or passes a packet of no flow. Both addresses
// are in the addressesSize bytes before the TCP header.
func buildLookup(tableDescriptor, hashShift int, addressesSize int16) code {
	const stackBucketIndex = -8
	loadAddresses := func(register asm.Register, offset int16) asm.Instruction {
		if offset >= addressesSize {
			return asm.Mov.Imm(register, 0)
		}
		return asm.LoadMem(register, headerRegister, offset-addressesSize, asm.DWord)
	}
	compareKey := func(mismatchLabel string) code {
		comparison := code{
			asm.LoadMem(asm.R1, headerRegister, 0, asm.Word), loadField(asm.R2, portsField), asm.JNE.Reg(asm.R1, asm.R2, mismatchLabel),
		}
		for offset := int16(0); offset < int16(len(Flow{}.addresses)); offset += 8 {
			comparison = append(comparison, loadAddresses(asm.R1, offset),
				asm.LoadMem(asm.R2, flowRegister, offset, asm.DWord), asm.JNE.Reg(asm.R1, asm.R2, mismatchLabel))
		}
		return append(comparison, asm.Ja.Label("flow"))
	}
	secondFlowLabel := fmt.Sprint("second_flow_", addressesSize)
	return slices.Concat(
		loadNumber(asm.R1, flagsOffset, asm.Half),
		code{
			asm.And.Imm(asm.R1, ackFlag), asm.JEq.Imm(asm.R1, 0, "pass"),
			asm.LoadImm(asm.R3, hashMultiplier, asm.DWord),
			loadAddresses(asm.R1, 0), asm.Mul.Reg(asm.R1, asm.R3),
			loadAddresses(asm.R2, 8), asm.Add.Reg(asm.R1, asm.R2), asm.Mul.Reg(asm.R1, asm.R3),
			asm.LoadMem(asm.R2, headerRegister, 0, asm.Word), asm.JEq.Imm(asm.R2, 0, "pass"), // the ports of a free entry
			asm.Add.Reg(asm.R1, asm.R2), asm.Mul.Reg(asm.R1, asm.R3),
			asm.RSh.Imm(asm.R1, int32(hashShift)), asm.StoreMem(asm.RFP, stackBucketIndex, asm.R1, asm.Word),
			asm.LoadMapPtr(asm.R1, tableDescriptor), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, stackBucketIndex),
			asm.FnMapLookupElem.Call(), asm.JEq.Imm(asm.R0, 0, "pass"), asm.Mov.Reg(flowRegister, asm.R0),
		},
		compareKey(secondFlowLabel),
		code{asm.Add.Imm(flowRegister, int32(unsafe.Sizeof(Flow{}))).WithSymbol(secondFlowLabel)}, compareKey("pass"),
	)
}

// buildLossCheck disarms the flow at a sign of loss, and records an acknowledgement that does not advance or
// has data. It leaves the time in R0, and the acknowledgement number in R5.
func buildLossCheck(readClock asm.Instruction) code {
	return slices.Concat(
		addLabel("flow", loadNumber(asm.R1, flagsOffset, asm.Half)),
		code{
			asm.JSet.Imm(asm.R1, ecnFlags, "disarm"),
			asm.RSh.Imm(asm.R1, 12), asm.LSh.Imm(asm.R1, 2), asm.Sub.Reg(tcpLengthRegister, asm.R1), // now the size of the data
			asm.JEq.Imm(asm.R1, tcpSize, "has_no_sack"), asm.JNE.Imm(asm.R1, tcpSize+timestampsSize, "disarm"),
		},
		requireBytes(tcpSize+4, "disarm"), loadNumber(asm.R1, tcpSize, asm.Word),
		code{
			asm.JNE.Imm32(asm.R1, timestampsPrefix, "disarm"),
			readClock.WithSymbol("has_no_sack"), asm.RSh.Imm(asm.R0, tickShift),
		},
		loadNumber(asm.R5, ackOffset, asm.Word),
		code{
			loadField(asm.R1, passedAckField), asm.Sub.Reg32(asm.R1, asm.R5), asm.JSGE.Imm32(asm.R1, 0, "record"),
			// After a timeout the window is one segment. A time in the future disarms the flow too.
			loadField(asm.R3, limitsField), asm.RSh.Imm(asm.R3, roundTripShift), asm.And.Imm(asm.R3, math.MaxUint8),
			asm.Add.Imm(asm.R3, minTimeoutTicks+maxClockLagTicks), loadField(asm.R2, progressTimeField),
			asm.Mov.Reg32(asm.R1, asm.R0), asm.Sub.Reg32(asm.R1, asm.R2), asm.Add.Imm32(asm.R1, maxClockLagTicks),
			asm.JGE.Reg32(asm.R1, asm.R3, "timeout"),
			asm.JNE.Imm(tcpLengthRegister, 0, "progress"),
			// The duplicate of one that was dropped is new to TCP.
			loadField(asm.R1, lastAckField), asm.Sub.Reg32(asm.R1, asm.R5), asm.JSGE.Imm32(asm.R1, 0, "progress"),
		},
		loadNumber(asm.R1, flagsOffset, asm.Half), code{asm.And.Imm(asm.R1, allFlags), asm.JNE.Imm(asm.R1, ackFlag, "progress")},
	)
}

// buildDecision continues to "drop" if another acknowledgement will follow in time. A disarmed flow has a stride of 0.
func buildDecision() code {
	const limitsRegister = asm.R4
	return slices.Concat(
		code{
			loadField(asm.R1, writeEndField), asm.Sub.Reg32(asm.R1, asm.R5),
			asm.JLE.Imm32(asm.R1, maxSegmentSize, "progress"), asm.JGT.Imm32(asm.R1, maxOutstandingBytes, "progress"),

			loadField(limitsRegister, limitsField), asm.Mov.Reg(asm.R3, limitsRegister),
			asm.RSh.Imm(asm.R3, strideShift), asm.LSh.Imm(asm.R3, strideUnitShift),
			loadField(asm.R2, passedAckField), asm.Mov.Reg32(asm.R1, asm.R5), asm.Sub.Reg32(asm.R1, asm.R2),
			asm.JGE.Reg32(asm.R1, asm.R3, "progress"),
		},
		loadNumber(asm.R1, windowOffset, asm.Half),
		code{
			loadField(asm.R2, passedWindowField), asm.And.Imm(asm.R2, hasAckFlag-1), asm.RSh.Imm(asm.R2, 1),
			asm.JLE.Reg(asm.R1, asm.R2, "progress"),

			loadField(asm.R2, firstDropTimeField), asm.JNE.Imm(asm.R2, 0, "has_dropped"),
			asm.Mov.Reg32(asm.R2, asm.R0), storeField(firstDropTimeField, asm.R2),
			asm.Mov.Reg32(asm.R1, asm.R0).WithSymbol("has_dropped"), asm.Sub.Reg32(asm.R1, asm.R2),
			asm.And.Imm(limitsRegister, math.MaxUint8), asm.JGE.Reg32(asm.R1, limitsRegister, "progress"),
			storeField(lastAckField, asm.R5),
		},
	)
}

// buildRecording passes a packet of the flow at "record". "progress" is for an acknowledgement that restarts TCP's timer,
// and "timeout" for one that also disarms the flow.
func buildRecording() code {
	return slices.Concat(
		code{
			asm.StoreImm(flowRegister, int16(limitsField), 0, asm.Word).WithSymbol("timeout"),
			storeField(progressTimeField, asm.R0).WithSymbol("progress"), asm.Ja.Label("record"),
		},
		code{asm.StoreImm(flowRegister, int16(limitsField), 0, asm.Word).WithSymbol("disarm")},
		addLabel("record", loadNumber(asm.R1, ackOffset, asm.Word)),
		code{
			storeField(lastAckField, asm.R1), storeField(passedAckField, asm.R1),
			asm.StoreImm(flowRegister, int16(firstDropTimeField), 0, asm.Word),
		},
		loadNumber(asm.R1, windowOffset, asm.Half), code{asm.Or.Imm(asm.R1, hasAckFlag), storeField(passedWindowField, asm.R1)},
	)
}

package ackfilter

import (
	"slices"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"
)

const (
	// minTimeoutTicks is just below TCP's least retransmission timeout of 200 ms.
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
	name                   string
	programType            ebpf.ProgramType
	attachType             ebpf.AttachType
	flags                  uint32
	loadBytes              asm.BuiltinFunc
	passResult, dropResult int32
}

var (
	// The results are XDP_PASS and XDP_DROP.
	xdpHook = hook{"xdp", ebpf.XDP, ebpf.AttachXDP, unix.BPF_F_XDP_HAS_FRAGS, asm.FnXdpLoadBytes, 2, 1}
	// They are TCX_NEXT, which runs the device's other programs, and TCX_DROP.
	tcHook = hook{"tc", ebpf.SchedCLS, ebpf.AttachTCXIngress, 0, asm.FnSkbLoadBytes, -1, 2}
)

// These are offsets on the program's stack.
const (
	stackAddresses   = -32
	stackTCP         = stackAddresses - tcpSize
	stackOptions     = stackTCP - 4
	stackBucketIndex = stackOptions - 4
	// stackIP holds the first 10 bytes of the IP header, and follows the EtherType.
	stackIP        = stackBucketIndex - 12
	stackEtherType = stackIP - 2
)

// These registers survive calls.
const (
	contextRegister = asm.R6
	// tcpOffsetRegister is the TCP header's offset in the packet, and tcpLengthRegister the size of that and its data.
	tcpOffsetRegister, tcpLengthRegister = asm.R7, asm.R8
	flowRegister                         = asm.R9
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
// one of buildRecording.
func buildProgram(h hook, tableDescriptor, hashShift int, readClock asm.Instruction) code {
	// Without CAP_PERFMON, the verifier does not count the output of a call as initialized.
	start := code{asm.Mov.Reg(contextRegister, asm.R1), asm.Mov.Imm(asm.R1, 0)}
	for offset := int16(stackEtherType &^ 7); offset < 0; offset += 8 {
		start = append(start, asm.StoreMem(asm.RFP, offset, asm.R1, asm.DWord))
	}
	return slices.Concat(
		start, buildParser(h), buildLookup(tableDescriptor, hashShift), buildLossCheck(h, readClock), buildDecision(),
		code{asm.Mov.Imm(asm.R0, h.dropResult).WithSymbol("drop"), asm.Return()},
		buildRecording(),
		code{asm.Mov.Imm(asm.R0, h.passResult).WithSymbol("pass"), asm.Return()},
	)
}

// copyPacket copies size bytes at the packet's offset R2 to the stack. It passes a packet that is too short.
func copyPacket(h hook, stackOffset, size int32) code {
	return code{
		asm.Mov.Reg(asm.R1, contextRegister), asm.Mov.Reg(asm.R3, asm.RFP), asm.Add.Imm(asm.R3, stackOffset),
		asm.Mov.Imm(asm.R4, size), h.loadBytes.Call(), asm.JNE.Imm(asm.R0, 0, "pass"),
	}
}

// loadNumber loads a number in network byte order from the stack.
func loadNumber(register asm.Register, stackOffset int16, size asm.Size) code {
	if size == asm.Byte {
		return code{asm.LoadMem(register, asm.RFP, stackOffset, size)}
	}
	return code{asm.LoadMem(register, asm.RFP, stackOffset, size), asm.HostTo(asm.BE, register, size)}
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

// buildParser copies the addresses and the TCP header to the stack. It passes VLAN tags, IP options, extension
// headers and fragments.
func buildParser(h hook) code {
	const ipv4WithoutOptions, fragmentBits = 0x45, 0x3fff
	return slices.Concat(
		code{asm.Mov.Imm(asm.R2, ethernetSize-2)}, copyPacket(h, stackEtherType, 12),
		loadNumber(asm.R1, stackEtherType, asm.Half),
		code{asm.JEq.Imm(asm.R1, unix.ETH_P_IPV6, "ipv6"), asm.JNE.Imm(asm.R1, unix.ETH_P_IP, "pass")},

		loadNumber(asm.R1, stackIP, asm.Byte), code{asm.JNE.Imm(asm.R1, ipv4WithoutOptions, "pass")},
		loadNumber(asm.R1, stackIP+9, asm.Byte), code{asm.JNE.Imm(asm.R1, unix.IPPROTO_TCP, "pass")},
		loadNumber(asm.R1, stackIP+6, asm.Half), code{asm.JSet.Imm(asm.R1, fragmentBits, "pass")},
		loadNumber(tcpLengthRegister, stackIP+2, asm.Half),
		code{
			asm.Sub.Imm(tcpLengthRegister, ipv4Size), asm.Mov.Imm(tcpOffsetRegister, ethernetSize+ipv4Size),
			asm.Mov.Imm(asm.R2, ethernetSize+12),
		},
		copyPacket(h, stackAddresses, 8), code{asm.Ja.Label("tcp")},

		addLabel("ipv6", loadNumber(asm.R1, stackIP+6, asm.Byte)), code{asm.JNE.Imm(asm.R1, unix.IPPROTO_TCP, "pass")},
		loadNumber(tcpLengthRegister, stackIP+4, asm.Half),
		code{asm.Mov.Imm(tcpOffsetRegister, ethernetSize+ipv6Size), asm.Mov.Imm(asm.R2, ethernetSize+8)},
		copyPacket(h, stackAddresses, 32),

		code{asm.Mov.Reg(asm.R2, tcpOffsetRegister).WithSymbol("tcp")}, copyPacket(h, stackTCP, tcpSize),
		loadNumber(asm.R1, stackTCP+12, asm.Half), code{asm.And.Imm(asm.R1, ackFlag), asm.JEq.Imm(asm.R1, 0, "pass")},
	)
}

// buildLookup sets flowRegister, or passes a packet of no flow.
func buildLookup(tableDescriptor, hashShift int) code {
	compareKey := func(mismatchLabel string) code {
		comparison := code{
			asm.LoadMem(asm.R1, asm.RFP, stackTCP, asm.Word), loadField(asm.R2, portsField), asm.JNE.Reg(asm.R1, asm.R2, mismatchLabel),
		}
		for offset := int16(0); offset < int16(len(Flow{}.addresses)); offset += 8 {
			comparison = append(comparison, asm.LoadMem(asm.R1, asm.RFP, stackAddresses+offset, asm.DWord),
				asm.LoadMem(asm.R2, flowRegister, offset, asm.DWord), asm.JNE.Reg(asm.R1, asm.R2, mismatchLabel))
		}
		return comparison
	}
	return slices.Concat(
		code{
			asm.LoadImm(asm.R3, hashMultiplier, asm.DWord),
			asm.LoadMem(asm.R1, asm.RFP, stackAddresses, asm.DWord), asm.Mul.Reg(asm.R1, asm.R3),
			asm.LoadMem(asm.R2, asm.RFP, stackAddresses+8, asm.DWord), asm.Add.Reg(asm.R1, asm.R2), asm.Mul.Reg(asm.R1, asm.R3),
			asm.LoadMem(asm.R2, asm.RFP, stackTCP, asm.Word), asm.JEq.Imm(asm.R2, 0, "pass"), // the ports of a free entry
			asm.Add.Reg(asm.R1, asm.R2), asm.Mul.Reg(asm.R1, asm.R3),
			asm.RSh.Imm(asm.R1, int32(hashShift)), asm.StoreMem(asm.RFP, stackBucketIndex, asm.R1, asm.Word),
			asm.LoadMapPtr(asm.R1, tableDescriptor), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, stackBucketIndex),
			asm.FnMapLookupElem.Call(), asm.JEq.Imm(asm.R0, 0, "pass"), asm.Mov.Reg(flowRegister, asm.R0),
		},
		compareKey("second_flow"), code{asm.Ja.Label("flow")},
		code{asm.Add.Imm(flowRegister, int32(unsafe.Sizeof(Flow{}))).WithSymbol("second_flow")}, compareKey("pass"),
	)
}

// buildLossCheck disarms the flow at a sign of loss, and records an acknowledgement that does not advance or
// has data. It leaves the time in R0, and the acknowledgement number in R5.
func buildLossCheck(h hook, readClock asm.Instruction) code {
	return slices.Concat(
		addLabel("flow", loadNumber(asm.R1, stackTCP+12, asm.Half)),
		code{
			asm.JSet.Imm(asm.R1, ecnFlags, "disarm"),
			asm.RSh.Imm(asm.R1, 12), asm.LSh.Imm(asm.R1, 2), asm.Sub.Reg(tcpLengthRegister, asm.R1), // now the size of the data
			asm.JEq.Imm(asm.R1, tcpSize, "has_no_sack"), asm.JNE.Imm(asm.R1, tcpSize+timestampsSize, "disarm"),
			asm.Mov.Reg(asm.R2, tcpOffsetRegister), asm.Add.Imm(asm.R2, tcpSize),
		},
		copyPacket(h, stackOptions, 4), loadNumber(asm.R1, stackOptions, asm.Word),
		code{
			asm.JNE.Imm32(asm.R1, timestampsPrefix, "disarm"),
			readClock.WithSymbol("has_no_sack"), asm.RSh.Imm(asm.R0, tickShift),
		},
		loadNumber(asm.R5, stackTCP+8, asm.Word),
		code{
			loadField(asm.R1, lastAckField), asm.Sub.Reg32(asm.R1, asm.R5), asm.JSGE.Imm32(asm.R1, 0, "record"),
			// After a timeout the window is one segment. A time in the future disarms the flow too.
			loadField(asm.R2, progressTimeField),
			asm.Mov.Reg32(asm.R1, asm.R0), asm.Sub.Reg32(asm.R1, asm.R2), asm.Add.Imm32(asm.R1, maxClockLagTicks),
			asm.JGE.Imm32(asm.R1, minTimeoutTicks+maxClockLagTicks, "timeout"),
			asm.JNE.Imm(tcpLengthRegister, 0, "progress"),
		},
		loadNumber(asm.R1, stackTCP+12, asm.Half), code{asm.And.Imm(asm.R1, allFlags), asm.JNE.Imm(asm.R1, ackFlag, "progress")},
	)
}

// buildDecision continues to "drop" if another acknowledgement will follow in time. A disarmed flow has a stride of 0.
func buildDecision() code {
	const limitsRegister = asm.R4
	return slices.Concat(
		code{
			loadField(asm.R1, writeEndField), asm.Sub.Reg32(asm.R1, asm.R5),
			asm.JLE.Imm32(asm.R1, maxSegmentSize, "progress"), asm.JGT.Imm32(asm.R1, maxOutstandingBytes, "progress"),

			loadField(limitsRegister, limitsField), asm.Mov.Reg(asm.R3, limitsRegister), asm.RSh.Imm(asm.R3, holdBitCount),
			loadField(asm.R2, passedAckField), asm.Mov.Reg32(asm.R1, asm.R5), asm.Sub.Reg32(asm.R1, asm.R2),
			asm.JGE.Reg32(asm.R1, asm.R3, "progress"),
		},
		loadNumber(asm.R1, stackTCP+14, asm.Half),
		code{
			loadField(asm.R2, passedWindowField), asm.And.Imm(asm.R2, hasAckFlag-1), asm.RSh.Imm(asm.R2, 1),
			asm.JLE.Reg(asm.R1, asm.R2, "progress"),

			loadField(asm.R2, firstDropTimeField), asm.JNE.Imm(asm.R2, 0, "has_dropped"),
			asm.Mov.Reg32(asm.R2, asm.R0), storeField(firstDropTimeField, asm.R2),
			asm.Mov.Reg32(asm.R1, asm.R0).WithSymbol("has_dropped"), asm.Sub.Reg32(asm.R1, asm.R2),
			asm.And.Imm(limitsRegister, 1<<holdBitCount-1), asm.JGE.Reg32(asm.R1, limitsRegister, "progress"),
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
		addLabel("record", loadNumber(asm.R1, stackTCP+8, asm.Word)),
		code{
			storeField(lastAckField, asm.R1), storeField(passedAckField, asm.R1),
			asm.StoreImm(flowRegister, int16(firstDropTimeField), 0, asm.Word),
		},
		loadNumber(asm.R1, stackTCP+14, asm.Half), code{asm.Or.Imm(asm.R1, hasAckFlag), storeField(passedWindowField, asm.R1)},
	)
}

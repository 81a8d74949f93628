package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:revive // instructions then read as assembly
	. "github.com/mmcloughlin/avo/operand" //nolint:revive // so do their operands
)

const narrowVectorSize, narrowGroupSize = vectorSize / 2, groupSize / 2

// narrowSealer is a sealer for the 16 registers of AVX2. Round keys, powers and ciphertext stay in memory.
type narrowSealer struct {
	key                                  Mem
	reversal, polynomial, counters, hash vector
}

func broadcastNarrow(source Mem) vector {
	result := YMM()
	VBROADCASTI128(source, result)
	return result
}

func (s *narrowSealer) getRoundKey(round int) Mem {
	return s.key.Offset(roundKeysOffset + round*blockSize)
}

// listHashSteps returns the code that adds a group of ciphertext to s.hash, in parts that fit between AES rounds.
func (s *narrowSealer) listHashSteps(ciphertext, powers Mem) []func() {
	var p product
	loadBlocks := func(index int) vector {
		blocks := YMM()
		VMOVDQU(ciphertext.Offset(index*narrowVectorSize), blocks)
		VPSHUFB(s.reversal, blocks, blocks)
		return blocks
	}
	return []func(){
		func() { p = multiply(powers.Offset(narrowVectorSize), loadBlocks(1), YMM) },
		func() { p.addProduct(powers.Offset(2*narrowVectorSize), loadBlocks(2)) },
		func() { p.addProduct(powers.Offset(3*narrowVectorSize), loadBlocks(3)) },
		func() {
			blocks := loadBlocks(0)
			emitXor(s.hash, blocks)
			p.addProduct(powers, blocks)
		},
		func() { p.foldInto(p.low, p.middle, s.polynomial) },
		func() { p.foldInto(p.middle, p.high, s.polynomial) },
		func() {
			upperLane := XMM()
			VEXTRACTI128(U8(1), p.high, upperLane)
			VPXOR(p.high.(vector).AsX(), upperLane, s.hash.AsX()) // this zeroes the other lane
		},
	}
}

func (s *narrowSealer) hashGroup(ciphertext, powers Mem) {
	for _, step := range s.listHashSteps(ciphertext, powers) {
		step()
	}
}

// encryptGroup returns the ciphertext of the group at source. It emits one of steps after each round.
func (s *narrowSealer) encryptGroup(source Mem, steps []func()) group {
	state, firstKey := group{YMM(), YMM(), YMM(), YMM()}, broadcastNarrow(s.getRoundKey(0))
	for _, blocks := range state {
		VPSHUFB(s.reversal, s.counters, blocks)
		VPADDD(narrowLaneCountData, s.counters, s.counters)
		emitXor(firstKey, blocks)
	}
	for round := 1; round < roundCount; round++ {
		roundKey := broadcastNarrow(s.getRoundKey(round))
		for _, blocks := range state {
			VAESENC(roundKey, blocks, blocks)
		}
		if round <= len(steps) {
			steps[round-1]()
		}
	}
	lastKey := broadcastNarrow(s.getRoundKey(roundCount))
	for index, blocks := range state {
		VAESENCLAST(lastKey, blocks, blocks)
		emitXor(source.Offset(index*narrowVectorSize), blocks)
	}
	return state
}

// encryptGroups seals the whole groups of source. It hashes each group while it encrypts the next.
func (s *narrowSealer) encryptGroups() {
	output, source, groupCount := loadPointer("output"), loadPointer("source"), Load(Param("groupCount"), GP64())
	previous, powers := output.Offset(-narrowGroupSize), s.key.Offset(groupSize-narrowGroupSize)
	advance := func(steps []func()) {
		PREFETCHT0(source.Offset(prefetchDistance))
		PREFETCHT0(source.Offset(prefetchDistance + narrowGroupSize/2))
		for index, blocks := range s.encryptGroup(source, steps) {
			VMOVDQU(blocks, output.Offset(index*narrowVectorSize))
		}
		ADDQ(U32(narrowGroupSize), source.Base)
		ADDQ(U32(narrowGroupSize), output.Base)
		DECQ(groupCount)
	}
	TESTQ(groupCount, groupCount)
	JZ(LabelRef("tail"))
	advance(nil)
	JZ(LabelRef("last_group"))
	Label("next_group")
	advance(s.listHashSteps(previous, powers))
	JNZ(LabelRef("next_group"))
	Label("last_group")
	s.hashGroup(previous, powers)
	Label("tail")
}

// encryptTail seals the first 1 to 128 bytes of the group at tail, zeroes the rest, and advances tail past them.
// The zero blocks are multiplied by whatever follows the powers in the key.
func (s *narrowSealer) encryptTail(tail Mem) {
	tailSize, lastIndex, lastIndexes := Load(Param("tailSize"), GP64()), GP64(), YMM()
	LEAQ(Mem{Base: tailSize, Disp: -1}, lastIndex)
	VMOVQ(lastIndex, lastIndexes.AsX())
	VPBROADCASTB(lastIndexes.AsX(), lastIndexes)
	for index, blocks := range s.encryptGroup(tail, nil) {
		isBeyond := YMM()
		VMOVDQU(byteIndexData.Offset(index*narrowVectorSize), isBeyond)
		VPCMPGTB(lastIndexes, isBeyond, isBeyond)
		VPANDN(blocks, isBeyond, blocks)
		VMOVDQU(blocks, tail.Offset(index*narrowVectorSize))
	}
	powers := Mem{Base: GP64()}
	ORQ(U8(blockSize-1), lastIndex)
	LEAQ(s.key.Offset(groupSize-1), powers.Base)
	SUBQ(lastIndex, powers.Base)
	s.hashGroup(tail, powers)
	ADDQ(tailSize, tail.Base)
}

func emitSealRecord256() {
	TEXT("sealRecord256", NOSPLIT, "func(k *byte, blocks *[3][16]byte, output, source *byte, groupCount, tailSize int, tail *byte)")
	blocks, tail := loadPointer("blocks"), loadPointer("tail")
	firstCounter, additionalData, lengths := blocks, blocks.Offset(blockSize), blocks.Offset(2*blockSize)
	s := &narrowSealer{
		key: loadPointer("k"), reversal: broadcastNarrow(reversalData), polynomial: broadcastNarrow(polynomialData),
		counters: broadcastNarrow(firstCounter), hash: YMM(),
	}
	VPSHUFB(s.reversal, s.counters, s.counters)
	VPADDD(laneIndexData, s.counters, s.counters)
	emitXor(s.hash, s.hash)

	hashBlock(s.key, additionalData, s.hash, s.reversal, s.polynomial)
	s.encryptGroups()
	s.encryptTail(tail)
	hashBlock(s.key, lengths, s.hash, s.reversal, s.polynomial)

	Comment("The tag is the hash plus the encrypted first counter block.")
	tag := XMM()
	VMOVDQU(firstCounter, tag)
	emitXor(s.getRoundKey(0), tag)
	for round := 1; round < roundCount; round++ {
		VAESENC(s.getRoundKey(round), tag, tag)
	}
	VAESENCLAST(s.getRoundKey(roundCount), tag, tag)
	VPSHUFB(s.reversal.AsX(), s.hash.AsX(), s.hash.AsX())
	emitXor(s.hash.AsX(), tag)
	VMOVDQU(tag, tail)
	VZEROUPPER()
	RET()
}

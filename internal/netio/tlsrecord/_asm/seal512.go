package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:revive // instructions then read as assembly
	. "github.com/mmcloughlin/avo/operand" //nolint:revive // so do their operands
	"github.com/mmcloughlin/avo/reg"
)

// xorOfThree is the truth table of VPTERNLOGD for a ^ b ^ c.
const xorOfThree = U8(0x96)

func broadcastBlock(source Mem) vector {
	result := ZMM()
	VBROADCASTI32X4(source, result)
	return result
}

func newGroup() group { return group{ZMM(), ZMM(), ZMM(), ZMM()} }

// sealer holds the registers that live throughout sealRecord512 and openRecord512.
type sealer struct {
	roundKeys                       [roundCount + 1]vector
	reversal, polynomial, laneCount vector
	// counters has the next four counter blocks, byte-reversed.
	counters vector
	// hash is the byte-reversed GHASH value in its first lane, and zero in the others.
	hash vector
	// isOpening makes the input the ciphertext, and the output the plaintext.
	isOpening bool
}

// listHashSteps returns the code that adds ciphertext to s.hash, in parts that fit between AES rounds. It destroys ciphertext.
func (s *sealer) listHashSteps(ciphertext, powers group) []func() {
	var p product
	return []func(){
		func() {
			for _, blocks := range ciphertext {
				VPSHUFB(s.reversal, blocks, blocks)
			}
			VPXORD(s.hash, ciphertext[0], ciphertext[0])
		},
		// The first vector is multiplied last, because only it waits for the previous group's hash.
		func() { p = multiply(powers[1], ciphertext[1], ZMM) },
		func() { p.addProduct(powers[2], ciphertext[2]) },
		func() { p.addProduct(powers[3], ciphertext[3]) },
		func() { p.addProduct(powers[0], ciphertext[0]) },
		func() { p.foldInto(p.low, p.middle, s.polynomial) },
		func() { p.foldInto(p.middle, p.high, s.polynomial) },
		func() {
			high, lanes := p.high.(vector), [3]vector{XMM(), XMM(), XMM()}
			for index, lane := range lanes {
				VEXTRACTI32X4(U8(index+1), high, lane)
			}
			VPTERNLOGD(xorOfThree, lanes[1], lanes[2], lanes[0])
			VPXORD(high.AsX(), lanes[0], s.hash.AsX()) // this zeroes the other lanes
		},
	}
}

func (s *sealer) hashGroup(ciphertext, powers group) {
	for _, step := range s.listHashSteps(ciphertext, powers) {
		step()
	}
}

// computeKeystream encrypts the next 16 counter blocks. It emits one of steps after each round.
func (s *sealer) computeKeystream(steps []func()) group {
	state := newGroup()
	for _, blocks := range state {
		VPSHUFB(s.reversal, s.counters, blocks)
		VPADDD(s.laneCount, s.counters, s.counters)
		VPXORD(s.roundKeys[0], blocks, blocks)
	}
	for index, roundKey := range s.roundKeys[1:roundCount] {
		if index < len(steps) {
			steps[index]()
		}
		for _, blocks := range state {
			VAESENC(roundKey, blocks, blocks)
		}
	}
	for _, blocks := range state {
		VAESENCLAST(s.roundKeys[roundCount], blocks, blocks)
	}
	return state
}

// encryptGroups seals the whole groups of source, and advances output. It hashes each group while it encrypts the next.
func (s *sealer) encryptGroups(key, output Mem) {
	source, groupCount := loadPointer("source"), Load(Param("groupCount"), GP64())
	TESTQ(groupCount, groupCount)
	JZ(LabelRef("tail"))
	powers, ciphertext := newGroup(), newGroup()
	for index, power := range powers {
		VMOVDQU64(key.Offset(index*vectorSize), power)
	}
	encryptGroup := func(steps []func()) {
		for index, keystream := range s.computeKeystream(steps) {
			PREFETCHT0(source.Offset(prefetchDistance + index*vectorSize))
			result := ciphertext[index]
			if s.isOpening {
				VMOVDQU64(source.Offset(index*vectorSize), ciphertext[index])
				result = keystream
			}
			VPXORD(source.Offset(index*vectorSize), keystream, result)
			VMOVDQU64(result, output.Offset(index*vectorSize))
		}
		ADDQ(U32(groupSize), source.Base)
		ADDQ(U32(groupSize), output.Base)
		DECQ(groupCount)
	}
	encryptGroup(nil)
	JZ(LabelRef("last_group"))
	Label("next_group")
	encryptGroup(s.listHashSteps(ciphertext, powers))
	JNZ(LabelRef("next_group"))
	Label("last_group")
	s.hashGroup(ciphertext, powers)
	Label("tail")
}

// encryptTail seals 1 to 256 bytes in place, and advances output. Masks confine it to them, and to the powers
// of their blocks.
func (s *sealer) encryptTail(key, output Mem) {
	tailSize, lastIndex, lastPaddedIndex := Load(Param("tailSize"), GP64()), GP64(), GP64()
	LEAQ(Mem{Base: tailSize, Disp: -1}, lastIndex)
	MOVQ(lastIndex, lastPaddedIndex)
	ORQ(U8(blockSize-1), lastPaddedIndex)
	tailPowers := Mem{Base: GP64()}
	LEAQ(key.Offset(groupSize-1), tailPowers.Base)
	SUBQ(lastPaddedIndex, tailPowers.Base)
	selectBytes := func(last reg.GPVirtual, vectorIndex int) Op {
		limits, mask := ZMM(), K()
		VPBROADCASTB(last.As32(), limits)
		const notLess = U8(5)
		VPCMPUB(notLess, byteIndexData.Offset(vectorIndex*vectorSize), limits, mask)
		return mask
	}
	ciphertext, powers := newGroup(), newGroup()
	for index, keystream := range s.computeKeystream(nil) {
		mask, blocks := selectBytes(lastIndex, index), ciphertext[index]
		VMOVDQU8_Z(output.Offset(index*vectorSize), mask, blocks)
		if s.isOpening {
			VPXORD(blocks, keystream, keystream)
			VMOVDQU8(keystream, mask, output.Offset(index*vectorSize))
		} else {
			VPXORD(keystream, blocks, blocks)
			VMOVDQU8_Z(blocks, mask, blocks)
			VMOVDQU8(blocks, mask, output.Offset(index*vectorSize))
		}
		VMOVDQU8_Z(tailPowers.Offset(index*vectorSize), selectBytes(lastPaddedIndex, index), powers[index])
	}
	s.hashGroup(ciphertext, powers)
	ADDQ(tailSize, output.Base)
}

func emitRecord512(name string, s *sealer) {
	usesAVX512 = true
	TEXT(name, NOSPLIT, "func(k *byte, blocks *[3][16]byte, output, source *byte, groupCount, tailSize int)")
	key, blocks, output := loadPointer("k"), loadPointer("blocks"), loadPointer("output")
	firstCounter, additionalData, lengths := blocks, blocks.Offset(blockSize), blocks.Offset(2*blockSize)
	s.reversal, s.polynomial = broadcastBlock(reversalData), broadcastBlock(polynomialData)
	s.laneCount, s.counters, s.hash = broadcastBlock(laneCountData), broadcastBlock(firstCounter), ZMM()
	for index := range s.roundKeys {
		s.roundKeys[index] = broadcastBlock(key.Offset(roundKeysOffset + index*blockSize))
	}
	VPSHUFB(s.reversal, s.counters, s.counters)
	VPADDD(laneIndexData, s.counters, s.counters)
	VPXORD(s.hash, s.hash, s.hash)

	hashBlock(key, additionalData, s.hash, s.reversal, s.polynomial)
	s.encryptGroups(key, output)
	s.encryptTail(key, output)
	hashBlock(key, lengths, s.hash, s.reversal, s.polynomial)

	Comment("The tag is the hash plus the encrypted first counter block.")
	tag := XMM()
	VPXORD(firstCounter, s.roundKeys[0].AsX(), tag)
	for _, roundKey := range s.roundKeys[1:roundCount] {
		VAESENC(roundKey.AsX(), tag, tag)
	}
	VAESENCLAST(s.roundKeys[roundCount].AsX(), tag, tag)
	VPSHUFB(s.reversal.AsX(), s.hash.AsX(), s.hash.AsX())
	VPXORD(s.hash.AsX(), tag, tag)
	VMOVDQU64(tag, output)
	VZEROUPPER()
	RET()
}

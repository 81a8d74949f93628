// This program generates gcm_amd64.s: AES-128-GCM for one TLS record, on 512-bit registers.
//
// No branch and no address depends on a key or on the data, only on the record's length.
//
// GHASH (NIST SP 800-38D, section 6.4) works on byte-reversed blocks, in which a carry-less product is the field's
// product times x. The powers of H cancel that factor (see gcmKey.setKey), and two folds by the constant 0xc2 << 56 reduce it.
// This is the POLYVAL form of RFC 8452, appendix A.
package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:revive,staticcheck // instructions then read as assembly
	. "github.com/mmcloughlin/avo/operand" //nolint:revive,staticcheck // so do their operands
	"github.com/mmcloughlin/avo/reg"
)

const (
	blockSize, vectorSize = 16, 64
	// A group is the 16 blocks of one iteration.
	vectorCount = 4
	groupSize   = vectorCount * vectorSize
	roundCount  = 10
	// These are offsets in type gcmKey, whose powers come first.
	firstPowerOffset, roundKeysOffset = groupSize - blockSize, groupSize
	// prefetchDistance covers the latency of a frame that has left the core's cache.
	prefetchDistance = 4 * groupSize
	// xorOfThree is the truth table of VPTERNLOGD for a ^ b ^ c.
	xorOfThree = U8(0x96)
)

type (
	vector = reg.VecVirtual
	group  [vectorCount]vector
)

var reversalData, polynomialData, laneIndexData, laneCountData, byteIndexData Mem

func main() {
	ConstraintExpr("!purego")
	reversalData = declareWords("reversal", 0x08090a0b0c0d0e0f, 0x0001020304050607)
	polynomialData = declareWords("polynomial", 1, 0xc2<<56)
	laneIndexData = declareWords("laneIndexes", 1, 0, 2, 0, 3, 0, 4, 0)
	laneCountData = declareWords("laneCount", vectorSize/blockSize, 0)
	var byteIndexes []uint64
	for index := range uint64(groupSize / 8) {
		byteIndexes = append(byteIndexes, 0x0706050403020100+index*0x0808080808080808)
	}
	byteIndexData = declareWords("byteIndexes", byteIndexes...)
	emitExpandKey()
	emitComputePowers()
	emitSealRecord()
	Generate()
}

func declareWords(name string, words ...uint64) Mem {
	data := GLOBL(name, RODATA|NOPTR)
	for index, word := range words {
		DATA(8*index, U64(word))
	}
	return data
}

func loadPointer(name string) Mem { return Mem{Base: Load(Param(name), GP64())} }

func broadcastBlock(source Mem) vector {
	result := ZMM()
	VBROADCASTI32X4(source, result)
	return result
}

func newGroup() group { return group{ZMM(), ZMM(), ZMM(), ZMM()} }

// emitExpandKey follows FIPS 197, section 5.2.
func emitExpandKey() {
	TEXT("expandKey", NOSPLIT, "func(k *byte, secret *[16]byte)")
	key, roundKey, hashKey := loadPointer("k"), XMM(), XMM()
	MOVOU(loadPointer("secret"), roundKey)
	MOVOU(roundKey, key.Offset(roundKeysOffset))
	MOVO(roundKey, hashKey)
	for index, constant := range []uint8{0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36} {
		substituted, shifted := XMM(), XMM()
		AESKEYGENASSIST(U8(constant), roundKey, substituted)
		PSHUFD(U8(0xff), substituted, substituted)
		MOVO(roundKey, shifted)
		for range 3 {
			PSLLDQ(U8(4), shifted)
			PXOR(shifted, roundKey)
		}
		PXOR(substituted, roundKey)
		MOVOU(roundKey, key.Offset(roundKeysOffset+(index+1)*blockSize))
		if index+1 < roundCount {
			AESENC(roundKey, hashKey)
		}
	}
	AESENCLAST(roundKey, hashKey)
	MOVOU(hashKey, key.Offset(firstPowerOffset))
	RET()
}

func emitComputePowers() {
	TEXT("computePowers", NOSPLIT, "func(k *byte)")
	key, first, power, polynomial := loadPointer("k"), XMM(), XMM(), broadcastBlock(polynomialData)
	VMOVDQU64(key.Offset(firstPowerOffset), first)
	VMOVDQU64(first, power)
	for offset := firstPowerOffset - blockSize; offset >= 0; offset -= blockSize {
		multiplyBlock(power, first, polynomial)
		VMOVDQU64(power, key.Offset(offset))
	}
	VZEROUPPER()
	RET()
}

// product is a sum of unreduced 256-bit products in each lane: low + middle << 64 + high << 128.
type product struct {
	low, middle, high reg.Register
	newRegister       func() vector
}

func multiply(a, b Op, newRegister func() vector) product {
	p, other := product{newRegister(), newRegister(), newRegister(), newRegister}, newRegister()
	VPCLMULQDQ(U8(0x00), a, b, p.low)
	VPCLMULQDQ(U8(0x01), a, b, p.middle)
	VPCLMULQDQ(U8(0x10), a, b, other)
	VPCLMULQDQ(U8(0x11), a, b, p.high)
	VPXORD(other, p.middle, p.middle)
	return p
}

func (p product) addProduct(a, b Op) {
	first, second := p.newRegister(), p.newRegister()
	VPCLMULQDQ(U8(0x00), a, b, first)
	VPXORD(first, p.low, p.low)
	VPCLMULQDQ(U8(0x01), a, b, first)
	VPCLMULQDQ(U8(0x10), a, b, second)
	VPTERNLOGD(xorOfThree, first, second, p.middle)
	VPCLMULQDQ(U8(0x11), a, b, first)
	VPXORD(first, p.high, p.high)
}

// foldInto removes 64 bits of a product: first low into middle, and then middle into high.
func (p product) foldInto(lower, upper, polynomial Op) {
	folded := p.newRegister()
	VPCLMULQDQ(U8(0x01), lower, polynomial, folded)
	VPSHUFD(U8(0x4e), lower, lower)
	VPTERNLOGD(xorOfThree, folded, lower, upper)
}

// multiplyBlock multiplies the 128-bit register value by factor in the field.
func multiplyBlock(value, factor Op, polynomial vector) {
	p := multiply(factor, value, XMM)
	p.foldInto(p.low, p.middle, polynomial.AsX())
	p.foldInto(p.middle, p.high, polynomial.AsX())
	VMOVDQA64(p.high, value)
}

// sealer holds the registers that live throughout sealRecord.
type sealer struct {
	roundKeys                       [roundCount + 1]vector
	reversal, polynomial, laneCount vector
	// counters has the next four counter blocks, byte-reversed.
	counters vector
	// hash is the byte-reversed GHASH value in its first lane, and zero in the others.
	hash vector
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
			VPXORD(source.Offset(index*vectorSize), keystream, ciphertext[index])
			VMOVDQU64(ciphertext[index], output.Offset(index*vectorSize))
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
		VPXORD(keystream, blocks, blocks)
		VMOVDQU8_Z(blocks, mask, blocks)
		VMOVDQU8(blocks, mask, output.Offset(index*vectorSize))
		VMOVDQU8_Z(tailPowers.Offset(index*vectorSize), selectBytes(lastPaddedIndex, index), powers[index])
	}
	s.hashGroup(ciphertext, powers)
	ADDQ(tailSize, output.Base)
}

// hashBlock adds the block at address to s.hash.
func (s *sealer) hashBlock(key, address Mem) {
	block := XMM()
	VMOVDQU64(address, block)
	VPSHUFB(s.reversal.AsX(), block, block)
	VPXORD(s.hash.AsX(), block, block)
	multiplyBlock(block, key.Offset(firstPowerOffset), s.polynomial)
	VMOVDQA64(block, s.hash.AsX())
}

func emitSealRecord() {
	TEXT("sealRecord", NOSPLIT, "func(k *byte, blocks *[3][16]byte, output, source *byte, groupCount, tailSize int)")
	key, blocks, output := loadPointer("k"), loadPointer("blocks"), loadPointer("output")
	firstCounter, additionalData, lengths := blocks, blocks.Offset(blockSize), blocks.Offset(2*blockSize)
	s := &sealer{
		reversal: broadcastBlock(reversalData), polynomial: broadcastBlock(polynomialData),
		laneCount: broadcastBlock(laneCountData), counters: broadcastBlock(firstCounter), hash: ZMM(),
	}
	for index := range s.roundKeys {
		s.roundKeys[index] = broadcastBlock(key.Offset(roundKeysOffset + index*blockSize))
	}
	VPSHUFB(s.reversal, s.counters, s.counters)
	VPADDD(laneIndexData, s.counters, s.counters)
	VPXORD(s.hash, s.hash, s.hash)

	s.hashBlock(key, additionalData)
	s.encryptGroups(key, output)
	s.encryptTail(key, output)
	s.hashBlock(key, lengths)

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

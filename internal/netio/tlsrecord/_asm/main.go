// This program generates gcm_amd64.s: AES-128-GCM for one TLS record, on 256-bit and on 512-bit registers.
//
// No branch and no address depends on a key or on the data, only on the record's length.
//
// GHASH (NIST SP 800-38D, section 6.4) works on byte-reversed blocks, in which a carry-less product is the field's
// product times x. The powers of H cancel that factor (see gcmKey.setKey), and two folds by the constant 0xc2 << 56 reduce it.
// This is the POLYVAL form of RFC 8452, appendix A.
package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:revive // instructions then read as assembly
	. "github.com/mmcloughlin/avo/operand" //nolint:revive // so do their operands
	"github.com/mmcloughlin/avo/reg"
)

const (
	blockSize, vectorSize = 16, 64
	// A group is the vectors of one iteration. The sizes are those of 512-bit registers.
	vectorCount = 4
	groupSize   = vectorCount * vectorSize
	roundCount  = 10
	// These are offsets in type gcmKey, whose powers come first.
	firstPowerOffset, roundKeysOffset = groupSize - blockSize, groupSize
	// prefetchDistance covers the latency of a frame that has left the core's cache.
	prefetchDistance = 4 * groupSize
)

type (
	vector = reg.VecVirtual
	group  [vectorCount]vector
)

var reversalData, polynomialData, laneIndexData, laneCountData, narrowLaneCountData, byteIndexData Mem

func main() {
	ConstraintExpr("!purego")
	reversalData = declareWords("reversal", 0x08090a0b0c0d0e0f, 0x0001020304050607)
	polynomialData = declareWords("polynomial", 1, 0xc2<<56)
	laneIndexData = declareWords("laneIndexes", 1, 0, 2, 0, 3, 0, 4, 0)
	laneCountData = declareWords("laneCount", vectorSize/blockSize, 0)
	narrowLaneCountData = declareWords("narrowLaneCount", narrowVectorSize/blockSize, 0, narrowVectorSize/blockSize, 0)
	var byteIndexes []uint64
	for index := range uint64(groupSize / 8) {
		byteIndexes = append(byteIndexes, 0x0706050403020100+index*0x0808080808080808)
	}
	byteIndexData = declareWords("byteIndexes", byteIndexes...)
	emitExpandKey()
	emitComputePowers()
	emitSealRecord256()
	emitRecord512("sealRecord512", &sealer{})
	emitRecord512("openRecord512", &sealer{isOpening: true})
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

// usesAVX512 selects the encodings of the next three functions.
var usesAVX512 bool

func emitMove(source, destination Op) {
	if usesAVX512 {
		VMOVDQU64(source, destination)
	} else {
		VMOVDQU(source, destination)
	}
}

func emitXor(source, destination Op) {
	if usesAVX512 {
		VPXORD(source, destination, destination)
	} else {
		VPXOR(source, destination, destination)
	}
}

func emitDoubleXor(first, second, destination Op) {
	if usesAVX512 {
		VPTERNLOGD(xorOfThree, first, second, destination)
	} else {
		emitXor(first, destination)
		emitXor(second, destination)
	}
}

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
	key, first, power, polynomial := loadPointer("k"), XMM(), XMM(), XMM()
	emitMove(polynomialData, polynomial)
	emitMove(key.Offset(firstPowerOffset), first)
	emitMove(first, power)
	for offset := firstPowerOffset - blockSize; offset >= 0; offset -= blockSize {
		multiplyBlock(power, first, polynomial)
		emitMove(power, key.Offset(offset))
	}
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
	emitXor(other, p.middle)
	return p
}

func (p product) addProduct(a, b Op) {
	first, second := p.newRegister(), p.newRegister()
	VPCLMULQDQ(U8(0x00), a, b, first)
	emitXor(first, p.low)
	VPCLMULQDQ(U8(0x01), a, b, first)
	VPCLMULQDQ(U8(0x10), a, b, second)
	emitDoubleXor(first, second, p.middle)
	VPCLMULQDQ(U8(0x11), a, b, first)
	emitXor(first, p.high)
}

// foldInto removes 64 bits of a product: first low into middle, and then middle into high.
func (p product) foldInto(lower, upper, polynomial Op) {
	folded := p.newRegister()
	VPCLMULQDQ(U8(0x01), lower, polynomial, folded)
	VPSHUFD(U8(0x4e), lower, lower)
	emitDoubleXor(folded, lower, upper)
}

// multiplyBlock multiplies the 128-bit register value by factor in the field.
func multiplyBlock(value, factor Op, polynomial vector) {
	p := multiply(factor, value, XMM)
	p.foldInto(p.low, p.middle, polynomial.AsX())
	p.foldInto(p.middle, p.high, polynomial.AsX())
	emitMove(p.high, value)
}

// hashBlock adds the block at address to hash, and zeroes the other lanes of hash.
func hashBlock(key, address Mem, hash, reversal, polynomial vector) {
	block := XMM()
	emitMove(address, block)
	VPSHUFB(reversal.AsX(), block, block)
	emitXor(hash.AsX(), block)
	multiplyBlock(block, key.Offset(firstPowerOffset), polynomial)
	emitMove(block, hash.AsX())
}

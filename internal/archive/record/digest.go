package record

// A digest identifies the content of a set of frames of one epoch. It is EmptyDigest plus HashFrame of each
// frame, modulo 2^64, so it is independent of their order, and a frame can be subtracted. 0 means unknown.
// Decisions store digests, so the function must never change.

// EmptyDigest is the digest of no frame.
const EmptyDigest uint64 = 1

// HashFrame mixes a sequence and its Record.ComputeContentChecksum with the finalizer of SplitMix64.
func HashFrame(sequence, checksum uint32) uint64 {
	hash := uint64(sequence)<<32 | uint64(checksum)
	hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	return hash ^ hash>>31
}

// InvertHash returns the arguments for which HashFrame returns hash.
func InvertHash(hash uint64) (sequence, checksum uint32) {
	hash = (hash ^ hash>>31 ^ hash>>62) * 0x319642b2d24d8ec3 // the inverses of the factors, modulo 2^64
	hash = (hash ^ hash>>27 ^ hash>>54) * 0x96de1b173f119089
	hash ^= hash>>30 ^ hash>>60
	return uint32(hash >> 32), uint32(hash)
}

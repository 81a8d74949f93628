//go:build !purego

package tlsrecord

import (
	"github.com/klauspost/cpuid/v2"
	"golang.org/x/sys/cpu"
)

//go:generate go -C _asm run . -out ../gcm_amd64.s

// listVectorSizes returns the sizes of the registers that this CPU can seal with, the largest first.
func listVectorSizes() (sizes []int) {
	// Package cpu reports VAES only together with AVX-512.
	if !cpu.X86.HasAES || !cpu.X86.HasPCLMULQDQ || !cpu.X86.HasAVX2 || !cpuid.CPU.Supports(cpuid.VAES, cpuid.VPCLMULQDQ) {
		return nil
	}
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL {
		sizes = append(sizes, wideVectorSize)
	}
	return append(sizes, narrowVectorSize)
}

// expandKey writes the round keys, and the encrypted zero block as the last power.
//
//go:noescape
func expandKey(k *gcmKey, secret *[16]byte)

// computePowers derives the other powers from the last.
//
//go:noescape
func computePowers(k *gcmKey)

// sealRecord512 encrypts groupCount groups from source to output, and the following 1 to 256 bytes of output in
// place. The tag follows them. blocks are GCM's first counter block, the padded additional data and the length block.
//
//go:noescape
func sealRecord512(k *gcmKey, blocks *[3][16]byte, output, source *byte, groupCount, tailSize int)

// sealRecord256 has groups of 128 bytes. The last 1 to 128 bytes are in tail, and so is the tag after them.
//
//go:noescape
func sealRecord256(k *gcmKey, blocks *[3][16]byte, output, source *byte, groupCount, tailSize int, tail *narrowTail)

// openRecord512 is sealRecord512 for decryption. The tag that follows the plaintext is that of the ciphertext.
//
//go:noescape
func openRecord512(k *gcmKey, blocks *[3][16]byte, output, source *byte, groupCount, tailSize int)

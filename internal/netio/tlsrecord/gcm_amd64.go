//go:build !purego

package tlsrecord

import "golang.org/x/sys/cpu"

//go:generate go -C _asm run . -out ../gcm_amd64.s

var hasInstructions = cpu.X86.HasAES && cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL &&
	cpu.X86.HasAVX512VAES && cpu.X86.HasAVX512VPCLMULQDQ && cpu.X86.HasPCLMULQDQ

// expandKey writes the round keys, and the encrypted zero block as the last power.
//
//go:noescape
func expandKey(k *gcmKey, secret *[16]byte)

// computePowers derives the other powers from the last.
//
//go:noescape
func computePowers(k *gcmKey)

// sealRecord encrypts groupCount groups from source to output, and the following 1 to groupSize bytes of output in
// place. The tag follows them. blocks are GCM's first counter block, the padded additional data and the length block.
//
//go:noescape
func sealRecord(k *gcmKey, blocks *[3][16]byte, output, source *byte, groupCount, tailSize int)

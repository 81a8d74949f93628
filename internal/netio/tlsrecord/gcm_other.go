//go:build !amd64 || purego

package tlsrecord

const (
	hasInstructions = false
	noAssembly      = "tlsrecord: this platform has no assembly, so CheckSupport must have failed"
)

func expandKey(*gcmKey, *[16]byte)                             { panic(noAssembly) }
func computePowers(*gcmKey)                                    { panic(noAssembly) }
func sealRecord(*gcmKey, *[3][16]byte, *byte, *byte, int, int) { panic(noAssembly) }

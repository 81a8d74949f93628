//go:build !amd64 || purego

package tlsrecord

const noAssembly = "tlsrecord: this platform has no assembly, so CheckSupport must have failed"

func listVectorSizes() []int       { return nil }
func expandKey(*gcmKey, *[16]byte) { panic(noAssembly) }
func computePowers(*gcmKey)        { panic(noAssembly) }

func sealRecord512(*gcmKey, *[3][16]byte, *byte, *byte, int, int)              { panic(noAssembly) }
func sealRecord256(*gcmKey, *[3][16]byte, *byte, *byte, int, int, *narrowTail) { panic(noAssembly) }
func openRecord512(*gcmKey, *[3][16]byte, *byte, *byte, int, int)              { panic(noAssembly) }

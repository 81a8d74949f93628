package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/testing/testenv"
)

// checkFallback returns false on a CPU with VAES. On any other, it asserts that crypto/tls keeps a connection's records.
func checkFallback(t *testing.T) bool {
	if len(vectorSizes) > 0 {
		return false
	}
	testenv.RequireErrorContains(t, CheckSupport(), "the CPU lacks VAES")
	s, c := connectGoClient(t, newServerConfig(), new(tls.Config))
	requireStandardOutput(t, s, c)
	return true
}

func runVectorSizes(t *testing.T, test func(t *testing.T, vectorSize int)) {
	checkFallback(t)
	for _, vectorSize := range vectorSizes {
		t.Run(fmt.Sprint(8*vectorSize, "_bits"), func(t *testing.T) { test(t, vectorSize) })
	}
}

func createRandomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestSelfTestPasses(t *testing.T) {
	if !checkFallback(t) {
		testenv.RequireNoError(t, CheckSupport())
	}
}

func TestRecordsEqualTheStandardLibraryAtEveryLengthAndAlignment(t *testing.T) {
	runVectorSizes(t, checkEveryLengthAndAlignment)
}

func checkEveryLengthAndAlignment(t *testing.T, vectorSize int) {
	const filler = 0xa5
	random, output := createRandomBytes(maxContentSize+2*wideVectorSize), make([]byte, maxContentSize+4*wideVectorSize)
	fillers := bytes.Repeat([]byte{filler}, len(output))
	for size := range maxContentSize + 1 {
		key, nonce := [16]byte(random[size:]), [12]byte(random[size+16:])
		var expanded gcmKey
		expanded.setKey(&key, vectorSize)
		// Over 64 times 64 sizes, each source alignment meets each remainder of the size.
		content := random[size/wideVectorSize%wideVectorSize:][:size]
		expected := sealStandardRecord(key, nonce, typeApplicationData, content)
		for offset := range wideVectorSize {
			end := offset + len(expected)
			copy(output[:offset], fillers)
			copy(output[end-tagSize-1:end+wideVectorSize], fillers)
			actual := expanded.appendRecord(output[:offset], nonce, typeApplicationData, content)
			if !bytes.Equal(actual[offset:], expected) {
				t.Fatalf("size %d, output offset %d: the record differs from that of crypto/cipher", size, offset)
			}
			if !bytes.Equal(output[:offset], fillers[:offset]) || !bytes.Equal(output[end:end+wideVectorSize], fillers[:wideVectorSize]) {
				t.Fatalf("size %d, output offset %d: a byte outside the record changed", size, offset)
			}
		}
	}
}

// mapGuardedPages returns memory between two pages whose use is a fault.
func mapGuardedPages(t *testing.T, minSize int) []byte {
	pageSize := os.Getpagesize()
	size := (minSize/pageSize + 1) * pageSize
	pages := testenv.Must(unix.Mmap(-1, 0, size+2*pageSize, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON))(t)
	t.Cleanup(func() { _ = unix.Munmap(pages) })
	usable := pages[pageSize : pageSize+size : pageSize+size]
	testenv.RequireNoError(t, unix.Mprotect(usable, unix.PROT_READ|unix.PROT_WRITE))
	return usable
}

func TestAssemblyTouchesNoMemoryBeyondItsBuffers(t *testing.T) {
	runVectorSizes(t, checkGuardedBuffers)
}

func checkGuardedBuffers(t *testing.T, vectorSize int) {
	source, output := mapGuardedPages(t, 4*maxGroupSize), mapGuardedPages(t, 5*maxGroupSize)
	copy(source, createRandomBytes(len(source)))
	var expanded gcmKey
	expanded.setKey(new([16]byte), vectorSize)
	for size := range 4 * maxGroupSize {
		for _, content := range [][]byte{source[:size], source[len(source)-size:]} {
			expected := sealStandardRecord([16]byte{}, [12]byte{}, typeAlert, content)
			for _, start := range []int{0, len(output) - len(expected)} {
				if !bytes.Equal(expanded.appendRecord(output[start:start], [12]byte{}, typeAlert, content), expected) {
					t.Fatalf("size %d: the record differs from that of crypto/cipher", size)
				}
			}
		}
	}
}

func FuzzRecordEqualsTheStandardLibrary(f *testing.F) {
	f.Add([]byte{}, []byte{}, uint8(23), uint16(0))
	f.Add(bytes.Repeat([]byte{0xff}, 28), bytes.Repeat([]byte{0xff}, maxGroupSize), uint8(21), uint16(3))
	f.Fuzz(func(t *testing.T, material, pattern []byte, kind uint8, repeatCount uint16) {
		checkFallback(t)
		material = append(bytes.Clone(material), make([]byte, 28)...)
		key, nonce := [16]byte(material), [12]byte(material[16:])
		content := bytes.Repeat(pattern, 1+int(repeatCount)%(maxContentSize/(len(pattern)+1)+1))
		content = content[:min(len(content), maxContentSize)]
		for _, vectorSize := range vectorSizes {
			var expanded gcmKey
			expanded.setKey(&key, vectorSize)
			actual := expanded.appendRecord(nil, nonce, contentType(kind), content)
			if !bytes.Equal(actual, sealStandardRecord(key, nonce, contentType(kind), content)) {
				t.Fatalf("a record of %d bytes differs from that of crypto/cipher", len(content))
			}
		}
	})
}

func BenchmarkSealing(b *testing.B) {
	for name, size := range map[string]int{"heartbeat": 24, "frame": 10_400} {
		content, output := make([]byte, size), make([]byte, 0, 2*maxContentSize)
		for _, vectorSize := range vectorSizes {
			b.Run(fmt.Sprint(name, "/", 8*vectorSize, "_bits"), func(b *testing.B) {
				var expanded gcmKey
				expanded.setKey(new([16]byte), vectorSize)
				for b.SetBytes(int64(size)); b.Loop(); {
					expanded.appendRecord(output, [12]byte{}, typeApplicationData, content)
				}
			})
		}
		b.Run(name+"/standard", func(b *testing.B) {
			aead, nonce := newStandardCipher([16]byte{}), make([]byte, 12)
			for b.SetBytes(int64(size)); b.Loop(); {
				aead.Seal(output, nonce, content, nonce[:headerSize])
			}
		})
	}
}

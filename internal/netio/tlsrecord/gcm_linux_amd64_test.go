//go:build !purego

package tlsrecord

import (
	"os"
	"slices"
	"strings"
	"testing"

	"tuvalo.example/spectator/internal/testing/testenv"
)

// Without this test, a failed detection would leave only the fallback tested.
func TestDetectionAgreesWithTheKernel(t *testing.T) {
	flags := strings.Fields(string(testenv.Must(os.ReadFile("/proc/cpuinfo"))(t)))
	lacksFlag := slices.ContainsFunc([]string{"aes", "pclmulqdq", "avx2", "vaes", "vpclmulqdq"}, func(flag string) bool {
		return !slices.Contains(flags, flag)
	})
	if !lacksFlag && len(vectorSizes) == 0 {
		t.Error("/proc/cpuinfo has VAES, but vectorSizes is empty")
	}
}

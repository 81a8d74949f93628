package tuning

import (
	"errors"
	"os"
	"regexp"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/testing/testenv"
)

// sumProcessFields adds the numbers that pattern captures in a file of /proc/self.
func sumProcessFields(t *testing.T, fileName, pattern string) (sum int) {
	content := testenv.Must(os.ReadFile("/proc/self/" + fileName))(t)
	for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(content, -1) {
		sum += testenv.Must(strconv.Atoi(string(match[1])))(t)
	}
	return sum
}

func TestReserveFileTableGrowsTheTableAndLeavesNoDescriptor(t *testing.T) {
	var limit unix.Rlimit
	testenv.RequireNoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	expected := int(min(limit.Cur, maxReservedCount))
	testenv.RequireNoError(t, ReserveFileTable())
	if size := sumProcessFields(t, "status", `FDSize:\s+(\d+)`); size < expected {
		t.Errorf("FDSize is %d; expected at least %d", size, expected)
	}
	if _, err := unix.FcntlInt(uintptr(expected-1), unix.F_GETFD, 0); !errors.Is(err, unix.EBADF) {
		t.Errorf("F_GETFD of descriptor %d returned %v; expected EBADF", expected-1, err)
	}
}

func TestUseHugePagesMarksTheHeapWithoutMakingItResident(t *testing.T) {
	const sizeKiB = 128 << 10
	if err := UseHugePages(sizeKiB << 10); errors.Is(err, unix.EINVAL) {
		t.Skip("the kernel has no transparent huge pages")
	} else {
		testenv.RequireNoError(t, err)
	}
	const inMarkedMapping = `:\s+(\d+) kB\n(?:\w+:.*\n)*VmFlags:.* hg`
	marked, resident := sumProcessFields(t, "smaps", `\nSize`+inMarkedMapping), sumProcessFields(t, "smaps", `\nRss`+inMarkedMapping)
	const minExistingHeapKiB = 1 << 10
	if marked < sizeKiB+minExistingHeapKiB || resident > sizeKiB/4 {
		t.Errorf("%d KiB are marked and %d KiB of them resident; expected the existing heap and %d KiB, mostly not resident", marked, resident, sizeKiB)
	}
}

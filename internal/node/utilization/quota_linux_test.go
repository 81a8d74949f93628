package utilization

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"tuvalo.example/spectator/internal/testing/testenv"
)

// createQuotaGroup returns a new cgroup with a quota of half a core, or "" if the host permits none.
func createQuotaGroup(t *testing.T) string {
	for _, pattern := range []string{"/sys/fs/cgroup/cpu/%s/cpu.cfs_quota_us", "/sys/fs/cgroup/%s/cpu.max"} {
		quotaPath := fmt.Sprintf(pattern, fmt.Sprint("tuvalo-test-", os.Getpid()))
		group := filepath.Dir(quotaPath)
		if os.Mkdir(group, 0o755) != nil {
			continue
		}
		t.Cleanup(func() { testenv.RequireNoError(t, os.Remove(group)) })
		if _, err := os.Stat(quotaPath); err == nil {
			testenv.RequireNoError(t, os.WriteFile(quotaPath, []byte("50000"), 0))
			return group
		}
	}
	return ""
}

func TestCoreCountIsTheFractionOfARealQuota(t *testing.T) {
	const childVariable = "TUVALO_TEST_IN_CGROUP"
	if os.Getenv(childVariable) != "" {
		if coreCount := ReadCoreCount(); coreCount != 0.5 {
			t.Fatalf("core count = %v with GOMAXPROCS %d, expected 0.5", coreCount, runtime.GOMAXPROCS(0))
		}
		return
	}
	if coreCount := ReadCoreCount(); coreCount <= 0 || coreCount > float64(runtime.GOMAXPROCS(0)) {
		t.Fatalf("core count = %v, expected at most GOMAXPROCS", coreCount)
	}
	group := createQuotaGroup(t)
	if group == "" {
		t.Log("this host permits no new cgroup, so only the process's own was read")
		return
	}
	const script = `echo $$ >"$0/cgroup.procs" && exec "$@"`
	child := exec.CommandContext(t.Context(), "sh", "-c", script, group, os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(child.Environ(), childVariable+"=1")
	if output, err := child.CombinedOutput(); err != nil {
		t.Fatalf("in cgroup %s: %v\n%s", group, err, output)
	}
}

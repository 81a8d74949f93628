// Package testenv gives tests the programs and privileges that they depend on.
package testenv

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const pollInterval = 20 * time.Millisecond

// IsCI reports whether the environment has CI=true.
func IsCI() bool { return os.Getenv("CI") == "true" }

// IsRaceEnabled reports whether this binary was built with the race detector.
func IsRaceEnabled() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// RequireProgram returns the path of the program name. If it is not on PATH, the
// test is skipped, or fails if CI=true.
func RequireProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		SkipOrFail(t, "this test requires "+name+" on PATH")
	}
	return path
}

// RequireRoot skips the test unless it runs as root, or fails it if CI=true.
func RequireRoot(t testing.TB) {
	t.Helper()
	if os.Geteuid() != 0 {
		SkipOrFail(t, "this test requires root")
	}
}

// RequireLongTests skips the test unless -run, LONG_TESTS=true or CI=true selects it.
func RequireLongTests(t testing.TB) {
	t.Helper()
	hasRunFlag := flag.Lookup("test.run").Value.String() != ""
	if !hasRunFlag && os.Getenv("LONG_TESTS") != "true" && !IsCI() {
		t.Skip("this long test requires LONG_TESTS=true or -run")
	}
}

// SkipOrFail skips the test for reason, or fails it if CI=true.
func SkipOrFail(t testing.TB, reason string) {
	t.Helper()
	if IsCI() {
		t.Fatal(reason + ", and CI=true forbids skipping")
	}
	t.Skip(reason)
}

// WaitUntil polls check until it returns nil. After timeout it fails the test
// with the last error.
func WaitUntil(t testing.TB, timeout time.Duration, check func() error) {
	t.Helper()
	deadline := time.Now().Add(timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v: %v", timeout, err)
		}
		time.Sleep(pollInterval)
	}
}

var (
	buildMutex  sync.Mutex
	binaryPaths = map[string]string{}
)

// BuildBinary builds cmd/<name>, once per test process, and returns its path.
// All binaries share one directory. The build inherits GOFLAGS, so GOFLAGS=-race
// instruments them too.
func BuildBinary(t testing.TB, name string) string {
	t.Helper()
	buildMutex.Lock()
	defer buildMutex.Unlock()
	if binaryPaths[name] == "" {
		path, err := buildCommand(name)
		if err != nil {
			t.Fatal(err)
		}
		binaryPaths[name] = path
	}
	return binaryPaths[name]
}

// FindModuleRoot returns the directory that holds go.mod.
func FindModuleRoot() (string, error) {
	output, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	return filepath.Dir(strings.TrimSpace(string(output))), nil
}

// buildCommand writes to bin/test, where go build skips the link step if the
// binary is current. A file lock serializes the packages that go test runs in parallel.
func buildCommand(name string) (string, error) {
	root, err := FindModuleRoot()
	if err != nil {
		return "", err
	}
	outputDirectory := filepath.Join(root, "bin", "test")
	if IsRaceEnabled() { // An uninstrumented test can run at the same time.
		outputDirectory = filepath.Join(outputDirectory, "race")
	}
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return "", err
	}
	lock, err := os.Open(outputDirectory)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return "", fmt.Errorf("lock %s: %w", outputDirectory, err)
	}
	if err := registerSources(root); err != nil {
		return "", err
	}
	path := filepath.Join(outputDirectory, name)
	command := exec.Command("go", "build", "-buildvcs=false", "-o", path, "./cmd/"+name)
	command.Dir = root
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build ./cmd/%s: %w\n%s", name, err, output)
	}
	return path, nil
}

// registerSources lists the source directories. The test cache tracks only what
// the test process itself opens, so without this it would reuse a result after a
// change to a package that only the binary imports.
func registerSources(root string) error {
	return filepath.WalkDir(root, func(_ string, entry os.DirEntry, err error) error {
		if err != nil {
			return err
		}
		switch entry.Name() {
		case ".git", "bin", "dist", "node_modules", "tuvalo-data":
			if entry.IsDir() {
				return filepath.SkipDir
			}
		}
		return nil
	})
}

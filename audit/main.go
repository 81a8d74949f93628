//go:build linux

// Command audit checks a tuvalo binary against its documented promises. See README.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/audit/cluster"
)

// scenarioVariable names the scenario of a child process, which has its own network namespace.
const scenarioVariable = "AUDIT_CHILD_SCENARIO"

type scenario struct {
	cluster cluster.Config
	execute func(*run)
}

var scenarios = map[string]scenario{
	"live":         {cluster.Config{RelayCount: 6, ArchiveCount: 3}, runLiveScenario},
	"origins":      {cluster.Config{RelayCount: 3, ArchiveCount: 3}, runOriginScenario},
	"coordinators": {cluster.Config{RelayCount: 2, ArchiveCount: 3}, runCoordinatorScenario},
	"archive":      {cluster.Config{RelayCount: 3, ArchiveCount: 3}, runArchiveScenario},
	"encoders":     {cluster.Config{RelayCount: 3, ArchiveCount: 3}, runEncoderScenario},
	"recovery":     {cluster.Config{RelayCount: 2, ArchiveCount: 4}, runRecoveryScenario},
	"abandonment":  {cluster.Config{RelayCount: 2, ArchiveCount: 3}, runAbandonmentScenario},
	"capacity":     {cluster.Config{RelayCount: 2, ArchiveCount: 3}, runCapacityScenario},
	"relays":       {cluster.Config{RelayCount: 3, ArchiveCount: 3}, runRelayScenario},
	"joins":        {cluster.Config{RelayCount: 4, ArchiveCount: 3}, runJoinScenario},
	"saving":       {cluster.Config{RelayCount: 2, ArchiveCount: 5}, runSavingScenario},
	"random":       {cluster.Config{RelayCount: 6, ArchiveCount: 4}, runRandomScenario},
	"features":     {cluster.Config{RelayCount: 4, ArchiveCount: 3, HasIngest: true}, runFeatureScenario},
	"catalog":      {cluster.Config{RelayCount: 2, ArchiveCount: 4}, runCatalogScenario},
	"bucket":       {cluster.Config{RelayCount: 2, ArchiveCount: 4, HasStore: true, CoordinatorFlags: []string{"--object-store-after", "1s"}}, runCatalogScenario},
}

func main() {
	binary := flag.String("binary", "", "path of the tuvalo program (required)")
	seed := flag.Uint64("seed", 1, "seed of the fault schedules")
	names := flag.String("scenarios", strings.Join(slices.Sorted(maps.Keys(scenarios)), ","), "scenarios to run in parallel")
	flag.Parse()
	var err error
	if name := os.Getenv(scenarioVariable); *binary == "" {
		err = errors.New("--binary is required")
	} else if name == "" {
		err = runChildren(strings.Split(*names, ","))
	} else if addresses, _ := net.InterfaceAddrs(); len(addresses) > 0 {
		err = fmt.Errorf("%s is set outside a new network namespace", scenarioVariable)
	} else {
		err = runScenario(name, *binary, *seed)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(1)
	}
}

func runChildren(names []string) error {
	for _, name := range names {
		if _, isKnown := scenarios[name]; !isKnown {
			return fmt.Errorf("--scenarios has the unknown name %q", name)
		}
	}
	var group errgroup.Group
	for _, name := range names {
		group.Go(func() error {
			runtime.LockOSThread() // Pdeathsig is bound to the starting thread.
			child := exec.Command("/proc/self/exe", os.Args[1:]...)
			child.Env = append(os.Environ(), scenarioVariable+"="+name, "GOMAXPROCS=3")
			child.Stdout, child.Stderr = os.Stdout, os.Stderr
			child.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
			if err := child.Run(); err != nil {
				return fmt.Errorf("scenario %s: %w", name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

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
)

// scenarioVariable names the scenario of a child process, which has its own network namespace.
const scenarioVariable = "AUDIT_CHILD_SCENARIO"

type scenario struct {
	relayCount, archiveCount int
	execute                  func(*run)
}

var scenarios = map[string]scenario{
	"live":         {6, 3, runLiveScenario},
	"origins":      {3, 3, runOriginScenario},
	"coordinators": {2, 3, runCoordinatorScenario},
	"archive":      {3, 3, runArchiveScenario},
	"encoders":     {3, 3, runEncoderScenario},
	"recovery":     {2, 4, runRecoveryScenario},
	"abandonment":  {2, 3, runAbandonmentScenario},
	"capacity":     {2, 3, runCapacityScenario},
	"relays":       {3, 3, runRelayScenario},
	"joins":        {4, 3, runJoinScenario},
	"saving":       {2, 5, runSavingScenario},
	"random":       {6, 4, runRandomScenario},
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

package runner

import (
	"fmt"
	"os/exec"
	"runtime"
	"testing"

	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestOnlyManyUnpinnedRelaysGetALowerPriority(t *testing.T) {
	for _, test := range []struct{ coreCount, relayCount, expectedIncrement int }{
		{32, 120, oversubscribedNiceIncrement}, {32, 32, 0}, {256, 120, 0}, {2, 8, 0}, {0, 120, 0},
	} {
		available := make([]int, test.coreCount)
		for core := range available {
			available[core] = core
		}
		if plan := testenv.Must(planCores(available, test.relayCount, 1, &Options{}))(t); plan.relayNiceIncrement != test.expectedIncrement {
			t.Errorf("%+v: the nice increment is %d", test, plan.relayNiceIncrement)
		}
	}
}

func TestChildProcessInheritsTheLowerPriority(t *testing.T) {
	testenv.RequireProgram(t, "nice")
	runtime.LockOSThread() // the thread ends with the test
	getChildNice := func() (nice int) {
		testenv.Must(fmt.Sscan(string(testenv.Must(exec.Command("nice").Output())(t)), &nice))(t)
		return nice
	}
	const increment, maxNice = 2, 19
	expected := min(getChildNice()+increment, maxNice)
	testenv.RequireNoError(t, lowerThreadPriority(increment))
	if actual := getChildNice(); actual != expected {
		t.Errorf("the child's nice value is %d; expected %d", actual, expected)
	}
}

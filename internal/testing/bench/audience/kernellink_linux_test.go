package audience

import (
	"strings"
	"testing"

	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/network"
	"tuvalo.example/spectator/internal/testing/linktest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// The frames' 240 kB take almost 5 s on the slow link, whose queue holds at most 2 s of them.
func TestLateReceiptsCountOnKernelLinks(t *testing.T) {
	t.Parallel()
	test := viewerCase{viewerFields: "link: slow, kernel_link: true", script: sendAllFrames, isDone: isAllAcked}
	test.checkResult = func(t *testing.T, result *checker.Result, _ []*fakeConnection) {
		counters, deferred := result.Groups[0], result.Viewers[0].LateReceipts
		if examples := result.Findings.Examples[checker.Late]; len(examples) == 0 || !strings.Contains(examples[len(examples)-1].Detail, "left the relay's kernel late") {
			t.Errorf("no frame was held back in the sender's kernel: %+v", examples)
		}
		if counters.LateCount+len(deferred) != counters.StaleArrivals {
			t.Errorf("of %d stale arrivals, %d are late and %d await the faults", counters.StaleArrivals, counters.LateCount, len(deferred))
		}
		for _, receipt := range deferred {
			if receipt.LeftServerAt < receipt.CapturedAt || receipt.ArrivedAt-receipt.LeftServerAt < testRTT/2 {
				t.Errorf("the departure time is impossible in %+v", receipt)
			}
		}
	}
	linktest.RunInEmptyNamespace(t, func() {
		testenv.Must(network.CreateNamespaces(make([]network.Config, 1)))(t)
		test.run(t)
	})
}

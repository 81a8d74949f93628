package archive

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/origin/replicator"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// BenchmarkSave measures the time from a frame's scheduled Append until OnSaved, over
// loopback without TLS. Two nodes write to the real disk and
// one is absent, so every frame waits for both. One operation is one frame.
func BenchmarkSave(b *testing.B) {
	b.Run("60000x1000B", func(b *testing.B) { measureSaving(b, 60_000, 1000) })
	b.Run("14000x10400B", func(b *testing.B) { measureSaving(b, 14_000, 10_400) })
}

func measureSaving(b *testing.B, frameRate, frameSize int) {
	const matchCount = 2000
	c := startCluster(b, Config{})
	c.startServer(environment{id: "first", directory: b.TempDir()}, nil)
	c.startServer(environment{id: "second", directory: b.TempDir()}, nil)
	archives := []string{"first", "second", "absent"}
	members := []cluster.Member{c.nodes["first"].store.GetMember(), c.nodes["second"].store.GetMember(), {Node: "absent"}}
	testenv.WaitUntil(b, testTimeout, func() error { return c.replicator.CheckQuorum(archives) })

	start, startCPU := time.Now(), readCPUTime(b)
	getDueTime := func(index int) time.Time {
		return start.Add(time.Duration(index) * time.Second / time.Duration(frameRate))
	}
	var latencies []time.Duration
	writers := make([]*replicator.Writer, matchCount)
	for match := range writers {
		assignment := cluster.Assignment{Match: fmt.Sprint("match-", match), Epoch: 1, ReplicaSet: cluster.ReplicaSet{Archives: archives}}
		assignment.Ledgers = assignment.Ledgers.Append(1, 0, members)
		writers[match] = c.replicator.Open(assignment, testConfig, 0, 0, replicator.Hooks{OnSaved: func(saved protocol.Saved) {
			for sequence := saved.First; sequence <= saved.Last; sequence++ {
				latencies = append(latencies, time.Since(getDueTime(int(sequence-1)*matchCount+match)))
			}
		}})
	}
	frame := protocol.Frame{Payload: make([]byte, frameSize)}
	for index := 0; b.Loop(); index++ {
		time.Sleep(time.Until(getDueTime(index)))
		frame.Epoch, frame.Sequence, frame.Kind = 1, uint32(index/matchCount+1), protocol.T0
		frame.Reference, frame.Timestamp = frame.Sequence-1, time.Duration(frame.Sequence)*time.Second/30
		if frame.Sequence%60 == 1 {
			frame.Kind, frame.Reference = protocol.Keyframe, 0
		}
		writers[index%matchCount].Append(&frame)
	}
	b.ReportMetric((readCPUTime(b)-startCPU).Seconds()/time.Since(start).Seconds(), "cores")
	var finishers errgroup.Group
	for _, w := range writers {
		finishers.Go(func() error { return w.Finish(b.Context(), frame.FrameID) })
	}
	testenv.RequireNoError(b, finishers.Wait())
	slices.Sort(latencies)
	b.ReportMetric(float64(len(latencies))/time.Since(start).Seconds(), "frames/s")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	testenv.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

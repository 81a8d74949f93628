// Command encoder-ramp starts more matches than the origins of a local cluster can serve, and
// prints what is saved in time. It needs Linux and taskset. See journal/decisions/origin-admission.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/protocol"
)

var (
	binary      = flag.String("binary", "bin/tuvalo", "the tuvalo program")
	cores       = flag.String("cores", "0/1", "the CPU list of each origin, separated by /")
	matchCount  = flag.Int("matches", 1500, "matches to start")
	bitrateKbps = flag.Int("bitrate-kbps", 150, "bitrate of each match")
	spread      = flag.Duration("spread", 10*time.Second, "time over which the matches start")
	killTime    = flag.Duration("kill-at", time.Hour, "time at which the first origin is killed")
	duration    = flag.Duration("duration", 20*time.Second, "duration of the run")
)

const (
	frameRate      = 30
	reportInterval = 2 * time.Second
	// timelySaveLatency is the longest time from capture to Saved that counts as in time.
	timelySaveLatency = 500 * time.Millisecond
)

var runningCount, refusedCount, failedCount, writtenCount, timelyCount atomic.Int64

func main() {
	flag.Parse()
	if err := runExperiment(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runExperiment(ctx context.Context) error {
	directory, err := os.MkdirTemp("", "encoder-ramp")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	coreLists := strings.Split(*cores, "/")
	c, err := localcluster.New(localcluster.Spec{
		Binary: *binary, Directory: directory, Coordinators: 1, Origins: len(coreLists), Relays: 1, Archives: 3, TLS: true,
		ConfigureNode: func(node *localcluster.NodeSpec) {
			if node.Role == cluster.RoleOrigin {
				node.CommandPrefix = []string{"taskset", "-c", coreLists[node.Index]}
			}
		},
	})
	if err != nil {
		return err
	}
	defer c.Close()
	if err := c.Start(ctx); err != nil {
		return err
	}
	adminClient, err := c.NewClient()
	if err != nil {
		return err
	}
	for index := range *matchCount {
		time.AfterFunc(*spread*time.Duration(index)/time.Duration(*matchCount), func() {
			if err := publishMatch(ctx, adminClient, fmt.Sprint("match-", index)); strings.Contains(err.Error(), "overloaded") {
				refusedCount.Add(1)
			} else if failedCount.Add(1) == 1 {
				log.Print("first failure: ", err)
			}
		})
	}
	time.AfterFunc(*killTime, c.FindNode("origin-0").Kill)
	cpuTimes := map[string]float64{}
	for elapsed := reportInterval; elapsed <= *duration; elapsed += reportInterval {
		time.Sleep(reportInterval)
		fmt.Printf("%v: running %d, refused %d, failed %d, saved in time %.1f%%%s\n", elapsed, runningCount.Load(), refusedCount.Load(),
			failedCount.Load(), 100*float64(timelyCount.Swap(0))/float64(writtenCount.Swap(0)), describeOrigins(ctx, c, adminClient, cpuTimes))
	}
	return nil
}

// describeOrigins updates cpuTimes, which holds each origin's CPU seconds at the previous call.
func describeOrigins(ctx context.Context, c *localcluster.Cluster, adminClient *client.Client, cpuTimes map[string]float64) (text string) {
	var status cluster.Status
	_ = adminClient.Call(ctx, http.MethodGet, "/v1/status", auth.AnyMatch, &status) // on failure the line omits the origins
	for _, node := range status.Nodes {
		if process, err := procfs.NewProc(c.FindNode(node.ID).PID()); err == nil && node.Role == cluster.RoleOrigin {
			stat, _ := process.Stat()
			text += fmt.Sprintf("; %s: %.2f cores, utilization %.2f",
				node.ID, (stat.CPUTime()-cpuTimes[node.ID])/reportInterval.Seconds(), node.Load.Utilization)
			cpuTimes[node.ID] = stat.CPUTime()
		}
	}
	return text
}

// publishMatch returns only after an error.
func publishMatch(ctx context.Context, adminClient *client.Client, match string) error {
	var newest atomic.Uint32
	publisher, err := adminClient.Publish(ctx, match, client.PublishOptions{
		Config: protocol.StreamConfig{Codec: "vp8", Width: 64, Height: 48, BitrateKbps: *bitrateKbps},
		OnSaved: func(saved protocol.Saved) {
			oldestTimely := int64(newest.Load()) - int64(timelySaveLatency*frameRate/time.Second)
			timelyCount.Add(max(int64(saved.Last)-max(int64(saved.First), oldestTimely)+1, 0))
		},
	})
	if err != nil {
		return err
	}
	runningCount.Add(1)
	defer runningCount.Add(-1)
	frame := client.EncodedFrame{Kind: protocol.Keyframe, Payload: make([]byte, *bitrateKbps*1000/8/frameRate)}
	for ticks := time.Tick(time.Second / frameRate); err == nil; <-ticks {
		frame.Timestamp += time.Second / frameRate
		_, err = publisher.WriteFrame(frame)
		newest.Add(1)
		writtenCount.Add(1)
	}
	return err
}

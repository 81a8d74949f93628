// Command rtmp-ingest measures one ingest node on one core, with real processes, TLS and archive nodes.
// Each stream sends the FLV file in real time over RTMPS. See journal/decisions/rtmp-ingest.md.
package main

import (
	"context"
	"crypto/tls"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/rtmptest"
)

// startSpread is one GOP, so that the streams' keyframes do not coincide.
const startSpread = 2 * time.Second

var (
	binary      = flag.String("binary", "bin/tuvalo", "the tuvalo program")
	input       = flag.String("input", "", "FLV file that each stream sends")
	streamCount = flag.Int("streams", 100, "number of streams")
	ingestCore  = flag.String("ingest-core", "0", "core of the ingest node; run this program on other cores")
)

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	content, readErr := os.ReadFile(*input)
	directory, err := os.MkdirTemp("", "rtmp-ingest")
	defer os.RemoveAll(directory)
	if err := errors.Join(readErr, err); err != nil {
		return err
	}
	c, err := localcluster.New(localcluster.Spec{
		Binary: *binary, Directory: directory, Coordinators: 1, Origins: 2, Relays: 1, Archives: 3, Ingests: 1, TLS: true,
		ConfigureNode: func(node *localcluster.NodeSpec) {
			if node.Role == cluster.RoleIngest {
				node.CommandPrefix, node.Arguments = []string{"taskset", "-c", *ingestCore}, []string{"--max-streams=1000"}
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
	return measureStreams(ctx, c, rtmptest.SplitFLV(content))
}

func measureStreams(ctx context.Context, c *localcluster.Cluster, messages []rtmptest.Message) error {
	ingest, startTime := c.FindNode("ingest-0"), time.Now().Add(time.Second)
	endTime := startTime.Add(time.Duration(messages[len(messages)-1].Timestamp) * time.Millisecond)
	var group errgroup.Group
	var latencies []time.Duration
	for index := range *streamCount {
		group.Go(func() error {
			return sendStream(c, fmt.Sprint("match-", index), messages, startTime.Add(startSpread*time.Duration(index)/time.Duration(*streamCount)))
		})
	}
	group.Go(func() (err error) {
		latencies, err = measureLatencies(ctx, c, startTime, endTime)
		return err
	})
	process, err := procfs.NewProc(ingest.PID())
	if err != nil {
		return err
	}
	windowStart := startTime.Add(2 * startSpread)
	time.Sleep(time.Until(windowStart))
	before, beforeErr := process.Stat()
	time.Sleep(time.Until(endTime))
	after, afterErr := process.Stat()
	status, statusErr := process.NewStatus()
	if err := errors.Join(beforeErr, afterErr, statusErr, group.Wait(), ingest.Stop(ctx)); err != nil {
		return err
	}
	nodeLog, err := os.ReadFile(ingest.LogPath)
	var frameCount, savedCount int
	for _, counts := range regexp.MustCompile(`"frame_count":(\d+),"saved_count":(\d+)`).FindAllSubmatch(nodeLog, -1) {
		published, _ := strconv.Atoi(string(counts[1]))
		saved, _ := strconv.Atoi(string(counts[2]))
		frameCount, savedCount = frameCount+published, savedCount+saved
	}
	slices.Sort(latencies)
	fmt.Printf("%d streams of %d tags: CPU %.0f%%, peak RSS %d MiB, %d frames published, %d saved, sender to viewer p50 %v, p99 %v\n",
		*streamCount, len(messages), 100*(after.CPUTime()-before.CPUTime())/endTime.Sub(windowStart).Seconds(), status.VmHWM>>20,
		frameCount, savedCount, latencies[len(latencies)/2].Round(time.Millisecond), latencies[len(latencies)*99/100].Round(time.Millisecond))
	return err
}

func sendStream(c *localcluster.Cluster, match string, messages []rtmptest.Message, startTime time.Time) error {
	token, tokenErr := c.MintToken(auth.ScopePublish, match)
	time.Sleep(time.Until(startTime) - 500*time.Millisecond)
	socket, err := tls.Dial("tcp", c.FindNode("ingest-0").Public.String(), c.ClientTLS)
	if err := errors.Join(tokenErr, err); err != nil {
		return err
	}
	defer socket.Close()
	encoder := rtmptest.Encoder{ChunkSize: 4096} // as in OBS
	chunks := encoder.EncodeSetup("live", match+"?token="+token)
	if _, err := socket.Write(chunks); err != nil {
		return err
	}
	server, err := rtmptest.NewServerOutput(socket)
	if err == nil {
		_, err = server.ReadStatus()
	}
	for index := 0; err == nil && index < len(messages); index++ {
		time.Sleep(time.Until(startTime.Add(time.Duration(messages[index].Timestamp) * time.Millisecond)))
		chunks = encoder.AppendMessage(chunks[:0], messages[index])
		_, err = socket.Write(chunks)
	}
	return err
}

// measureLatencies watches the first stream, whose timestamps count from startTime.
func measureLatencies(ctx context.Context, c *localcluster.Cluster, startTime, endTime time.Time) (latencies []time.Duration, err error) {
	watchClient, err := c.NewClient()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithDeadline(ctx, endTime)
	defer cancel()
	viewer, err := watchClient.Watch(ctx, "match-0", client.WatchOptions{AcceptsReordering: true, Wait: true})
	if err != nil {
		return nil, err
	}
	defer viewer.Close()
	for frame, err := viewer.ReadFrame(ctx); err == nil; frame, err = viewer.ReadFrame(ctx) {
		if frame.Timestamp > 2*startSpread {
			latencies = append(latencies, time.Since(startTime)-frame.Timestamp)
		}
	}
	if len(latencies) == 0 {
		err = errors.New("the viewer got no frame")
	}
	return latencies, err
}

// Command ledger-costs measures how long saving pauses when archive nodes or encoders are killed, and how soon
// a playlist ends. Its argument is the tuvalo program that runs all nodes and encoders. See journal/decisions/ledgers.md.
package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"slices"
	"sync"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/node/wait"
)

const (
	matchCount    = 20
	phaseDuration = 7 * time.Second
	pollInterval  = 10 * time.Millisecond
	runTimeout    = 70 * time.Second
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: ledger-costs TUVALO_PROGRAM")
	}
	directory, err := os.MkdirTemp("", "ledger-costs")
	if err != nil {
		log.Fatal(err)
	}
	if err := runExperiment(os.Args[1], directory); err != nil {
		log.Fatalf("%v; logs are in %s", err, directory)
	}
	if err := os.RemoveAll(directory); err != nil {
		log.Fatal(err)
	}
}

func runExperiment(binary, directory string) error {
	ctx, cancel := context.WithTimeout(context.Background(), runTimeout)
	defer cancel()
	nodes, err := localcluster.New(localcluster.Spec{
		Binary: binary, Directory: directory, Coordinators: 3, Origins: 2, Relays: 2, Archives: 3,
	})
	if err != nil {
		return err
	}
	defer nodes.Close()
	if err := nodes.Start(ctx); err != nil {
		return err
	}
	if err := measureArchiveFaults(ctx, nodes); err != nil {
		return err
	}
	return measureTakeover(ctx, nodes)
}

// startEncoders returns once each of matchCount new matches has a saved frame.
func startEncoders(ctx context.Context, nodes *localcluster.Cluster, prefix string) (encoders []*encoder, err error) {
	for index := range matchCount {
		match := fmt.Sprintf("%s-%d", prefix, index)
		e, err := startEncoder(nodes, match, match)
		if err != nil {
			return nil, err
		}
		if _, err := e.waitForSave(ctx, time.Time{}); err != nil {
			return nil, err
		}
		encoders = append(encoders, e)
	}
	return encoders, nil
}

// printDurations calls measure concurrently for each encoder, and prints the median and the maximum.
func printDurations(label string, encoders []*encoder, measure func(index int) (time.Duration, error)) error {
	durations, errs := make([]time.Duration, len(encoders)), make([]error, len(encoders))
	var group sync.WaitGroup
	for index := range encoders {
		group.Go(func() { durations[index], errs[index] = measure(index) })
	}
	group.Wait()
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("%s: %w", label, err)
	}
	slices.Sort(durations)
	fmt.Printf("%s: median %d ms, worst %d ms\n",
		label, durations[len(durations)/2].Milliseconds(), slices.Max(durations).Milliseconds())
	return nil
}

func measureArchiveFaults(ctx context.Context, nodes *localcluster.Cluster) error {
	encoders, err := startEncoders(ctx, nodes, "archive")
	if err != nil {
		return err
	}
	archives := nodes.ListNodes(cluster.RoleArchive)
	for _, phase := range []struct {
		label           string
		killed, started []*localcluster.Node
	}{
		{"pause without a fault", nil, nil},
		{"pause at a kill of one node", archives[:1], nil},
		{"pause at its restart", nil, archives[:1]},
		{"pause at a restart of the other two", archives[1:], archives[1:]},
	} {
		start := time.Now()
		for _, node := range phase.killed {
			node.Kill()
		}
		for _, node := range phase.started {
			if err := node.Start(); err != nil {
				return err
			}
		}
		if err := printDurations(phase.label, encoders, func(index int) (time.Duration, error) {
			return encoders[index].measurePause(ctx, start, start.Add(phaseDuration))
		}); err != nil {
			return err
		}
	}
	return measureEnd(ctx, nodes, "end tag after the archive faults", encoders)
}

func measureTakeover(ctx context.Context, nodes *localcluster.Cluster) error {
	encoders, err := startEncoders(ctx, nodes, "takeover")
	if err != nil {
		return err
	}
	if err := wait.Sleep(ctx, 2*time.Second); err != nil {
		return err
	}
	if err := printDurations("first saved frame of a new encoder", encoders, func(index int) (_ time.Duration, err error) {
		match, start := encoders[index].match, time.Now()
		encoders[index].Kill()
		if encoders[index], err = startEncoder(nodes, match, match+"-new"); err != nil {
			return 0, err
		}
		times, err := encoders[index].waitForSave(ctx, start)
		if err != nil {
			return 0, err
		}
		return times[0].Sub(start), nil
	}); err != nil {
		return err
	}
	if err := wait.Sleep(ctx, 2*time.Second); err != nil {
		return err
	}
	return measureEnd(ctx, nodes, "end tag after the takeover", encoders)
}

// measureEnd stops the encoders, which exit once their End is confirmed, and fails unless every frame was saved.
func measureEnd(ctx context.Context, nodes *localcluster.Cluster, label string, encoders []*encoder) error {
	replayClient, err := nodes.NewClient()
	if err != nil {
		return err
	}
	defer replayClient.Close()
	if err := printDurations(label, encoders, func(index int) (time.Duration, error) {
		if err := encoders[index].Stop(ctx); err != nil {
			return 0, err
		}
		start := time.Now()
		err := waitForEndTag(ctx, replayClient, encoders[index].match)
		return time.Since(start), err
	}); err != nil {
		return err
	}
	frameCount, savedCount := 0, 0
	for _, e := range encoders {
		<-e.logClosed
		frameCount, savedCount = frameCount+e.frameCount, savedCount+e.savedCount
	}
	fmt.Printf("published %d frames, saved %d\n", frameCount, savedCount)
	if savedCount != frameCount {
		return errors.New("the saved count differs from the published count")
	}
	return nil
}

func waitForEndTag(ctx context.Context, replayClient *client.Client, match string) error {
	for {
		playlist, fetchErr := fetchPlaylist(ctx, replayClient, match)
		if bytes.Contains(playlist, []byte("#EXT-X-ENDLIST")) {
			return nil
		}
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return errors.Join(err, fetchErr)
		}
	}
}

func fetchPlaylist(ctx context.Context, replayClient *client.Client, match string) ([]byte, error) {
	recording, err := replayClient.OpenRecording(ctx, match)
	if err != nil {
		return nil, err
	}
	response, err := recording.Get(ctx, "media.m3u8")
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// Package demo implements tuvalo up: a supervised local cluster with demo matches.
package demo

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/protocol"
)

const (
	startTimeout = time.Minute
	// stopTimeout bounds the wait for the publishers, and again for the nodes. No drain
	// can move viewers when all nodes stop, and saved frames survive a kill.
	stopTimeout = 3 * time.Second
	// restartDelay is long enough to observe a failover, and bounds the rate of a crash loop.
	restartDelay = 3 * time.Second
)

// Run starts the cluster with the tuvalo program at binary, and stops it when ctx is cancelled.
func Run(ctx context.Context, config Config, binary string, output io.Writer) error {
	listen, err := config.parseListen()
	if err != nil {
		return err
	}
	lock, err := lockDirectory(config.getMarkerDirectory())
	if err != nil {
		return fmt.Errorf("--data-dir %s: %w", config.DataDirectory, err)
	}
	defer lock.Close()
	local, err := localcluster.New(config.buildSpec(binary, listen))
	if err != nil {
		return err
	}
	defer local.Close()

	startContext, cancelStart := context.WithTimeout(ctx, startTimeout)
	defer cancelStart()
	if err := local.Start(startContext); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	logger := log.New(output, "", 0)
	if err := serveDemo(ctx, config, local, logger); err != nil {
		return err
	}
	stopContext, cancelStop := context.WithTimeout(context.WithoutCancel(ctx), stopTimeout)
	defer cancelStop()
	_ = local.Stop(stopContext) // see stopTimeout
	logger.Print("Stopped.")
	return nil
}

// serveDemo publishes the demo matches and restarts nodes until ctx is cancelled.
func serveDemo(ctx context.Context, config Config, local *localcluster.Cluster, logger *log.Logger) error {
	matches, err := newMatchRunner(config, local, logger)
	if err != nil {
		return err
	}
	var group sync.WaitGroup
	for _, node := range local.Nodes {
		group.Go(func() { superviseNode(ctx, node, logger) })
	}
	for number := 1; number <= config.Matches; number++ {
		group.Go(func() { matches.runSeries(ctx, number) })
	}
	matches.waitUntilLive(ctx, config.Matches)
	logger.Printf("Tuvalo is running at %s\n%s\n%d nodes, %d demo matches; logs are in %s\nPress Ctrl-C to stop.",
		local.CoordinatorURLs()[0], describeIngest(local), len(local.Nodes), config.Matches, local.LogDirectory())
	if config.Credentials != "" {
		logger.Printf("Browsers do not trust this cluster's certificate. Accept it when asked, or import %s as an authority.",
			filepath.Join(config.Credentials, "ca.crt"))
	}
	for _, match := range matches.fromEarlierRuns {
		matches.deleteMatch(ctx, match.Name())
	}
	<-ctx.Done()
	group.Wait()
	return nil
}

func describeIngest(local *localcluster.Cluster) string {
	nodes, streamKey := local.ListNodes(cluster.RoleIngest), "MATCH"
	if len(nodes) == 0 {
		return "RTMP is off, because --credentials has no ingest directory; run 'tuvalo credentials' again to add it."
	} else if local.Spec.TLS {
		streamKey += "?token=TOKEN"
	}
	return fmt.Sprintf("OBS publishes to %s/%s with the stream key %s", nodes[0].PublicURL, protocol.RTMPApplication, streamKey)
}

// superviseNode restarts node after every exit, so that a user can try a kill or a drain repeatedly.
func superviseNode(ctx context.Context, node *localcluster.Node, logger *log.Logger) {
	for {
		err := node.Wait(ctx)
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			logger.Print(err)
		}
		logger.Printf("%s exited; restarting it in %v.", node.ID, restartDelay)
		if !sleepUnlessCancelled(ctx, restartDelay) {
			return
		}
		if err := node.Start(); err != nil {
			logger.Print(err)
		}
	}
}

func sleepUnlessCancelled(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// lockDirectory creates path and locks it until the returned file is closed or the process ends.
func lockDirectory(path string) (*os.File, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		directory.Close()
		return nil, fmt.Errorf("in use by another 'tuvalo up' (flock: %w)", err)
	}
	return directory, nil
}

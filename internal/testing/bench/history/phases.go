package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

// The limits, which scenarios/README.md states.
const (
	maxLatencyRatio    = 1.5
	maxListLatency     = 200 * time.Millisecond
	maxSavingPause     = 3 * time.Second
	maxRestartDuration = 15 * time.Second
	maxColdStart       = time.Minute
	maxIdleCores       = 0.1
	maxHeapMiB         = 1024
	minExpiryRate      = 10
)

const replayCheckCount = 20

// chooseMatch returns the index of a random match in the newer half, which no expiry reaches.
func (d *dataset) chooseMatch() int { return d.MatchCount - 1 - rand.N(d.MatchCount/2) }

// checkReplays compares the replays of random matches with what was filled.
func (b *benchmark) checkReplays(ctx context.Context) error {
	for range replayCheckCount {
		if err := waitUntil(ctx, func() error { return b.checkReplay(ctx, formatMatchID(b.chooseMatch())) }); err != nil {
			return err
		}
	}
	return nil
}

func (b *benchmark) checkReplay(ctx context.Context, id string) error {
	reader, err := b.client.Replay(ctx, id, client.ReplayOptions{})
	if err != nil {
		return err
	}
	defer reader.Close()
	for sequence := uint32(1); ; sequence++ {
		frame, err := reader.ReadFrame()
		if sequence > filledFrameCount && errors.Is(err, io.EOF) {
			return nil
		} else if err != nil || !bytes.Equal(frame.Payload, formatPayload(id, sequence)) {
			return fmt.Errorf("frame %d of match %s has the payload %q and the error %w", sequence, id, frame.Payload, err)
		}
	}
}

func (b *benchmark) measureColdStart(ctx context.Context) error {
	for _, node := range b.Nodes {
		node.Kill()
	}
	return b.measureDuration("healthy_after_cold_start_s", maxColdStart, func() error {
		return errors.Join(b.Start(ctx), b.waitForHealth(ctx, 0))
	})
}

// measureIdleUsage reports the busiest and the largest node of each role.
func (b *benchmark) measureIdleUsage(ctx context.Context) (err error) {
	nodes := slices.Concat(b.ListNodes(cluster.RoleCoordinator), b.ListNodes(cluster.RoleArchive))
	cpuSeconds, heapBytes := map[string]float64{}, map[cluster.Role]float64{}
	readUsage := func(sign float64) {
		for _, node := range nodes {
			metrics, readError := readMetrics(ctx, node)
			cpuSeconds[node.ID] += sign * metrics["process_cpu_seconds_total"]
			heapBytes[node.Role], err = max(heapBytes[node.Role], metrics["go_memstats_heap_inuse_bytes"]), errors.Join(err, readError)
		}
	}
	startedAt := time.Now()
	readUsage(-1)
	err = errors.Join(err, wait.Sleep(ctx, b.Window))
	if readUsage(1); err != nil {
		return err
	}
	for _, role := range []cluster.Role{cluster.RoleCoordinator, cluster.RoleArchive} {
		var cores float64
		for _, node := range b.ListNodes(role) {
			cores = max(cores, cpuSeconds[node.ID]/time.Since(startedAt).Seconds())
		}
		b.addMeasurement(Measurement{Name: fmt.Sprintf("idle_%s_cores", role), Value: cores, Max: maxIdleCores})
		b.addMeasurement(Measurement{Name: fmt.Sprintf("idle_%s_heap_mib", role), Value: heapBytes[role] / (1 << 20), Max: maxHeapMiB})
	}
	return nil
}

func (b *benchmark) measureLivePath(ctx context.Context) error {
	filled, err := b.measureRequests(ctx, b.Window, func(string) string { return formatMatchID(b.chooseMatch()) })
	compareLatencies := func(name string, actual, empty *sampleSet) {
		b.addMeasurement(Measurement{Name: "empty_" + name, Value: empty.getP99()})
		b.addMeasurement(Measurement{Name: name, Value: actual.getP99(), Max: maxLatencyRatio * empty.getP99()})
	}
	compareLatencies("start_p99_ms", &filled.start, &b.emptyLatencies.start)
	compareLatencies("end_p99_ms", &filled.end, &b.emptyLatencies.end)
	compareLatencies("replay_ticket_p99_ms", &filled.ticket, &b.emptyLatencies.ticket)
	return err
}

// restartNode kills node, calls change, and waits until the cluster is healthy with the node's next process.
func (b *benchmark) restartNode(ctx context.Context, name string, limit time.Duration, node *localcluster.Node, change func() error) error {
	process, err := b.findProcess(ctx, node)
	if err != nil {
		return err
	}
	node.Kill()
	if err := change(); err != nil {
		return err
	}
	return b.measureDuration(name, limit, func() error { return errors.Join(node.Start(), b.waitForHealth(ctx, process)) })
}

func (b *benchmark) measureRestarts(ctx context.Context) error {
	err := b.waitForHealth(ctx, 0)
	for _, role := range []cluster.Role{cluster.RoleArchive, cluster.RoleCoordinator} {
		if name := fmt.Sprintf("healthy_after_%s_restart_s", role); err == nil {
			err = b.restartNode(ctx, name, maxRestartDuration, b.ListNodes(role)[1], func() error { return nil })
		}
	}
	return err
}

// measureSavingPause kills and restarts two nodes of a match, and reports the longest wait of a frame for its acknowledgement.
func (b *benchmark) measureSavingPause(ctx context.Context) error {
	var killedAt time.Time
	latencies, err := b.measureSaving(ctx, func(ids []string) (err error) {
		var match cluster.MatchRecord
		if err := b.client.Call(ctx, http.MethodGet, "/v1/matches/"+ids[0]+"/assignment", ids[0], &match); err != nil {
			return err
		}
		killedAt = time.Now()
		for _, id := range match.Archives[:nodeapi.Quorum] {
			b.FindNode(id).Kill()
		}
		return errors.Join(b.Start(ctx), wait.Sleep(ctx, b.Window/4))
	})
	b.addMeasurement(Measurement{
		Name: "saving_pause_s", Value: latencies.getQuantile(1, killedAt.Add(-time.Second), time.Now()) / 1000, Max: maxSavingPause.Seconds(),
	})
	return err
}

func (b *benchmark) isDeleted(ctx context.Context, index int) bool {
	var info protocol.MatchInfo
	id := formatMatchID(index)
	err := b.client.Call(ctx, http.MethodGet, "/v1/matches/"+id, id, &info)
	return info.State == protocol.MatchDeleted || err != nil && protocol.AsError(err).Code == protocol.CodeUnknownMatch
}

// measureExpiry sets a --retention-age that the oldest round reaches two windows later. It compares
// the latency of saving during the deletions with that of the window before them.
func (b *benchmark) measureExpiry(ctx context.Context) error {
	size := b.getRoundSize()
	first := size * sort.Search(b.dataset.MatchCount/size, func(round int) bool { return !b.isDeleted(ctx, round*size) })
	dueAt := time.Now().Add(2 * b.Window)
	if err := b.restartArchives(ctx, "--retention-age="+dueAt.Sub(b.getEndTime(first)).String()); err != nil {
		return err
	}
	var completedAt time.Time
	latencies, err := b.measureSaving(ctx, func([]string) error {
		err := wait.Sleep(ctx, time.Until(dueAt))
		for index := first + size - 1; index >= first && err == nil; index -= max(1, size/replayCheckCount) {
			err = waitUntil(ctx, func() error {
				if !b.isDeleted(ctx, index) {
					return fmt.Errorf("match %s has not expired", formatMatchID(index))
				}
				return nil
			})
		}
		completedAt = time.Now()
		return err
	})
	if err != nil {
		return err
	} else if b.isDeleted(ctx, first+size) {
		return fmt.Errorf("match %s was deleted before its time", formatMatchID(first+size))
	}
	before := latencies.getQuantile(0.99, dueAt.Add(-b.Window), dueAt)
	b.addMeasurement(Measurement{Name: "expired_per_s", Value: float64(size) / completedAt.Sub(dueAt).Seconds(), Min: minExpiryRate})
	b.addMeasurement(Measurement{Name: "save_p99_before_expiry_ms", Value: before})
	b.addMeasurement(Measurement{
		Name: "save_p99_during_expiry_ms", Value: latencies.getQuantile(0.99, dueAt, completedAt), Max: maxLatencyRatio * before,
	})
	return b.restartArchives(ctx)
}

func (b *benchmark) getBackupPath() string { return filepath.Join(b.Directory, "backup.gz") }

func (b *benchmark) measureBackup(ctx context.Context) error {
	_ = os.Remove(b.getBackupPath()) // that of an earlier run
	return b.measureDuration("backup_s", 0, func() error { return b.runCommand(ctx, "backup", "--output", b.getBackupPath()) })
}

func (b *benchmark) measureEmptyDisk(ctx context.Context) error {
	node := b.ListNodes(cluster.RoleArchive)[0]
	return errors.Join(b.restartNode(ctx, "healthy_after_empty_disk_s", 0, node, node.Wipe), b.checkReplays(ctx))
}

func (b *benchmark) measureDecommission(ctx context.Context) error {
	leaving := b.ListNodes(cluster.RoleArchive)[0]
	// A later run would start the removed node.
	if err := errors.Join(os.Remove(b.getManifestPath()), b.addArchive(ctx)); err != nil {
		return err
	}
	if err := b.measureDuration("decommission_s", 0, func() error { return b.runCommand(ctx, "decommission", "--node", leaving.ID) }); err != nil {
		return err
	}
	leaving.Kill()
	b.Nodes = slices.DeleteFunc(b.Nodes, func(node *localcluster.Node) bool { return node == leaving })
	return errors.Join(b.waitForHealth(ctx, 0), b.checkReplays(ctx))
}

// measureRestore empties the disks of all coordinators, and restores the file of the backup phase.
func (b *benchmark) measureRestore(ctx context.Context) error {
	if _, err := os.Stat(b.getBackupPath()); err != nil {
		return fmt.Errorf("it needs the backup phase: %w", err)
	}
	for _, node := range b.ListNodes(cluster.RoleCoordinator) {
		if err := node.Wipe(); err != nil {
			return err
		}
	}
	if err := b.measureDuration("restore_s", 0, func() error {
		return errors.Join(b.Start(ctx), b.runCommand(ctx, "restore", "--input", b.getBackupPath()))
	}); err != nil {
		return err
	}
	return b.checkReplays(ctx)
}

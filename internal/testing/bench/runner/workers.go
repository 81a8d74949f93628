package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/bench/encoder"
	"tuvalo.example/spectator/internal/testing/bench/kernellink"
	"tuvalo.example/spectator/internal/testing/bench/population"
	"tuvalo.example/spectator/internal/testing/bench/report"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
	"tuvalo.example/spectator/protocol"
)

const (
	// maxViewersPerWorker leaves each viewer five of a process's 20,000 descriptors.
	maxViewersPerWorker = 4000
	// maxMatchesPerWorker matches need under half of encoderCoreCount cores. A second
	// core would add a third to the CPU time per frame.
	maxMatchesPerWorker = 125
	encoderCoreCount    = 1
	// encoderExitTimeout counts from the run's end. Only a paused worker reaches it.
	encoderExitTimeout  = encoder.SaveTimeout + 2*time.Second
	audienceExitTimeout = time.Minute
)

// worker is a child process that runs one job.
type worker struct {
	*localcluster.Process
	outputPath string
}

func (r *shardRun) newWorker(name string, work job) (worker, error) {
	jobPath := filepath.Join(r.directory, name+".job")
	work.ScenarioName, work.ScenarioSource, work.Seed = r.scenario.Name, r.scenario.Source, r.scenario.Seed
	work.Clock, work.Access = r.clock, r.access
	launcher := localcluster.Cluster{Spec: localcluster.Spec{Binary: r.options.WorkerBinary, Directory: r.directory}}
	process := launcher.NewProcess(name, WorkerCommand, jobPath)
	r.addCleanup(process.Kill)
	os.Remove(process.LogPath) // An earlier run may have used the log directory.
	return worker{Process: process, outputPath: GetOutputPath(jobPath)}, report.WriteGobFile(jobPath, work)
}

func (r *shardRun) startAudience() error {
	viewerCount, hostCount := r.scenario.CountViewers(), len(r.layout.Hosts[roleViewer])
	if viewerCount == 0 {
		return nil
	}
	var relays []protocol.Endpoint
	for _, relay := range r.cluster.ListNodes(cluster.RoleRelay) {
		relays = append(relays, protocol.Endpoint{Node: relay.ID, URL: "ws" + strings.TrimPrefix(relay.PublicURL, "http") + protocol.SubscribePath})
	}
	workersPerHost := (viewerCount-1)/(hostCount*maxViewersPerWorker) + 1
	for index := range workersPerHost * hostCount {
		if r.layout.getHost(roleViewer, index) != r.layout.Host {
			continue
		}
		process, err := r.newWorker(fmt.Sprintf("audience-%d", index), job{
			CoreCount: max(1, cmp.Or(len(r.cores.others), runtime.NumCPU())/workersPerHost),
			Audience:  &audienceJob{WorkerIndex: index, WorkerCount: workersPerHost * hostCount, Relays: relays},
		})
		if err == nil {
			err = process.Start()
		}
		if err != nil {
			return err
		}
		r.audience = append(r.audience, process)
	}
	return nil
}

// encoderWorker publishes matches of one group. It sends its log through a named
// pipe, whose contents survive SIGKILL and never wait for a disk.
type encoderWorker struct {
	worker
	group string
	log   *encoder.Log

	mutex    sync.Mutex
	isClosed bool
	readers  errgroup.Group
}

// Start starts or restarts the worker with a new pipe. After close it does nothing.
func (w *encoderWorker) Start() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := w.readers.Wait(); err != nil || w.isClosed {
		return err
	}
	reader, writer, err := createNamedPipe(w.outputPath)
	if err != nil {
		return err
	}
	err = w.Process.Start()
	w.readers.Go(func() error {
		_ = w.Wait(context.Background()) // close reports an unrequested exit.
		return writer.Close()
	})
	w.readers.Go(func() error { return errors.Join(w.log.ReadEvents(reader), reader.Close()) })
	return err
}

// createNamedPipe returns both ends; the reader sees no end of file while the writer
// is open. The reader is in blocking mode, which keeps it out of the runtime's
// poller, where every write would wake a thread.
func createNamedPipe(path string) (reader, writer *os.File, err error) {
	os.Remove(path)
	if err := unix.Mkfifo(path, 0o600); err != nil {
		return nil, nil, fmt.Errorf("create the named pipe %s: %w", path, err)
	}
	openEnd := func(mode int) (*os.File, error) {
		descriptor, err := unix.Open(path, mode|unix.O_CLOEXEC, 0)
		if err != nil {
			return nil, fmt.Errorf("open the named pipe %s: %w", path, err)
		}
		growPipe(descriptor)
		return os.NewFile(uintptr(descriptor), path), nil
	}
	if writer, err = openEnd(unix.O_RDWR); err != nil { // O_RDWR does not wait for the other end.
		return nil, nil, err
	}
	if reader, err = openEnd(unix.O_RDONLY); err != nil {
		writer.Close()
	}
	return reader, writer, err
}

// close waits for the worker's exit until ctx is done, and then for the end of its log.
func (w *encoderWorker) close(ctx context.Context) (exitErr, logErr error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isClosed, exitErr = true, w.Wait(ctx)
	w.Kill()
	return exitErr, w.readers.Wait()
}

func (r *shardRun) startEncoders() error {
	r.matches = slices.DeleteFunc(r.scenario.ListMatches(), func(match scenario.Match) bool {
		return r.layout.getHost(scenario.RoleEncoder, match.Index) != r.layout.Host
	})
	r.log = encoder.NewLog(r.matches)
	everyone := population.New(r.scenario)
	indexesByGroup := map[string][]int{}
	for _, match := range r.matches {
		indexesByGroup[match.Group.Name] = append(indexesByGroup[match.Group.Name], match.Index)
	}
	for group, indexes := range indexesByGroup {
		matchesPerWorker, hasUplink := maxMatchesPerWorker, r.scenario.FindMatchGroup(group).Uplink != ""
		if hasUplink {
			matchesPerWorker = 1
		}
		for part := range slices.Chunk(indexes, matchesPerWorker) {
			process, err := r.newWorker(fmt.Sprintf("encoder-%s-%d", group, part[0]), job{
				CoreCount: encoderCoreCount, Encoder: &encoderJob{MatchIndexes: part},
			})
			if err == nil && hasUplink {
				match := &everyone.Matches[part[0]]
				err = r.addUplink(process, kernellink.Config{
					Profile: everyone.GetUplink(match), IsUplink: true, LossPercent: match.Group.UplinkLossPercent,
					Seed: uint64(r.scenario.Seed)<<32 + uint64(match.Index),
				})
			}
			if err != nil {
				return err
			}
			r.encoders = append(r.encoders, &encoderWorker{worker: process, group: group, log: r.log})
			if err := r.encoders[len(r.encoders)-1].Start(); err != nil {
				return err
			}
		}
	}
	return nil
}

// addUplink makes process start behind a kernel link. The delay line is in this process, so
// that a fault of the encoder does not stop the packets that it has sent.
func (r *shardRun) addUplink(process worker, config kernellink.Config) error {
	uplink := kernellink.NewLink(config)
	line, err := kernellink.StartInNamespace([]*kernellink.Link{uplink}, r.clock.Now)
	if err != nil {
		return err
	}
	r.uplinks = append(r.uplinks, line)
	process.SetStartCommand(func(command *exec.Cmd) error { return line.Namespace.Do(command.Start) })
	return nil
}

// collectEncoders ends the encoder workers. Afterwards the log is complete.
func (r *shardRun) collectEncoders(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, encoderExitTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, process := range r.encoders {
		lastsToEnd := func(fault scenario.Fault) bool {
			return fault.Target == scenario.Target{Role: scenario.RoleEncoder, Selector: process.group} &&
				(fault.Duration == 0 || fault.At+fault.Duration >= r.scenario.Duration)
		}
		group.Go(func() {
			exitErr, logErr := process.close(ctx)
			if r.invalidateOnError(logErr); !slices.ContainsFunc(r.scenario.Faults, lastsToEnd) {
				r.invalidateOnError(exitErr)
			}
		})
	}
	group.Wait()
}

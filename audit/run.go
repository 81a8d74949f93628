//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/audit/check"
	"tuvalo.example/spectator/audit/cluster"
	"tuvalo.example/spectator/audit/record"
	"tuvalo.example/spectator/audit/wire"
)

const (
	recoveryTimeout = check.RecoveryTimeout
	stallThreshold  = 100 * time.Millisecond
)

// run is one scenario in progress.
type run struct {
	*cluster.Cluster
	name, directory string
	ctx             context.Context // Canceled when the scenario ends.
	client          *wire.Client    // Has an admin token.
	record          *record.Record
	random          *rand.Rand // For the scenario's goroutine only.
	clients         sync.WaitGroup
	matches         []string // Those to replay. Guarded by record.Update.
}

func runScenario(name, binary string, seed uint64) error {
	directory, err := os.MkdirTemp("", "tuvalo-audit-"+name+"-")
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	r := &run{name: name, directory: directory, ctx: ctx, record: &record.Record{Started: time.Now()}, random: rand.New(rand.NewPCG(seed, 0))}
	r.record.Matches = map[string]record.Match{}
	config := scenarios[name].cluster
	config.Binary, config.Directory = binary, directory
	config.ReportExit = func(nodeID, status string) {
		r.expectResult("exit of "+nodeID, status, "signal: killed", "exit status 0")
	}
	config.CoordinatorFlags = append(config.CoordinatorFlags, r.startWebhookReceiver()...)
	r.Cluster = cluster.Start(config)
	r.client = wire.NewClient(r.PublicURLs, r.SignToken("admin", "*", time.Hour), r.TLSConfig)
	r.startStallDetectors()
	if r.waitUntilRecovered("first start") {
		scenarios[name].execute(r)
	}
	cancel()
	r.clients.Wait()
	r.Close()
	report, violationCount := check.FormatReport(r.record)
	fmt.Printf("\n== %s, seed %d, %.0f s\n%s", name, seed, time.Since(r.record.Started).Seconds(), report)
	if violationCount > 0 {
		return fmt.Errorf("%d violations; node logs and disks are in %s", violationCount, directory)
	}
	return os.RemoveAll(directory)
}

// startStallDetectors records each period in which a thread on any permitted CPU woke more than stallThreshold late.
func (r *run) startStallDetectors() {
	const period = 40 * time.Millisecond
	var permitted unix.CPUSet
	if err := unix.SchedGetaffinity(0, &permitted); err != nil {
		panic(err)
	}
	for cpu := range 1024 {
		if !permitted.IsSet(cpu) {
			continue
		}
		r.clients.Go(func() {
			runtime.LockOSThread()
			var affinity unix.CPUSet
			affinity.Set(cpu)
			if err := unix.SchedSetaffinity(0, &affinity); err != nil {
				panic(err)
			}
			for previous := time.Now(); r.ctx.Err() == nil; {
				time.Sleep(period)
				now := time.Now()
				if now.Sub(previous) > period+stallThreshold {
					r.record.Update(func() { r.record.Stalls = append(r.record.Stalls, record.Interval{Start: previous, End: now}) })
				}
				previous = now
			}
		})
	}
}

func (r *run) logStep(format string, arguments ...any) {
	fmt.Fprintf(os.Stderr, "%s %-8s %6.1fs %s\n", time.Now().Format("15:04:05.000"), r.name,
		time.Since(r.record.Started).Seconds(), fmt.Sprintf(format, arguments...))
}

func (r *run) addProbe(probe record.Probe) {
	probe.Time = time.Now()
	r.record.Update(func() { r.record.Probes = append(r.record.Probes, probe) })
}

func (r *run) expectResult(name, actual string, expected ...string) {
	r.addProbe(record.Probe{Name: name, Actual: actual, Expected: expected})
}

// expectFor is expectResult for a probe that the named check counts.
func (r *run) expectFor(check, name, actual string, expected ...string) {
	r.addProbe(record.Probe{Check: check, Name: name, Actual: actual, Expected: expected})
}

// beginInterval returns the function that ends the interval and appends it to intervals.
func (r *run) beginInterval(intervals *[]record.Interval) (end func()) {
	start := time.Now()
	return func() {
		r.record.Update(func() { *intervals = append(*intervals, record.Interval{Start: start, End: time.Now()}) })
	}
}

// pollResult returns the result of getResult once it is expected, or once timeout has passed.
func pollResult(timeout time.Duration, expected string, getResult func() string) string {
	deadline := time.Now().Add(timeout)
	result := getResult()
	for result != expected && time.Now().Before(deadline) {
		time.Sleep(200 * time.Millisecond)
		result = getResult()
	}
	return result
}

// waitUntil polls getResult, and records a violation unless it returns expected within recoveryTimeout.
func (r *run) waitUntil(name, expected string, getResult func() string) bool {
	result := pollResult(recoveryTimeout, expected, getResult)
	r.expectResult(name, result, expected)
	return result == expected
}

// waitUntilRecovered waits until each coordinator reports a quorum, all nodes ready and no repair backlog.
func (r *run) waitUntilRecovered(cause string) bool {
	time.Sleep(1500 * time.Millisecond) // The status is up to one heartbeat old.
	return r.waitUntil("recovery after "+cause, "ok", func() string {
		for _, url := range r.PublicURLs {
			if health := r.getHealth(url); health != "ok" {
				return url + ": " + health
			}
		}
		return "ok"
	})
}

func (r *run) getHealth(coordinatorURL string) string {
	var status struct {
		HasQuorum bool `json:"has_quorum"`
		Nodes     []struct {
			ID          string
			Live, Ready bool
			Load        struct {
				Archive struct {
					RepairBacklog int `json:"repair_backlog"`
				}
			}
		}
	}
	client := *r.client
	client.Coordinators = []string{coordinatorURL}
	if code := client.CallAPI(http.MethodGet, "/v1/status", &status); !status.HasQuorum || len(status.Nodes) != len(r.Nodes) {
		return fmt.Sprintf("status %s, has_quorum %t, %d nodes", code, status.HasQuorum, len(status.Nodes))
	}
	for _, node := range status.Nodes {
		if !node.Live || !node.Ready || node.Load.Archive.RepairBacklog > 0 {
			return fmt.Sprintf("%+v", node)
		}
	}
	return "ok"
}

package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/runclock"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

const (
	// referenceTimeout is how much later than this host the reference host may be started.
	referenceTimeout = 2 * time.Minute
	// The first measurement sets the clock, so it takes more probes than later checks.
	initialProbeCount = 32
	checkProbeCount   = 8
	driftInterval     = 10 * time.Second
	hostPollInterval  = 500 * time.Millisecond
	// A first measurement with a larger error than maxInitialClockError would make frames look late. It is
	// repeated until clockRetryLead before the start, and for at most clockRetryPeriod: a distant host never
	// gets below half of its round trip, and its nodes need the time to start.
	maxInitialClockError = 10 * time.Millisecond
	clockRetryLead       = 10 * time.Second
	clockRetryPeriod     = 10 * time.Second
)

func (r *shardRun) getClockAddress(host string) netip.AddrPort {
	return netip.AddrPortFrom(r.addresses[host], uint16(r.layout.BasePort))
}

func (r *shardRun) probeHost(ctx context.Context, host string, probeCount int) (runclock.Measurement, error) {
	return runclock.Measure(ctx, r.getClockAddress(host), r.shard.RunID, r.clock, probeCount)
}

// joinHosts resolves the hosts of a sharded run and adopts the reference host's run time.
func (r *shardRun) joinHosts(ctx context.Context) (err error) {
	if r.addresses, err = r.layout.resolveHosts(ctx); err != nil {
		return err
	}
	if r.addresses[r.layout.Host].IsLoopback() && needsPacketFilter(r.scenario) {
		return fmt.Errorf("host %s has a loopback address, which cannot be partitioned or throttled; use 'tuvalo-bench run'", r.layout.Host)
	}
	r.clock = runclock.StartAt(r.layout.StartAt)
	r.shard.StartedAt = r.clock.ToTime(0)
	if r.layout.Host != r.layout.getReferenceHost() {
		if err := r.synchronizeClock(ctx); err != nil {
			return err
		}
	}
	if now := r.clock.Now(); now > -workerLead {
		return fmt.Errorf("--start-at must be at least %v ahead on host %s, but is %v ahead",
			workerLead, r.layout.getReferenceHost(), -now.Round(time.Millisecond))
	}
	if r.clockServer, err = runclock.StartServer(r.getClockAddress(r.layout.Host), r.shard.RunID, r.clock); err != nil {
		return err
	}
	r.addCleanup(func() { r.clockServer.Close() })
	return nil
}

func (r *shardRun) synchronizeClock(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, referenceTimeout)
	defer cancel()
	bestError := referenceTimeout
	var firstAnswerAt time.Time
	for {
		measurement, err := r.probeHost(ctx, r.layout.getReferenceHost(), 1)
		if err == nil {
			firstAnswerAt = cmp.Or(firstAnswerAt, time.Now())
			measurement, err = r.probeHost(ctx, r.layout.getReferenceHost(), initialProbeCount)
		}
		if err == nil && measurement.MaxError < bestError {
			r.clock, bestError = r.clock.Adjust(measurement.Offset), measurement.MaxError
			r.shard.StartedAt, r.shard.Host.ClockErrorMs = measurement.StartedAt, convertToMs(measurement.MaxError)
			r.shard.Host.WallClockOffsetMs = convertToMs(r.clock.ToTime(0).Sub(measurement.StartedAt))
		}
		mayRetry := r.clock.Now() < -clockRetryLead && time.Since(firstAnswerAt) < clockRetryPeriod
		if err == nil && (bestError <= maxInitialClockError || !mayRetry) {
			return nil
		}
		if !r.clock.SleepUntil(ctx, r.clock.Now()+hostPollInterval) {
			return errors.Join(err, errors.New("the first coordinator's host must run with the same scenario, --seed and --hosts"))
		}
	}
}

// trackClockError measures against the reference host until the run's end. It does
// not adjust the clock, so the bound includes drift.
func (r *shardRun) trackClockError(ctx context.Context) {
	// Counting back from the end puts a measurement where the drift is greatest.
	last := r.scenario.Duration - time.Second
	for at := last % driftInterval; at <= last && r.clock.SleepUntil(ctx, at); at += driftInterval {
		// The network between the hosts may be under test, so a failure is no error.
		if measurement, err := r.probeHost(ctx, r.layout.getReferenceHost(), checkProbeCount); err == nil {
			r.shard.Host.ClockErrorMs = max(r.shard.Host.ClockErrorMs, convertToMs(measurement.Offset.Abs()+measurement.MaxError))
		}
	}
}

// waitForReplays keeps this host's nodes running until every encoder host has
// finished its final replay or no longer answers.
func (r *shardRun) waitForReplays(ctx context.Context) {
	r.clockServer.SetFinished()
	if len(r.nodes) == 0 {
		return
	}
	for _, host := range r.layout.Hosts[scenario.RoleEncoder] {
		for {
			measurement, err := r.probeHost(ctx, host, checkProbeCount)
			if err != nil || measurement.IsFinished || !r.clock.SleepUntil(ctx, r.clock.Now()+hostPollInterval) {
				break
			}
		}
	}
}

func convertToMs(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"tuvalo.example/spectator/audit/check"
	"tuvalo.example/spectator/audit/cluster"
	"tuvalo.example/spectator/audit/record"
	"tuvalo.example/spectator/audit/wire"
)

var (
	defaultStream     = wire.StreamOptions{BitrateKbps: 600, KeyframeInterval: 2 * time.Second}
	highBitrateStream = wire.StreamOptions{BitrateKbps: 1500, KeyframeInterval: 2 * time.Second, SendsStarting: true}
	startingStream    = wire.StreamOptions{BitrateKbps: 600, KeyframeInterval: 2 * time.Second, SendsStarting: true}
	idleStream        = wire.StreamOptions{BitrateKbps: 600, KeyframeInterval: 2 * time.Second, IdleDuration: 3100 * time.Millisecond}
	maxBitrateStream  = wire.StreamOptions{BitrateKbps: 48_000, KeyframeInterval: 2 * time.Second}
	longGOPStream     = wire.StreamOptions{BitrateKbps: 600, KeyframeInterval: 20 * time.Second}
	budgetedStream    = wire.StreamOptions{BitrateKbps: 600, KeyframeInterval: 20 * time.Second, HasKeyframeBudget: true, SendsStarting: true}
)

type audience map[record.Class]int

var mixedAudience = audience{record.Fast: 8, record.Slow: 2, record.Shaped: 2, record.Pausing: 1, record.Stalled: 1, record.BaseLayer: 1, record.Requester: 1, record.Resetting: 1}

// publication is a running encoder.
type publication struct {
	grant      wire.Grant
	crash, end func()
	stopped    chan struct{}
	history    *record.Encoder // Set before stopped is closed.
}

func (r *run) newScopedClient(scope, match string) *wire.Client {
	client := *r.client
	client.Token = r.SignToken(scope, match, time.Hour)
	return &client
}

// acquireGrant retries until it gets a grant. After recoveryTimeout it records a violation and returns a zero grant.
func (r *run) acquireGrant(match string) (grant wire.Grant) {
	r.waitUntil("grant for "+match, "ok", func() (code string) {
		grant, code = r.newScopedClient("publish", match).RequestGrant(match)
		return code
	})
	return grant
}

func (r *run) startEncoder(grant wire.Grant, stream wire.StreamOptions, sourceAddress string) *publication {
	ctx, cancel := context.WithCancel(r.ctx)
	end := make(chan struct{})
	p := &publication{grant: grant, crash: cancel, end: sync.OnceFunc(func() { close(end) }), stopped: make(chan struct{})}
	client := r.newScopedClient("publish", grant.Match)
	client.DialSocket = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(sourceAddress)}}).DialContext
	r.record.Update(func() {
		if !slices.Contains(r.matches, grant.Match) {
			r.matches = append(r.matches, grant.Match)
		}
	})
	r.clients.Go(func() {
		p.history = client.PublishMatch(ctx, grant, stream, end)
		r.record.Update(func() { r.record.Encoders = append(r.record.Encoders, p.history) })
		close(p.stopped)
	})
	return p
}

// getOutcome returns "running", "ended", "crashed" or the code of the Error that stopped the encoder.
func (p *publication) getOutcome() string {
	select {
	case <-p.stopped:
	default:
		return "running"
	}
	if !p.history.EndConfirmed.IsZero() {
		return "ended"
	}
	if count := len(p.history.Errors); count > 0 {
		return record.GetErrorCode(p.history.Errors[count-1])
	}
	return "crashed"
}

func (r *run) startMatch(match string, stream wire.StreamOptions, viewers audience) *publication {
	p := r.startEncoder(r.acquireGrant(match), stream, cluster.ClientAddress)
	r.startViewers(r.ctx, match, stream, viewers)
	return p
}

// startViewers gives slow viewers 30% to 75% of the bitrate.
func (r *run) startViewers(ctx context.Context, match string, stream wire.StreamOptions, viewers audience) {
	for class, count := range viewers {
		for index := range count {
			r.clients.Go(func() {
				// Placement puts a small audience on one relay, so half of the viewers start at another candidate.
				options := wire.ViewerOptions{Class: class, RateKbps: stream.BitrateKbps * (30 + index%4*15) / 100, FirstRelayIndex: index % 2 * (index/2 + 1)}
				options.SendsLinkRate = (index+index/4)%2 == 0 // Eight viewers cover each rate with and without it.
				client := r.newScopedClient("watch", match)
				switch class {
				case record.Shaped:
					client.DialSocket = r.CreateShapedLink(options.RateKbps)
				case record.Caster:
					client = r.newScopedClient("watch undelayed", match)
				}
				history := client.WatchMatch(ctx, match, options)
				r.record.Update(func() { r.record.Viewers = append(r.record.Viewers, history) })
			})
		}
	}
}

func (r *run) endMatches(publications ...*publication) {
	for _, p := range publications {
		p.end()
	}
	var group sync.WaitGroup
	for _, p := range publications {
		group.Go(func() {
			match := p.grant.Match
			r.waitUntil("End of "+match, "ended", func() string {
				if outcome := p.getOutcome(); outcome != "match_ended" {
					return outcome
				}
				return "ended" // The echo was lost with its connection.
			})
			r.waitUntilTicketIsRefused(p)
		})
	}
	group.Wait()
}

// repeatInBackground starts action once per period, and returns the function that stops it and waits for all calls.
func (r *run) repeatInBackground(period time.Duration, action func(iteration int)) (stop func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	var calls sync.WaitGroup
	calls.Go(func() {
		for iteration := 0; ctx.Err() == nil; iteration++ {
			calls.Go(func() { action(iteration) })
			time.Sleep(period)
		}
	})
	r.clients.Go(calls.Wait)
	return func() { cancel(); calls.Wait() }
}

// startChurn keeps viewers joining and leaving match.
func (r *run) startChurn(match string) (stop func()) {
	return r.repeatInBackground(500*time.Millisecond, func(iteration int) {
		ctx, cancel := context.WithCancel(r.ctx)
		time.AfterFunc(time.Duration(1+iteration%9)*time.Second, cancel)
		r.startViewers(ctx, match, defaultStream, audience{record.Fast: 1})
	})
}

// startShortMatches keeps matches starting and ending, so that both coincide with every fault.
func (r *run) startShortMatches() (stop func()) {
	return r.repeatInBackground(time.Second, func(iteration int) {
		match := fmt.Sprintf("short-%d", iteration)
		grant, code := r.client.RequestGrant(match)
		r.expectResult("grant for "+match, code, "ok", "unavailable", "overloaded")
		if code != "ok" {
			return
		}
		stream := wire.StreamOptions{BitrateKbps: 200, KeyframeInterval: 2 * time.Second, SendsStarting: iteration%2 == 0}
		p := r.startEncoder(grant, stream, cluster.ClientAddress)
		r.startViewers(r.ctx, match, stream, audience{record.Fast: 2})
		time.Sleep(time.Duration(500+iteration%7*400) * time.Millisecond)
		p.end()
		select {
		case <-p.stopped:
			r.requestGrantAfterEnd(p)
		case <-time.After(recoveryTimeout):
		}
		r.endMatches(p)
	})
}

func (r *run) listMatches() (matches []string) {
	r.record.Update(func() { matches = slices.Clone(r.matches) })
	return matches
}

func (r *run) replayMatch(match string, from, to int64, mustSucceed bool) {
	replay := r.newScopedClient("replay", match).ReplayMatch(match, from, to)
	replay.MustSucceed = mustSucceed
	r.record.Update(func() { r.record.Replays = append(r.record.Replays, replay) })
}

// startReplays keeps replaying matches and ranges. These replays may fail, but not be silently incomplete.
func (r *run) startReplays() (stop func()) {
	return r.repeatInBackground(300*time.Millisecond, func(iteration int) {
		switch matches := r.listMatches(); iteration % 6 {
		case 0:
			r.replayMatch(matches[0], 0, 0, false)
		case 1, 2:
			from := rand.Int64N(time.Since(r.record.Started).Microseconds())
			r.replayMatch(matches[0], from, from+rand.Int64N(3e6), false)
		case 3:
			r.replayMatch(matches[rand.N(len(matches))], 0, 0, false)
		default:
			r.replayMatch(matches[max(0, len(matches)-1-rand.N(6))], 0, 0, false)
		}
	})
}

// replayAllMatches requires a complete replay of every match.
func (r *run) replayAllMatches() {
	var group sync.WaitGroup
	for _, match := range r.listMatches() {
		group.Go(func() { r.replayMatch(match, 0, 0, true) })
		time.Sleep(10 * time.Millisecond)
	}
	group.Wait()
}

// finishScenario ends and replays the matches, and leaves viewers the time that they have to learn of the end.
// Every coordinator must then refuse tickets.
func (r *run) finishScenario(publications ...*publication) {
	r.logStep("end the matches")
	r.endMatches(publications...)
	deadline := time.Now().Add(check.EndTimeout + time.Second)
	r.replayAllMatches()
	time.Sleep(time.Until(deadline))
	for _, url := range r.PublicURLs {
		client := *r.client
		client.Coordinators = []string{url}
		for _, p := range publications {
			_, code := client.RequestTicket(p.grant.Match)
			r.expectResult("ticket for the ended "+p.grant.Match+" at "+url, code, "match_ended")
		}
	}
}

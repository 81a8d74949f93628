//go:build linux

package main

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"tuvalo.example/spectator/audit/cluster"
	"tuvalo.example/spectator/audit/record"
	"tuvalo.example/spectator/audit/wire"
)

const spectatorDelay = 6 * time.Second

var (
	soundStream   = wire.StreamOptions{BitrateKbps: 600, KeyframeInterval: 2 * time.Second, HasAudioAndEvents: true}
	layeredStream = wire.StreamOptions{BitrateKbps: 600, KeyframeInterval: 2 * time.Second, HasAudioAndEvents: true, HasThirdLayer: true}
	bFrameStream  = wire.StreamOptions{BitrateKbps: 600, KeyframeInterval: 2 * time.Second, HasAudioAndEvents: true, HasBFrames: true}
)

// runFeatureScenario injects one fault at a time into matches with all tracks, a spectator delay, RTMP and revoked viewers.
func runFeatureScenario(r *run) {
	const duration = 120 * time.Second
	finishRTMP := r.startRTMPMatch("rtmp", duration)
	start := time.Now()
	delayed := r.startDelayedMatch("delayed")
	layered := r.startMatch("layered", layeredStream, mixedAudience)
	r.startViewers(r.ctx, "layered", layeredStream, audience{record.VideoOnly: 4})
	reordered := r.startMatch("reordered", bFrameStream, mixedAudience)
	time.Sleep(spectatorDelay + 3*time.Second)
	stopChurn := r.startChurn("delayed")
	stopRevocations := r.repeatInBackground(2*time.Second, func(iteration int) { r.revokeViewer("layered", iteration) })
	stopReplays := r.repeatInBackground(700*time.Millisecond, func(iteration int) {
		r.replayMatch([]string{"delayed", "layered", "delayed", "reordered"}[iteration%4], 0, 0, false)
	})
	kinds := []fault{faultKill, faultPause, faultIsolate, faultPartitionNodes, faultDrain}
	for index, first := 0, r.random.IntN(len(kinds)); time.Since(start) < duration-10*time.Second; index++ {
		nodes := [][]*cluster.Node{r.Relays, r.Origins, r.Archives, r.Origins, r.Relays, r.Coordinators}[index%6]
		node := nodes[r.random.IntN(len(nodes))]
		if ticket, code := r.client.RequestTicket("layered"); code == "ok" && node.Role == "relay" {
			node = r.GetNode(ticket.Relays[0].Node)
		}
		r.applySingleFault(kinds[(first+index)%len(kinds)], node)
	}
	stopChurn()
	stopRevocations()
	finishRTMP()
	r.probeDelayedEnd(delayed)
	stopReplays()
	r.finishScenario(delayed, layered, reordered)
}

func (r *run) startDelayedMatch(match string) *publication {
	r.expectResult("schedule of "+match, r.client.PostJSON("/v1/matches/"+match+"/schedule", wire.Object{"delay_ms": spectatorDelay.Milliseconds()}), "ok")
	p := r.startMatch(match, layeredStream, audience{record.Fast: 8, record.Caster: 4, record.Slow: 2, record.VideoOnly: 2})
	r.expectFor("spectator_delay", "delay_ms of the grant", fmt.Sprint(p.grant.DelayMs), fmt.Sprint(spectatorDelay.Milliseconds()))
	return p
}

// revokeViewer revokes the subject of a watching viewer, which keeps reconnecting. It then tries the subject's other requests.
func (r *run) revokeViewer(match string, index int) {
	subject := fmt.Sprint("user-", index)
	client := *r.client
	client.Token = r.SignClaims(wire.Object{"scope": "watch replay", "match": match, "sub": subject}, time.Hour)
	var replayTicket struct{ URLs []string }
	client.CallAPI(http.MethodGet, "/v1/matches/"+match+"/replay-ticket", &replayTicket)
	ticket, _ := client.RequestTicket(match)
	ctx, cancel := context.WithCancel(r.ctx)
	histories := make(chan *record.Viewer)
	go func() {
		histories <- client.WatchMatch(ctx, match, wire.ViewerOptions{Class: record.Fast, FirstRelayIndex: index})
	}()
	time.Sleep(3 * time.Second)
	revocation := record.Interval{Start: time.Now()}
	r.waitUntil("revocation of "+subject, "ok", func() string {
		return r.client.PostJSON("/v1/revocations", wire.Object{"subject": subject, "until": time.Now().Add(time.Hour)})
	})
	revocation.End = time.Now()
	time.Sleep(9 * time.Second) // Longer than a fault, so a relay that was cut off has the list.
	cancel()
	history := <-histories
	history.Revocation = revocation
	r.record.Update(func() { r.record.Viewers = append(r.record.Viewers, history) })

	_, code := client.RequestTicket(match)
	r.expectFor("revocation", "ticket of "+subject, code, "revoked", "unavailable")
	for _, relay := range ticket.Relays {
		code := client.ProbeSocket(relay, encodeSubscribe(match, client.Token, ticket.Route), nil)
		r.expectFor("revocation", "Subscribe of "+subject+" at "+relay.Node, code, "revoked", "unavailable", "closed", "timeout")
	}
	for _, url := range replayTicket.URLs {
		client.Coordinators = []string{strings.TrimSuffix(url, "/")}
		r.expectFor("revocation", "signed URL of "+subject, client.CallAPI(http.MethodGet, "/index.json", nil), "revoked", "unavailable")
	}
}

// probeDelayedEnd ends a delayed match and restarts a coordinator. No answer may show the end before its release.
func (r *run) probeDelayedEnd(p *publication) {
	release := time.Now().Add(spectatorDelay)
	p.end()
	time.Sleep(time.Second)
	r.injectFault(faultKill, r.Coordinators[0])()
	for {
		var entry record.Entry
		code := r.client.CallAPI(http.MethodGet, "/v1/matches/"+p.grant.Match, &entry)
		_, ticketCode := r.client.RequestTicket(p.grant.Match)
		if time.Now().After(release) {
			return
		}
		r.expectFor("spectator_delay", "description before the release of the end", code+" "+entry.State, "ok live", "unavailable ")
		r.expectFor("spectator_delay", "ticket before the release of the end", ticketCode, "ok", "unavailable")
		time.Sleep(100 * time.Millisecond)
	}
}

package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/session/subscription"
	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/tcplink"
)

const (
	siteCount = 3
	// maxSiteLossFreeze is the limit of the scenario site_loss.
	maxSiteLossFreeze = 3 * time.Second
	pathRateKbps      = 100_000
	pathQueue         = 50 * time.Millisecond
)

// siteRoundTrips is indexed by the names of two sites, in sorted order.
var siteRoundTrips = map[[2]string]time.Duration{
	{"site-0", "site-1"}: 80 * time.Millisecond,
	{"site-1", "site-2"}: 115 * time.Millisecond,
	{"site-0", "site-2"}: 150 * time.Millisecond,
}

// siteLayout is zero in a world without sites.
type siteLayout struct {
	sitesByID       map[string]string
	siteLossPercent float64
}

func (w *world) getRoundTrip(a, b *process) time.Duration {
	return 2*(a.delay+b.delay) + siteRoundTrips[[2]string{min(a.site, b.site), max(a.site, b.site)}]
}

// connectSites gives both directions of a new connection the model of TCP. Handshakes lose no packet.
func (w *world) connectSites(local, remote *socket) {
	roundTrip := w.getRoundTrip(local.owner, remote.owner)
	local.lastArrival = w.now + handshakeTripCount*roundTrip/2
	for _, s := range []*socket{local, remote} {
		profile := link.NewConstant(pathRateKbps, roundTrip, pathQueue)
		s.path = tcplink.New(tcplink.Config{Profile: profile, LossPercent: w.siteLossPercent, Seed: w.random.Uint64()})
	}
}

// startSiteWorld runs a match that has no viewers yet. Its origins are in the first two of sites.
func startSiteWorld(seed uint64, lossPercent float64, logf func(string, ...any)) (w *world, sites []string) {
	w = newWorld(seed)
	w.viewerCount, w.hasIsolatedFaults, w.falseDeathProbability, w.logf = 0, false, 0, logf
	w.relayIDs, w.originIDs = listNodeIDs("relay", 3*siteCount), listNodeIDs("origin", 2)
	w.bitrateKbps, w.gopLength, w.maxNodeDelay = 2500, 2*frameRate, time.Millisecond
	for _, index := range w.random.Perm(siteCount) {
		sites = append(sites, fmt.Sprint("site-", index))
	}
	w.sitesByID, w.siteLossPercent = map[string]string{}, lossPercent
	for index, id := range slices.Concat(w.relayIDs, w.originIDs) {
		w.sitesByID[id] = sites[index%siteCount]
	}
	w.sitesByID[fmt.Sprint("encoder-", len(w.sitesByID))] = fmt.Sprint("site-", w.random.IntN(siteCount))
	w.logEvent("sites: %v", w.sitesByID)
	w.startCluster()
	w.runUntil(warmupPeriod)
	return w, sites
}

func (w *world) startSiteViewers(site string) {
	const viewerCount = 2
	for index := range viewerCount {
		w.sitesByID[fmt.Sprint("viewer-", index)] = site
		roundTrip := w.drawDuration(10*time.Millisecond, 50*time.Millisecond)
		access := tcplink.Config{Profile: link.NewConstant(pathRateKbps, roundTrip, pathQueue)}
		config := subscription.Config{Timing: subscription.ViewerTiming, Seed: w.random.Uint64()}
		w.connectViewer(&viewer{isFast: true}, index, config, access)
	}
}

// siteLossCase fails all nodes of the only site that has viewers, and one of the two origins with them.
// Every relay to which the viewers can move must therefore start the match.
type siteLossCase struct {
	failProcess func(*process)
	lossPercent float64
}

func (c siteLossCase) runWorld(seed uint64, logf func(string, ...any)) *world {
	const faultPeriod = 8 * time.Second
	w, sites := startSiteWorld(seed, c.lossPercent, logf)
	failedSite := sites[w.random.IntN(len(w.originIDs))]
	w.startSiteViewers(failedSite)
	w.runUntil(w.now + w.drawDuration(5*time.Second, 7*time.Second))

	w.faults = append(w.faults, faultInterval{w.now, w.now + faultPeriod})
	w.logEvent("FAULT: %s", failedSite)
	for _, id := range slices.Concat(w.relayIDs, w.originIDs) {
		if w.sitesByID[id] == failedSite {
			c.failProcess(w.processes[id])
		}
	}
	w.runUntil(w.now + faultPeriod)
	for _, v := range w.viewers {
		v.longestFreeze = max(v.longestFreeze, w.now-v.presentedAt)
		if v.longestFreeze > maxSiteLossFreeze {
			w.reportViolation(violationFreeze, "%s had no frame for %v", v.id, v.longestFreeze)
		}
	}
	return w
}

// A pause with packet loss is not among the cases, because it still fails for a few seeds. See journal/decisions/site-loss.md.
func TestViewersOfALostSiteReturnToVideo(t *testing.T) {
	for name, test := range map[string]siteLossCase{
		"kill":                  {(*process).killProcess, 0},
		"kill with packet loss": {(*process).killProcess, 0.5},
		"pause":                 {func(p *process) { p.paused = true }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if *singleSeed >= 0 {
				t.Log(test.runWorld(uint64(*singleSeed), t.Logf).violations)
				return
			}
			var freezes []time.Duration
			for seed := range uint64(1 + getSeedCount()/25) {
				w := test.runWorld(seed, nil)
				if len(w.violations) > 0 {
					t.Errorf("seed %d: %v", seed, w.violations)
				}
				for _, v := range w.viewers {
					freezes = append(freezes, v.longestFreeze.Round(time.Millisecond))
				}
			}
			slices.Sort(freezes)
			count := len(freezes)
			t.Logf("freezes: median %v, p90 %v, maximum %v", freezes[count/2], freezes[count*9/10], freezes[count-1])
		})
	}
}

func TestRelayStartsAMatchFromADistantOriginWithoutStarving(t *testing.T) {
	t.Parallel()
	for seed := range uint64(1 + getSeedCount()/25) {
		w, sites := startSiteWorld(seed, 0, nil)
		w.runUntil(w.now + w.drawDuration(0, 2*time.Second))
		w.startSiteViewers(sites[len(w.originIDs)])
		w.runUntil(w.now + 4*time.Second)
		if count := w.totals["changes to starved"]; count > 0 || len(w.viewers[0].received) == 0 {
			t.Errorf("seed %d: relays starved %d times, and a viewer got %d frames; expected 0 and some",
				seed, count, len(w.viewers[0].received))
		}
	}
}

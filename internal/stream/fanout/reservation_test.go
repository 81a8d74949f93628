package fanout

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/stream/overload"
	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/internal/stream/scheduler"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// newAdmissionEngine returns an engine without goroutines, whose CPU limits nothing.
func newAdmissionEngine(config Config) *Engine {
	return newEngine(config, Environment{ReadCoreCount: func() float64 { return 1000 }}, 1, clock.Now)
}

// startMatch declares configuredKbps, and appends one GOP of two frames.
func (e *Engine) startMatch(match string, configuredKbps, keyframeSize int) *Stream {
	source := testSource{stream: e.NewStream(match, StreamHooks{})}
	source.cursor.Epoch = 1
	source.stream.SetConfig(protocol.StreamConfig{Epoch: 1, Codec: "vp8", BitrateKbps: configuredKbps})
	source.appendFrame(protocol.Keyframe, keyframeSize)
	source.appendFrame(protocol.T0, 10)
	return source.stream
}

// admitViewers returns up to maxCount sessions without sockets. Like a relay, it starts a missing match after the admission.
func (e *Engine) admitViewers(request protocol.Subscribe, maxCount int) (sessions []*session) {
	for range maxCount {
		s := &session{engine: e, kind: Viewers}
		if s.reserveCapacity(&request) != nil {
			break
		}
		if s.stream = e.findStream(request.Match); s.stream == nil {
			s.stream = e.startMatch(request.Match, 2500, 10)
		}
		s.stream.subscriberCount.Add(1)
		s.updateReservation(0)
		sessions = append(sessions, s)
	}
	return sessions
}

func (e *Engine) countAdmissions(match string) int {
	return len(e.admitViewers(protocol.Subscribe{Match: match}, 1000))
}

// admitMatches returns for how many further matches the engine admits one viewer each.
func (e *Engine) admitMatches(request protocol.Subscribe) (matchCount int) {
	for ; matchCount < 1000; matchCount++ {
		if request.Match = fmt.Sprint("match-", len(e.streams)); len(e.admitViewers(request, 1)) == 0 {
			break
		}
	}
	return matchCount
}

func TestStillPictureWithoutAConfiguredBitrateReservesTheScheduledOrDefaultOne(t *testing.T) {
	for scheduledKbps, expectedCount := range map[int]int{0: 40, 500: 200, 10_000: 10} {
		e := newAdmissionEngine(Config{MaxEgressMbps: 100})
		e.startMatch(testMatch, 0, 10).ExpectBitrate(scheduledKbps)
		requireEqual(t, fmt.Sprint("viewers at ", scheduledKbps, " kbit/s"), e.countAdmissions(testMatch), expectedCount)
	}
}

func TestStrugglingViewerKeepsItsShareOfTheUplinkButNotOfTheCPU(t *testing.T) {
	e := newAdmissionEngine(Config{MaxEgressMbps: 100})
	e.startMatch(testMatch, 2500, 10)
	sessions := e.admitViewers(protocol.Subscribe{Match: testMatch}, 30)
	cpuShare := e.Controller.GetStatus().Utilizations[overload.CPU]
	for _, s := range sessions {
		s.updateReservation(500)
	}
	requireEqual(t, "whether the CPU's utilization fell", e.Controller.GetStatus().Utilizations[overload.CPU] < cpuShare, true)
	requireEqual(t, "further viewers", e.countAdmissions(testMatch), 10)
}

func TestOnlyTheMatchWithTheLargestBurstReservesIt(t *testing.T) {
	e := newAdmissionEngine(Config{MaxEgressMbps: 100})
	for match, viewerCount := range map[string]int{"popular": 5, "other": 4} {
		e.startMatch(match, 2500, 495_000) // each keyframe needs almost 4 Mbit/s
		e.admitViewers(protocol.Subscribe{Match: match}, viewerCount)
	}
	e.selectBurstingStream()
	requireEqual(t, "peak rate of the other match", e.findStream("other").getPeakRate(), overload.DefaultByteRate)
	requireEqual(t, "further viewers of the popular match", e.countAdmissions("popular"), 19)
}

func TestResumingViewersOfAnUnknownMatchAreCheckedAtItsTrueRate(t *testing.T) {
	e := newAdmissionEngine(Config{MaxEgressMbps: 100})
	e.startMatch("low", 1000, 10)
	e.admitViewers(protocol.Subscribe{Match: "low"}, 40)
	var standbys []*session
	for range 30 {
		s := &session{engine: e, kind: Viewers}
		testenv.RequireNoError(t, s.startStandby(0, &standby{subscribe: &protocol.Subscribe{Match: "high"}}))
		standbys = append(standbys, s)
	}
	for _, s := range standbys {
		testenv.RequireNoError(t, s.reserveCapacity(&protocol.Subscribe{Match: "high", Paused: true}))
	}
	stream := e.startMatch("high", 6000, 10)
	for _, s := range standbys {
		if s.stream = stream; !s.isRateAssumed || s.confirmCapacity() == nil {
			s.updateReservation(0)
		}
	}
	status := e.Controller.GetStatus()
	if status.ViewerCount < 48 || status.Utilizations[overload.Egress] > 1.04 {
		t.Fatalf("status = %+v; expected 8 to 10 of the 30 viewers beside the 40", status)
	}
}

func TestViewerThatDoesNotFitAtTheTrueRateIsRefusedBeforeItsFirstFrame(t *testing.T) {
	f := newFixture(t, Config{MaxEgressMbps: 6}, false)
	f.subscribe(Viewers, protocol.Subscribe{})
	source := testSource{stream: f.engine.NewStream("high", StreamHooks{})}
	source.cursor.Epoch = 1
	resumer := f.subscribe(Viewers, protocol.Subscribe{Match: "high", Cursor: source.cursor})
	source.stream.SetConfig(protocol.StreamConfig{Epoch: 1, Codec: "vp8", BitrateKbps: 6000})
	source.appendFrame(protocol.Keyframe, 10)
	resumer.expectError(protocol.CodeOverloaded, "egress")
}

func TestMatchesReserveDescriptors(t *testing.T) {
	e := newAdmissionEngine(Config{RingMemoryMiB: 1024})
	e.Controller, e.descriptorLimit = overload.New(getLimits(e.config, Environment{ReadCoreCount: func() float64 { return 1000 }}, 106)), 106
	requireEqual(t, "matches with one viewer each", e.admitMatches(protocol.Subscribe{}), 30)
	requireEqual(t, "descriptors for handshakes", e.countSpareDescriptors(), 10)
	e.findStream("match-1").Close()
	requireEqual(t, "descriptors after the end of a match", e.countSpareDescriptors(), 12)
}

func TestFullRingMemoryRefusesOnlyFurtherMatches(t *testing.T) {
	e := newAdmissionEngine(Config{RingMemoryMiB: 16})
	requireEqual(t, "matches of new viewers", e.admitMatches(protocol.Subscribe{}), 25)
	requireEqual(t, "further matches of viewers that fail over", e.admitMatches(protocol.Subscribe{Paused: true}), 26)
	requireEqual(t, "viewers of a carried match", len(e.admitViewers(protocol.Subscribe{Match: "match-1"}, 10)), 10)
	requireEqual(t, "refusals", e.Controller.GetStatus().RefusalCounts[overload.RingMemory], 2)
}

func TestPacketsThatTheHostDropsCountAsLosses(t *testing.T) {
	e := newAdmissionEngine(Config{})
	s := e.admitViewers(protocol.Subscribe{Match: testMatch}, 1)[0]
	s.class, s.uplink.hasBeenFast = classLive, true
	state := scheduler.TransportState{PendingBytes: 100_000, PacketCount: 100, LocalDropCount: 20}
	requireEqual(t, "verdict", s.judgeConnection(time.Second, &state), overload.Policed)
}

// TestAdmittedViewersFitWhenAllLinksRecoverAndAllPicturesMove draws matches, joins, departures and the viewers' link rates.
func TestAdmittedViewersFitWhenAllLinksRecoverAndAllPicturesMove(t *testing.T) {
	const egressKbps = 200_000
	for seed := range uint64(100) {
		e, random := newAdmissionEngine(Config{MaxEgressMbps: egressKbps / 1000}), rand.New(rand.NewPCG(seed, 0))
		var kbpsByMatch [4]int
		for index := range kbpsByMatch {
			kbps, declaration := 500+random.IntN(8000), random.IntN(3)
			switch match := fmt.Sprint(index); declaration {
			case 0:
				e.startMatch(match, kbps, 10)
			case 1:
				e.startMatch(match, 0, 10).ExpectBitrate(kbps)
			default:
				kbps = overload.DefaultByteRate / ring.BytesPerKilobit
				e.startMatch(match, 0, 10)
			}
			kbpsByMatch[index] = kbps
		}
		var sessions []*session
		neededKbps, kbpsBySession := 0, map[*session]int{}
		for range 500 {
			index := random.IntN(len(kbpsByMatch))
			admitted := e.admitViewers(protocol.Subscribe{Match: fmt.Sprint(index)}, 1)
			if fits := neededKbps+kbpsByMatch[index] <= egressKbps; fits != (len(admitted) == 1) {
				t.Fatalf("seed %d: %d viewers of %d kbit/s were admitted beside %d kbit/s", seed, len(admitted), kbpsByMatch[index], neededKbps)
			} else if fits {
				sessions, kbpsBySession[admitted[0]] = append(sessions, admitted[0]), kbpsByMatch[index]
				neededKbps += kbpsByMatch[index]
			}
			if s := sessions[random.IntN(len(sessions))]; random.IntN(3) > 0 {
				s.updateReservation(random.IntN(3000))
			} else {
				e.Controller.Release(&s.reservation)
				neededKbps, kbpsBySession[s] = neededKbps-kbpsBySession[s], 0
			}
		}
	}
}

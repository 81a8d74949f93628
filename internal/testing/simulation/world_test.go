package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/topology"
	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/protocol"
)

const (
	// warmupPeriod lets every viewer join before the first fault.
	warmupPeriod     = 3 * time.Second
	maxFaultDuration = 4 * time.Second
	// minFaultGap separates the faults of an isolated schedule.
	minFaultGap = 3 * time.Second
	// recoveryPeriod follows overlapping faults. It exceeds a viewer's longest backoff.
	recoveryPeriod = 10 * time.Second
	// finalPeriod ends every run. Its first second must reach every fast viewer.
	finalPeriod = time.Second + protocol.MaxFrameAge
	// From firstAudioSeed on, a match has audio, and may have B-frames.
	firstAudioSeed = 1_000_000
)

type violation string

const (
	violationUndecodable     violation = "undecodable"
	violationCorrupt         violation = "corrupt"
	violationOutOfOrder      violation = "out_of_order"
	violationLate            violation = "late"
	violationFastFrameLoss   violation = "fast_frame_loss"
	violationAudioLoss       violation = "audio_loss" // of a fast viewer
	violationBitrateDecrease violation = "bitrate_decrease"
	violationDuplicateEncode violation = "duplicate_encode"
	violationKeyframeSpacing violation = "keyframe_spacing"
	violationFreeze          violation = "freeze"
	violationRelayLoop       violation = "relay_loop"
	violationProtocol        violation = "protocol" // one correct component refused another
)

// defect is a deliberate bug in the wiring, which proves that a check can fail.
type defect uint8

const (
	defectNone defect = iota
	defectIgnoreReferences
	defectTruncatePayloads
	defectIgnoreCursor
	defectRestampFrames
	defectLoseT1Frames
	defectSingleCandidate
	defectCountOnlyStruggling
	defectGrantEveryEncoder
	defectBypassKeyframeLimits
	defectDisagreeOnScores
)

type faultInterval struct{ start, end time.Duration }

// world is one run: one match in a small cluster whose shape the seed decides.
type world struct {
	eventLoop
	random *rand.Rand
	defect defect
	logf   func(format string, arguments ...any) // may be nil

	match                        string
	bitrateKbps, gopLength       int
	relayFanout                  int
	maxNodeDelay                 time.Duration
	relayIDs, originIDs          []string
	viewerCount, weakViewerCount int
	// A viewer whose index modulo 3 is httpTicketResidue requests its ticket over HTTP. The others join in one connection.
	httpTicketResidue int
	hasIsolatedFaults bool
	faults            []faultInterval
	// falseDeathProbability is the chance that a relay's view lists a given live relay as dead.
	falseDeathProbability float64
	// reportsDeaths makes views list dead nodes as dead.
	reportsDeaths bool
	siteLayout
	streamShape
	// limitsOriginFeeds makes origins refuse relays, as package origin does.
	limitsOriginFeeds bool

	processes  map[string]*process
	partitions map[string]partition
	relays     map[string]*relay
	origins    map[string]*origin
	encoders   map[uint32]*encoder // by epoch
	viewers    []*viewer

	placer      *topology.Placer
	assignments []cluster.Assignment
	grantedAt   time.Duration
	sealedEpoch uint32
	lastSaved   protocol.Cursor

	violations map[violation]string // the first example of each
	totals     map[string]int
}

// runWorld runs one seed. An even seed has isolated faults, under which fast
// viewers must miss no frame. An odd seed has overlapping faults, after which
// they must recover. Every other promise must hold throughout.
func runWorld(seed uint64, injected defect, logf func(string, ...any)) *world {
	w := newWorld(seed)
	w.defect, w.logf = injected, logf
	if seed >= firstAudioSeed {
		w.audioKbps, w.hasBFrames = drawItem(w.random, 32, 48, 128), w.random.IntN(2) == 0
		w.logEvent("audio of %d kbit/s; B-frames: %t", w.audioKbps, w.hasBFrames)
	}
	w.logEvent("%d kbit/s, GOP of %d frames, fan-out %d, node delay up to %v", w.bitrateKbps, w.gopLength, w.relayFanout, w.maxNodeDelay)
	w.startCluster()
	var completeFrom, quietAt time.Duration
	if w.hasIsolatedFaults {
		quietAt = w.scheduleIsolatedFaults()
	} else {
		quietAt = w.scheduleOverlappingFaults() + recoveryPeriod
		completeFrom = quietAt
	}
	w.runUntil(quietAt + finalPeriod)
	for _, v := range w.viewers {
		if w.totals["frames checked"] += len(v.received); v.isFast {
			v.checkCompleteness(completeFrom)
		}
	}
	if !w.encoders[w.getAssignment().Epoch].isRunning() {
		w.reportViolation(violationFastFrameLoss, "no encoder took over the match")
	}
	w.totals["encoder replacements"] += len(w.assignments) - 1
	return w
}

func newWorld(seed uint64) *world {
	random := rand.New(rand.NewPCG(seed, 0))
	w := &world{
		random: random, match: fmt.Sprint("match-", seed), hasIsolatedFaults: seed%2 == 0,
		bitrateKbps: drawItem(random, 250, 800, 2500), gopLength: frameRate * drawItem(random, 1, 2, 2, 10),
		relayFanout: drawItem(random, 1, 2, 2, 12), maxNodeDelay: time.Duration(drawItem(random, 1, 1, 5, 20)) * time.Millisecond,
		viewerCount: 6, weakViewerCount: drawItem(random, 2, 2, 2, 5), falseDeathProbability: 0.2,
		httpTicketResidue: [...]int{2, 2, 1, 1, 0}[seed%5],
		processes:         map[string]*process{}, partitions: map[string]partition{}, relays: map[string]*relay{},
		origins: map[string]*origin{}, encoders: map[uint32]*encoder{}, placer: topology.NewPlacer(seed),
		violations: map[violation]string{}, totals: map[string]int{},
	}
	w.relayIDs, w.originIDs = listNodeIDs("relay", 3+random.IntN(5)), listNodeIDs("origin", 2+random.IntN(2))
	return w
}

// listNodeIDs returns count IDs in sorted order.
func listNodeIDs(prefix string, count int) (ids []string) {
	for index := range count {
		ids = append(ids, fmt.Sprint(prefix, "-", index))
	}
	slices.Sort(ids)
	return ids
}

func (w *world) startCluster() {
	var reports []topology.RelayReport
	for _, id := range w.relayIDs {
		w.startRelay(id)
		reports = append(reports, topology.RelayReport{ID: id, Site: w.sitesByID[id], Usable: true})
	}
	w.placer.Update(0, topology.NewRelaySet(reports, nil), 1)
	for _, id := range w.originIDs {
		w.startOrigin(id)
	}
	w.startEncoder()
	for index := range w.viewerCount {
		w.scheduleEvent(w.drawDuration(0, warmupPeriod/2), nil, func() { w.startViewer(index) })
	}
}

func (w *world) scheduleIsolatedFaults() (quietAt time.Duration) {
	start := warmupPeriod
	for range 2 {
		quietAt = w.scheduleFault(start + w.drawDuration(0, 2*time.Second))
		start = quietAt + minFaultGap
	}
	return quietAt
}

func (w *world) scheduleOverlappingFaults() (quietAt time.Duration) {
	for range 3 + w.random.IntN(6) {
		quietAt = max(quietAt, w.scheduleFault(w.drawDuration(0, 2*warmupPeriod)))
	}
	return quietAt
}

func (w *world) scheduleFault(start time.Duration) (end time.Duration) {
	end = start + w.drawDuration(50*time.Millisecond, maxFaultDuration)
	w.faults = append(w.faults, faultInterval{start, end})
	w.scheduleEvent(start, nil, func() {
		assignment := w.getAssignment()
		relayID, originID := drawItem(w.random, w.relayIDs...), drawItem(w.random, assignment.Origins...)
		target := w.processes[drawItem(w.random, relayID, relayID, relayID, originID, originID, w.encoders[assignment.Epoch].id)]
		if !target.isRunning() {
			return
		}
		for _, v := range w.viewers {
			v.recordFault(target)
		}
		action, undo := w.injectFault(target, end)
		w.totals[fmt.Sprintf("faults: %s %s", action, target.role)]++
		w.logEvent("FAULT: %s %s until %v", action, target.id, end)
		w.scheduleEvent(end, nil, undo)
	})
	return end
}

var actionsByRole = map[role][]string{
	roleEncoder: {"kill", "pause"},
	roleOrigin:  {"kill", "pause", "partition", "partition from relays", "drain"},
	roleRelay:   {"kill", "pause", "partition", "partition from relays", "drain", "throttle"},
}

func (w *world) injectFault(target *process, end time.Duration) (action string, undo func()) {
	switch action = drawItem(w.random, actionsByRole[target.role]...); action {
	case "kill":
		target.killProcess()
		return action, func() { w.restartNode(target) }
	case "drain":
		target.runAction(func() {
			if target.role == roleOrigin {
				w.origins[target.id].match.Drain()
				w.origins[target.id].engine.Drain()
			} else {
				w.relays[target.id].stream.engine.Drain()
			}
		})
		return action, func() { w.restartNode(target) }
	case "pause":
		target.paused = true
		return action, target.resumeProcess
	case "throttle":
		target.throttle = &link.Link{Profile: link.NewConstant(float64(w.bitrateKbps)*(0.1+0.8*w.random.Float64()), 0, 0)}
		target.throttleEnd = end
		return action, func() { target.throttle = nil }
	case "partition":
		w.partitions[target.id] = partitionFromAll
	default:
		w.partitions[target.id] = partitionFromRelays
	}
	return action, func() { delete(w.partitions, target.id) }
}

// restartNode does nothing for an encoder, whose competitor takes over, or if target was already replaced.
func (w *world) restartNode(target *process) {
	if start := map[role]func(string){roleRelay: w.startRelay, roleOrigin: w.startOrigin}[target.role]; start != nil && w.processes[target.id] == target {
		target.killProcess()
		start(target.id)
	}
}

func (w *world) isNearFault() bool {
	return slices.ContainsFunc(w.faults, func(fault faultInterval) bool { return w.now >= fault.start && w.now < fault.end+minFaultGap })
}

func (w *world) reportViolation(kind violation, format string, arguments ...any) {
	if w.violations[kind] == "" {
		w.violations[kind] = fmt.Sprintf("at %v: ", w.now) + fmt.Sprintf(format, arguments...)
	}
}

func (w *world) logEvent(format string, arguments ...any) {
	if w.logf != nil {
		w.logf("%7.3f %s", w.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (w *world) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(w.random.Int64N(int64(high-low)))
}

func drawItem[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

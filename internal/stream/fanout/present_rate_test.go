package fanout

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/stream/overload"
	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestFullUplinkShedsNobodyForARateThatIsOnlyReserved(t *testing.T) {
	e := newAdmissionEngine(Config{})
	e.startMatch(testMatch, 0, 10)
	e.admitViewers(protocol.Subscribe{Match: testMatch}, 20)
	(&fixture{engine: e}).limitUplink(10 * overload.DefaultByteRate)
	now := clock.Now()
	e.Controller.Update(now, overload.Sample{Uplink: overload.UplinkCounters{At: now}})
	status := e.Controller.GetStatus()
	requireEqual(t, "State", status.State, overload.Full)
	requireEqual(t, "viewers", status.ViewerCount, 20)
}

func TestFailoverIsJudgedByThePresentRatesOfStrugglingViewers(t *testing.T) {
	for _, hasStandby := range []bool{false, true} {
		e := newAdmissionEngine(Config{MaxEgressMbps: 100})
		e.startMatch(testMatch, 2500, 10)
		for _, s := range e.admitViewers(protocol.Subscribe{Match: testMatch}, 24)[:12] {
			s.updateReservation(600)
		}
		var sessions []*session
		for range 24 {
			s := &session{engine: e, kind: Viewers}
			if sessions = append(sessions, s); hasStandby {
				testenv.RequireNoError(t, s.startStandby(0, &standby{subscribe: &protocol.Subscribe{Match: testMatch}}))
			}
		}
		for _, s := range sessions {
			requireEqual(t, "IsRevoked", s.reservation.IsRevoked(), false)
			testenv.RequireNoError(t, s.reserveCapacity(&protocol.Subscribe{Match: testMatch, Paused: true}))
		}
	}
}

// appendVideo appends duration of video, whose delta frames have kbps. Every 60th frame is a keyframe of keyframeSize bytes.
func (s *testSource) appendVideo(duration time.Duration, kbps, keyframeSize int) {
	for index := range int(duration / testFrameInterval) {
		kind, size := getFrameKind(index, 60), int(float64(kbps*ring.BytesPerKilobit)*testFrameInterval.Seconds())
		if kind == protocol.Keyframe {
			size = keyframeSize
		}
		s.appendFrame(kind, size)
	}
}

func TestMatchWithoutABitrateReservesWhatItsMovingPictureNeeds(t *testing.T) {
	type period struct {
		duration time.Duration
		kbps     int
	}
	still, moving := period{20 * time.Second, 5}, period{20 * time.Second, 450}
	for name, test := range map[string]struct {
		height, keyframeSize int
		periods              []period
		minKbps, maxKbps     int64
	}{
		"a low bitrate":                   {720, 10_000, []period{{4 * time.Second, 450}}, 450, 550},
		"a low bitrate after a still one": {720, 10_000, []period{still, moving}, 450, 550},
		"a pause after a low bitrate":     {720, 10_000, []period{moving, still}, 450, 550},
		"a low bitrate of 1080p":          {1080, 10_000, []period{{20 * time.Second, 250}}, 250, 350},
		"a low bitrate of 2160p":          {2160, 10_000, []period{moving}, 450, 550},
		"a still picture of 2160p":        {2160, 150_000, []period{still}, 22_500, 22_500},
		"a still picture":                 {720, 150_000, []period{still}, 2500, 2500},
		"a still picture of 1080p":        {1080, 150_000, []period{still}, 5625, 5625},
		"a picture that starts to move":   {720, 10_000, []period{still, {time.Second, 2400}}, 2500, 2500},
	} {
		for _, scheduledKbps := range []int{0, 2500} { // the latter is a schedule's default
			source := testSource{stream: newAdmissionEngine(Config{RingMemoryMiB: 64}).NewStream(testMatch, StreamHooks{})}
			source.cursor.Epoch = 1
			source.stream.ExpectBitrate(scheduledKbps)
			source.stream.SetConfig(protocol.StreamConfig{Epoch: 1, Codec: "vp8", Width: test.height * 16 / 9, Height: test.height})
			for _, p := range test.periods {
				source.appendVideo(p.duration, p.kbps, test.keyframeSize)
			}
			kbps := source.stream.getReservedRate() / ring.BytesPerKilobit
			requireEqual(t, fmt.Sprintf("with %s, whether %d kbit/s is between %d and %d", name, kbps, test.minKbps, test.maxKbps),
				kbps >= test.minKbps && kbps <= test.maxKbps, true)
		}
	}
}

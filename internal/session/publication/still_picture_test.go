package publication

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/tcplink"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

const (
	audioPacketDuration = 20 * time.Millisecond
	outageStart         = 4 * time.Second
)

// startOutageModel returns a model whose uplink has failed at outageStart, until outageEnd. An event was written in the outage.
// Its origins keep their live frames in unforwarded.
func startOutageModel(t *testing.T, random *rand.Rand, config tcplink.Config) (m *uplinkModel, outageEnd time.Duration, eventSequence uint32) {
	rateKbps, duration := config.Profile.Steps[0].RateKbps, drawMillis(random, 2500, 8000)
	config.Profile.Steps = []link.Step{{Duration: outageStart, RateKbps: rateKbps}, {Duration: duration}, {Duration: time.Hour, RateKbps: rateKbps}}
	m = newUplinkModel(t, config)
	m.session.config.Stream.Audio = protocol.AudioConfig{Codec: "opus", SampleRate: 48_000, ChannelCount: 2}
	for _, origin := range m.origins {
		origin.isPartitioned = true
	}
	m.runUntil(outageStart + drawMillis(random, -1000, 1000))
	m.isStill = true
	m.runUntil(outageStart + time.Second)
	testenv.RequireNoError(t, m.session.WriteEvent(m.Now, "score", "2:1", m.Now))
	return m, outageStart + duration, m.session.newest.Sequence
}

// findNewestLiveFrame returns the highest sequence of kind that an origin has passed to its relays.
func (m *uplinkModel) findNewestLiveFrame(kind protocol.FrameKind) (sequence uint32) {
	for _, origin := range m.origins {
		for _, header := range origin.unforwarded {
			if header.Kind == kind {
				sequence = max(sequence, header.Sequence)
			}
		}
	}
	return sequence
}

func TestSoundAndEventsContinueAfterAnOutageDuringAStillPicture(t *testing.T) {
	runOnRandomUplinks(t, func(t *testing.T, random *rand.Rand, config tcplink.Config) {
		m, outageEnd, eventSequence := startOutageModel(t, random, config)
		hasAudio := random.IntN(2) == 0
		for m.Now < outageEnd+10*time.Second {
			if m.runUntil(m.Now + audioPacketDuration); hasAudio {
				header := protocol.FrameHeader{Kind: protocol.Audio, Timestamp: m.Now, CaptureTime: m.Now}
				testenv.Must(m.session.WriteFrame(m.Now, protocol.Frame{FrameHeader: header, Payload: modelPayload[:100]}))(t)
			}
		}
		newest := m.session.cursor.Audio.Sequence
		m.runUntil(m.Now + protocol.MaxFrameAge)
		if live := m.findNewestLiveFrame(protocol.Audio); live != newest {
			t.Errorf("the newest live audio frame is %d; expected %d", live, newest)
		}
		if live := m.findNewestLiveFrame(protocol.EventFrame); live < eventSequence {
			t.Errorf("the newest live event frame is %d; expected %d or its repeat", live, eventSequence)
		}
		testenv.RequireNoError(t, m.endMatch(time.Minute))
	})
}

func TestFinalEventsAreLiveAlthoughTheMatchEndsInAnOutage(t *testing.T) {
	runOnRandomUplinks(t, func(t *testing.T, random *rand.Rand, config tcplink.Config) {
		m, outageEnd, eventSequence := startOutageModel(t, random, config)
		m.runUntil(outageEnd - drawMillis(random, 0, 2000))
		testenv.RequireNoError(t, m.endMatch(time.Minute))
		if live := m.findNewestLiveFrame(protocol.EventFrame); live < eventSequence {
			t.Errorf("the newest live event frame is %d; expected %d or its repeat", live, eventSequence)
		}
	})
}

func TestEventsWithoutAKeyframeAreReportedAsUnsaved(t *testing.T) {
	m := newUplinkModel(t, tcplink.Config{Profile: link.Profile{Steps: []link.Step{{Duration: time.Hour, RateKbps: 1000}}}})
	m.isStill = true
	testenv.RequireNoError(t, m.session.WriteEvent(0, "score", "2:1", 0))
	err := m.endMatch(time.Minute)
	if unsaved, isUnsaved := errors.AsType[*UnsavedError](err); !isUnsaved || unsaved.UnsavedCount != 1 {
		t.Errorf("the result is %v; expected one unsaved frame", err)
	}
}

func TestSoundContinuesAfterAnOutageAlthoughNoKeyframeFollows(t *testing.T) {
	runOnRandomUplinks(t, func(t *testing.T, random *rand.Rand, config tcplink.Config) {
		m, outageEnd, _ := startOutageModel(t, random, config)
		for m.Now < outageEnd+10*time.Second {
			m.runUntil(m.Now + audioPacketDuration)
			for _, kind := range []protocol.FrameKind{protocol.T0, protocol.Audio} {
				header := protocol.FrameHeader{Kind: kind, Timestamp: m.Now, CaptureTime: m.Now}
				testenv.Must(m.session.WriteFrame(m.Now, protocol.Frame{FrameHeader: header, Payload: modelPayload[:100]}))(t)
			}
		}
		newest := m.session.cursor.Audio.Sequence
		m.runUntil(m.Now + time.Second)
		if live := m.findNewestLiveFrame(protocol.Audio); live != newest {
			t.Errorf("the newest live audio frame is %d; expected %d", live, newest)
		}
		testenv.RequireNoError(t, m.endMatch(time.Minute))
	})
}

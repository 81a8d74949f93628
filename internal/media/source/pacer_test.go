package source

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/media"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

const (
	pipedFrameCount = 3000
	frameInterval   = 40 * time.Millisecond
	connectDuration = 300 * time.Millisecond
)

// sentFrame holds times since the start of the source.
type sentFrame struct{ timestamp, sendTime, captureTime time.Duration }

// publishPipe writes each frame to a pipe no sooner than its arrival time, on virtual time.
func publishPipe(t *testing.T, getArrivalTime func(timestamp time.Duration) time.Duration) (sent []sentFrame, warnings string) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		input, output := io.Pipe()
		go func() {
			writer, err := media.NewWriter(output, protocol.StreamConfig{Codec: "vp8"})
			frame := protocol.Frame{Payload: []byte("\x30\x00\x00\x9d\x01\x2a\x10\x00\x10\x00\x00")}
			for ; err == nil && frame.Timestamp < pipedFrameCount*frameInterval; frame.Timestamp += frameInterval {
				time.Sleep(getArrivalTime(frame.Timestamp) - time.Since(startTime))
				err = writer.WriteFrame(&frame)
			}
			output.CloseWithError(err)
		}()
		source := testenv.Must(openInput(t.Context(), "pipe", input, InputOptions{OnWarning: func(message string) { warnings += message }}))(t)
		defer source.Close()
		time.Sleep(connectDuration)
		var publisher recordingPublisher
		testenv.RequireNoError(t, CopyFrames(t.Context(), &publisher, source, 0, func(*protocol.Frame) {
			frame := publisher.frames[len(sent)]
			sent = append(sent, sentFrame{frame.Timestamp, time.Since(startTime), frame.CapturedAt.Sub(startTime)})
		}))
	})
	if len(sent) != pipedFrameCount {
		t.Fatalf("%d of %d frames were sent", len(sent), pipedFrameCount)
	}
	for index, frame := range sent[2*protocol.MaxFrameRate:] {
		if elapsed := frame.sendTime - sent[index].sendTime; elapsed < time.Second {
			t.Fatalf("%d frames were sent in %v", 2*protocol.MaxFrameRate, elapsed)
		}
	}
	return sent, warnings
}

func TestLiveSourceReachesLiveEdgeWithTrueAge(t *testing.T) {
	const second = time.Second
	for name, test := range map[string]struct {
		speed float64
		// getDelay returns how long after its capture a frame arrives.
		getDelay             func(captureTime time.Duration) time.Duration
		maxWait, maxAgeError time.Duration
	}{
		"steady":          {1, nil, 0, 0},
		"burst of 5 s":    {1, func(at time.Duration) time.Duration { return max(5*second-at, 0) }, 0, 0},
		"burst of 50 s":   {1, func(at time.Duration) time.Duration { return max(50*second-at, 0) }, 0, 0},
		"1% fast":         {1.01, nil, 10 * time.Millisecond, 20 * time.Millisecond},
		"1% slow":         {0.99, nil, 0, 10 * time.Millisecond},
		"30 fps, not 25":  {1.2, nil, 200 * time.Millisecond, 300 * time.Millisecond},
		"network stall":   {1, func(at time.Duration) time.Duration { return max(4*second-(at+110*second)%(130*second), 0) }, 0, 0},
		"jitter":          {1, func(at time.Duration) time.Duration { return at * 7919 % (39 * time.Millisecond) }, 39 * time.Millisecond, 39 * time.Millisecond},
		"bursts of 360ms": {1, func(at time.Duration) time.Duration { return 8*frameInterval - at%(9*frameInterval) }, 8 * frameInterval, 0},
	} {
		t.Run(name, func(t *testing.T) {
			getTimes := func(timestamp time.Duration) (captureTime, arrivalTime time.Duration) {
				if captureTime = time.Duration(float64(timestamp) / test.speed); test.getDelay == nil {
					return captureTime, captureTime
				}
				return captureTime, captureTime + test.getDelay(captureTime)
			}
			sent, warnings := publishPipe(t, func(timestamp time.Duration) time.Duration {
				_, arrivalTime := getTimes(timestamp)
				return arrivalTime
			})
			// The startup burst is sent at ten times its rate.
			_, burstDuration := getTimes(0)
			settledTime := burstDuration + 3*second + burstDuration/9
			for _, frame := range sent {
				captureTime, arrivalTime := getTimes(frame.timestamp)
				if (frame.captureTime-captureTime).Abs() > test.maxAgeError || frame.sendTime > max(settledTime, arrivalTime+test.maxWait) || warnings != "" {
					t.Fatalf("frame %+v was captured at %v and arrived at %v; warnings %q", frame, captureTime, arrivalTime, warnings)
				}
			}
		})
	}
}

func TestRecordingPlaysInRealTime(t *testing.T) {
	for name, getArrivalTime := range map[string]func(timestamp time.Duration) time.Duration{
		"cat":                    func(time.Duration) time.Duration { return 0 },
		"transcoder at 1.5x":     func(at time.Duration) time.Duration { return at * 2 / 3 },
		"transcoder that slows":  func(at time.Duration) time.Duration { return max(at/20, at-95*time.Second) },
		"download with stalls":   func(at time.Duration) time.Duration { return at/4 + at.Truncate(10*time.Second)/5 },
		"download in 4 s chunks": func(at time.Duration) time.Duration { return at.Truncate(4*time.Second) / 2 },
	} {
		sent, _ := publishPipe(t, getArrivalTime)
		for _, frame := range sent {
			if frame.sendTime-sent[0].sendTime != frame.timestamp || frame.captureTime != frame.sendTime {
				t.Errorf("%s: frame %+v is not in real time after %+v", name, frame, sent[0])
				break
			}
		}
		if name == "cat" && sent[0].sendTime != connectDuration {
			t.Errorf("a file started after %v", sent[0].sendTime)
		}
	}
}

func TestSegmentedLiveSourcePlaysEvenlyWithWarning(t *testing.T) {
	const segmentDuration = 4 * time.Second
	sent, warnings := publishPipe(t, func(at time.Duration) time.Duration {
		return max(at.Truncate(segmentDuration), 2*segmentDuration) + segmentDuration
	})
	for _, frame := range sent[pipedFrameCount/4:] {
		if frame.sendTime != frame.timestamp+segmentDuration || frame.sendTime-frame.captureTime != maxCountedWait || !strings.Contains(warnings, "bursts of 4s") {
			t.Fatalf("frame %+v, warnings %q", frame, warnings)
		}
	}
}

// A transcoder that is too slow loses its backlog when its own source disconnects.
func TestInputThatIsSlowerThanRealTimeGetsAWarning(t *testing.T) {
	for _, percent := range []time.Duration{30, 63, 90} {
		_, warnings := publishPipe(t, func(at time.Duration) time.Duration { return at * 100 / percent })
		if strings.Count(warnings, "behind real time") != 1 {
			t.Errorf("at %d%% of real time, the warnings are %q", percent, warnings)
		}
	}
}

func TestRestartedLiveSourceKeepsItsTrueAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		input, output := io.Pipe()
		go func() {
			defer output.Close()
			writer, _ := media.NewWriter(output, protocol.StreamConfig{Codec: "vp8"})
			for range 2 {
				frame := protocol.Frame{Payload: []byte("\x30\x00\x00\x9d\x01\x2a\x10\x00\x10\x00\x00")}
				for ; frame.Timestamp < 100*frameInterval && writer.WriteFrame(&frame) == nil; frame.Timestamp += frameInterval {
					time.Sleep(frameInterval)
				}
				time.Sleep(3 * time.Second)
			}
		}()
		source := testenv.Must(openInput(t.Context(), "pipe", input, InputOptions{OnWarning: func(string) {}}))(t)
		defer source.Close()
		var publisher recordingPublisher
		testenv.RequireNoError(t, CopyFrames(t.Context(), &publisher, source, 0, func(*protocol.Frame) {
			count := len(publisher.frames)
			if age := time.Since(publisher.frames[count-1].CapturedAt); count > 100 && age != 0 {
				t.Errorf("frame %d has an age of %v, expected 0", count, age)
			}
		}))
		if len(publisher.frames) != 200 {
			t.Errorf("%d of 200 frames were sent", len(publisher.frames))
		}
	})
}

// A waiting viewer needs the rest of protocol.MaxFrameAge for its relay's lookup and its own link.
func TestFirstFrameOfALiveSourceIsSentWhileItIsFresh(t *testing.T) {
	for name, getArrivalTime := range map[string]func(timestamp time.Duration) time.Duration{
		"steady":        func(at time.Duration) time.Duration { return at },
		"slow startup":  func(at time.Duration) time.Duration { return max(at, 400*time.Millisecond+at/4) },
		"jitter":        func(at time.Duration) time.Duration { return at + at*7919%(39*time.Millisecond) },
		"bursts of 1 s": func(at time.Duration) time.Duration { return at.Truncate(time.Second) },
	} {
		sent, _ := publishPipe(t, getArrivalTime)
		if delay := sent[0].sendTime - getArrivalTime(0); delay > 600*time.Millisecond+connectDuration {
			t.Errorf("%s: the first frame was sent %v after it arrived", name, delay)
		}
		for _, frame := range sent {
			if age := frame.sendTime - frame.captureTime; age > 1300*time.Millisecond {
				t.Errorf("%s: frame %+v has an age of %v", name, frame, age)
				break
			}
		}
	}
}

func TestRecordingThatStartsInRealTimeGetsNoLastingAge(t *testing.T) {
	const slowDuration = 600 * time.Millisecond
	for _, speed := range []time.Duration{2, 1000} {
		sent, _ := publishPipe(t, func(at time.Duration) time.Duration { return min(at, slowDuration+(at-slowDuration)/speed) })
		sent = sent[2*time.Second/frameInterval:]
		for _, frame := range sent {
			if frame.captureTime != frame.sendTime || frame.sendTime-sent[0].sendTime != frame.timestamp-sent[0].timestamp {
				t.Errorf("at %d times real time, frame %+v is old or not in real time", speed, frame)
				break
			}
		}
	}
}

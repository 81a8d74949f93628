package media

import (
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// timestampPattern builds the timestamps of an input whose frames were captured at a constant rate.
type timestampPattern struct {
	random         *rand.Rand
	interval       time.Duration
	jitterFraction float64
	clock          time.Duration
	input          []time.Duration
}

func (p *timestampPattern) addRegularFrames(count int) {
	for range count {
		p.clock += p.interval
		p.input = append(p.input, p.clock+time.Duration(p.jitterFraction*p.random.Float64()*float64(p.interval)))
	}
}

// drawJump returns a step of 2 s to 50 s, and of at least 12 frames.
func (p *timestampPattern) drawJump() time.Duration {
	return max(2*time.Second+time.Duration(p.random.Int64N(int64(48*time.Second))), 12*p.interval)
}

// timestampFaults add frames to a pattern, and return the time that passes in addition to their intervals.
var timestampFaults = map[string]func(p *timestampPattern) time.Duration{
	"stopped clock": func(p *timestampPattern) time.Duration {
		tick := []time.Duration{0, 11 * time.Microsecond, time.Millisecond}[p.random.IntN(3)]
		p.clock = p.input[len(p.input)-1]
		for range int(time.Second/p.interval) + 10 + p.random.IntN(100) {
			p.clock += tick
			p.input = append(p.input, p.clock)
		}
		return 0
	},
	"restart": func(p *timestampPattern) time.Duration {
		p.clock -= p.drawJump()
		return 0
	},
	"jump": func(p *timestampPattern) time.Duration {
		p.clock += time.Hour
		return 0
	},
	"pause": func(p *timestampPattern) time.Duration {
		pause := p.drawJump()
		p.clock += pause
		return pause
	},
	"dropped frame": func(p *timestampPattern) time.Duration {
		p.clock += p.interval
		return p.interval
	},
	"forward spike": func(p *timestampPattern) time.Duration {
		p.addRegularFrames(1)
		p.input[len(p.input)-1] += p.drawJump()
		return 0
	},
	"backward spike": func(p *timestampPattern) time.Duration {
		jump := p.drawJump()
		p.clock -= jump
		p.addRegularFrames(1 + p.random.IntN(5))
		p.clock += jump
		return 0
	},
}

// Each fault is followed by regular frames. Together they must last as long as their capture did.
func TestTimestampFaultsKeepTheDurationAtAnyFrameRate(t *testing.T) {
	t.Parallel()
	faultNames := slices.Sorted(maps.Keys(timestampFaults))
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 1))
		frameRate := []int{1, 2, 5, 8, 10, 15, 24, 30, 60, 120}[random.IntN(10)]
		p := timestampPattern{
			random: random, interval: time.Second / time.Duration(frameRate), jitterFraction: float64(random.IntN(2)) / 10,
		}
		type part struct {
			fault                 string
			firstIndex, lastIndex int
			pause                 time.Duration
		}
		var parts []part
		p.addRegularFrames(10 + random.IntN(50))
		for range 5 {
			next := part{fault: faultNames[random.IntN(len(faultNames))], firstIndex: len(p.input)}
			next.pause = timestampFaults[next.fault](&p)
			p.addRegularFrames(frameRate + 15 + random.IntN(50))
			next.lastIndex = len(p.input)
			parts = append(parts, next)
		}
		frames, _ := requireFrames(t, buildIVF(t, p.input...))
		if frameRate < 10 || seed%10 == 0 { // only their arrival tells slow repeats from a burst
			frames = readLiveFrames(t, p.input, func(index int) time.Duration {
				arrivalTime := time.Duration(index) * p.interval
				for _, part := range parts {
					if index >= part.firstIndex {
						arrivalTime += part.pause
					}
				}
				return arrivalTime
			})
		}
		for _, part := range parts {
			captureDuration := time.Duration(part.lastIndex-part.firstIndex) * p.interval
			actual, expected := frames[part.lastIndex].Timestamp-frames[part.firstIndex].Timestamp, captureDuration+part.pause
			if (actual - expected).Abs() > 2*p.interval+captureDuration/20 {
				t.Errorf("seed %d, %d fps: a %s and the frames after it last %v; expected %v", seed, frameRate, part.fault, actual, expected)
			}
		}
	}
}

// readLiveFrames passes the result of buildIVF to ReadFrames through a pipe, each frame at its arrival time.
func readLiveFrames(t *testing.T, input []time.Duration, getArrivalTime func(index int) time.Duration) (frames []Frame) {
	const frameSize = 12 + 4
	content := buildIVF(t, input...)
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		reader, writer := io.Pipe()
		go func() {
			for index := -1; index < len(input); index++ {
				time.Sleep(getArrivalTime(max(index, 0)) - time.Since(startTime))
				size := len(content) - (len(input)-1-index)*frameSize
				_, _ = writer.Write(content[:size]) // fails only after ReadFrames has failed
				content = content[size:]
			}
			_ = writer.Close()
		}()
		defer reader.Close()
		var err error
		frames, _, err = readAllFrames(reader)
		testenv.RequireNoError(t, err)
	})
	return frames
}

// A screen capture has few frames while its picture is still. Its motion is stamped on arrival, in bursts.
func TestBurstsAfterAStillPictureAreNotStretched(t *testing.T) {
	const interval = time.Second / 30
	for _, burstSize := range []int{2, 6, 30} {
		for _, stillInterval := range []time.Duration{200 * time.Millisecond, time.Second} {
			var input []time.Duration
			for index := range 10 {
				input = append(input, time.Duration(index+1)*stillInterval)
			}
			for index := range 600 {
				input = append(input, 11*stillInterval+time.Duration(index-index%burstSize)*interval)
			}
			fileFrames, _ := requireFrames(t, buildIVF(t, input...))
			for name, frames := range map[string][]Frame{
				"file":                            fileFrames,
				"live":                            readLiveFrames(t, input, func(index int) time.Duration { return input[index] }),
				"live, with a frame of lookahead": readLiveFrames(t, input, func(index int) time.Duration { return input[min(index+1, len(input)-1)] }),
			} {
				// A burst whose rate is still unknown is spaced by up to maxFrameIntervalSeconds.
				maxLead := time.Duration(burstSize)*100*time.Millisecond + time.Second
				if lead := frames[len(input)].Timestamp - input[len(input)-1]; lead > maxLead {
					t.Errorf("%s, bursts of %d after steps of %v: the last frame leads the input by %v", name, burstSize, stillInterval, lead)
				}
			}
		}
	}
}

// Only the next frame tells a spike from a pause whose sender waits after each frame.
func TestLiveInputDelaysOnlyASpikeAndByOneFrame(t *testing.T) {
	const interval, spikeIndex, pauseIndex = 40 * time.Millisecond, 10, 20
	getCaptureTime := func(index int) time.Duration {
		return time.Duration(index)*interval + time.Duration(index/pauseIndex)*5*time.Second
	}
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		input, output := io.Pipe()
		go func() {
			writer, err := NewWriter(output, vp8Config)
			for index := 0; index < 30 && err == nil; index++ {
				frame := protocol.Frame{Payload: []byte("\x30\x00\x00\x9d\x01\x2a\x10\x00\x10\x00\x00")}
				if frame.Timestamp = getCaptureTime(index); index == spikeIndex {
					frame.Timestamp += 30 * time.Second
				}
				time.Sleep(getCaptureTime(index) - time.Since(startTime))
				err = writer.WriteFrame(&frame)
			}
			output.CloseWithError(err)
		}()
		var frameCount int
		testenv.RequireNoError(t, ReadFrames(input, ReadOptions{OnWarning: func(string) {}, OnFrame: func(frame Frame) error {
			expectedDelay := map[int]time.Duration{spikeIndex: interval}[frameCount]
			if delay := time.Since(startTime) - frame.Timestamp; frame.Timestamp != getCaptureTime(frameCount) || delay != expectedDelay {
				t.Errorf("frame %d has timestamp %v and a delay of %v", frameCount, frame.Timestamp, delay)
			}
			frameCount++
			return nil
		}}))
		if frameCount != 30 {
			t.Errorf("read %d of 30 frames", frameCount)
		}
	})
}

// A screen capture has few frames while its picture is still. That is not its frame rate. In a file, these
// timestamps equal those of a stopped clock.
func TestOneBurstAfterAStillPictureIsNotStretched(t *testing.T) {
	p := timestampPattern{random: rand.New(rand.NewPCG(0, 0)), interval: 40 * time.Millisecond}
	p.addRegularFrames(100)
	p.interval = time.Second
	p.addRegularFrames(60)
	p.input = append(p.input, slices.Repeat([]time.Duration{p.clock}, 10)...)
	frames := readLiveFrames(t, p.input, func(index int) time.Duration { return p.input[index] })
	if lead := frames[len(p.input)].Timestamp - p.clock; lead > 1100*time.Millisecond {
		t.Errorf("10 repeats lead the input by %v", lead)
	}
	if _, warnings := requireFrames(t, buildIVF(t, p.input...)); !strings.Contains(warnings, "share a timestamp") {
		t.Errorf("the warnings for a file are %q", warnings)
	}
}

func TestStoppedClockKeepsTheDurationOfAFileWithALowFrameRate(t *testing.T) {
	const interval, frameCount = 200 * time.Millisecond, 90
	var input []time.Duration
	for index := 1; index <= frameCount; index++ {
		input = append(input, time.Duration(max(min(index, 30), index-25))*interval)
	}
	frames, warnings := requireFrames(t, buildIVF(t, input...))
	if duration := frames[frameCount].Timestamp; duration != frameCount*interval ||
		!strings.Contains(warnings, "frame 57: replaced a timestamp step of 0.200s with 5.200s") {
		t.Errorf("18s were recorded as %v, with warnings %q", duration, warnings)
	}
}

func TestForwardJumpOfALiveInputIsReplaced(t *testing.T) {
	const interval = 40 * time.Millisecond
	input := listRegularTimestamps(100, interval)
	for index := 50; index < len(input); index++ {
		input[index] += 30 * time.Second
	}
	frames := readLiveFrames(t, input, func(index int) time.Duration { return time.Duration(index) * interval })
	if duration := frames[len(input)].Timestamp - frames[1].Timestamp; duration != 99*interval {
		t.Errorf("%v were recorded as %v", 99*interval, duration)
	}
}

func TestLiveInputWhoseClockNeverAdvancesFollowsItsArrival(t *testing.T) {
	for _, interval := range []time.Duration{time.Second / 5, time.Second / 60} {
		input := make([]time.Duration, 20*time.Second/interval)
		frames := readLiveFrames(t, input, func(index int) time.Duration { return time.Duration(index) * interval })
		if duration := frames[len(input)].Timestamp; (duration - 20*time.Second).Abs() > time.Second/2 {
			t.Errorf("20s at an interval of %v were recorded as %v", interval, duration)
		}
	}
}

func TestFileWhoseClockNeverAdvancesIsReadInBoundedMemory(t *testing.T) {
	content := buildIVF(t, make([]time.Duration, 3*maxPendingCount)...)
	if frames := readUntilBlocked(t, content); len(frames) <= 2*maxPendingCount {
		t.Errorf("%d of %d frames were passed on before the end", len(frames), 3*maxPendingCount)
	}
}

// listBurstsAfterAStillPicture returns 7 s at 1 frame/s, and then 13 s with frameRate frames per timestamp.
func listBurstsAfterAStillPicture(frameRate int) (input []time.Duration) {
	for second := 1; second <= 7; second++ {
		input = append(input, time.Duration(second)*time.Second)
	}
	for index := range frameRate * 13 {
		input = append(input, time.Duration(8+index/frameRate)*time.Second)
	}
	return input
}

func TestLongBurstsOfALiveInputAreNotStretched(t *testing.T) {
	for _, frameRate := range []int{30, 60, 120} {
		input := listBurstsAfterAStillPicture(frameRate)
		for lookahead := range 2 {
			frames := readLiveFrames(t, input, func(index int) time.Duration { return input[min(index+lookahead, len(input)-1)] })
			for index, timestamp := range input {
				if lead := frames[index+1].Timestamp - timestamp; lead > 1500*time.Millisecond {
					t.Errorf("%d fps, lookahead %d: frame %d leads the input by %v", frameRate, lookahead, index, lead)
					break
				}
			}
		}
	}
}

func TestBurstsOfAFileAreNotStretched(t *testing.T) {
	const frameRate, stillCount = 60, 7
	input := listBurstsAfterAStillPicture(frameRate)
	frames, _ := requireFrames(t, buildIVF(t, input...))
	if duration := frames[len(input)].Timestamp - frames[stillCount+frameRate].Timestamp; duration > 12*time.Second {
		t.Errorf("the last 12s last %v", duration)
	}
	if lead := frames[len(input)].Timestamp - input[len(input)-1]; lead > time.Second {
		t.Errorf("the last frame leads the input by %v", lead)
	}
}

// listBurstsWithAStop returns 24 s at frameRate in bursts of burstSize frames, whose clock stops from 12 s to 17 s.
func listBurstsWithAStop(frameRate, burstSize int) (input []time.Duration) {
	for index := 1; index <= 24*frameRate; index++ {
		arrivalTime := time.Duration(index-index%burstSize) * time.Second / time.Duration(frameRate)
		input = append(input, max(min(arrivalTime, 12*time.Second), arrivalTime-5*time.Second))
	}
	return input
}

func TestStoppedClockKeepsTheDurationOfAnInputWithBursts(t *testing.T) {
	for _, frameRate := range []int{25, 30, 60, 120} {
		for _, burstSize := range []int{2, 3, 5, 30} {
			input := listBurstsWithAStop(frameRate, burstSize)
			frames, _ := requireFrames(t, buildIVF(t, input...))
			maxError := max(time.Second/2, time.Duration(burstSize)*time.Second/time.Duration(frameRate))
			if duration := frames[len(input)].Timestamp; (duration - 24*time.Second).Abs() > maxError {
				t.Errorf("%d fps in bursts of %d: 24s were recorded as %v", frameRate, burstSize, duration)
			}
		}
	}
}

// recordBatchesWithAStop returns the duration of a live input of 24 s, whose clock stops from 8 s to 16 s.
// Its frames arrive in batches from batchStart until then.
func recordBatchesWithAStop(t *testing.T, frameRate, batchSize int, batchStart time.Duration) time.Duration {
	const stopStart, stopEnd = 8 * time.Second, 16 * time.Second
	var input, arrivalTimes []time.Duration
	for index := 1; index <= 24*frameRate; index++ {
		captureTime := time.Duration(index) * time.Second / time.Duration(frameRate)
		input = append(input, max(min(captureTime, stopStart), captureTime-(stopEnd-stopStart)))
		if batchStart < captureTime && captureTime < stopEnd {
			captureTime += time.Duration(batchSize-1-index%batchSize) * time.Second / time.Duration(frameRate)
		}
		arrivalTimes = append(arrivalTimes, captureTime)
	}
	return readLiveFrames(t, input, func(index int) time.Duration { return arrivalTimes[index] })[len(input)].Timestamp
}

func TestStoppedClockKeepsTheDurationOfASlowLiveInputThatArrivesInBatches(t *testing.T) {
	if duration := recordBatchesWithAStop(t, 2, 8, 0); (duration - 24*time.Second).Abs() > 2*time.Second {
		t.Errorf("2 fps in batches of 8 from the start: 24s were recorded as %v", duration)
	}
	for _, frameRate := range []int{2, 5, 8} {
		for _, batchSize := range []int{2, 3} {
			if duration := recordBatchesWithAStop(t, frameRate, batchSize, 8*time.Second); (duration - 24*time.Second).Abs() > 2*time.Second {
				t.Errorf("%d fps in batches of %d: 24s were recorded as %v", frameRate, batchSize, duration)
			}
		}
	}
}

package media

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/Eyevinn/mp4ff/avc"

	"tuvalo.example/spectator/internal/media/nal"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// The PIDs are ffmpeg's defaults.
const patPID, pmtPID, videoPID = 0, 0x1000, 0x100

// smallX264Options give frames of under 4 KiB, with a keyframe every second.
const smallX264Options = x264Options + "-s 160x90 -crf 30 "

func requireFrames(t testing.TB, content []byte) (frames []Frame, warnings string) {
	t.Helper()
	frames, warnings, err := readAllFrames(bytes.NewReader(content))
	testenv.RequireNoError(t, err)
	return frames, warnings
}

// requireSameFrames allows for containers that round timestamps to milliseconds.
func requireSameFrames(t *testing.T, actual, expected []Frame) {
	t.Helper()
	if len(actual) != len(expected) {
		t.Fatalf("read %d frames, expected %d", len(actual), len(expected))
	}
	for index, frame := range actual {
		other := expected[index]
		if !bytes.Equal(frame.Payload, other.Payload) || (frame.Timestamp-other.Timestamp).Abs() > time.Millisecond {
			t.Fatalf("frame %d has %d bytes at %v, expected %d bytes at %v",
				index, len(frame.Payload), frame.Timestamp, len(other.Payload), other.Timestamp)
		}
	}
}

// selectPackets returns the transport packets whose PID is among pids, or is not.
func selectPackets(content []byte, isAmong bool, pids ...uint16) (selected []byte) {
	for packet := range slices.Chunk(content, 188) {
		if slices.Contains(pids, binary.BigEndian.Uint16(packet[1:])&0x1fff) == isAmong {
			selected = append(selected, packet...)
		}
	}
	return selected
}

// transportWriter writes the packets of videoPID.
type transportWriter struct {
	bytes.Buffer
	counter byte
	// maxPayloadSize is at most 182, so that each packet has an adaptation field.
	maxPayloadSize int
	isBounded      bool
}

// writePES omits a negative timestamp.
func (w *transportWriter) writePES(data []byte, timestamp time.Duration, adaptationFlags byte) {
	header := []byte{0, 0, 1, 0xe0, 0, 0, 0x80, 0, 0}
	if ticks := (timestamp + 5*time.Microsecond).Microseconds() * 9 / 100; timestamp >= 0 {
		header[7], header[8] = 0x80, 5
		header = append(
			header,
			byte(0x21|ticks>>29&0x0e),
			byte(ticks>>22),
			byte(ticks>>14|1),
			byte(ticks>>7),
			byte(ticks<<1|1),
		)
	}
	if w.isBounded {
		binary.BigEndian.PutUint16(header[4:], uint16(len(header)-6+len(data)))
	}
	startFlag := byte(0x40)
	for payload := range slices.Chunk(append(header, data...), w.maxPayloadSize) {
		w.Write(
			[]byte{
				0x47,
				startFlag | videoPID>>8,
				videoPID & 0xff,
				0x30 | w.counter&0x0f,
				byte(183 - len(payload)),
				adaptationFlags,
			},
		)
		w.Write(bytes.Repeat([]byte{0xff}, 182-len(payload)))
		w.Write(payload)
		w.counter, startFlag, adaptationFlags = w.counter+1, 0, 0
	}
}

// writeInPieces ignores the frames' boundaries. Each PES packet has the timestamp of the first frame that starts in it.
func (w *transportWriter) writeInPieces(frames []Frame, getPieceSize func() int) {
	var stream []byte
	var offsets []int
	for _, frame := range frames {
		offsets, stream = append(offsets, len(stream)+1), append(stream, frame.Payload...) // after the zero_byte
	}
	for start := 0; start < len(stream); {
		end := min(start+getPieceSize(), len(stream))
		timestamp := time.Duration(-1)
		if index, _ := slices.BinarySearch(offsets, start); index < len(offsets) && offsets[index] < end {
			timestamp = time.Second + frames[index].Timestamp
		}
		w.writePES(stream[start:end], timestamp, 0)
		start = end
	}
}

// trimToSlices removes the units before each first slice. A keyframe is whole without them,
// because it regains its SPS and PPS.
func trimToSlices(frames []Frame) (trimmed []Frame) {
	for _, frame := range frames {
		units := slices.DeleteFunc(
			avc.ExtractNalusFromByteStream(frame.Payload),
			func(unit []byte) bool { return !nal.IsSlice(unit) },
		)
		trimmed = append(trimmed, Frame{Kind: frame.Kind, Payload: slices.Concat(units...)})
	}
	return trimmed
}

func TestFramesSpanAndSharePESPackets(t *testing.T) {
	t.Parallel()
	content := mediatest.EncodePattern(t, 90, smallX264Options+"-x264-params slices=3 -f mpegts")
	expected, _ := requireFrames(t, content)
	random := rand.New(rand.NewPCG(1, 2))
	for index, maxSize := range []int{3, 20, 200, 500, 2000, 9000, 60000} {
		for _, maxPayloadSize := range []int{5, 182} { // the first divides PES headers too
			w := transportWriter{maxPayloadSize: maxPayloadSize, isBounded: index%2 == 0}
			w.Write(selectPackets(content, true, patPID, pmtPID)[:2*188])
			w.writeInPieces(expected, func() int { return 1 + random.IntN(maxSize) })
			frames, warnings := requireFrames(t, w.Bytes())
			if requireSameFrames(t, frames, expected); warnings != "" {
				t.Errorf("PES packets of up to %d bytes: warnings %q", maxSize, warnings)
			}
			if maxSize != 500 || maxPayloadSize != 182 {
				continue
			}
			if !slices.Equal(decodeFrames(t, frames), mediatest.DecodeInput(t, "-i "+writeFile(t, w.Bytes()))) {
				t.Error("the pictures differ from ffmpeg's")
			}
			for offset := 188 * 10; offset < w.Len()/2; offset += 188 {
				frames, _ := requireFrames(t, slices.Concat(w.Bytes()[:offset], w.Bytes()[offset+3*188:]))
				requireDecodable(t, trimToSlices(frames), trimToSlices(expected))
			}
		}
	}
}

func TestTransportDiscontinuities(t *testing.T) {
	t.Parallel()
	const discontinuityFlag = 0x80
	content := mediatest.EncodePattern(t, 60, smallX264Options+"-f mpegts")
	source, _ := requireFrames(t, content)
	clockPacket := append(
		[]byte{0x47, videoPID >> 8, videoPID & 0xff, 0x20, 183, discontinuityFlag},
		bytes.Repeat([]byte{0xff}, 182)...)
	for name, test := range map[string]struct {
		jump, expectedPause time.Duration
		flags               byte
		precedingPacket     []byte
	}{
		"signaled":                      {37 * time.Second, 0, discontinuityFlag, nil},
		"signaled and short":            {2 * time.Second, 0, discontinuityFlag, nil},
		"signaled and backward":         {-50 * time.Second, 0, discontinuityFlag, nil},
		"signaled without a jump":       {0, 0, discontinuityFlag, nil},
		"signaled in a packet of clock": {2 * time.Second, 0, 0, clockPacket},
		"not signaled":                  {37 * time.Second, 0, 0, nil},
		"a pause":                       {2 * time.Second, 2 * time.Second, 0, nil},
	} {
		t.Run(name, func(t *testing.T) {
			w, expected := transportWriter{maxPayloadSize: 182}, slices.Clone(source)
			w.Write(selectPackets(content, true, patPID, pmtPID))
			for _, frame := range source[:40] {
				w.writePES(frame.Payload, time.Minute+frame.Timestamp, 0)
			}
			w.Write(test.precedingPacket)
			for index, flags := 40, test.flags; index < len(source); index, flags = index+1, 0 {
				w.writePES(source[index].Payload, time.Minute+source[index].Timestamp+test.jump, flags)
				expected[index].Timestamp += test.expectedPause
			}
			frames, _ := requireFrames(t, w.Bytes())
			requireSameFrames(t, frames, expected)
		})
	}
}

func TestTransportTablesMayBeAnywhere(t *testing.T) {
	t.Parallel()
	content := remuxWithAudio(
		t,
		mediatest.EncodePattern(t, 60, smallX264Options+"-f nut"),
		"-f mpegts -streamid 0:257 -streamid 1:256",
	)
	expected, _ := requireFrames(t, content)
	pat, pmt := selectPackets(content, true, patPID)[:188], selectPackets(content, true, pmtPID)[:188]
	streams := selectPackets(content, false, patPID, pmtPID)
	middle := len(streams) / 188 / 2 * 188
	for name, variant := range map[string][]byte{
		"once":                 slices.Concat(pat, pmt, streams),
		"in the middle":        slices.Concat(streams[:middle], pat, pmt, streams[middle:]),
		"at the end":           slices.Concat(streams, pat, pmt),
		"PMT first":            slices.Concat(pmt, pat, streams),
		"only a PAT":           slices.Concat(pat, streams),
		"absent":               streams,
		"after other data":     slices.Concat([]byte("ID3"), make([]byte, 10_000), content),
		"with a network table": mediatest.RunFFmpeg(t, content, "-i - -c copy -f mpegts -mpegts_flags nit -"),
		"in several packets":   mediatest.RunFFmpeg(t, content, "-i - "+strings.Repeat("-map 0:a ", 50)+"-map 0:v -c copy -f mpegts -"),
	} {
		t.Run(name, func(t *testing.T) {
			frames, warnings := requireFrames(t, variant)
			if requireSameFrames(t, frames, expected); warnings != "" {
				t.Errorf("warnings %q", warnings)
			}
		})
	}

	moved := mediatest.RunFFmpeg(
		t,
		content,
		"-i - -c copy -f mpegts -mpegts_start_pid 500 -mpegts_pmt_start_pid 400 -mpegts_service_id 9 -",
	)
	frames, _ := requireFrames(t, slices.Concat(content, moved))
	if len(frames) != 120 || frames[119].Timestamp.Round(10*time.Millisecond) != 3970*time.Millisecond {
		t.Errorf("read %d frames across a change of every PID, expected 120 at 30 per second", len(frames))
	}
}

func TestLiveTransportStreamNeedsNoLookahead(t *testing.T) {
	content := mediatest.EncodePattern(t, 10, smallX264Options+"-f mpegts")
	if frames := readUntilBlocked(t, content); len(frames) != 9 {
		t.Errorf("read %d frames before the input blocked, expected all but the last of 10", len(frames))
	}
}

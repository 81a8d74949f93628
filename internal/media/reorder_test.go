package media

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/Eyevinn/mp4ff/avc"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/nal"
	"tuvalo.example/spectator/internal/media/timeline"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// bFrameOptions give a pyramid of three B-frames.
const bFrameOptions = "-s 96x54 -c:v libx264 -g 30 -x264-params b-adapt=0 "

func getPresentationTime(frame Frame) time.Duration {
	return frame.Timestamp + frame.PresentationOffset
}

func sortByPresentation(frames []Frame) []Frame {
	return slices.SortedFunc(slices.Values(frames), func(a, b Frame) int {
		return cmp.Compare(getPresentationTime(a), getPresentationTime(b))
	})
}

// requireReorderedFrames requires the payloads and presentation order of expected, at a constant interval.
func requireReorderedFrames(t *testing.T, frames, expected []Frame, interval time.Duration) {
	t.Helper()
	presented := sortByPresentation(frames)
	if !slices.EqualFunc(trimToSlices(presented), trimToSlices(sortByPresentation(expected)), areFramesEqual) {
		t.Fatalf("%d frames differ from the expected %d, or are presented in another order", len(frames), len(expected))
	}
	for index, frame := range frames {
		elapsed := time.Duration(index) * interval
		if actual := getPresentationTime(presented[index]) - frames[0].PresentationOffset; (actual - elapsed).Abs() > time.Millisecond {
			t.Fatalf("picture %d is presented %v after the first; expected %v", index, actual, elapsed)
		}
		if frame.PresentationOffset < 0 || (frame.Timestamp-elapsed).Abs() > interval || frame.Config.ReorderDepth != 2 {
			t.Fatalf("frame %d has timestamp %v, offset %v and depth %d", index, frame.Timestamp, frame.PresentationOffset, frame.Config.ReorderDepth)
		}
	}
}

func TestBFramesAreDroppableAndPresentedInOrder(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	for _, options := range []string{
		"", "-x264-params bframes=16:b-bias=100", "-x264-params b-pyramid=none", "-x264-params slices=3:interlaced=1",
		"-preset veryfast -b:v 2500k -bufsize 2500k -minrate 2500k -maxrate 2500k -x264-params nal-hrd=cbr",
	} {
		content := mediatest.EncodePattern(t, 90, "-s 96x64 -c:v libx264 -g 30 "+options+" -f matroska")
		frames, warnings := requireFrames(t, content)
		pictures, presented := mediatest.DecodePictures(t, content), sortByPresentation(frames)
		for name, keep := range map[string]func(frame Frame) bool{
			"all":        func(Frame) bool { return true },
			"base layer": func(frame Frame) bool { return frame.Kind.IsBase() },
			"weak link": func(frame Frame) bool {
				return (frame.Timestamp+5*time.Millisecond)%time.Second < time.Second/2 && frame.Kind.IsBase()
			},
		} {
			var stream []byte
			var expected []string
			for index, frame := range frames {
				if keep(frame) {
					stream = append(stream, frame.Payload...)
				}
				if keep(presented[index]) {
					expected = append(expected, pictures[index])
				}
			}
			actual := mediatest.DecodeInput(t, "-i "+writeFile(t, stream))
			if !slices.Equal(actual, expected) || warnings != "" || name == "base layer" && len(actual) > 75 || len(stream) > 300_000 {
				t.Errorf("%q, %s: %d pictures in %d bytes differ from the expected %d; warnings %q",
					options, name, len(actual), len(stream), len(expected), warnings)
			}
		}
	}
}

func TestBFramesGetTheSameTimesInEveryContainer(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	source := mediatest.EncodePattern(t, 70, bFrameOptions+"-f nut")
	expected, _ := requireFrames(t, remuxToFile(t, source, "-c copy -f matroska"))
	annexB := mediatest.EncodePattern(t, 70, bFrameOptions+"-f h264")
	contents := map[string][]byte{"Annex B": annexB, "timestamps in decode order": remuxToFile(t, annexB, "-c copy -bsf:v setts=ts=N/30/TB -f mp4")}
	for _, format := range []string{
		"mp4", "mp4 -movflags frag_keyframe+empty_moov", "mp4 -movflags negative_cts_offsets", "matroska", "flv",
		"mpegts -output_ts_offset 95441.8",
	} {
		contents[format] = remuxToFile(t, source, "-c copy -f "+format)
	}
	for name, content := range contents {
		t.Run(name, func(t *testing.T) {
			frames, warnings := requireFrames(t, content)
			if requireReorderedFrames(t, frames, expected, time.Second/30); warnings != "" {
				t.Errorf("warnings %q", warnings)
			}
			frames, _, _ = readWithOptions(bytes.NewReader(content), ReadOptions{FrameRate: 50})
			requireReorderedFrames(t, frames, expected, time.Second/50)
			if strings.HasPrefix(name, "m") {
				frames, _ = requireFrames(t, slices.Concat(content, content))
				requireReorderedFrames(t, frames, slices.Concat(expected, delayFrames(expected, time.Hour)), time.Second/30)
			}
		})
	}
}

func delayFrames(frames []Frame, delay time.Duration) []Frame {
	frames = slices.Clone(frames)
	for index := range frames {
		frames[index].Timestamp += delay
	}
	return frames
}

// NVENC and QSV have written such timestamps.
func TestDecodeTimesAboveThePresentationTimesAreIgnored(t *testing.T) {
	const shiftMillis = 25
	content := mediatest.EncodePattern(t, 120, bFrameOptions+"-vf fps=60000/1001 -f flv")
	expected, _ := requireFrames(t, content)
	shifted := rewriteFLV(content, func(kind byte, data []byte) []string {
		offset := binary.BigEndian.Uint32(append([]byte{0}, data[:3]...)) - shiftMillis
		return []string{string(slices.Concat([]byte{0x27, kind}, encodeUint24(int(offset)), data[3:]))}
	})
	frames, _ := requireFrames(t, shifted)
	requireReorderedFrames(t, frames, expected, 1001*time.Second/60000)
}

func TestBeepCoincidesWithItsPictureAmongBFrames(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	for _, format := range []string{"mp4", "mp4 -movflags frag_keyframe+delay_moov", "matroska", "flv", "mpegts"} {
		video, audio, warnings := readTracks(t, bytes.NewReader(encodeBeep(t, "-bf 3 -c:a aac -f "+format)))
		beepError := measureBeepError(t, video, audio) - video[30].PresentationOffset
		if beepError.Abs() > 2*time.Millisecond || video[30].PresentationOffset == 0 || warnings != "" {
			t.Errorf("%s: the beep follows its picture by %v; warnings %q", format, beepError, warnings)
		}
	}
}

func TestLiveBFramesWaitForNoLaterFrame(t *testing.T) {
	content := mediatest.EncodePattern(t, 70, bFrameOptions+"-f flv")
	offset := len(flvHeader)
	for tagCount := -1; offset < len(content); tagCount++ { // the first two tags hold no frame
		offset += 15 + int(binary.BigEndian.Uint32(content[offset:])&0xffffff)
		if frameCount := len(readUntilBlocked(t, content[:offset])); tagCount >= 10 && frameCount < min(tagCount, 70) {
			t.Fatalf("%d of %d frames were passed on", frameCount, tagCount)
		}
	}
}

func TestDamageAmongBFramesLeavesTheLaterTimesUnchanged(t *testing.T) {
	content := mediatest.EncodePattern(t, 90, bFrameOptions+"-f mpegts")
	whole, _ := requireFrames(t, content)
	for offset := 188 * 4; offset < len(content)/2; offset += 188 {
		frames, warnings := requireFrames(t, slices.Concat(content[:offset], content[offset+188:]))
		requireDecodable(t, frames, whole)
		start := slices.IndexFunc(whole, func(frame Frame) bool { return bytes.Equal(frame.Payload, frames[0].Payload) })
		actual, expected := getPresentationTime(frames[len(frames)-1]), getPresentationTime(whole[89])-whole[start].Timestamp
		if (actual-expected).Abs() > time.Millisecond || strings.Contains(warnings, "timestamp") {
			t.Fatalf("without the packet at %d, the last frame is at %v instead of %v; warnings %q", offset, actual, expected, warnings)
		}
	}
}

// removeVUI returns Annex B whose SPS, of x264's Main profile at 96x64, ends before its VUI.
func removeVUI(t *testing.T, content []byte) io.Reader {
	unit := avc.ExtractNalusOfTypeFromByteStream(avc.NALU_SPS, content, true)[0]
	sps := testenv.Must(avc.ParseSPSNALUnit(unit, false))(t)
	var w nal.Writer
	w.WriteAligned(unit[1:4])
	for _, value := range []uint{0, sps.Log2MaxFrameNumMinus4, 0, sps.Log2MaxPicOrderCntLsbMinus4, sps.NumRefFrames} {
		w.WriteUnsigned(int(value))
	}
	w.WriteBits(0, 1)
	w.WriteUnsigned(96/16 - 1)
	w.WriteUnsigned(64/16 - 1)
	w.WriteBits(0b1100, 4) // only frames, with 8x8 inference, and neither cropping nor a VUI
	return bytes.NewReader(bytes.ReplaceAll(content, unit, w.AppendUnit(nil, 3, nal.TypeSPS)[len(nal.StartCode):]))
}

func TestUndeclaredReorderDepthIsLearned(t *testing.T) {
	const options = bFrameOptions + "-s 96x64 -profile:v main -f h264 "
	content := mediatest.EncodePattern(t, 60, options)
	expected, _ := requireFrames(t, content)
	frames, warnings, err := readAllFrames(removeVUI(t, content))
	if requireReorderedFrames(t, frames, expected, time.Second/30); err != nil || warnings != "" {
		t.Errorf("warnings %q, error %v", warnings, err)
	}

	// This start has only keyframes, so it shows no reordering.
	start := bytes.Repeat(expected[0].Payload, 10)
	frames, warnings, err = readAllFrames(removeVUI(t, slices.Concat(start, content)))
	if err != nil || len(frames) != 10+2+30 || frames[11].Config.ReorderDepth != 0 || frames[11].PresentationOffset != 0 ||
		!strings.Contains(warnings, errReorderDepth.Error()) {
		t.Fatalf("read %d frames, warnings %q, error %v", len(frames), warnings, err)
	}
	if keyframe := frames[12]; keyframe.Kind != protocol.Keyframe || keyframe.Config.ReorderDepth != 2 {
		t.Errorf("the video continues with kind %v and %+v", keyframe.Kind, keyframe.Config)
	}
}

// Each three bytes are the kind, order and timestamp step of a picture, which need not be consistent.
func FuzzPictureTimes(f *testing.F) {
	f.Add([]byte("\x20\x00\x00\x01\x04\x10\x05\x02\xf8\x06\x01\xfc\x06\x03\x08\x30\x00\x08\x09\x01\x04"))
	f.Fuzz(func(t *testing.T, events []byte) {
		var frames []Frame
		r := &reader{nominalFrameRate: defaultFrameRate, warnings: map[string]bool{}, ReadOptions: ReadOptions{
			OnWarning: func(string) {}, OnFrame: func(frame Frame) error {
				frames = append(frames, frame)
				return nil
			},
		}}
		var seconds float64
		var err error
		expectedCount, skipReason := 0, startSkipReason
		for ; len(events) >= 3 && err == nil; events = events[3:] {
			seconds += math.Pow(float64(int8(events[2]))/30, 3)
			p := &picture{input: timeline.Input{Seconds: seconds, HasTimestamp: events[0]&0x80 == 0}}
			p.Kind, p.Order, p.IsBidirectional = protocol.FrameKind(events[0]&3%3), int(events[1]), events[0]&4 != 0
			p.Sequence = codec.Sequence{ReorderDepth: int(events[0] >> 4 & 3), CanReorder: true, IsDepthUnknown: events[0]&0x40 != 0}
			if p.Kind == protocol.Keyframe {
				skipReason, p.IsBidirectional = "", false
			} else if events[0]&8 != 0 || skipReason == "" && r.reorder.checkPicture(&p.Frame) != nil {
				skipReason = "damage"
			}
			if p.skipReason = skipReason; skipReason == "" {
				expectedCount++
			}
			err = r.addPicture(p)
		}
		if err == nil && r.emitPictures(true) == nil && len(frames) != expectedCount {
			t.Fatalf("%d of %d pictures were passed on", len(frames), expectedCount)
		}
		for index, frame := range frames {
			if index > 0 && frame.Timestamp <= frames[index-1].Timestamp || getPresentationTime(frame) < 0 ||
				frame.Config.ReorderDepth == 0 && frame.PresentationOffset != 0 {
				t.Fatalf("frame %d is invalid: %+v", index, frame)
			}
		}
	})
}

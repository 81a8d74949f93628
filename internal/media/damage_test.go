package media

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"tuvalo.example/spectator/internal/media/container"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// readUntilBlocked returns the frames that a pipe yields before it has to wait for more than content.
func readUntilBlocked(t *testing.T, content []byte) []Frame {
	t.Helper()
	input := &blockingReader{Reader: bytes.NewReader(content)}
	var frames []Frame
	err := ReadFrames(input, ReadOptions{OnWarning: func(string) {}, OnFrame: func(frame Frame) error {
		if !input.hasBlocked {
			frames = append(frames, frame)
		}
		return nil
	}})
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("error is %v, expected that of the input", err)
	}
	return frames
}

type blockingReader struct {
	io.Reader
	hasBlocked bool
}

func (r *blockingReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if r.hasBlocked = r.hasBlocked || err != nil; r.hasBlocked {
		return count, os.ErrDeadlineExceeded
	}
	return count, nil
}

func TestDamageChecksDelayNoLiveFrame(t *testing.T) {
	for _, options := range []string{"-f flv", "-f matroska -live 1", "-f matroska -live 1 -cluster_time_limit 0"} {
		if frames := readUntilBlocked(t, mediatest.EncodePattern(t, 10, smallX264Options+options)); len(frames) != 10 {
			t.Errorf("%s: read %d of 10 frames before the input blocked", options, len(frames))
		}
	}
}

func TestDamageCostsOnlyTheFramesUntilAKeyframe(t *testing.T) {
	testenv.RequireLongTests(t)
	const damageSize, gopSize, gopCount = 4096, 30, 8
	h264 := mediatest.EncodePattern(t, gopCount*gopSize, smallX264Options+"-f nut")
	vp8 := mediatest.EncodePattern(t, gopCount*gopSize, mediatest.TwoLayerVP8+" -s 96x54 -qmin 20")
	for name, content := range map[string][]byte{
		"Matroska": remuxWithAudio(t, h264, "-f matroska -cluster_size_limit 1M -cluster_time_limit 990"),
		"WebM":     mediatest.RunFFmpeg(t, vp8, "-i - -c copy -f webm -live 1 -"),
		"FLV":      remuxWithAudio(t, h264, "-f flv"),
		"MPEG-TS":  remuxWithAudio(t, h264, "-f mpegts"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			whole, _ := requireFrames(t, content)
			source := rand.NewChaCha8([32]byte{})
			for offset := 2000; offset < len(content)*6/10; offset += 1 + rand.New(source).IntN(len(content)/20) {
				noise := make([]byte, damageSize)
				_, _ = source.Read(noise) // it never fails
				for kind, replacement := range map[string][]byte{"noise": noise, "zeros": make([]byte, damageSize), "a cut": nil} {
					frames, warnings, err := readAllFrames(
						bytes.NewReader(slices.Concat(content[:offset], replacement, content[offset+damageSize:])),
					)
					if err != nil || len(frames) < len(whole)-2*gopSize || warnings == "" && len(frames) < len(whole) {
						t.Fatalf("%s at %d: read %d frames, warnings %q, error %v", kind, offset, len(frames), warnings, err)
					}
					requireDecodable(t, frames, whole)
					if tail := frames[len(frames)-gopSize]; tail.Kind != protocol.Keyframe {
						t.Fatalf("%s at %d: the last GOP is incomplete", kind, offset)
					}
				}
			}
		})
	}
}

func TestZerosWithinAnH264FrameAreDamage(t *testing.T) {
	content := mediatest.EncodePattern(t, 60, x264Options+"-f flv")
	whole, _ := requireFrames(t, content)
	keyframe := whole[30].Payload
	offset := bytes.Index(content, keyframe[len(keyframe)-1000:])
	clear(content[offset : offset+512])
	frames, warnings, err := readAllFrames(iotest.HalfReader(bytes.NewReader(content)))
	if err != nil || len(frames) != 30 {
		t.Errorf("read %d frames, warnings %q, error %v; expected the first GOP", len(frames), warnings, err)
	}
}

func TestDamageToTheEndOfAFrameIsFoundInWhatFollows(t *testing.T) {
	t.Parallel()
	vp8, _ := requireFrames(t, mediatest.EncodePattern(t, 20, mediatest.TwoLayerVP8))
	var payloads [][]byte
	for _, frame := range vp8 {
		payloads = append(payloads, frame.Payload)
	}
	for name, content := range map[string][]byte{
		"Matroska with clusters of unknown size": buildMatroska(t, element{}, payloads...),
		"MP4":                                    remuxToFile(t, mediatest.EncodePattern(t, 20, x264Options), "-c copy -movflags faststart -f mp4"),
	} {
		whole, _ := requireFrames(t, content)
		end := whole[10].Payload[len(whole[10].Payload)-20:]
		before, _, _ := bytes.Cut(content, end)
		copy(content[len(before):], bytes.Repeat([]byte{0x55}, 100))
		frames, warnings, err := readAllFrames(bytes.NewBuffer(content))
		if err != nil || warnings == "" || len(frames) > 10 {
			t.Errorf("%s: a pipe yields %d frames, warnings %q, error %v; expected at most 10",
				name, len(frames), warnings, err)
		}
	}
}

func TestDamagedMP4FragmentIsAnError(t *testing.T) {
	content := mediatest.EncodePattern(t, 60, smallX264Options+"-f mp4 -movflags frag_keyframe+empty_moov")
	const zeroSize = "\x00\x00\x00\x00"
	for _, header := range []string{
		"\x55\x55\x55\x55skip", "\x00\x00\x00\x08\x01\x02\x03\x04", zeroSize + zeroSize, zeroSize + "moof",
	} {
		copy(content[bytes.LastIndex(content, []byte("mfhd"))-12:], header)
		if frames, _, err := readAllFrames(bytes.NewReader(content)); err == nil || len(frames) != 30 {
			t.Errorf("box header %q: read %d frames, error %v; expected 30 and an error", header, len(frames), err)
		}
	}
}

func TestFragmentedMP4MayEndWithPaddingOrAnUnsizedBox(t *testing.T) {
	content := mediatest.EncodePattern(t, 60, smallX264Options+"-f mp4 -movflags frag_keyframe+empty_moov")
	unsized := slices.Clone(content)
	nameOffset := bytes.LastIndex(unsized, []byte("mdat"))
	clear(unsized[nameOffset-4 : nameOffset])
	for name, variant := range map[string][]byte{
		"an unsized box": unsized,
		"4 zeros":        slices.Concat(content, make([]byte, 4)),
		"1 MiB of zeros": slices.Concat(content, make([]byte, 1<<20)),
	} {
		frames, warnings, err := readAllFrames(bytes.NewReader(variant))
		if err != nil || warnings != "" || len(frames) != 60 {
			t.Errorf("%s: read %d frames, warnings %q, error %v; expected all 60", name, len(frames), warnings, err)
		}
	}
}

func TestEveryLostH264ReferenceFrameIsNoticed(t *testing.T) {
	oneLayer, _ := requireFrames(t, mediatest.EncodePattern(t, 60, x264Options))
	twoLayers, _ := requireFrames(t, slices.Concat(encodeSynthetic(t, 61)...))
	for _, whole := range [][]Frame{oneLayer, twoLayers} {
		for index := 1; index < 28; index++ {
			_, warnings := requireFrames(t, writeAllFrames(t, whole[0].Config, slices.Delete(slices.Clone(whole), index, index+1)))
			if isNoticed := strings.Contains(warnings, "a reference frame is missing"); isNoticed != whole[index].Kind.IsBase() {
				t.Errorf("without frame %d of kind %v, the warnings are %q", index, whole[index].Kind, warnings)
			}
		}
	}
}

func TestLastFrameWhoseEndIsUnprovenIsSkippedOrReported(t *testing.T) {
	const removedSize = 3 * 188 // whole MPEG-TS packets
	for _, format := range []string{"mpegts", "h264"} {
		content := mediatest.EncodePattern(t, 3, "-c:v libx264 -preset ultrafast -g 1 -f "+format)
		cut := content[:len(content)-removedSize]
		frames, warnings, err := readWithOptions(bytes.NewBuffer(cut), ReadOptions{MayBeCut: true})
		if err != nil || len(frames) != 2 || !strings.Contains(warnings, "skipped frames 3 to 3") {
			t.Errorf("%s, which may be cut: read %d frames, warnings %q, error %v", format, len(frames), warnings, err)
		}
		frames, warnings, err = readWithOptions(bytes.NewReader(cut), ReadOptions{})
		if err != nil || len(frames) != 3 || warnings != unprovenEndWarning+"\n" {
			t.Errorf("%s: read %d frames, warnings %q, error %v", format, len(frames), warnings, err)
		}
	}
	stuffed := transportWriter{maxPayloadSize: 100}
	for index, payload := range encodeSynthetic(t, 3) {
		stuffed.writePES(payload, time.Duration(index)*time.Second/30, 0)
	}
	if frames, warnings, err := readWithOptions(&stuffed, ReadOptions{MayBeCut: true}); err != nil || len(frames) != 3 || warnings != "" {
		t.Errorf("with stuffing: read %d frames, warnings %q, error %v", len(frames), warnings, err)
	}
}

func TestCutWithinAFragmentHeaderIsATruncation(t *testing.T) {
	content := mediatest.EncodePattern(t, 60, x264Options+"-movflags frag_keyframe+empty_moov -f mp4")
	start, end := bytes.LastIndex(content, []byte("moof"))-4, bytes.LastIndex(content, []byte("mdat"))
	for size := start + 4; size < end; size++ {
		if _, _, err := readAllFrames(bytes.NewBuffer(content[:size])); !errors.Is(err, container.ErrTruncated) {
			t.Fatalf("a cut %d bytes into the moof box gives %v", size-start, err)
		}
	}
}

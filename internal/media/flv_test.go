package media

import (
	"bytes"
	"encoding/binary"
	"errors"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/testing/mediatest"
)

const flvHeader = mediatest.FLVHeader

func encodeUint24(value int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(value))[1:] }

func buildFLVTag(milliseconds int, body []byte) []byte {
	return mediatest.AppendFLVTag(nil, mediatest.FLVVideo, time.Duration(milliseconds)*time.Millisecond, string(body))
}

// rewriteFLV replaces the body of each H.264 tag with the bodies that rewrite returns. data follows the
// packet type, so it starts with the composition offset, also in a configuration.
func rewriteFLV(content []byte, rewrite func(packetType byte, data []byte) []string) []byte {
	output := []byte(flvHeader)
	for rest := content[len(flvHeader):]; len(rest) > 0; {
		size, milliseconds := binary.BigEndian.Uint32(rest)&0xffffff, binary.BigEndian.Uint32(rest[4:])>>8
		if rest[0] == 9 {
			for _, body := range rewrite(rest[12], rest[13:11+size]) {
				output = append(output, buildFLVTag(int(milliseconds), []byte(body))...)
			}
		}
		rest = rest[11+size+4:]
	}
	return output
}

// buildFLVVariants returns enhanced and multitrack forms of content, by the layout of Enhanced RTMP, version 2.
func buildFLVVariants(content []byte) map[string][]byte {
	encodeByte := func(value byte) string { return string([]byte{value}) }
	prefixSize := func(data string) string { return string(encodeUint24(len(data))) + data }
	variants := map[string][]byte{}
	for name, rewrite := range map[string]func(kind byte, original, data string) []string{
		"enhanced": func(kind byte, _, data string) []string { return []string{encodeByte(0xa0|kind) + "avc1" + data} },
		"enhanced without offsets": func(kind byte, _, data string) []string {
			if kind == 1 {
				kind, data = 3, data[3:]
			}
			return []string{encodeByte(0xa0|kind) + "avc1" + data}
		},
		"metadata, commands and modifiers": func(kind byte, _, data string) []string {
			return []string{"\xd4avc1\x02\x00\x09colorInfo", "\x57\x00", "\xa7\x02\x00\x00\x01" + encodeByte(kind) + "avc1" + data}
		},
		"several tracks: the original format and a second": func(kind byte, original, data string) []string {
			return []string{original, "\xa6" + encodeByte(kind) + "avc1\x01" + data[:len(data)/2]}
		},
		"several tracks: one tag": func(kind byte, _, data string) []string {
			return []string{"\xa6" + encodeByte(0x10|kind) + "avc1\x00" + prefixSize(data) + "\x01" + prefixSize("other")}
		},
		"several tracks: H.265 first": func(kind byte, _, data string) []string {
			return []string{"\xa6" + encodeByte(0x20|kind) + "hvc1\x00" + prefixSize("other") + "avc1\x01" + prefixSize(data)}
		},
		"several tracks: Sorenson too": func(_ byte, original, _ string) []string { return []string{original, "\x22other"} },
	} {
		variants[name] = rewriteFLV(content, func(kind byte, data []byte) []string {
			original := "\x27" + encodeByte(kind) + string(data)
			if kind != 1 {
				data = data[3:]
			}
			return rewrite(kind, original, string(data))
		})
	}
	return variants
}

func TestEnhancedAndMultitrackFLV(t *testing.T) {
	t.Parallel()
	content := mediatest.EncodePattern(t, 40, smallX264Options+"-f flv")
	expected, _ := requireFrames(t, content)
	for name, variant := range buildFLVVariants(content) {
		t.Run(name, func(t *testing.T) {
			frames, warnings := requireFrames(t, variant)
			requireSameFrames(t, frames, expected)
			if strings.HasPrefix(name, "several tracks") != (warnings != "") ||
				strings.Count(warnings, "-map 0:v:N") != strings.Count(warnings, "\n") {
				t.Errorf("warnings %q", warnings)
			}
		})
	}
}

func TestEnhancedFLVWithOtherCodecs(t *testing.T) {
	t.Parallel()
	for fourCC, options := range map[string]string{"vp09": twoLayerVP9, "av01": av1Options + "-f ivf", "hvc1": twoLayerVP9} {
		expected, _ := requireFrames(t, mediatest.EncodePattern(t, 10, options))
		content := []byte(flvHeader)
		for _, frame := range expected {
			content = append(
				content,
				buildFLVTag(int(frame.Timestamp.Milliseconds()), append([]byte("\xa1"+fourCC), frame.Payload...))...)
		}
		frames, _, err := readAllFrames(bytes.NewReader(content))
		if fourCC != "hvc1" {
			requireSameFrames(t, frames, expected)
		} else if !errors.Is(err, codec.ErrUnsupported) || !strings.Contains(err.Error(), `"hvc1"; encode H.264`) {
			t.Errorf("error is %v, expected the codec's name and the advice to encode", err)
		}
	}
}

func TestFLVWithWrongTrailers(t *testing.T) {
	content := mediatest.EncodePattern(t, 10, smallX264Options+"-f flv")
	expected, _ := requireFrames(t, content)
	for rest := content[len(flvHeader):]; len(rest) > 0; rest = rest[4:] {
		rest = rest[11+binary.BigEndian.Uint32(rest)&0xffffff:]
		clear(rest[:4])
	}
	frames, _ := requireFrames(t, content)
	requireSameFrames(t, frames, expected)
}

func TestFLVTagSizeBeyondTheInputIsDamage(t *testing.T) {
	content := mediatest.EncodePattern(t, 60, x264Options+"-f flv")
	offset := 13
	for range 12 {
		offset += 15 + int(binary.BigEndian.Uint32(content[offset:])&0xffffff)
	}
	content[offset+1] ^= 0x20
	if frames, warnings, err := readAllFrames(bytes.NewReader(content)); err != nil || warnings == "" || len(frames) != 40 {
		t.Errorf("a file yields %d frames, warnings %q, error %v; expected 40 and a warning", len(frames), warnings, err)
	}
	pipe, frameCount := &blockingReader{Reader: bytes.NewReader(content)}, 0
	err := ReadFrames(pipe, ReadOptions{OnWarning: func(string) {}, OnFrame: func(Frame) error {
		if !pipe.hasBlocked {
			frameCount++
		}
		return nil
	}})
	if frameCount != 40 {
		t.Errorf("a pipe yields %d frames before it blocks, and error %v; expected 40", frameCount, err)
	}
}

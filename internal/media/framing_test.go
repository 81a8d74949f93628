package media

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/nal"
	"tuvalo.example/spectator/internal/media/webm"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// rewriteUnits replaces the sample of each H.264 picture in content with the samples that rewrite returns.
func rewriteUnits(t *testing.T, content []byte, rewrite func(units [][]byte) [][]byte) []byte {
	return rewriteFLV(content, func(packetType byte, data []byte) (bodies []string) {
		samples := [][]byte{data[3:]}
		if packetType == 1 {
			samples = rewrite(testenv.Must(avc.GetNalusFromSample(data[3:]))(t))
		}
		for _, sample := range samples {
			bodies = append(bodies, string(slices.Concat([]byte{0x27, packetType}, data[:3], sample)))
		}
		return bodies
	})
}

func prefixLengths(units ...[]byte) (sample []byte) {
	for _, unit := range units {
		sample = append(binary.BigEndian.AppendUint32(sample, uint32(len(unit))), unit...)
	}
	return sample
}

func TestUnusualH264FramingChangesNoFrame(t *testing.T) {
	t.Parallel()
	content := mediatest.EncodePattern(t, 40, bFrameOptions+"-f flv")
	expected, _ := requireFrames(t, content)
	for name, variant := range map[string][]byte{
		"start codes": rewriteUnits(t, content, func(units [][]byte) [][]byte { return [][]byte{nal.JoinUnits(units)} }),
		"empty units": rewriteUnits(t, content, func(units [][]byte) [][]byte { return [][]byte{prefixLengths(slices.Insert(units, 0, nil)...)} }),
		"stray bytes in the record": rewriteFLV(content, func(packetType byte, data []byte) []string {
			if packetType == 0 {
				data = slices.Concat(data[:len(data)-4], []byte{1, 2, 3, 4})
			}
			return []string{string(slices.Concat([]byte{0x27, packetType}, data))}
		}),
	} {
		t.Run(name, func(t *testing.T) {
			frames, warnings := requireFrames(t, variant)
			if requireSameFrames(t, frames, expected); warnings != "" {
				t.Errorf("warnings %q", warnings)
			}
		})
	}
}

func TestSlicesInSeparateFramesAreRefused(t *testing.T) {
	t.Parallel()
	content := mediatest.EncodePattern(t, 10, bFrameOptions+"-slices 2 -f flv")
	if frames, warnings := requireFrames(t, content); len(frames) != 10 || warnings != "" {
		t.Fatalf("read %d of 10 whole pictures, with warnings %q", len(frames), warnings)
	}
	_, _, err := readAllFrames(bytes.NewReader(rewriteUnits(t, content, func(units [][]byte) (samples [][]byte) {
		for _, unit := range units {
			samples = append(samples, prefixLengths(unit))
		}
		return samples
	})))
	if !errors.Is(err, codec.ErrUnsupported) || !strings.Contains(err.Error(), "slices of one H.264 picture") {
		t.Errorf("the error is %v; expected a refusal that names the slices", err)
	}
}

func TestADTSHeadersInFLVAreRemoved(t *testing.T) {
	tags := mediatest.ListFLVTags(2 * protocol.MaxTrackSkew)
	_, expected, _ := readTracks(t, bytes.NewReader(mediatest.BuildFLV(tags)))
	for index := range tags {
		if tag := &tags[index]; strings.HasPrefix(tag.Body, mediatest.FLVAACPacket) {
			packets := mpeg4audio.ADTSPackets{{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: 44100, ChannelConfig: 2, AU: []byte(tag.Body[2:])}}
			tag.Body = tag.Body[:2] + string(testenv.Must(packets.Marshal())(t))
		}
	}
	emptyHeader := mediatest.FLVTag{Type: mediatest.FLVAudio, Body: mediatest.FLVAACConfig44100[:2]}
	for name, variant := range map[string][]mediatest.FLVTag{
		"a sequence header": tags, "no sequence header": tags[1:],
		"an empty sequence header first": slices.Insert(slices.Clone(tags[1:]), 0, emptyHeader),
		"an empty sequence header later": slices.Insert(slices.Clone(tags), 50, emptyHeader),
	} {
		t.Run(name, func(t *testing.T) {
			_, audio, warnings := readTracks(t, bytes.NewReader(mediatest.BuildFLV(variant)))
			if requireSameFrames(t, audio, expected); warnings != "" || audio[0].Config != expected[0].Config {
				t.Errorf("the format is %+v, with warnings %q", audio[0].Config.Audio, warnings)
			}
		})
	}
}

func TestWebMKeepsTheAspectRatioAndTheOrientation(t *testing.T) {
	frames, _ := requireFrames(t, buildIVF(t))
	for index := range 8 {
		config := frames[0].Config
		config.Display = protocol.Display{Rotation: 90 * (index % 4), Mirrored: index >= 4, PixelAspect: [][2]uint16{{3, 2}, {2, 3}, {}}[index%3]}
		var content bytes.Buffer
		writer := testenv.Must(webm.NewWriter(&content, config, 0, 0))(t)
		testenv.RequireNoError(t, errors.Join(writer.WriteFrame(config, &protocol.Frame{Payload: frames[0].Payload}), writer.Flush()))
		if actual, _ := requireFrames(t, content.Bytes()); actual[0].Config.Display != config.Display {
			t.Errorf("the file has %+v; expected %+v", actual[0].Config.Display, config.Display)
		}
		testenv.RequireErrorContains(t, webm.CheckConfig(frames[0].Config, config), "aspect ratio")
	}
}

func TestOpusWithAnEmptySequenceStartIsStereo(t *testing.T) {
	_, audio, warnings := readTracks(t, bytes.NewReader(mediatest.BuildFLV([]mediatest.FLVTag{
		{Type: mediatest.FLVVideo, Body: mediatest.FLVKeyframe}, {Type: mediatest.FLVAudio, Body: "\x90Opus"},
		{Type: mediatest.FLVAudio, Body: "\x91Opus\xfc\xff\xfe"},
	})))
	if len(audio) != 1 || audio[0].Config.Audio.ChannelCount != 2 || warnings != "" {
		t.Errorf("read %+v, with warnings %q", audio, warnings)
	}
}

func TestADTSPacketRetainsNoOtherPartOfItsMessage(t *testing.T) {
	tags := mediatest.ListFLVTags(2 * protocol.MaxTrackSkew)
	for index := range tags {
		if tag := &tags[index]; strings.HasPrefix(tag.Body, mediatest.FLVAACPacket) {
			packets := mpeg4audio.ADTSPackets{
				{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: 44100, ChannelConfig: 2, AU: []byte{1}},
				{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: 44100, ChannelConfig: 2, AU: make([]byte, 1000)},
			}
			tag.Body = tag.Body[:2] + string(testenv.Must(packets.Marshal())(t))
		}
	}
	_, audio, _ := readTracks(t, bytes.NewReader(mediatest.BuildFLV(tags)))
	if len(audio) == 0 || len(audio[0].Payload) != 1 || cap(audio[0].Payload) >= 1000 {
		t.Errorf("the first of %d packets must have 1 byte and a buffer of its own", len(audio))
	}
}

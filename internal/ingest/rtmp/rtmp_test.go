package rtmp

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/message"
	"pgregory.net/rapid"

	"tuvalo.example/spectator/internal/media"
	"tuvalo.example/spectator/internal/media/container"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/rtmptest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func newEncoder() *rtmptest.Encoder { return &rtmptest.Encoder{ChunkSize: 128} }

func encodeStream(encoder *rtmptest.Encoder, messages ...rtmptest.Message) []byte {
	input := encoder.EncodeSetup("live/", "final?token=abc")
	for _, next := range messages {
		input = encoder.AppendMessage(input, next)
	}
	return input
}

func acceptStream(input []byte, output io.Writer) (*Conn, error) {
	c, err := Accept(struct {
		io.Reader
		io.Writer
	}{bytes.NewReader(input), output})
	if err != nil {
		return nil, err
	}
	request, err := c.ReadRequest()
	if err == nil && request != (Request{"live", "final?token=abc"}) {
		err = fmt.Errorf("the request is %+v", request)
	}
	if err != nil {
		return nil, err
	}
	return c, c.AcceptStream()
}

func readTags(input []byte, output io.Writer) (tags []container.FLVTag, err error) {
	c, err := acceptStream(input, output)
	for err == nil {
		var tag container.FLVTag
		if tag, err = c.ReadTag(); err == nil {
			tags = append(tags, tag)
		} else if errors.Is(err, io.EOF) {
			return tags, nil
		}
	}
	return tags, err
}

func readFrames(input []byte) (frames []media.Frame, warnings []string, err error) {
	c, err := acceptStream(input, io.Discard)
	if err != nil {
		return nil, nil, err
	}
	demux := func(options container.Options, handle func(container.Packet) error) error {
		return container.ReadFLVTags(c.ReadTag, options, handle)
	}
	err = media.DemuxFrames(demux, media.ReadOptions{
		OnWarning: func(message string) { warnings = append(warnings, message) },
		OnFrame: func(frame media.Frame) error {
			frames = append(frames, frame)
			return nil
		},
	})
	return frames, warnings, err
}

func TestAnyChunkingGivesTheSameTags(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		encoder := &rtmptest.Encoder{
			ChunkSize:              rapid.SampledFrom([]int{1, 128, 4096, math.MaxInt32}).Draw(t, "chunk size"),
			FirstStreamID:          rapid.SampledFrom([]int{0, 56, 311, 65_000}).Draw(t, "stream ID"),
			OmitsRepeatedTimestamp: rapid.Bool().Draw(t, "omits"), UsesFullHeaders: rapid.Bool().Draw(t, "full headers"),
		}
		milliseconds := rapid.SampledFrom([]int64{0, 33, extendedMarker - 66, 1<<31 - 66, 1<<32 - 66}).Draw(t, "start")
		var messages []rtmptest.Message
		var expected []container.FLVTag
		for index := range rapid.IntRange(1, 20).Draw(t, "count") {
			messageType := rapid.SampledFrom([]message.Type{message.TypeAudio, message.TypeVideo}).Draw(t, "type")
			body := bytes.Repeat([]byte{byte(index + 'a'), 'x'}, rapid.SampledFrom([]int{1, 64, 65, 300}).Draw(t, "size"))
			messages = append(messages, rtmptest.Message{Type: messageType, Timestamp: uint32(milliseconds), Body: body})
			expected = append(expected, container.FLVTag{IsVideo: messageType == message.TypeVideo, Milliseconds: milliseconds, Body: body})
			milliseconds += rapid.SampledFrom([]int64{0, 33, -10, extendedMarker}).Draw(t, "step")
		}
		if actual, err := readTags(encodeStream(encoder, messages...), io.Discard); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("tags = %v and error = %v; expected %v", actual, err, expected)
		}
	})
}

// encodeLikeOBS returns two seconds of video with B-frames at 59.94 frames per second, and AAC at 44.1 kHz.
func encodeLikeOBS(t *testing.T) []rtmptest.Message {
	return rtmptest.SplitFLV(mediatest.RunFFmpeg(t, nil, "-f lavfi -i testsrc2=size=160x90:rate=60000/1001:d=2 -f lavfi -i sine=d=2 "+
		"-pix_fmt yuv420p -threads 1 -c:v libx264 -preset veryfast -g 60 -c:a aac -f flv -flvflags no_duration_filesize -"))
}

func TestEncodersQuirksChangeNoFrame(t *testing.T) {
	messages := encodeLikeOBS(t)
	expected, warnings, err := readFrames(encodeStream(newEncoder(), messages...))
	if err != nil || len(warnings) > 0 {
		t.Fatalf("error = %v, warnings = %q", err, warnings)
	}
	audio := slices.DeleteFunc(slices.Clone(expected), func(frame media.Frame) bool { return frame.Kind != protocol.Audio })
	if pictureCount := len(expected) - len(audio); pictureCount != 120 || len(audio) < 85 {
		t.Fatalf("the stream has %d pictures and %d audio packets", pictureCount, len(audio))
	}
	for index, frame := range audio[1:] {
		if step := frame.Timestamp - audio[index].Timestamp; (step - 1024*time.Second/44100).Abs() > time.Microsecond {
			t.Fatalf("audio packet %d lasts %v; expected 1,024 samples", index, step)
		}
	}
	shiftTimestamps := func(offset uint32) func(*rtmptest.Message) {
		return func(next *rtmptest.Message) { next.Timestamp += offset }
	}
	metadata, _ := amf0.Data{"@setDataFrame", "onMetaData", amf0.ECMAArray{{Key: "videocodecid", Value: float64(message.FourCCAVC)}}}.Marshal()
	colorInfo, _ := amf0.Data{"colorInfo", amf0.Object{}}.Marshal()
	for name, change := range map[string]func(*rtmptest.Message){
		"extended timestamps": shiftTimestamps(extendedMarker - 1000),
		"sign bit":            shiftTimestamps(1<<31 - 1000),
		"wrap":                shiftTimestamps(1<<32 - 1000),
		"decode time after presentation time": func(next *rtmptest.Message) {
			if next.Type == message.TypeVideo && next.Body[1] == 1 {
				field := binary.BigEndian.Uint32(next.Body[1:])
				binary.BigEndian.PutUint32(next.Body[1:], 1<<24|(field-100)&0xffffff)
				next.Timestamp += 100
			}
		},
		"enhanced RTMP": func(next *rtmptest.Message) {
			if next.Type == message.TypeVideo {
				data := next.Body[5-3*int(next.Body[1]&1):] // only a frame keeps its composition offset
				next.Body = slices.Concat([]byte{0x80 | next.Body[0]&0xf0 | next.Body[1]}, []byte("avc1"), data)
			}
		},
	} {
		changed := []rtmptest.Message{{Type: message.TypeDataAMF0, Body: metadata}, {Type: message.TypeVideo, Body: append([]byte("\xd4avc1"), colorInfo...)}}
		for _, next := range messages {
			next.Body = bytes.Clone(next.Body)
			change(&next)
			changed = append(changed, next)
		}
		actual, warnings, err := readFrames(encodeStream(newEncoder(), changed...))
		isEqual := slices.EqualFunc(actual, expected, func(a, b media.Frame) bool {
			isOnTime := (a.Timestamp-b.Timestamp).Abs() <= time.Microsecond && (a.PresentationOffset-b.PresentationOffset).Abs() <= time.Microsecond
			return isOnTime && a.Kind == b.Kind && bytes.Equal(a.Payload, b.Payload)
		})
		if !isEqual || err != nil || len(warnings) > 0 {
			t.Errorf("%s: %d frames differ from the expected %d; error = %v, warnings = %q", name, len(actual), len(expected), err, warnings)
		}
	}
}

func TestBadInputIsRefusedWithItsCause(t *testing.T) {
	newVideo := func(body string) rtmptest.Message {
		return rtmptest.Message{Type: message.TypeVideo, Body: []byte(body)}
	}
	setup, handshake := encodeStream(newEncoder()), encodeStream(newEncoder())[:1+2*1536]
	// Each of these starts a message of 2 MiB, or of 256 bytes, on another chunk stream.
	var largeStarts, smallStarts []byte
	for id := range byte(maxChunkStreamCount) {
		largeStarts = append(append(largeStarts, 0, id, 0, 0, 0, 0x20, 0, 0, 9, 1, 0, 0, 0), make([]byte, 128)...)
		smallStarts = append(append(smallStarts, 0, id, 0, 0, 0, 0, 1, 0, 9, 1, 0, 0, 0), make([]byte, 128)...)
	}
	padding := newEncoder().AppendMessage(nil, rtmptest.Message{Type: message.TypeDataAMF0, Body: make([]byte, 1000)})
	for expected, input := range map[string][]byte{
		"expected RTMP version 3":           []byte("POST /live HTTP/1.1\r\n"),
		"only receives streams":             newEncoder().AppendMessage(slices.Clone(handshake), rtmptest.NewCommand("play", 0.0, nil, "final")),
		"the limit is 16384":                newEncoder().EncodeSetup("live", strings.Repeat("k", maxCommandSize)),
		"within the first 65536 bytes":      slices.Concat(handshake, bytes.Repeat(padding, 100)),
		"has 16777215 bytes; the limit":     slices.Concat(setup, []byte{9, 0, 0, 0, 0xff, 0xff, 0xff, 9, 1, 0, 0, 0}),
		"incomplete RTMP messages exceed":   slices.Concat(setup, largeStarts),
		"more than 64 chunk streams":        slices.Concat(setup, smallStarts),
		"before the previous one":           slices.Concat(setup, smallStarts[:141], smallStarts),
		"which has no message size":         slices.Concat(setup, []byte{0xc9}),
		"chunk size is 0":                   encodeStream(&rtmptest.Encoder{ChunkSize: 128, FirstStreamID: 2}, rtmptest.Message{Type: message.TypeSetChunkSize, Body: make([]byte, 4)}),
		"aggregate RTMP messages":           encodeStream(newEncoder(), rtmptest.Message{Type: typeAggregate, Body: []byte{0}}),
		`the FLV codec "hvc1"`:              encodeStream(newEncoder(), newVideo("\x90hvc1config"), newVideo("\x93hvc1frame")),
		`the FLV codec "Sorenson H.263"`:    encodeStream(newEncoder(), newVideo("\x12frame")),
		"input contains no frames of video": setup,
	} {
		_, _, err := readFrames(input)
		testenv.RequireErrorContains(t, err, expected)
	}
}

func TestControlMessagesAreObeyed(t *testing.T) {
	encoder := &rtmptest.Encoder{ChunkSize: 128, FirstStreamID: 2}
	newControl := func(messageType message.Type, body string) rtmptest.Message {
		return rtmptest.Message{Type: messageType, Body: []byte(body)}
	}
	input := encodeStream(encoder, newControl(message.TypeSetWindowAckSize, "\x00\x00\x01\x00"), newControl(message.TypeUserControl, "\x00\x06\x00\x00\x00\x07"))
	video := rtmptest.Message{Type: message.TypeVideo, Body: make([]byte, 200)}
	input = append(input, (&rtmptest.Encoder{ChunkSize: 128, FirstStreamID: 2}).AppendMessage(nil, video)[:12+128]...)
	for _, next := range []rtmptest.Message{
		newControl(message.TypeAbortMessage, "\x00\x00\x00\x0b"), video, rtmptest.NewCommand("FCUnpublish", 6.0, nil, "final"), video,
	} {
		input = encoder.AppendMessage(input, next)
	}
	var output bytes.Buffer
	if tags := testenv.Must(readTags(input, &output))(t); len(tags) != 1 {
		t.Errorf("%d tags were read; expected the one between the abort and FCUnpublish", len(tags))
	}
	server := testenv.Must(rtmptest.NewServerOutput(&output))(t)
	if status := testenv.Must(server.ReadStatus())(t); !strings.HasPrefix(status, "NetStream.Publish.Start") {
		t.Errorf("the status is %q", status)
	}
	for _, expected := range []message.Message{&message.Acknowledge{Value: uint32(len(input))}, &message.UserControlPingResponse{ServerTime: 7}} {
		if actual := testenv.Must(server.Read())(t); !reflect.DeepEqual(actual, expected) {
			t.Errorf("the server sent %#v; expected %#v", actual, expected)
		}
	}
}

// FuzzStream covers the input after the handshake, through the media pipeline.
func FuzzStream(f *testing.F) {
	const handshakeSize = 1 + 2*1536
	messages := rtmptest.SplitFLV(mediatest.BuildFLV(mediatest.ListFLVTags(200 * time.Millisecond)))
	handshake := encodeStream(newEncoder())[:handshakeSize]
	f.Add(encodeStream(newEncoder(), messages...)[handshakeSize:])
	const avcConfiguration = "\x17\x00\x00\x00\x00\x01\x42\xc0\x0a\xff\xe1\x00\x07\x67\x42\x00\x0a\xf8\x41\xa2\x01\x00\x04\x68\xce\x38\x80"
	f.Add(encodeStream(&rtmptest.Encoder{ChunkSize: 16, FirstStreamID: 400},
		rtmptest.Message{Type: message.TypeVideo, Timestamp: 1<<32 - 10, Body: []byte(avcConfiguration)},
		rtmptest.Message{Type: message.TypeVideo, Timestamp: 20, Body: []byte("\x17\x01\x00\x00\x00\x00\x00\x00\x05\x65\x88\x84\x21\xa0")},
	)[handshakeSize:])
	f.Fuzz(func(t *testing.T, input []byte) {
		frames, _, _ := readFrames(slices.Concat(handshake, input))
		lastTimestamps := map[bool]time.Duration{false: -1, true: -1}
		for _, frame := range frames {
			if frame.Timestamp <= lastTimestamps[frame.Kind.IsVideo()] || len(frame.Payload) > protocol.MaxFrameSize {
				t.Fatalf("a frame of kind %v and %d bytes has timestamp %v after %v", frame.Kind, len(frame.Payload), frame.Timestamp, lastTimestamps)
			}
			lastTimestamps[frame.Kind.IsVideo()] = frame.Timestamp
		}
	})
}

package rtmp

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/message"

	"tuvalo.example/spectator/internal/testing/rtmptest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func listServerMessages(t *testing.T, output io.Reader) (messages []message.Message) {
	server := testenv.Must(rtmptest.NewServerOutput(output))(t)
	for next, err := server.Read(); err == nil; next, err = server.Read() {
		messages = append(messages, next)
	}
	return messages
}

// encodeCommands returns a handshake, commands, and the publish command that acceptStream expects.
func encodeCommands(commands ...rtmptest.Message) []byte {
	input, encoder := encodeStream(newEncoder())[:1+2*1536], newEncoder()
	for _, next := range append(commands, rtmptest.NewCommand("publish", 0.0, nil, "final?token=abc")) {
		input = encoder.AppendMessage(input, next)
	}
	return input
}

func TestAnnouncementsAreAnswered(t *testing.T) {
	var output bytes.Buffer
	testenv.Must(acceptStream(encodeCommands(rtmptest.NewCommand("connect", 1.0, amf0.Object{{Key: "app", Value: "live"}}),
		rtmptest.NewCommand("releaseStream", 2.0, nil, "final"), rtmptest.NewCommand("FCPublish", 3.0, nil, "final")), &output))(t)
	var names []string
	for _, next := range listServerMessages(t, &output) {
		if command, isCommand := next.(*message.CommandAMF0); isCommand {
			names = append(names, command.Name)
		}
	}
	if expected := []string{"_result", "_result", "_result", "onFCPublish", "onStatus"}; !slices.Equal(names, expected) {
		t.Errorf("the server sent %q; expected %q", names, expected)
	}
}

// rareValues are a Date, a Long String, an XML Document, a Reference, Unsupported, and a Typed Object with an array of Unsupported.
var rareValues = []string{
	"\x0b\x42\x7a\x00\x00\x00\x00\x00\x00\x00\x00", "\x0c\x00\x00\x00\x02ab", "\x0f\x00\x00\x00\x01x", "\x07\x00\x01", "\x0d",
	"\x10\x00\x01T\x00\x01k\x0a\x00\x00\x00\x01\x0d\x00\x00\x09",
}

func encodeConnect(value string) rtmptest.Message {
	command := rtmptest.NewCommand("connect", 1.0)
	command.Body = append(command.Body, "\x03\x00\x01x"+value+"\x00\x03app\x02\x00\x04live\x00\x00\x09"...)
	return command
}

func TestConnectMayHaveAnyAMF0Type(t *testing.T) {
	for _, value := range rareValues {
		if _, err := acceptStream(encodeCommands(encodeConnect(value)), io.Discard); err != nil {
			t.Errorf("with the value %q: %v", value, err)
		}
	}
	_, err := acceptStream(encodeCommands(encodeConnect("\x7f")), io.Discard)
	testenv.RequireErrorContains(t, err, "no valid AMF0 object")
}

func TestClientWithoutAWindowIsAcknowledgedWithinItsBandwidth(t *testing.T) {
	var output bytes.Buffer
	setup := encodeStream(&rtmptest.Encoder{ChunkSize: MaxMessageSize})
	video := (&rtmptest.Encoder{ChunkSize: MaxMessageSize, UsesFullHeaders: true}).AppendMessage(nil,
		rtmptest.Message{Type: message.TypeVideo, Body: make([]byte, 1<<20)})
	input := bytes.NewReader(setup)
	c := testenv.Must(Accept(struct {
		io.Reader
		io.Writer
	}{input, &output}))(t)
	testenv.Must(c.ReadRequest())(t)
	testenv.RequireNoError(t, c.AcceptStream())
	var bandwidth int
	for _, next := range listServerMessages(t, &output) {
		if limit, isLimit := next.(*message.SetPeerBandwidth); isLimit {
			bandwidth = int(limit.Value)
		}
	}
	for sentSize := len(setup); output.Len() == 0; sentSize += len(video) {
		if sentSize > bandwidth {
			t.Fatalf("%d bytes were not acknowledged; the peer bandwidth is %d", sentSize, bandwidth)
		}
		input.Reset(video)
		testenv.Must(c.ReadTag())(t)
	}
}

// Package rtmp is the server's side of an RTMP connection that publishes one stream. It yields the
// stream's FLV tags without parsing them, and knows nothing of sockets, timeouts or the cluster.
package rtmp

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"io"
	"slices"
	"strings"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/handshake"
	"github.com/bluenviron/gortmplib/pkg/message"

	"tuvalo.example/spectator/internal/media/container"
	"tuvalo.example/spectator/protocol"
)

const (
	// Version is the first byte that a client sends.
	Version = 3
	// maxCommandSize holds a stream key with the largest token. It limits every message until AcceptStream.
	maxCommandSize = 16 << 10
	// maxSetupSize limits all input until the publish command.
	maxSetupSize = 64 << 10
	// MaxMessageSize holds the largest frame with the fields of its tag.
	MaxMessageSize = protocol.MaxFrameSize + 1<<10

	readBufferSize = 16 << 10
	// ownChunkSize is also the one that ffmpeg then uses.
	ownChunkSize = 64 << 10
	// ownWindowSize is the value that common servers announce.
	ownWindowSize = 2_500_000
	// peerBandwidth is what a client may send without an acknowledgement. It is large, because an acknowledgement
	// that reaches a closed socket causes a reset, which discards the unsent end of the stream.
	peerBandwidth = 1 << 30
	// streamID is that of the one stream. gortmplib writes this little-endian field as a big-endian one.
	streamID, encodedStreamID = 1, 1 << 24

	commandChunkStreamID, statusChunkStreamID = 3, 5
	typeAggregate                             = 22
)

// Conn is one client. RefuseStream may be called at any time after Accept, and the other methods only by one goroutine.
type Conn struct {
	input  *bytecounter.Reader
	chunks *chunkReader
	writer message.Writer
	// windowSize is how often the client gets an acknowledgement. It may ask for a smaller one.
	windowSize, acknowledgedSize uint64
	// milliseconds is the latest tag's timestamp without its wraps, if hasTag.
	milliseconds int64
	hasTag       bool
}

// Request is what a client asks to publish.
type Request struct{ Application, StreamKey string }

// Accept runs the handshake.
func Accept(socket io.ReadWriter) (*Conn, error) {
	counter := bytecounter.NewReadWriter(socket)
	input := bufio.NewReaderSize(counter, readBufferSize)
	if first, err := input.Peek(1); err != nil {
		return nil, err
	} else if first[0] != Version {
		return nil, newFormatError("the first byte is %#x; expected RTMP version %d", first[0], Version)
	}
	if _, _, err := handshake.DoServer(struct {
		io.Reader
		io.Writer
	}{input, counter}, false); err != nil {
		return nil, err
	}
	c := &Conn{input: counter.Reader, chunks: newChunkReader(input, maxCommandSize), windowSize: peerBandwidth / 2}
	c.writer.BW, c.writer.BCW = counter, counter.Writer
	c.writer.Initialize()
	return c, nil
}

// ReadRequest answers commands until the client asks to publish. AcceptStream or RefuseStream must follow.
func (c *Conn) ReadRequest() (request Request, err error) {
	for err == nil {
		var next rawMessage
		if next, err = c.readMessage(); err != nil {
			break
		} else if c.input.Count() > maxSetupSize {
			return request, newFormatError("no publish command within the first %d bytes", maxSetupSize)
		}
		command, arguments := parseCommand(next)
		switch command.Name {
		case "connect":
			parameters, isPresent := getArgument[amf0.Object](arguments, 0)
			if !isPresent {
				return request, newFormatError("the connect command has no valid AMF0 object")
			}
			application, _ := parameters.GetString("app")
			request.Application, err = strings.Trim(application, "/"), c.answerConnect(command)
		case "releaseStream", "FCPublish":
			err = c.answerAnnouncement(command)
		case "createStream":
			err = c.writeResult(command, nil, float64(streamID))
		case "publish":
			request.StreamKey, _ = getArgument[string](arguments, 1)
			return request, nil
		case "play":
			err = newFormatError("this server only receives streams; watch with the player or 'tuvalo watch'")
		}
	}
	return request, err
}

// parseCommand returns a command without a Name for any other message, and for one that it cannot decode.
func parseCommand(raw rawMessage) (command message.CommandAMF0, arguments amf0.Data) {
	body := raw.body
	if raw.messageType == message.TypeCommandAMF3 && len(body) > 0 {
		body = body[1:] // a format byte precedes values that are still AMF0
	} else if raw.messageType != message.TypeCommandAMF0 {
		return command, nil
	}
	if len(body) > maxCommandSize {
		return command, nil
	}
	values, _ := amf0.Unmarshal(replaceRareValues(body))
	transactionID, _ := getArgument[float64](values, 1)
	command.Name, _ = getArgument[string](values, 0)
	command.CommandID = int(transactionID)
	return command, values[min(2, len(values)):]
}

func getArgument[T any](values amf0.Data, index int) (value T, isPresent bool) {
	if index < len(values) {
		value, isPresent = values[index].(T)
	}
	return value, isPresent
}

func (c *Conn) answerConnect(command message.CommandAMF0) error {
	const dynamicLimit = 2
	for _, setting := range []message.Message{
		&message.SetWindowAckSize{Value: ownWindowSize}, &message.SetPeerBandwidth{Value: peerBandwidth, Type: dynamicLimit},
		&message.SetChunkSize{Value: ownChunkSize},
	} {
		if err := c.writer.Write(setting); err != nil {
			return err
		}
	}
	properties := amf0.Object{{Key: "fmsVer", Value: "FMS/3,0,1,123"}, {Key: "capabilities", Value: 31.0}}
	status := newStatus("status", "NetConnection.Connect.Success", "Connection succeeded.")
	return c.writeResult(command, properties, append(status, amf0.ObjectEntry{Key: "objectEncoding", Value: 0.0}))
}

// answerAnnouncement answers a command that precedes publish. Some encoders wait for that.
func (c *Conn) answerAnnouncement(command message.CommandAMF0) (err error) {
	if command.CommandID != 0 {
		err = c.writeResult(command, nil, amf0.Undefined{})
	}
	if err != nil || command.Name != "FCPublish" {
		return err
	}
	return c.writer.Write(&message.CommandAMF0{
		ChunkStreamID: commandChunkStreamID, Name: "onFCPublish",
		Arguments: amf0.Data{nil, newStatus("status", "NetStream.Publish.Start", "Ready for the publish command.")},
	})
}

func (c *Conn) writeResult(command message.CommandAMF0, arguments ...any) error {
	return c.writer.Write(&message.CommandAMF0{
		ChunkStreamID: commandChunkStreamID, Name: "_result", CommandID: command.CommandID, Arguments: arguments,
	})
}

func newStatus(level, code, description string) amf0.Object {
	return amf0.Object{{Key: "level", Value: level}, {Key: "code", Value: code}, {Key: "description", Value: description}}
}

func (c *Conn) writeStatus(status amf0.Object) error {
	return c.writer.Write(&message.CommandAMF0{
		ChunkStreamID: statusChunkStreamID, MessageStreamID: encodedStreamID, Name: "onStatus", Arguments: amf0.Data{nil, status},
	})
}

// AcceptStream lets the client send its tags.
func (c *Conn) AcceptStream() error {
	c.chunks.maxMessageSize = MaxMessageSize
	return c.writeStatus(newStatus("status", "NetStream.Publish.Start", "Publishing."))
}

// RefuseStream tells the client cause, with a status code for which both OBS and ffmpeg log the description.
func (c *Conn) RefuseStream(cause string) error {
	return c.writeStatus(newStatus("error", "NetStream.Publish.Rejected", cause))
}

// ReadTag returns the next audio or video message, or io.EOF once the client has stopped.
// It ignores metadata, because the bitstream has everything that is published.
func (c *Conn) ReadTag() (container.FLVTag, error) {
	for {
		next, err := c.readMessage()
		switch command, _ := parseCommand(next); {
		case err != nil:
			return container.FLVTag{}, err
		case slices.Contains([]string{"FCUnpublish", "deleteStream", "closeStream"}, command.Name):
			return container.FLVTag{}, io.EOF
		case next.messageType == typeAggregate:
			return container.FLVTag{}, newFormatError("aggregate RTMP messages are not supported; send each frame as one message")
		case next.messageType == message.TypeVideo || next.messageType == message.TypeAudio:
			isVideo := next.messageType == message.TypeVideo
			return container.FLVTag{IsVideo: isVideo, Milliseconds: c.unwrapTimestamp(next.timestamp), Body: next.body}, nil
		}
	}
}

// unwrapTimestamp returns the value nearest to the previous tag's.
func (c *Conn) unwrapTimestamp(timestamp uint32) int64 {
	if !c.hasTag {
		c.milliseconds, c.hasTag = int64(timestamp), true
	}
	c.milliseconds += int64(int32(timestamp - uint32(c.milliseconds)))
	return c.milliseconds
}

// readMessage also sends the answers that a client may wait for. It ignores their errors, because
// a client that has closed its socket may have left frames in this one.
func (c *Conn) readMessage() (rawMessage, error) {
	next, err := c.chunks.readMessage()
	switch body := next.body; {
	case next.messageType == message.TypeSetWindowAckSize && len(body) == 4:
		c.windowSize = uint64(min(cmp.Or(binary.BigEndian.Uint32(body), peerBandwidth), peerBandwidth/2))
	case next.messageType == message.TypeUserControl && len(body) == 6 &&
		message.UserControlType(binary.BigEndian.Uint16(body)) == message.UserControlTypePingRequest:
		_ = c.writer.Write(&message.UserControlPingResponse{ServerTime: binary.BigEndian.Uint32(body[2:])})
	}
	if count := c.input.Count(); count-c.acknowledgedSize >= c.windowSize {
		c.acknowledgedSize = count
		_ = c.writer.Write(&message.Acknowledge{Value: uint32(count)})
	}
	return next, err
}

// Package rtmptest writes the client's side of RTMP chunk by chunk, so that tests can vary what encoders vary.
package rtmptest

import (
	"encoding/binary"
	"io"
	"slices"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/message"
)

const (
	// handshakeSize is that of all three parts that each side sends.
	handshakeSize  = 1 + 2*1536
	extendedMarker = 0xffffff
)

// Message is an RTMP message, or an FLV tag.
type Message struct {
	Type      message.Type
	Timestamp uint32
	Body      []byte
}

// SplitFLV returns the tags of an intact FLV file.
func SplitFLV(content []byte) (messages []Message) {
	const fileHeaderSize, tagHeaderSize, trailerSize = 13, 11, 4
	for content = content[fileHeaderSize:]; len(content) > 0; {
		end := tagHeaderSize + int(binary.BigEndian.Uint32(content)&0xffffff)
		timestamp := binary.BigEndian.Uint32(content[4:])
		messages = append(messages, Message{message.Type(content[0]), timestamp>>8 | timestamp<<24, content[tagHeaderSize:end]})
		content = content[end+trailerSize:]
	}
	return messages
}

// Encoder turns messages into chunks, with one chunk stream for each type.
type Encoder struct {
	ChunkSize int
	// FirstStreamID is added to a message's type to give its chunk stream, which must be at least 2.
	FirstStreamID int
	// OmitsRepeatedTimestamp leaves the extended timestamp out of chunks without a header, as older encoders do.
	OmitsRepeatedTimestamp bool
	// UsesFullHeaders sends absolute timestamps. Otherwise each header is as short as it can be.
	UsesFullHeaders bool

	previous map[message.Type]header
}

type header struct {
	timestamp, field uint32
	size             int
}

// EncodeSetup returns the handshake and the commands of a client that does not wait for their answers.
func (e *Encoder) EncodeSetup(application, streamKey string) []byte {
	chunkSize := Message{Type: message.TypeSetChunkSize, Body: binary.BigEndian.AppendUint32(nil, uint32(e.ChunkSize))}
	output := make([]byte, handshakeSize)
	output[0] = 3
	output = (&Encoder{ChunkSize: 128, FirstStreamID: 1}).AppendMessage(output, chunkSize)
	for _, command := range []amf0.Data{
		{"connect", 1.0, amf0.Object{{Key: "app", Value: application}}}, {"releaseStream", 2.0, nil, streamKey},
		{"FCPublish", 3.0, nil, streamKey}, {"createStream", 4.0, nil}, {"publish", 5.0, nil, streamKey, "live"},
	} {
		output = e.AppendMessage(output, NewCommand(command...))
	}
	return output
}

// NewCommand returns a command message with values, which must have AMF0 types.
func NewCommand(values ...any) Message {
	body, _ := amf0.Data(values).Marshal()
	return Message{Type: message.TypeCommandAMF0, Body: body}
}

// AppendMessage appends all chunks of next.
func (e *Encoder) AppendMessage(output []byte, next Message) []byte {
	if e.previous == nil {
		e.previous = map[message.Type]header{}
	}
	previous, hasPrevious := e.previous[next.Type]
	current, format := header{next.Timestamp, next.Timestamp - previous.timestamp, len(next.Body)}, byte(3)
	switch {
	case !hasPrevious || e.UsesFullHeaders:
		current.field, format = next.Timestamp, 0
	case current.size != previous.size:
		format = 1
	case current.field != previous.field:
		format = 2
	}
	e.previous[next.Type] = current
	fields := binary.BigEndian.AppendUint32(nil, min(current.field, extendedMarker)<<8|uint32(current.size>>16))
	fields = append(fields, byte(current.size>>8), byte(current.size), byte(next.Type), 1, 0, 0, 0)
	for chunk := range slices.Chunk(next.Body, e.ChunkSize) {
		output = append(appendBasicHeader(output, format, e.FirstStreamID+int(next.Type)), fields[:[]int{11, 7, 3, 0}[format]]...)
		if current.field >= extendedMarker && (format != 3 || !e.OmitsRepeatedTimestamp) {
			output = binary.BigEndian.AppendUint32(output, current.field)
		}
		output, format = append(output, chunk...), 3
	}
	return output
}

func appendBasicHeader(output []byte, format byte, streamID int) []byte {
	switch {
	case streamID < 64:
		return append(output, format<<6|byte(streamID))
	case streamID < 320:
		return append(output, format<<6, byte(streamID-64))
	}
	return binary.LittleEndian.AppendUint16(append(output, format<<6|1), uint16(streamID-64))
}

// ServerOutput reads what a server sends, with gortmplib's reader.
type ServerOutput struct{ message.Reader }

// NewServerOutput skips the server's handshake.
func NewServerOutput(input io.Reader) (*ServerOutput, error) {
	output := new(ServerOutput)
	output.BR, output.BCR, output.OnAckNeeded = input, bytecounter.NewReader(input), func(uint32) error { return nil }
	output.Initialize()
	_, err := io.CopyN(io.Discard, input, handshakeSize)
	return output, err
}

// ReadStatus returns the code and the description of the next onStatus command.
func (o *ServerOutput) ReadStatus() (string, error) {
	for {
		next, err := o.Read()
		if err != nil {
			return "", err
		}
		if command, isCommand := next.(*message.CommandAMF0); isCommand && command.Name == "onStatus" {
			code, _ := command.Arguments[1].(amf0.Object).GetString("code")
			description, _ := command.Arguments[1].(amf0.Object).GetString("description")
			return code + " " + description, nil
		}
	}
}

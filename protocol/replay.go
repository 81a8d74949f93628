package protocol

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strings"
)

// The body of GET /v1/matches/{match}/replay is a sequence of messages, each
// preceded by its length as a big-endian u32:
//
//	ReplayInfo, then StreamConfig, Chunk and ReplayGap, then ReplayEnd or Error
//
// A body that ends without ReplayEnd or Error was truncated.

// Message types that occur only in a replay. They have a JSON body.
const (
	TypeReplayInfo MessageType = iota + 64
	TypeReplayGap
	TypeReplayEnd
)

const (
	// ReplayContentType is the media type of a replay.
	ReplayContentType = "application/vnd.tuvalo.replay.v1"
	lengthPrefixSize  = 4
)

// Query parameters with which a client of a replay declares the fields of Subscribe that have these names.
const (
	// TracksParameter is a list of Track names, separated by commas.
	TracksParameter = "tracks"
	// ReorderingParameter is "true" or "false".
	ReorderingParameter = "accepts_reordering"
	// LayerCountParameter is "2" or "3".
	LayerCountParameter = "layer_count"
)

// FormatTracks returns the value of TracksParameter for tracks.
func FormatTracks(tracks []Track) string {
	names := make([]string, len(tracks))
	for index, track := range tracks {
		names[index] = string(track)
	}
	return strings.Join(names, ",")
}

// DeclaresTrack reports whether a value of TracksParameter names track.
func DeclaresTrack(parameter string, track Track) bool {
	return slices.Contains(strings.Split(parameter, ","), string(track))
}

// ReplayInfo describes the whole stored match, whatever range was requested.
type ReplayInfo struct {
	Match string     `json:"match"`
	State MatchState `json:"state"`
	// Start and End bound the timestamps of the stored frames.
	Start Microseconds `json:"start_us"`
	End   Microseconds `json:"end_us"`
	// Recovered is true if only restarted archive nodes have shown that no saved frame is
	// missing at a gap, or at an end that the encoder did not announce.
	Recovered bool `json:"recovered,omitempty"`
}

// ReplayGap says that the frames from First to Last inclusive are absent.
type ReplayGap struct {
	Epoch uint32 `json:"epoch"`
	First uint32 `json:"first"`
	Last  uint32 `json:"last"`
	// Lost is false if they were never saved. Otherwise the archive has lost copies that may have
	// been acknowledged, also after Last at the end of an epoch, and the replay ends with CodeDataLoss.
	Lost bool `json:"lost,omitempty"`
}

// NewLossError returns the CodeDataLoss error for a replay of match whose first lost frame is first.
func NewLossError(match string, first FrameID) error {
	return Errorf(CodeDataLoss, "the archive has lost saved frames of match %s, the first at frame %d of epoch %d",
		match, first.Sequence, first.Epoch)
}

// ReplayEnd says that the replay contained every saved frame of the requested range.
type ReplayEnd struct {
	FrameCount int `json:"frame_count"`
}

func (*ReplayInfo) messageType() MessageType { return TypeReplayInfo }
func (*ReplayGap) messageType() MessageType  { return TypeReplayGap }
func (*ReplayEnd) messageType() MessageType  { return TypeReplayEnd }

func init() {
	register[ReplayInfo]()
	register[ReplayGap]()
	register[ReplayEnd]()
}

// AppendPrefixed appends the length and the encoding of message to buffer.
func AppendPrefixed(buffer []byte, message Message) []byte {
	start := len(buffer)
	buffer = Append(binary.BigEndian.AppendUint32(buffer, 0), message)
	binary.BigEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-lengthPrefixSize))
	return buffer
}

// ReadPrefixed reads one message of a replay. A Chunk aliases buffer. A replay
// ends with a message, so the end of source is io.ErrUnexpectedEOF.
func ReadPrefixed(source io.Reader, buffer *[MaxMessageSize]byte) (Message, error) {
	data := buffer[:lengthPrefixSize]
	_, err := io.ReadFull(source, data)
	if err == nil {
		size := binary.BigEndian.Uint32(data)
		if size > MaxMessageSize {
			return nil, Errorf(CodeBadRequest, "replay message has %d bytes; the limit is %d", size, MaxMessageSize)
		}
		data = buffer[:size]
		_, err = io.ReadFull(source, data)
	}
	if errors.Is(err, io.EOF) {
		return nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, err
	}
	return Parse(data)
}

package web

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/session/publication"
	"tuvalo.example/spectator/internal/session/subscription"
	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/internal/testing/transporttest"
	"tuvalo.example/spectator/protocol"
)

// randomNumberCount exceeds the number of backoffs in any session of these tests.
const randomNumberCount = 1000

// frameInterval separates the timestamps of the frames that a viewer receives.
const frameInterval = 50 * time.Millisecond

// bridge is a Node.js process that runs test/bridge.js.
type bridge struct {
	input  *json.Encoder
	output *json.Decoder
}

type bridgeResult struct {
	// An effect without Text sends Data on a connection, or closes it if Data is nil.
	Effects []struct {
		Text string
		ID   transport.ConnectionID
		Data []byte
	}
	// Deadline is in microseconds, or nil for never.
	Deadline *float64
	// Level and IsFull are a viewer's status.
	Level  protocol.DeliveryLevel
	IsFull bool
}

func startBridge(t *testing.T) *bridge {
	command := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "node"), "test/bridge.js")
	command.Stderr = os.Stderr
	input, output := testenv.Must(command.StdinPipe())(t), testenv.Must(command.StdoutPipe())(t)
	testenv.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // the end of the test kills it
	return &bridge{input: json.NewEncoder(input), output: json.NewDecoder(output)}
}

// pair gives every input to a Go session and to its JavaScript counterpart, and stops the
// test when their effects or deadlines differ. It is the Go session's transport and handler.
type pair struct {
	*transporttest.Network
	bridge    *bridge
	seed      uint64
	session   transport.Machine
	viewer    *subscription.Session
	publisher *publication.Session
	cursor    protocol.Cursor // after the last frame received or written
	effects   []string
	// hasAudio gives the sessions that start later an audio track.
	hasAudio bool
	// hasEvents does the same for the event track.
	hasEvents bool
	// waits is subscription.Config.Waits for a viewer that starts later.
	waits bool
	// encodeDelay is the age of a video frame when it is written.
	encodeDelay time.Duration
}

func newPair(t *testing.T, b *bridge, seed uint64) *pair {
	p := &pair{Network: &transporttest.Network{T: t, Now: 100 * time.Second}, bridge: b, seed: seed}
	p.Machine = p
	// Both sessions draw the same jitter, because Int64N scales one Uint64 to its range.
	source, fractions := rand.NewPCG(seed, 0), make([]float64, randomNumberCount)
	for index := range fractions {
		fractions[index] = float64(source.Uint64()) / (1 << 64)
	}
	p.callJavaScript("reset", 0, fractions)
	return p
}

func (p *pair) callJavaScript(method string, id transport.ConnectionID, value any) (effects []string, deadline time.Duration) {
	var result bridgeResult
	testenv.RequireNoError(p.T, p.bridge.input.Encode(map[string]any{"method": method, "now": p.Now.Microseconds(), "id": id, "value": value}))
	testenv.RequireNoError(p.T, p.bridge.output.Decode(&result))
	for _, effect := range result.Effects {
		if effect.Text == "" {
			effect.Text = p.describeOutput(effect.ID, effect.Data)
		}
		effects = append(effects, effect.Text)
	}
	if p.viewer != nil {
		if status := p.viewer.Status(); status.Level != result.Level || status.IsFull != result.IsFull {
			p.T.Fatalf("%s at %v: Go has status %+v; JavaScript has level %q and isFull %v", method, p.Now, status, result.Level, result.IsFull)
		}
	}
	if result.Deadline == nil {
		return effects, transport.Never
	}
	return effects, time.Duration(math.Round(*result.Deadline * float64(time.Microsecond)))
}

func (p *pair) callBoth(method string, id transport.ConnectionID, value any, callGo func()) {
	start := len(p.effects)
	callGo()
	effects, deadline := p.callJavaScript(method, id, value)
	if !slices.Equal(effects, p.effects[start:]) || (deadline-p.Deadline()).Abs() > time.Microsecond {
		p.T.Fatalf("%s at %v differs\nGo: deadline %v, effects %q\nJavaScript: deadline %v, effects %q\nearlier effects:\n%s",
			method, p.Now, p.Deadline(), p.effects[start:], deadline, effects, strings.Join(p.effects[max(0, start-20):start], "\n"))
	}
}

func (p *pair) describeOutput(id transport.ConnectionID, data []byte) string {
	node := p.Connections[id].Node
	if data == nil {
		return "close " + node
	}
	message := testenv.Must(protocol.Parse(data))(p.T)
	return fmt.Sprintf("%s %s %s", node, reflect.TypeOf(message).Elem().Name(), testenv.Must(json.Marshal(message))(p.T))
}

func (p *pair) startViewer() {
	p.viewer = subscription.New(subscription.Config{
		Timing: subscription.ViewerTiming, Audio: p.hasAudio, Events: p.hasEvents, AcceptsReordering: p.hasAudio, Waits: p.waits, Seed: p.seed,
	}, p, p)
	p.viewer.SetToken("token")
	p.session = p.viewer
	p.callJavaScript("startViewer", 0, map[string]bool{
		"audio": p.hasAudio, "events": p.hasEvents, "acceptsReordering": p.hasAudio, "waits": p.waits,
	})
}

func (p *pair) setTicket(ticket protocol.Ticket) {
	ticket.Match, ticket.Route = "final", "route"
	p.callBoth("setTicket", 0, ticket, func() { p.viewer.SetTicket(p.Now, ticket) })
}

func (p *pair) startPublisher(origins []protocol.Endpoint) {
	config := publication.Config{
		Grant:  protocol.Grant{Match: "final", Epoch: 1, TimestampBase: 7, Origins: origins, Signed: "grant", ID: "own"},
		Stream: protocol.StreamConfig{Codec: "vp8", Width: 640, Height: 360, BitrateKbps: 2500, KeyframeIntervalMillis: 4000, LayerCount: 3},
		Token:  "token", Seed: p.seed,
	}
	config.Stream.Audio = p.getAudioConfig()
	p.publisher = publication.New(config, p, p)
	p.session = p.publisher
	p.callBoth("startPublisher", 0, config, func() { p.publisher.Tick(p.Now) })
}

func (p *pair) getAudioConfig() (config protocol.AudioConfig) {
	if p.hasAudio {
		config = protocol.AudioConfig{Codec: "opus", SampleRate: 48_000, ChannelCount: 1, BitrateKbps: 6}
	}
	return config
}

func (p *pair) writeFrame(kind protocol.FrameKind, size int) {
	frame := protocol.Frame{FrameHeader: protocol.FrameHeader{Kind: kind, Timestamp: p.Now, CaptureTime: p.Now - p.encodeDelay}, Payload: make([]byte, size)}
	age := p.encodeDelay
	if kind == protocol.Audio {
		frame.CaptureTime, age = p.Now, 0
	}
	p.callBoth("writeFrame", 0, map[string]any{"kind": kind, "size": size, "age": protocol.ToMicroseconds(age)}, func() {
		header := testenv.Must(p.publisher.WriteFrame(p.Now, frame))(p.T)
		p.cursor.Advance(&header)
	})
}

func (p *pair) writeEvent(key, data string) {
	p.callBoth("writeEvent", 0, []string{key, data}, func() {
		if err := p.publisher.WriteEvent(p.Now, key, data, p.Now); err != nil {
			p.recordEffect("refuse", protocol.AsError(err).Code)
		}
	})
}

// newEventChunk returns an event that follows the viewer's cursor.
func (p *pair) newEventChunk() *protocol.Chunk {
	chunk := p.newChunk(protocol.Audio, 0)
	chunk.Kind, chunk.Data = protocol.EventFrame, (&protocol.TimedEvent{Key: "score", ID: chunk.FrameID}).EncodePayload(chunk.Timestamp)
	chunk.FrameSize = uint32(len(chunk.Data))
	return chunk
}

// newChunk returns a whole frame that follows the viewer's cursor.
func (p *pair) newChunk(kind protocol.FrameKind, age time.Duration) *protocol.Chunk {
	header := protocol.FrameHeader{Kind: protocol.Keyframe, CaptureTime: p.Now - age}
	header.FrameID = protocol.FrameID{Epoch: 1, Sequence: p.cursor.GetNewest().Sequence + 1}
	header.Timestamp = time.Duration(header.Sequence) * frameInterval
	if kind == protocol.Audio {
		header.Kind = kind
	} else if kind != protocol.Keyframe && p.cursor.BaseSequence != 0 {
		header.Kind, header.Reference = kind, p.cursor.GetReference(kind)
	}
	const payloadSize = 100 - protocol.ChunkHeaderSize
	return &protocol.Chunk{FrameHeader: header, FrameSize: payloadSize, Data: make([]byte, payloadSize)}
}

func (p *pair) recordEffect(words ...any) {
	p.effects = append(p.effects, strings.TrimSuffix(fmt.Sprintln(words...), "\n"))
}

// transport.Machine

func (p *pair) HandleOpen(now time.Duration, id transport.ConnectionID) {
	p.callBoth("handleOpen", id, nil, func() { p.session.HandleOpen(now, id) })
}

func (p *pair) HandleMessage(now time.Duration, id transport.ConnectionID, message []byte) {
	p.callBoth("handleMessage", id, message, func() { p.session.HandleMessage(now, id, message) })
}

func (p *pair) HandleClose(now time.Duration, id transport.ConnectionID, err error) {
	p.callBoth("handleClose", id, nil, func() { p.session.HandleClose(now, id, err) })
}

func (p *pair) Tick(now time.Duration)  { p.callBoth("tick", 0, nil, func() { p.session.Tick(now) }) }
func (p *pair) Deadline() time.Duration { return p.session.Deadline() }

// transport.Transport

func (p *pair) Dial(endpoint protocol.Endpoint) transport.ConnectionID {
	p.recordEffect("dial", endpoint.Node)
	return p.Network.Dial(endpoint)
}

// DialSubscribed names the server of a join "server".
func (p *pair) DialSubscribed(endpoint protocol.Endpoint, subscribe *protocol.Subscribe) transport.ConnectionID {
	id := p.Dial(protocol.Endpoint{Node: cmp.Or(endpoint.Node, "server")})
	p.Send(id, protocol.Append(nil, subscribe))
	return id
}

func (p *pair) Send(id transport.ConnectionID, message []byte) {
	p.recordEffect(p.describeOutput(id, message))
	p.Network.Send(id, message)
}

func (p *pair) Close(id transport.ConnectionID) {
	p.recordEffect(p.describeOutput(id, nil))
	p.Network.Close(id)
}

// subscription.Handler and publication.Handler

func (p *pair) HandleConnect(_ time.Duration, relay protocol.Endpoint) {
	p.recordEffect("connect", relay.Node)
}
func (p *pair) RequestTicket()                          { p.recordEffect("request ticket") }
func (p *pair) RequestToken()                           { p.recordEffect("request token") }
func (p *pair) HandleActivate(origin protocol.Endpoint) { p.recordEffect("origin", origin.Node) }
func (p *pair) HandleKeyframeRequest()                  { p.recordEffect("keyframerequest") }
func (p *pair) HandleBitrate(targetKbps int)            { p.recordEffect("bitrate", targetKbps) }
func (p *pair) HandleSaved(saved protocol.Saved)        { p.recordEffect("saved", saved.First, saved.Last) }
func (p *pair) HandleGap(first, last uint32)            { p.recordEffect("gap", first, last) }
func (p *pair) HandleConnectionError(reason string)     { p.recordEffect("connectionerror", reason != "") }
func (p *pair) HandleSaveError(reason string)           { p.recordEffect("saveerror", reason) }

func (p *pair) RequestOrigins() {
	p.recordEffect(strings.Join(append([]string{"request origins"}, p.publisher.ListUnreachableOrigins(p.Now)...), " "))
}

func (p *pair) HandleChunk(now time.Duration, chunk *protocol.Chunk) error {
	p.recordEffect("chunk", chunk.Sequence, "age", now.Microseconds()-chunk.CaptureTime.Microseconds())
	if chunk.IsLast() {
		p.cursor.Advance(&chunk.FrameHeader)
	}
	return nil
}

func (p *pair) HandleControl(_ time.Duration, message protocol.Message) {
	if config, ok := message.(*protocol.StreamConfig); ok {
		p.recordEffect("config", config.Epoch)
	}
}

func (p *pair) HandleFinish(err error) {
	switch _, isUnsaved := errors.AsType[*publication.UnsavedError](err); {
	case err == nil:
		p.recordEffect("finish ok")
	case isUnsaved:
		p.recordEffect("finish unsaved")
	default:
		p.recordEffect("finish", protocol.AsError(err).Code)
	}
}

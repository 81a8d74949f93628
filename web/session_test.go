package web

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/internal/testing/transporttest"
	"tuvalo.example/spectator/protocol"
)

var (
	statesByName = map[string]protocol.SourceState{
		"healthy": protocol.StateHealthy, "connecting": protocol.StateConnecting,
		"starved": protocol.StateStarved, "draining": protocol.StateDraining,
	}
	kindsByName = map[string]protocol.FrameKind{
		"keyframe": protocol.Keyframe, "T0": protocol.T0, "T1": protocol.T1, "audio": protocol.Audio,
	}
	// Scripts omit periodic messages. The pair still compares them.
	periodicEffectPattern = regexp.MustCompile(`^\S+ (Ping|Heartbeat) `)
	frameEffectPattern    = regexp.MustCompile(`^(\S+ Ack|chunk) `)
)

// listEndpoints puts a node with the suffix @other into another site.
func listEndpoints(nodes ...string) (endpoints []protocol.Endpoint) {
	for _, name := range nodes {
		node, isInOtherSite := strings.CutSuffix(name, "@other")
		endpoints = append(endpoints, protocol.Endpoint{Node: node, URL: "ws://" + node, OtherSite: isInOtherSite})
	}
	return endpoints
}

// In a script, each command of runCommand is followed by all its effects, each
// after "> ". An asterisk in an effect stands for any text.
func TestGoAndJavaScriptFollowSessionScripts(t *testing.T) {
	b := startBridge(t)
	for _, entry := range testenv.Must(os.ReadDir("testdata/sessions"))(t) {
		t.Run(entry.Name(), func(t *testing.T) {
			newPair(t, b, 1).runScript(string(testenv.Must(os.ReadFile(filepath.Join("testdata/sessions", entry.Name())))(t)))
		})
	}
}

func (p *pair) runScript(script string) {
	for index, line := range strings.Split(script+"\n", "\n") {
		p.effects = slices.DeleteFunc(p.effects, periodicEffectPattern.MatchString)
		switch expected, isEffect := strings.CutPrefix(line, "> "); {
		case isEffect:
			pattern := regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(expected), `\*`, ".*") + "$")
			if len(p.effects) == 0 || !pattern.MatchString(p.effects[0]) {
				p.T.Fatalf("line %d: expected %s; the remaining effects are %q", index+1, expected, p.effects)
			}
			p.effects = p.effects[1:]
		case len(p.effects) > 0:
			p.T.Fatalf("line %d: unexpected effects %q", index+1, p.effects)
		case line != "" && !strings.HasPrefix(line, "#"):
			words := strings.Fields(line)
			p.runCommand(words[0], words[1:])
		}
	}
}

func (p *pair) runCommand(command string, arguments []string) {
	switch command {
	case "use-audio":
		p.hasAudio = true
	case "use-waiting":
		p.waits = true
	case "watch": // NODE...
		p.startViewer()
		p.setTicket(protocol.Ticket{Relays: listEndpoints(arguments...), Incarnation: "first"})
	case "watch-without-ticket":
		p.startViewer()
		p.callBoth("join", 0, "eu", func() { p.viewer.Join(p.Now, p, "http://server", "final", "eu") })
	case "watch-with-standby": // ROUND_TRIP
		p.startWithStandby(arguments[0])
	case "publish": // NODE...
		p.startPublisher(listEndpoints(arguments...))
	case "origins": // GRANT_ID NODE...
		list := protocol.OriginList{GrantID: arguments[0], Origins: listEndpoints(arguments[1:]...)}
		p.callBoth("setOrigins", 0, list, func() { p.publisher.SetOrigins(p.Now, list) })
	case "advance": // DURATION
		p.Advance(testenv.Must(time.ParseDuration(arguments[0]))(p.T))
	case "advance-to-dial": // MAX_DURATION
		end := p.Now + testenv.Must(time.ParseDuration(arguments[0]))(p.T)
		for count := len(p.Connections); len(p.Connections) == count && p.Now < end; {
			p.Advance(time.Millisecond)
		}
	case "accept": // NODE STATE
		p.FindOpen(arguments[0]).Accept(statesByName[arguments[1]])
	case "report": // NODE STATE
		connection := p.FindOpen(arguments[0])
		connection.State, connection.Silent = statesByName[arguments[1]], false
		connection.Send(&protocol.Heartbeat{State: connection.State})
	case "answer-ping": // NODE, as if the Ping had been sent now
		p.FindOpen(arguments[0]).Send(&protocol.Pong{ClientTime: p.Now, ServerTime: p.Now})
	case "silence": // NODE
		p.FindOpen(arguments[0]).Silent = true
	case "reset": // NODE
		p.FindOpen(arguments[0]).Reset()
	case "deliver": // NODE KIND AGE, as one message of 100 bytes
		p.FindOpen(arguments[0]).Send(p.newChunk(kindsByName[arguments[1]], testenv.Must(time.ParseDuration(arguments[2]))(p.T)))
	case "deliver-part": // NODE AGE INDEX COUNT, as one of a keyframe's chunks
		chunk := p.newChunk(protocol.Keyframe, testenv.Must(time.ParseDuration(arguments[1]))(p.T))
		chunk.Offset = chunk.FrameSize * uint32(testenv.Must(strconv.Atoi(arguments[2]))(p.T))
		chunk.FrameSize *= uint32(testenv.Must(strconv.Atoi(arguments[3]))(p.T))
		p.FindOpen(arguments[0]).Send(chunk)
	case "announce-deadline": // NODE REMAINING_TIME
		remainingTime := testenv.Must(time.ParseDuration(arguments[1]))(p.T)
		p.FindOpen(arguments[0]).Send(&protocol.Deadline{Time: p.Now + remainingTime})
	case "stream": // NODE COUNT INTERVAL, as T0 frames, without their acknowledgements
		p.streamChunks(arguments, func(int, int) *protocol.Chunk { return p.newChunk(protocol.T0, 0) })
	case "stream-keyframe": // NODE COUNT INTERVAL, as the chunks of one keyframe, likewise
		chunk := p.newChunk(protocol.Keyframe, 0)
		p.streamChunks(arguments, func(index, count int) *protocol.Chunk {
			chunk.FrameSize, chunk.Offset = uint32(count*len(chunk.Data)), uint32(index*len(chunk.Data))
			return chunk
		})
	case "deliver-interleaved": // NODE, as the two chunks of a keyframe with a later audio frame between them
		connection, chunk, audio := p.FindOpen(arguments[0]), p.newChunk(protocol.Keyframe, time.Second), p.newChunk(protocol.Audio, 0)
		chunk.FrameSize, audio.Sequence = 2*chunk.FrameSize, audio.Sequence+1
		connection.Send(chunk)
		connection.Send(audio)
		chunk.Offset = chunk.FrameSize / 2
		connection.Send(chunk)
	case "ticket", "full-ticket": // NODE...
		p.setTicket(protocol.Ticket{Relays: listEndpoints(arguments...), Full: command == "full-ticket"})
	case "open": // NODE
		p.FindOpen(arguments[0]).Open()
	case "answer-join": // serving, elsewhere or full, and then NODE...
		ticket := protocol.Ticket{Match: "final", Route: "route", Relays: listEndpoints(arguments[1:]...), Full: arguments[0] == "full"}
		p.FindOpen("server").Send(&protocol.JoinAnswer{Ticket: ticket, IsServing: arguments[0] == "serving"})
	case "ticket-error": // CODE
		err := &protocol.Error{Code: protocol.ErrorCode(arguments[0])}
		p.callBoth("setTicketError", 0, err.Code, func() { p.viewer.SetTicketError(p.Now, err) })
	case "ticket-of", "stale-ticket-of": // INCARNATION NODE...
		p.setTicket(protocol.Ticket{
			Incarnation: arguments[0], Relays: listEndpoints(arguments[1:]...), Stale: command == "stale-ticket-of",
		})
	case "show-status":
		p.recordEffect("level", p.viewer.Status().Level, "full", p.viewer.Status().IsFull)
	case "show-ping-count": // NODE
		isOther := func(message protocol.Message) bool { _, isPing := message.(*protocol.Ping); return !isPing }
		p.effects = append(p.effects, fmt.Sprint("pings ", len(slices.DeleteFunc(slices.Clone(p.FindOpen(arguments[0]).Received), isOther))))
	case "announce-peer": // NODE
		p.FindOpen(arguments[0]).Send(new(protocol.PeerAvailable))
	case "receive-padding": // NODE, as a message of the relay's size
		p.FindOpen(arguments[0]).SendPadding(3996)
	case "deliver-padding": // NODE, as the first chunk of keyframe 1
		chunk := p.newChunk(protocol.Keyframe, 0)
		chunk.Sequence, chunk.Timestamp, chunk.FrameSize = 1, frameInterval, 2*chunk.FrameSize
		p.FindOpen(arguments[0]).Send(chunk)
	case "accept-after": // NODE ROUND_TRIP
		connection, sentAt := p.FindOpen(arguments[0]).Open(), protocol.ToMicroseconds(p.Now)
		p.runCommand("advance", arguments[1:])
		connection.Send(&protocol.Accept{ClientTime: sentAt, ServerTime: sentAt, Standby: connection.Received[0].(*protocol.Subscribe).Standby})
	case "answer-ping-after": // NODE ROUND_TRIP, as if the Ping had been sent that long ago
		sentAt := p.Now - testenv.Must(time.ParseDuration(arguments[1]))(p.T)
		p.FindOpen(arguments[0]).Send(&protocol.Pong{ClientTime: sentAt, ServerTime: sentAt})
	case "answer-ping-stalled": // NODE STALL, as if the Ping had waited that long at the relay
		sentAt := p.Now - testenv.Must(time.ParseDuration(arguments[1]))(p.T)
		p.FindOpen(arguments[0]).Send(&protocol.Pong{ClientTime: sentAt, ServerTime: p.Now})
	case "receive": // NODE TYPE JSON
		message := map[string]protocol.Message{
			"Bitrate": &protocol.Bitrate{}, "Delivery": &protocol.Delivery{}, "StreamConfig": &protocol.StreamConfig{},
			"Accept": &protocol.Accept{}, "End": &protocol.End{}, "Error": &protocol.Error{},
			"KeyframeRequest": &protocol.KeyframeRequest{}, "OriginStatus": &protocol.OriginStatus{}, "Saved": &protocol.Saved{},
		}[arguments[1]]
		testenv.RequireNoError(p.T, json.Unmarshal([]byte(arguments[2]), message))
		p.FindOpen(arguments[0]).Send(message)
	case "acknowledge": // NODE JSON, as a Receipt for every byte
		var receipt protocol.Receipt
		testenv.RequireNoError(p.T, json.Unmarshal([]byte(arguments[1]), &receipt))
		p.FindOpen(arguments[0]).SendReceipt(receipt)
	case "request-keyframe":
		p.callBoth("requestKeyframe", 0, nil, p.viewer.RequestKeyframe)
	case "encode-delay": // DURATION
		p.encodeDelay = testenv.Must(time.ParseDuration(arguments[0]))(p.T)
	case "write": // KIND, after 1 ms
		p.Advance(time.Millisecond)
		p.writeFrame(kindsByName[arguments[0]], 1)
	case "write-keyframe": // SIZE, after 1 ms
		p.Advance(time.Millisecond)
		p.writeFrame(protocol.Keyframe, testenv.Must(strconv.Atoi(arguments[0]))(p.T))
	case "write-event": // KEY, after 1 ms
		p.Advance(time.Millisecond)
		p.writeEvent(arguments[0], "")
	case "end":
		p.callBoth("endMatch", 0, nil, func() { p.publisher.End(p.Now) })
	default:
		p.T.Fatalf("unknown command %q", command)
	}
}

func (p *pair) streamChunks(arguments []string, createChunk func(index, count int) *protocol.Chunk) {
	connection, count := p.FindOpen(arguments[0]), testenv.Must(strconv.Atoi(arguments[1]))(p.T)
	connection.Silent = true // chunks replace heartbeats
	for index := range count {
		p.runCommand("advance", arguments[2:])
		connection.Send(createChunk(index, count))
	}
	p.effects = slices.DeleteFunc(p.effects, frameEffectPattern.MatchString)
}

// startWithStandby leaves a fast viewer at frame 1 on relay a, with its standby on relay b.
func (p *pair) startWithStandby(roundTrip string) {
	p.runCommand("watch", []string{"a", "b", "c"})
	p.runCommand("accept-after", []string{"a", roundTrip})
	p.runCommand("report", []string{"a", "healthy"})
	p.runCommand("accept-after", []string{"b", roundTrip})
	p.FindOpen("a").Send(&protocol.StreamConfig{Epoch: 1, BitrateKbps: 10})
	p.FindOpen("a").Send(&protocol.Delivery{Level: protocol.LevelFull, AckIntervalMillis: 60_000, LinkKbps: 20})
	p.runCommand("deliver", []string{"a", "keyframe", "0s"})
	p.effects = nil
}

func TestGoAndJavaScriptKeepTheKeyframeBudgetAcrossFailovers(t *testing.T) {
	const roundCount, deltaCount, keyframeSize, deltaSize = 21, 10, 80, 19
	p := newPair(t, startBridge(t), 1)
	p.runCommand("publish", []string{"a"})
	p.writeFrame(protocol.Keyframe, keyframeSize)
	commandCount := 0
	for range roundCount {
		origin := p.FindOpen("a").Accept(protocol.StateHealthy)
		origin.Send(&protocol.KeyframeRequest{After: p.cursor.FrameID})
		if p.Advance(time.Millisecond); slices.Contains(p.effects, "keyframerequest") {
			commandCount, p.effects = commandCount+1, nil
			p.writeFrame(protocol.Keyframe, keyframeSize)
		}
		for range deltaCount {
			p.Advance(time.Millisecond)
			p.writeFrame(protocol.T0, deltaSize)
		}
		origin.Send(&protocol.Saved{Epoch: 1, First: 1, Last: p.cursor.Sequence})
		origin.Reset()
		p.Advance(protocol.MinKeyframeSpacing)
	}
	if expected := 8 + (roundCount-1)*deltaCount*deltaSize/10/keyframeSize; commandCount != expected {
		t.Errorf("%d requests caused %d keyframes; expected %d", roundCount, commandCount, expected)
	}
}

func TestGoAndJavaScriptSpaceLargeKeyframes(t *testing.T) {
	const keyframeSize = 140_000 // takes 0.9 s at half of 2,500 kbit/s
	p := newPair(t, startBridge(t), 1)
	p.runCommand("publish", []string{"a"})
	start, commandCount := p.Now, 0
	p.writeFrame(protocol.Keyframe, keyframeSize)
	origin := p.FindOpen("a").Accept(protocol.StateHealthy)
	for p.Now < start+4*time.Second {
		p.Advance(50 * time.Millisecond)
		origin.Send(&protocol.KeyframeRequest{After: p.cursor.FrameID})
		if p.writeFrame(protocol.T0, 1); slices.Contains(p.effects, "keyframerequest") {
			commandCount, p.effects = commandCount+1, nil
			p.Advance(time.Millisecond)
			p.writeFrame(protocol.Keyframe, keyframeSize)
		}
	}
	if commandCount != 3 {
		t.Errorf("%d keyframes were commanded within the period of 4 s; expected 3", commandCount)
	}
}

func TestGoAndJavaScriptCommandKeyframesForAStillPicture(t *testing.T) {
	const frameCount, keyframeSize, maxGOPLength = 200, 10_000, 12
	p := newPair(t, startBridge(t), 1)
	p.runCommand("publish", []string{"a"})
	p.writeFrame(protocol.Keyframe, keyframeSize)
	origin, gopLength := p.FindOpen("a").Accept(protocol.StateHealthy), 0
	for range frameCount {
		origin.Send(&protocol.KeyframeRequest{After: p.cursor.FrameID})
		p.Advance(protocol.MinKeyframeSpacing)
		if gopLength++; slices.Contains(p.effects, "keyframerequest") {
			gopLength, p.effects = 0, nil
			p.writeFrame(protocol.Keyframe, keyframeSize)
		} else if p.writeFrame(protocol.T0, 1); gopLength > maxGOPLength {
			t.Fatalf("no keyframe was commanded for %d frames before frame %d", gopLength, p.cursor.Sequence)
		}
	}
}

func TestGoAndJavaScriptAgreeOnRandomSessions(t *testing.T) {
	const seedCount, stepCount = 28, 400
	b := startBridge(t)
	for seed := range uint64(seedCount) {
		command := []string{"watch", "publish"}[seed%2]
		t.Run(fmt.Sprint(command, " seed ", seed), func(t *testing.T) {
			p, random := newPair(t, b, seed), rand.New(rand.NewPCG(seed, 1))
			p.hasAudio, p.hasEvents = seed >= 16 && seed < 26, seed >= 24
			p.runCommand(command, []string{"a", "b", "c"}[:1+seed%3])
			for range stepCount {
				p.runRandomStep(random)
			}
			if p.cursor.Sequence == 0 || len(p.Connections) < 4 {
				t.Errorf("the session had only %d frames and %d connections", p.cursor.Sequence, len(p.Connections))
			}
		})
	}
}

func drawDuration(random *rand.Rand, maxMillis int) time.Duration {
	return time.Duration(1+random.IntN(maxMillis)) * time.Millisecond
}

func (p *pair) runRandomStep(random *rand.Rand) {
	switch random.IntN(50) {
	case 0:
		p.Now += drawDuration(random, 2000) // the process was not running
	case 1:
		p.Advance(drawDuration(random, 12000))
	}
	p.Advance(drawDuration(random, 150))
	if p.publisher != nil && random.IntN(4) == 0 {
		kind, size := protocol.FrameKind(random.IntN(4)), 1
		if p.cursor.Sequence == 0 {
			kind, size = protocol.Keyframe, protocol.MaxChunkDataSize+1
		}
		p.writeFrame(kind, size)
	}
	if p.publisher != nil && p.hasAudio && p.cursor.Sequence > 0 && random.IntN(2) == 0 {
		p.encodeDelay = drawDuration(random, 1000)
		p.writeFrame(protocol.Audio, 1)
	}
	if p.publisher != nil && p.hasEvents && random.IntN(20) == 0 {
		for range random.IntN(2 * protocol.MaxEventBurst) { // some exceed each limit
			p.writeEvent(strings.Repeat("é", 2*random.IntN(18)), strings.Repeat("€", random.IntN(360)))
		}
	}
	open := slices.DeleteFunc(slices.Clone(p.Connections), func(c *transporttest.Connection) bool { return c.Closed })
	if len(open) == 0 {
		return
	}
	connection, state := open[random.IntN(len(open))], protocol.SourceState(max(0, random.IntN(7)-3))
	switch choice := random.IntN(30); {
	case choice == 0:
		connection.Reset()
	case len(connection.Received) == 0:
		if choice < 10 {
			connection.Accept(state)
		}
	case choice < 5:
		connection.State, connection.Silent = state, choice == 1
	case p.publisher != nil && choice < 10:
		drawSequence := func() uint32 { return p.cursor.Sequence - random.Uint32N(min(p.cursor.Sequence, 20)+1) }
		connection.SendReceipt(protocol.Receipt{DeliveredThrough: drawSequence(), MissingFirst: drawSequence(), MissingLast: drawSequence()})
	case !connection.Silent:
		connection.Send(p.drawMessage(random))
	}
}

func (p *pair) drawMessage(random *rand.Rand) protocol.Message {
	if random.IntN(40) == 0 {
		return &protocol.Error{Code: []protocol.ErrorCode{protocol.CodeOverloaded, protocol.CodeUnauthorized}[random.IntN(2)]}
	}
	recent := protocol.FrameID{Epoch: 1, Sequence: p.cursor.Sequence - min(p.cursor.Sequence, random.Uint32N(6))}
	messages := []protocol.Message{&protocol.Pong{ClientTime: p.Now - drawDuration(random, 200), ServerTime: p.Now - drawDuration(random, 100)}}
	if p.viewer != nil {
		abandoned := p.newChunk(protocol.Keyframe, 0)
		abandoned.FrameSize++
		if p.hasAudio {
			messages = append(messages, p.newChunk(protocol.Audio, drawDuration(random, 3000)))
		}
		if p.hasEvents {
			messages = append(messages, p.newEventChunk())
		}
		messages = append(messages, &protocol.Deadline{Time: p.Now + drawDuration(random, 2000)})
		messages = append(messages, abandoned, p.newChunk(protocol.FrameKind(random.IntN(4)), drawDuration(random, 3000)),
			&protocol.StreamConfig{Epoch: 1, BitrateKbps: random.IntN(10), Audio: p.getAudioConfig()}, &protocol.Heartbeat{Newest: recent}, &protocol.Delivery{
				Level:             []protocol.DeliveryLevel{protocol.LevelFull, protocol.LevelFull, protocol.LevelKeyframes, protocol.LevelTooSlow}[random.IntN(4)],
				AckIntervalMillis: random.IntN(300), LinkKbps: random.IntN(50), Busy: random.IntN(2) == 0,
			})
	} else {
		messages = append(messages, &protocol.KeyframeRequest{After: recent}, &protocol.Bitrate{TargetKbps: 1000 + 500*random.IntN(3)},
			&protocol.Saved{Epoch: 1, First: recent.Sequence, Last: recent.Sequence + random.Uint32N(4)},
			&protocol.OriginStatus{
				HasRoots: random.IntN(2) == 0, RootsIdle: random.IntN(3) == 0, RootsNewest: recent,
				SaveError:    []string{"", "disk full"}[random.IntN(2)],
				IsSavingSlow: random.IntN(3) == 0, HasLostPacket: random.IntN(10) == 0,
				MovePreference: protocol.MovePreference{RequestsMove: random.IntN(5) == 0, IsBusy: random.IntN(3) == 0},
			})
	}
	return messages[random.IntN(len(messages))]
}

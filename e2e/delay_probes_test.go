package e2e

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/netio/wsconn"
	"tuvalo.example/spectator/protocol"
)

// liveProbeDuration is how long a probe stays subscribed. A relay needs a second to learn of an earlier end.
const liveProbeDuration = 1500 * time.Millisecond

// observation is what one answer has told of the match "final".
type observation struct {
	frame     protocol.FrameID
	timestamp time.Duration
	// hasStopped is true if the match has stalled, was interrupted or has ended.
	hasStopped bool
}

// probe is one way to learn something of the match. It returns what it has learned also with an error.
type probe func(context.Context, *client.Client) (observation, error)

// listProbes returns every way. A segment's name comes from caster, because a spectator could guess it.
func (f *delayFixture) listProbes(caster *client.Client) map[string]probe {
	probes := map[string]probe{
		"match": probeMatch, "lists": probeLists, "ticket": probeTicket, "replay ticket": probeReplayTicket,
		"live stream": probeLiveStream, "heartbeat": f.probeHeartbeat, "join": f.probeJoin,
		"replay": probeReplay, "index.json": probeIndex,
		"media.m3u8": probePlaylist, "index.m3u8": probeVariants,
		"guessed segment": func(ctx context.Context, c *client.Client) (observation, error) {
			return probeSegments(ctx, c, caster)
		},
	}
	for _, name := range []string{"recording", "recording.mp4", "recording.mp4?from=1s&to=1h"} {
		probes[name] = func(ctx context.Context, c *client.Client) (observation, error) { return probeFile(ctx, c, name) }
	}
	return probes
}

func observeInfo(info *protocol.MatchInfo) observation {
	hasStopped := info.State != protocol.MatchLive || info.Stalled || info.Abandoned || !info.EndedAt.IsZero() || info.Duration > 0
	return observation{hasStopped: hasStopped || info.Epoch > 1}
}

func probeMatch(ctx context.Context, c *client.Client) (observation, error) {
	var info protocol.MatchInfo
	if err := c.Call(ctx, http.MethodGet, "/v1/matches/final", "final", &info); err != nil {
		return observation{}, err
	}
	return observeInfo(&info), nil
}

func probeLists(ctx context.Context, c *client.Client) (seen observation, err error) {
	for _, state := range []protocol.MatchState{protocol.MatchLive, protocol.MatchEnded, protocol.MatchInterrupted, "all"} {
		matches, err := c.ListMatches(ctx, state)
		if err != nil {
			return seen, err
		}
		for _, info := range matches {
			seen.hasStopped = seen.hasStopped || observeInfo(&info).hasStopped || state != protocol.MatchLive && state != "all"
		}
	}
	return seen, nil
}

// observeClaims decodes a signed route or URL token, as any viewer can.
func observeClaims(signed string) (observation, error) {
	var claims struct {
		Epoch        uint32 `json:"epoch"`
		IsFinished   bool   `json:"finished"`
		LastSequence uint32 `json:"last_sequence"`
	}
	payload, err := base64.RawURLEncoding.DecodeString(strings.Split(signed, ".")[1])
	err = cmp.Or(err, json.Unmarshal(payload, &claims))
	return observation{hasStopped: claims.Epoch > 1 || claims.IsFinished || claims.LastSequence > 0}, err
}

// observeEnd takes the errors that say that the match has ended as observations.
func observeEnd(seen observation, err error) (observation, error) {
	if errors.Is(err, io.EOF) || err != nil && protocol.AsError(err).Code == protocol.CodeMatchEnded {
		seen.hasStopped, err = true, nil
	}
	return seen, err
}

func probeTicket(ctx context.Context, c *client.Client) (observation, error) {
	ticket, err := c.GetWaitingTicket(ctx, "final")
	if err != nil || ticket.State != "" {
		return observeEnd(observation{hasStopped: ticket.State != ""}, err)
	}
	return observeClaims(ticket.Route)
}

func probeReplayTicket(ctx context.Context, c *client.Client) (observation, error) {
	var ticket protocol.ReplayTicket
	if err := c.Call(ctx, http.MethodGet, "/v1/matches/final/replay-ticket", "final", &ticket); err != nil {
		return observation{}, err
	}
	_, urlToken, _ := strings.Cut(ticket.URLs[0], protocol.RecordingPath)
	return observeClaims(urlToken)
}

func probeLiveStream(ctx context.Context, c *client.Client) (seen observation, err error) {
	viewer, err := c.Watch(ctx, "final", client.WatchOptions{Audio: true})
	if err != nil {
		return observeEnd(seen, err)
	}
	defer viewer.Close()
	ctx, cancel := context.WithTimeout(ctx, liveProbeDuration)
	defer cancel()
	for {
		frame, err := viewer.ReadFrame(ctx)
		if errors.Is(err, context.DeadlineExceeded) {
			return seen, nil
		} else if err != nil {
			return observeEnd(seen, err)
		}
		seen.frame = frame.FrameID
	}
}

// probeHeartbeat asks for the undelayed stream without the scope, and reads the newest frame from control messages.
func (f *delayFixture) probeHeartbeat(ctx context.Context, c *client.Client) (seen observation, err error) {
	ticket, err := c.GetTicket(ctx, "final")
	if err != nil {
		return observeEnd(seen, err)
	}
	conn, err := wsconn.Dial(ctx, ticket.Relays[0].URL, f.ClientTLS)
	if err != nil {
		return seen, err
	}
	conn.Send(&protocol.Subscribe{Match: "final", Route: ticket.Route, Token: f.tokens[c], Undelayed: true})
	return readNewestFrame(ctx, conn)
}

// probeJoin is probeHeartbeat with the Subscribe in the handshake. It asks the ticket's first relay, which serves it.
func (f *delayFixture) probeJoin(ctx context.Context, c *client.Client) (seen observation, err error) {
	ticket, err := c.GetTicket(ctx, "final")
	if err != nil {
		return observeEnd(seen, err)
	}
	subscribe := protocol.Subscribe{Token: f.tokens[c], Undelayed: true}
	conn, _, err := dialJoin(ctx, f.Cluster, f.FindNode(ticket.Relays[0].Node).PublicURL, subscribe)
	if err != nil {
		return observeEnd(seen, err)
	}
	return readNewestFrame(ctx, conn)
}

// readNewestFrame closes conn after liveProbeDuration.
func readNewestFrame(ctx context.Context, conn *wsconn.Conn) (seen observation, err error) {
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, liveProbeDuration)
	defer cancel()
	defer context.AfterFunc(ctx, conn.Close)()
	conn.Send(&protocol.Ping{})
	for {
		switch message, err := conn.Receive(); message := message.(type) {
		case nil:
			return seen, err
		case *protocol.End:
			return observation{frame: message.Last, hasStopped: true}, nil
		case *protocol.Pong:
			seen.frame = message.Newest
		case *protocol.Heartbeat:
			seen.frame = message.Newest
		}
	}
}

func probeReplay(ctx context.Context, c *client.Client) (seen observation, err error) {
	reader, err := c.Replay(ctx, "final", client.ReplayOptions{Audio: true, OnGap: func(gap protocol.ReplayGap) {
		seen.frame = protocol.FrameID{Epoch: gap.Epoch, Sequence: gap.Last}
	}})
	if err != nil {
		return seen, err
	}
	defer reader.Close()
	seen.timestamp, seen.hasStopped = reader.Info().End.Duration(), reader.Info().State != protocol.MatchLive
	for {
		frame, err := reader.ReadFrame()
		if errors.Is(err, io.EOF) {
			return seen, nil
		} else if err != nil {
			return seen, err
		}
		seen.frame = frame.FrameID
	}
}

func readRecordingResource(ctx context.Context, c *client.Client, name string) ([]byte, error) {
	recording, err := c.OpenRecording(ctx, "final")
	if err != nil {
		return nil, err
	}
	response, err := recording.Get(ctx, name)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

func readRecordingIndex(ctx context.Context, c *client.Client) (index protocol.RecordingIndex, err error) {
	body, err := readRecordingResource(ctx, c, "index.json")
	if err == nil {
		err = json.Unmarshal(body, &index)
	}
	return index, err
}

func probeIndex(ctx context.Context, c *client.Client) (observation, error) {
	index, err := readRecordingIndex(ctx, c)
	seen := observation{timestamp: index.LastTimestamp.Duration(), hasStopped: index.Complete || index.Interrupted || index.Stalled}
	for _, segment := range index.Segments {
		seen.frame = protocol.FrameID{Epoch: segment.Epoch, Sequence: segment.Last}
	}
	return seen, err
}

var segmentNamePattern = regexp.MustCompile(`(?m)^(\d+)-\d+-(\d+)-\d+`)

func probePlaylist(ctx context.Context, c *client.Client) (seen observation, err error) {
	body, err := readRecordingResource(ctx, c, "media.m3u8")
	for _, fields := range segmentNamePattern.FindAllStringSubmatch(string(body), -1) {
		epoch, _ := strconv.Atoi(fields[1]) // the pattern has only digits
		last, _ := strconv.Atoi(fields[2])
		seen.frame = protocol.FrameID{Epoch: uint32(epoch), Sequence: uint32(last)}
	}
	seen.hasStopped = bytes.Contains(body, []byte("#EXT-X-ENDLIST"))
	return seen, err
}

func probeVariants(ctx context.Context, c *client.Client) (observation, error) {
	response, err := c.Do(ctx, http.MethodGet, "/v1/matches/final/index.m3u8", "final")
	if err != nil {
		return observation{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return observation{hasStopped: bytes.Contains(body, []byte("AVERAGE-BANDWIDTH"))}, err
}

// probeFile finds the last picture of a file by the tag in its payload.
func probeFile(ctx context.Context, c *client.Client, name string) (observation, error) {
	body, err := readRecordingResource(ctx, c, name)
	index := bytes.LastIndex(body, []byte("tuvalo-frame-tag"))
	if index < 0 || err != nil {
		return observation{}, err
	}
	const headerSize = 3 // the NAL header, the SEI type and its size
	tag, err := synthetic.ParseTag(append([]byte{0, 0, 0, 1}, body[index-headerSize:]...))
	return observation{frame: tag.FrameID}, err
}

// probeSegments returns the latest segment of guide's index that c can load.
func probeSegments(ctx context.Context, c, guide *client.Client) (seen observation, err error) {
	index, err := readRecordingIndex(ctx, guide)
	for _, segment := range slices.Backward(index.Segments) {
		if seen, err = probeFile(ctx, c, segment.Name); err == nil {
			break
		}
	}
	return seen, err
}

// observeAll runs every probe once.
func observeAll(ctx context.Context, probes map[string]probe, c *client.Client) map[string]observation {
	type result struct {
		name string
		seen observation
	}
	results, observations := make(chan result), map[string]observation{}
	for name, run := range probes {
		go func() {
			seen, _ := run(ctx, c) // a refusal tells nothing
			results <- result{name, seen}
		}()
	}
	for range probes {
		next := <-results
		observations[next.name] = next.seen
	}
	return observations
}

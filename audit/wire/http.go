package wire

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/audit/record"
)

// Client reaches one cluster. Copy it to change a field.
type Client struct {
	Coordinators []string
	Token        string
	Subprotocol  string
	ReplayPause  time.Duration                                                        // After each message of a replay.
	DialSocket   func(ctx context.Context, network, address string) (net.Conn, error) // For WebSockets; nil for the default.

	tlsConfig    *tls.Config
	httpClient   *http.Client
	requestCount *atomic.Uint32
}

// NewClient returns a client that rotates over the coordinators' public URLs.
func NewClient(coordinators []string, token string, tlsConfig *tls.Config) *Client {
	transport := &http.Transport{
		TLSClientConfig: tlsConfig, TLSHandshakeTimeout: time.Second, ResponseHeaderTimeout: 8 * time.Second,
		DialContext: (&net.Dialer{Timeout: time.Second}).DialContext, DisableKeepAlives: true,
	}
	return &Client{
		Coordinators: coordinators, Token: token, Subprotocol: "tuvalo.v1", tlsConfig: tlsConfig,
		httpClient: &http.Client{Transport: transport, Timeout: 20 * time.Second}, requestCount: new(atomic.Uint32),
	}
}

// Endpoint is a relay or an origin.
type Endpoint struct{ Node, URL string }

// Ticket is the response to a watch request.
type Ticket struct {
	Route  string
	Relays []Endpoint
}

// Grant is the response to a publish request.
type Grant struct {
	Match         string
	Epoch         uint32
	TimestampBase int64 `json:"timestamp_base_us"`
	DelayMs       int   `json:"delay_ms"`
	Signed        string
	Origins       []Endpoint
}

// openResponse tries each coordinator once. It returns a response and "ok", or nil and an error code.
// It repeats a request that needs a revision with the current one.
// If all fail, the code is "overloaded" only if each answered with it.
func (c *Client) openResponse(method, path string, requestBody []byte) (*http.Response, string) {
	firstIndex, overloadedCount := int(c.requestCount.Add(1)), 0
	for i := range c.Coordinators {
		request, err := http.NewRequest(method, c.Coordinators[(firstIndex+i)%len(c.Coordinators)]+path, bytes.NewReader(requestBody))
		if err != nil {
			return nil, err.Error()
		}
		request.Header.Set("Authorization", "Bearer "+c.Token)
		response, err := c.httpClient.Do(request)
		if err != nil {
			continue
		}
		if response.StatusCode < http.StatusMultipleChoices {
			return response, "ok"
		}
		var body fields
		if json.NewDecoder(response.Body).Decode(&body) != nil {
			body.Code = response.Status
		}
		response.Body.Close()
		switch body.Code {
		case "stale_revision":
			query := request.URL.Query()
			query.Set("if_revision", body.Revision)
			return c.openResponse(method, request.URL.Path+"?"+query.Encode(), requestBody)
		case "overloaded":
			overloadedCount++
		}
		if response.StatusCode != http.StatusServiceUnavailable || overloadedCount == len(c.Coordinators) {
			return nil, body.Code
		}
	}
	return nil, "unavailable"
}

// CallAPI decodes the response into result, unless result is nil. It returns "ok" or an error code.
func (c *Client) CallAPI(method, path string, result any) string {
	return c.callWithBody(method, path, nil, result)
}

// PostJSON sends request, and returns "ok" or an error code.
func (c *Client) PostJSON(path string, request Object) string {
	return c.callWithBody(http.MethodPost, path, EncodeJSON(0, request)[1:], nil)
}

// DownloadFile returns the whole body, whether it supports Range, and "ok" or an error code.
func (c *Client) DownloadFile(path string) (content []byte, isSeekable bool, code string) {
	response, code := c.openResponse(http.MethodGet, path, nil)
	if response == nil {
		return nil, false, code
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, false, "truncated"
	}
	return content, response.Header.Get("Accept-Ranges") == "bytes", code
}

func (c *Client) callWithBody(method, path string, requestBody []byte, result any) string {
	response, code := c.openResponse(method, path, requestBody)
	if response == nil {
		return code
	}
	defer response.Body.Close()
	if result != nil && json.NewDecoder(response.Body).Decode(result) != nil {
		return "unavailable"
	}
	return code
}

// RequestTicket asks to watch match.
func (c *Client) RequestTicket(match string) (ticket Ticket, code string) {
	code = c.CallAPI(http.MethodPost, "/v1/matches/"+match+"/watch", &ticket)
	return ticket, code
}

// RequestGrant asks to publish match, with a new request ID.
func (c *Client) RequestGrant(match string) (grant Grant, code string) {
	code = c.CallAPI(http.MethodPost, "/v1/matches/"+match+"/publish?request_id="+rand.Text(), &grant)
	return grant, code
}

// ReplayMatch replays match between the timestamps from and to, of which 0 is omitted.
func (c *Client) ReplayMatch(match string, from, to int64) *record.Replay {
	replay := &record.Replay{Match: match, From: from, To: to, Started: time.Now()}
	defer func() { replay.Stopped = time.Now() }()
	query := url.Values{"tracks": {"video,audio,events"}, "accepts_reordering": {"true"}, "layer_count": {"3"}}
	for name, value := range map[string]int64{"from": from, "to": to} {
		if value != 0 {
			query.Set(name, fmt.Sprintf("%dus", value))
		}
	}
	response, code := c.openResponse(http.MethodGet, "/v1/matches/"+match+"/replay?"+query.Encode(), nil)
	if response == nil {
		replay.Failure = code
		return replay
	}
	defer response.Body.Close()
	replay.Failure = c.readReplay(bufio.NewReader(response.Body), replay)
	return replay
}

func (c *Client) readReplay(reader io.Reader, replay *record.Replay) (failure string) {
	var frames assembler
	for ; ; time.Sleep(c.ReplayPause) {
		var length uint32
		if binary.Read(reader, bigEndian, &length) != nil {
			return "truncated"
		}
		message := make([]byte, length)
		if _, err := io.ReadFull(reader, message); err != nil {
			return "truncated"
		}
		switch messageType, body := decodeMessage(message); messageType {
		case TypeStreamConfig:
			frames.configEpoch = body.Epoch
		case TypeChunk:
			frame, err := frames.addChunk(message)
			if err != nil {
				return err.Error()
			}
			if frame != nil {
				frame.Time = time.Now()
				replay.Frames = append(replay.Frames, *frame)
			}
		case TypeReplayGap:
			var gap record.Range
			if err := json.Unmarshal(message[1:], &gap); err != nil {
				return "malformed: " + err.Error()
			}
			replay.Gaps = append(replay.Gaps, gap)
		case TypeReplayEnd:
			replay.FrameCount = body.FrameCount
			return ""
		case TypeError:
			return body.Code + ": " + body.Message
		}
	}
}

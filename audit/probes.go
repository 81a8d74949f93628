//go:build linux

package main

import (
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"tuvalo.example/spectator/audit/record"
	"tuvalo.example/spectator/audit/wire"
)

// probeBadInput sends invalid tokens, requests and messages while the match of grant is live.
func (r *run) probeBadInput(grant wire.Grant) {
	r.logStep("send bad input")
	ticket, code := r.client.RequestTicket(grant.Match)
	if r.expectResult("ticket", code, "ok"); code != "ok" {
		return
	}
	r.probeTokens(grant, ticket)
	r.probeRequests(grant.Match)
	r.probeViewerMessages(grant, ticket)
	r.probeFrames()
}

func encodeSubscribe(match, token, route string) []byte {
	return wire.EncodeJSON(wire.TypeSubscribe, wire.Object{"match": match, "token": token, "route": route})
}

func (r *run) probeTokens(grant wire.Grant, ticket wire.Ticket) {
	match := grant.Match
	valid, other := r.SignToken("admin", "*", time.Hour), r.SignToken("metrics", "*", time.Hour)
	for name, test := range map[string]struct{ token, expected string }{
		"no token":                  {"", "unauthorized"},
		"an expired token":          {r.SignToken("admin", "*", -2*time.Second), "unauthorized"},
		"a token without exp":       {r.SignToken("admin", "*", 0), "unauthorized"},
		"a wrong signature":         {valid[:strings.LastIndex(valid, ".")] + other[strings.LastIndex(other, "."):], "unauthorized"},
		"an oversized token":        {r.SignToken("admin"+strings.Repeat(" watch", 600), "*", time.Hour), "unauthorized"},
		"a token for another scope": {other, "forbidden"},
		"a token for another match": {r.SignToken("admin", match+"2", time.Hour), "forbidden"},
	} {
		client := *r.client
		client.Token = test.token
		for _, request := range []string{
			"POST /v1/matches/M/watch", "POST /v1/matches/M/publish", "GET /v1/matches/M/replay", "GET /v1/matches/M/recording",
			"GET /v1/matches/M", "DELETE /v1/matches/M", "GET /v1/matches/M/assignment", "GET /v1/matches", "GET /v1/status",
			"POST /v1/nodes/relay-0/drain", "DELETE /v1/nodes/relay-0",
		} {
			method, path, _ := strings.Cut(strings.ReplaceAll(request, "/M", "/"+match), " ")
			r.expectResult(request+" with "+name, client.CallAPI(method, path, nil), test.expected)
		}
		r.expectResult("Subscribe with "+name, client.ProbeSocket(ticket.Relays[0], encodeSubscribe(match, test.token, ticket.Route), nil), test.expected)
		r.expectResult("Publish with "+name, client.ProbeSocket(grant.Origins[0], client.EncodePublish(grant, defaultStream), nil), test.expected)
	}
	r.expectResult("Subscribe with a valid token", r.client.ProbeSocket(ticket.Relays[0], encodeSubscribe(match, valid, ticket.Route), nil), "accepted")
	r.expectResult("Subscribe with another match's route",
		r.client.ProbeSocket(ticket.Relays[0], encodeSubscribe("other", valid, ticket.Route), nil), "forbidden", "unauthorized")
	grant.Signed = ticket.Route
	r.expectResult("Publish with a route", r.client.ProbeSocket(grant.Origins[0], r.client.EncodePublish(grant, defaultStream), nil), "forbidden", "unauthorized")
}

func (r *run) probeRequests(match string) {
	for request, expected := range map[string]string{
		"POST /absent/watch": "unknown_match", "GET /absent/replay": "unknown_match", "DELETE /absent": "unknown_match",
		"POST /-dash/publish": "bad_request", "POST /a%20b/publish": "bad_request", "PUT /" + match: "bad_request",
		"POST /" + strings.Repeat("a", 129) + "/publish": "bad_request", "POST /" + strings.Repeat("a", 128) + "/publish": "ok",
		"GET ?limit=0": "bad_request", "GET ?limit=1001": "bad_request", "GET ?state=other": "bad_request",
		"GET /" + match + "/replay?from=1h": "bad_request", "GET /" + match + "/replay?from=text": "bad_request",
		"GET /" + match + "/replay?from=2s&to=1s": "bad_request", "POST /new/publish?request_id=" + strings.Repeat("a", 65): "bad_request",
	} {
		method, path, _ := strings.Cut(request, " ")
		r.expectResult(request, r.client.CallAPI(method, "/v1/matches"+path, nil), expected)
	}
	for range r.PublicURLs {
		var grant wire.Grant
		code := r.client.CallAPI(http.MethodPost, "/v1/matches/retried/publish?request_id=same", &grant)
		if code == "ok" && grant.Epoch != 1 {
			code = "another epoch"
		}
		r.expectResult("publish request with a repeated request_id", code, "ok")
	}
}

func (r *run) probeViewerMessages(grant wire.Grant, ticket wire.Ticket) {
	client := r.newScopedClient("watch", grant.Match)
	subscribe := encodeSubscribe(grant.Match, client.Token, ticket.Route)
	frame := record.Frame{FrameID: record.FrameID{Epoch: grant.Epoch + 1, Sequence: 1}, Size: 1}
	for name, test := range map[string]struct {
		message  []byte
		count    int
		expected string
	}{
		"an unknown type":      {[]byte{31}, 1, "bad_request"},
		"an empty message":     {[]byte{}, 1, "bad_request"},
		"a truncated Ack":      {[]byte{wire.TypeAck, 0}, 1, "bad_request"},
		"invalid JSON":         {[]byte{wire.TypeResume, '{'}, 1, "bad_request"},
		"an oversized message": {wire.EncodeJSON(wire.TypePause, wire.Object{"padding": strings.Repeat("a", 8192)}), 1, "bad_request"},
		"a Chunk":              {wire.EncodeChunk(frame, 0, 0, []byte{1}), 1, "bad_request"},
		"an End":               {wire.EncodeJSON(wire.TypeEnd, wire.Object{"last": frame.FrameID}), 1, "bad_request"},
		"a Report":             {wire.EncodeJSON(wire.TypeReport, wire.Object{}), 1, "forbidden"},
		"an excessive Ack":     {wire.EncodeBinary(wire.TypeAck, uint64(1<<40), int64(0), int64(0)), 1, "bad_ack"},
		"1,500 Pings":          {wire.EncodeBinary(wire.TypePing, int64(0)), 1500, "rate_limited"},
	} {
		for range 10 { // The Error races with the close.
			actual := client.ProbeSocket(ticket.Relays[0], subscribe, func(int64) [][]byte { return slices.Repeat([][]byte{test.message}, test.count) })
			r.expectResult("viewer sends "+name, actual, test.expected)
		}
	}
}

// probeEncoderLimits exceeds the message size and the message rate, each in a match of its own.
func (r *run) probeEncoderLimits() {
	for name, test := range map[string]struct {
		message  []byte
		count    int
		expected string
	}{
		"oversized-message": {wire.EncodeJSON(wire.TypePause, wire.Object{"padding": strings.Repeat("a", 16380)}), 1, "bad_request"},
		"unknown-type":      {[]byte{31}, 1, "bad_request"},
		"12000-heartbeats":  {wire.EncodeBinary(wire.TypeHeartbeat, byte(0), record.FrameID{Epoch: 1}), 12000, "rate_limited"},
	} {
		grant := r.acquireGrant(name)
		actual := r.client.ProbeSocket(grant.Origins[0], r.client.EncodePublish(grant, defaultStream), func(int64) [][]byte {
			return slices.Repeat([][]byte{test.message}, test.count)
		})
		r.expectResult("publisher sends "+name, actual, test.expected)
	}
}

// probeFrames sends a valid keyframe and then an invalid frame, each pair in a match of its own.
func (r *run) probeFrames() {
	for name, invalidate := range map[string]func(*record.Frame){
		"wrong-reference":    func(f *record.Frame) { f.Reference = 2 },
		"keyframe-reference": func(f *record.Frame) { f.Kind = record.Keyframe },
		"unknown-kind":       func(f *record.Frame) { f.Kind = 3 },
		"equal-timestamp":    func(f *record.Frame) { f.Timestamp-- },
		"huge-timestamp":     func(f *record.Frame) { f.Timestamp = math.MaxInt64 },
		"other-epoch":        func(f *record.Frame) { f.Epoch++ },
		"skipped-sequence":   func(f *record.Frame) { f.Sequence += 5 },
		"oversized-frame":    func(f *record.Frame) { f.Size = 2<<20 + 1 },
	} {
		grant := r.acquireGrant(name)
		first := record.Frame{FrameID: record.FrameID{Epoch: grant.Epoch, Sequence: 1}, Timestamp: grant.TimestampBase, Size: 1}
		second := first
		second.Sequence, second.Kind, second.Reference, second.Timestamp = 2, record.T0, 1, first.Timestamp+1
		invalidate(&second)
		actual := r.client.ProbeSocket(grant.Origins[0], r.client.EncodePublish(grant, defaultStream), func(now int64) [][]byte {
			return [][]byte{wire.EncodeJSON(wire.TypeActivate, wire.Object{}), wire.EncodeChunk(first, now, 0, []byte{1}), wire.EncodeChunk(second, now, 0, []byte{1})}
		})
		r.expectResult("publisher sends "+name, actual, "bad_frame")
	}
}

package protocol

import (
	"encoding/base64"
	"reflect"
	"strings"
	"testing"
)

func TestJoinSubprotocolsCarrySubscribe(t *testing.T) {
	expected := &Subscribe{Match: "final", Token: "a.b-c_d", Ticket: &TicketOptions{Site: "eu", CanWait: true}, ClientTime: 7}
	actual, err := ParseJoinSubprotocols(strings.Join(ListJoinSubprotocols(expected), ", "))
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("parsed %+v, %v; expected %+v", actual, err, expected)
	}
	if actual, err := ParseJoinSubprotocols(Subprotocol); actual != nil || err != nil {
		t.Errorf("an ordinary offer gave %+v, %v; expected neither a message nor an error", actual, err)
	}
}

func TestInvalidJoinSubprotocolsAreRefusedWithoutTheirToken(t *testing.T) {
	const token = "secret"
	encode := func(data []byte) string { return subscribePrefix + base64.RawURLEncoding.EncodeToString(data) }
	for name, offer := range map[string]string{
		"absent":        "",
		"not base64":    subscribePrefix + token + "=",
		"another type":  encode(Append(nil, &Publish{Match: "final", Token: token})),
		"invalid JSON":  encode(append([]byte{byte(TypeSubscribe)}, `{"token":"`+token...)),
		"invalid match": encode(Append(nil, &Subscribe{Match: "a/b", Token: token})),
		"too large":     encode(Append(nil, &Subscribe{Match: "final", Token: strings.Repeat(token, MaxViewerMessageSize)})),
	} {
		_, err := ParseJoinSubprotocols(JoinSubprotocol + "," + offer)
		if err == nil || AsError(err).Code != CodeBadRequest || strings.Contains(err.Error(), token) {
			t.Errorf("%s: error = %v; expected %s without the token", name, err, CodeBadRequest)
		}
	}
}

func FuzzParseJoinSubprotocols(f *testing.F) {
	f.Add(strings.Join(ListJoinSubprotocols(&Subscribe{Match: "final", Ticket: new(TicketOptions)}), ","))
	f.Fuzz(func(t *testing.T, header string) {
		if subscribe, err := ParseJoinSubprotocols(header); subscribe != nil && err == nil && ValidateMatchID(subscribe.Match) != nil {
			t.Errorf("accepted match %q", subscribe.Match)
		}
	})
}

func TestFrameHasTheCaptureTimeOfItsLastChunk(t *testing.T) {
	var assembler Assembler
	var frame Frame
	for chunk := range SplitFrame(newTestFrame(9), 3) {
		chunk.CaptureTime += Microseconds(chunk.Offset).Duration()
		var err error
		if frame, _, err = assembler.Add(&chunk); err != nil {
			t.Fatal(err)
		}
	}
	if expected := newTestFrame(9).CaptureTime + Microseconds(6).Duration(); frame.CaptureTime != expected {
		t.Errorf("the capture time is %v; expected %v", frame.CaptureTime, expected)
	}
}

package ingest

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/ingest/rtmp"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestStreamKeys(t *testing.T) {
	for expected, key := range map[[2]string]string{{"final", ""}: "final", {"final", "a.b-c_d"}: " final?token=a.b-c_d\n"} {
		if match, token, err := parseStreamKey(rtmp.Request{Application: "live", StreamKey: key}); err != nil || [2]string{match, token} != expected {
			t.Errorf("%q gives %q, %q and %v; expected %q", key, match, token, err, expected)
		}
	}
	for _, request := range []rtmp.Request{
		{Application: "live"}, {Application: "live", StreamKey: "../status?token=secret"},
		{Application: "live", StreamKey: "final?key=secret"}, {Application: "live", StreamKey: "final?token=secret%"},
		{Application: "live", StreamKey: strings.Repeat("secret", 50)}, {Application: "live/final?token=secret", StreamKey: "final"},
	} {
		_, _, err := parseStreamKey(request)
		if testenv.RequireCode(t, err, protocol.CodeBadRequest); strings.Contains(err.Error(), "secret") {
			t.Errorf("the error quotes the token: %v", err)
		}
	}
}

func TestWarningsLastAsLongAsTheirCause(t *testing.T) {
	status := &streamStatus{tokenExpiry: time.Now().Add(time.Hour)}
	for _, step := range []struct {
		epoch     uint32
		kind      protocol.FrameKind
		timestamp time.Duration
		isLong    bool
	}{
		{1, protocol.Keyframe, time.Minute, false}, {1, protocol.Keyframe, 62 * time.Second, false},
		{1, protocol.Audio, 65 * time.Second, false}, {1, protocol.T0, 65 * time.Second, true},
		{1, protocol.Keyframe, 66 * time.Second, true}, {1, protocol.T0, 67 * time.Second, true},
		{1, protocol.Keyframe, 68 * time.Second, false}, {2, protocol.Keyframe, 80 * time.Second, false},
	} {
		var frame protocol.Frame
		frame.Epoch, frame.Kind, frame.Timestamp = step.epoch, step.kind, step.timestamp
		status.recordFrame(&frame)
		if warnings := status.getLoad().Warnings; slices.Equal(warnings, []string{longGOPWarning}) != step.isLong {
			t.Errorf("after %+v the warnings are %q", step, warnings)
		}
	}
	status.tokenExpiry = time.Now().Add(-time.Second)
	if warnings := status.getLoad().Warnings; !slices.Equal(warnings, []string{expiryWarning}) {
		t.Errorf("after the token's expiry the warnings are %q", warnings)
	}
}

func TestStreamsShareALimitAndMemory(t *testing.T) {
	streams, first := &streamSet{limit: 2, resendBudget: 100}, new(streamStatus)
	testenv.RequireNoError(t, streams.addStream(first))
	testenv.RequireNoError(t, streams.addStream(new(streamStatus)))
	testenv.RequireCode(t, streams.addStream(new(streamStatus)), protocol.CodeOverloaded)
	if limit, load := streams.getResendLimit(), streams.getLoad(); limit != 50 || !load.Full {
		t.Errorf("with two streams, the resend limit is %d and the load is %+v", limit, load)
	}
	streams.removeStream(first)
	if limit, load := streams.getResendLimit(), streams.getLoad(); limit != 100 || load.Full || len(load.Matches) != 1 {
		t.Errorf("with one stream, the resend limit is %d and the load is %+v", limit, load)
	}
}

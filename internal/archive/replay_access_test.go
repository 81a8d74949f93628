package archive

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/relay/replay"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// The timestamps run far slower than the clock here, and the last epoch begins after the limit.
func TestURLTokenReachesNoFrameCapturedAfterItsLimit(t *testing.T) {
	c := startCluster(t, Config{})
	w := c.startEpoch("m", 0).appendFrames(1, 25).waitForState("[{1 25}]")
	c.waitForRepair("m", 25, nodeIDs...)
	limit := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(limit))
	w.appendFrames(26, 45).waitForState("[{1 45}]")
	c.startEpoch("m", 5*time.Second).appendFrames(1, 25).finishMatch(25)
	c.waitForDecision("m") // or a node could have a later record than the one that startRelay changes

	// Each relay starts after the limit, so it has not seen when the frames arrived.
	startRelay := func(limit, endedAt time.Time) func(name string) *httptest.ResponseRecorder {
		match := c.getMatch("m")
		match.State, match.EndedAt = protocol.MatchEnded, endedAt
		return c.startLimitedRelay(match, limit)
	}
	var index protocol.RecordingIndex
	fetchUnlimited := startRelay(limit.Add(time.Hour), time.Now())
	testenv.RequireNoError(t, json.Unmarshal(fetchUnlimited("index.json").Body.Bytes(), &index))
	isPermittedByName := map[string]bool{
		"replay?to=1s": true, "recording?to=1999ms": true, "1-1-init.mp4": true,
		"replay": false, "replay?to=2500ms": false, "recording": false, "recording?from=5s": false, "2-1-init.mp4": false,
		"recording.mp4": false, "recording.mp4?to=2500ms": false, "media.m3u8": false, "index.json": false,
	}
	for _, segment := range index.Segments {
		isPermittedByName[segment.Name] = segment.Epoch == 1 && segment.Last <= 25
	}
	if len(index.Segments) != 8 {
		t.Fatalf("the index is %+v; expected 8 segments", index)
	}
	fetchLimited, fetchEndedEarlier := startRelay(limit, time.Now()), startRelay(limit, limit)
	for name, isPermitted := range isPermittedByName {
		expected := map[bool]int{true: http.StatusOK, false: http.StatusUnauthorized}[isPermitted]
		if response := fetchLimited(name); response.Code != expected {
			t.Errorf("%s has status %d; expected %d: %.200q", name, response.Code, expected, response.Body)
		}
		if response := fetchEndedEarlier(name); response.Code == http.StatusUnauthorized {
			t.Errorf("%s is refused for a match that ended before the limit: %s", name, response.Body)
		}
	}
}

func TestURLTokenReachesTheLastGOPOfAnUnfinishedMatchAfterItsLimit(t *testing.T) {
	c := startWithoutRepair(t, 25)
	limit := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(limit) + time.Millisecond)
	if response := c.startLimitedRelay(c.getMatch("m"), limit)("replay"); response.Code != http.StatusOK {
		t.Errorf("status %d: %s", response.Code, response.Body)
	}
}

// startLimitedRelay returns a function that requests a resource with a URL token that has the capture limit.
func (c *testCluster) startLimitedRelay(match cluster.MatchRecord, limit time.Time) func(name string) *httptest.ResponseRecorder {
	return c.startRelayWithToken(match, match, limit)
}

// startRelayWithToken is startLimitedRelay for a URL token that describes match as claimed.
func (c *testCluster) startRelayWithToken(match, claimed cluster.MatchRecord, limit time.Time) func(name string) *httptest.ResponseRecorder {
	relay := replay.NewService(replay.Config{
		View: c.getView, Capacity: unlimitedCapacity{}, CacheBytes: 64 << 20, Logger: discardLogger,
		LookupMatch: func(context.Context, string) (cluster.MatchRecord, error) { return match, nil },
		VerifyURLToken: func(string, time.Time) (auth.URLToken, error) {
			return auth.URLToken{Match: claimed, ExpiresAt: limit.Add(time.Hour), CaptureLimit: limit}, nil
		},
	})
	c.t.Cleanup(relay.Close)
	return func(name string) *httptest.ResponseRecorder {
		response := httptest.NewRecorder()
		relay.ServeHTTP(response, httptest.NewRequest(http.MethodGet, protocol.RecordingPath+"token/"+name, nil))
		return response
	}
}

func TestURLTokenReachesEarlierFramesAfterEveryNodeHasCrashed(t *testing.T) {
	c := startCluster(t, Config{})
	c.startEpoch("m", 0).appendFrames(1, 25).waitForState("[{1 25}]").Close()
	c.waitForRepair("m", 25, nodeIDs...)
	limit := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(limit) + time.Millisecond)
	c.cutPower(nodeIDs...)
	c.restorePower(nodeIDs...)
	if response := c.startLimitedRelay(c.getMatch("m"), limit)("replay"); response.Code != http.StatusOK {
		t.Errorf("status %d: %s", response.Code, response.Body)
	}
}

// The nodes crash before repair has recorded a capture bound for the frames.
func TestURLTokenReachesRecentFramesAfterAPowerLoss(t *testing.T) {
	c := startCluster(t, Config{})
	c.updateMatch("m", func(match *cluster.MatchRecord) { match.StartedAt = time.Now() })
	c.startEpoch("m", 0).appendFrames(1, 25).waitForState("[{1 25}]").Close()
	c.waitForRepair("m", 25, nodeIDs...)
	c.cutPower(nodeIDs...)
	limit := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(limit) + time.Second)
	c.restorePower(nodeIDs...)
	if response := c.startLimitedRelay(c.getMatch("m"), limit)("replay"); response.Code != http.StatusOK {
		t.Fatalf("status %d: %s", response.Code, response.Body)
	}
}

// The first epoch's last GOP has no later keyframe before the limit, and the restart indexes every frame again.
func TestURLTokenReachesEarlierFramesAfterACrashThatFollowsItsLimit(t *testing.T) {
	c := startCluster(t, Config{})
	c.startEpoch("m", 0).appendFrames(1, 25).waitForState("[{1 25}]").Close()
	c.waitForRepair("m", 25, nodeIDs...)
	limit := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(limit) + time.Millisecond)
	c.startEpoch("m", 5*time.Second).appendFrames(1, 5).finishMatch(5)
	c.cutPower(nodeIDs...)
	c.restorePower(nodeIDs...)
	fetchResource := c.startLimitedRelay(c.getMatch("m"), limit)
	for name, expected := range map[string]int{"replay?to=2400ms": http.StatusOK, "replay": http.StatusUnauthorized} {
		testenv.WaitUntil(t, testTimeout, func() error {
			if response := fetchResource(name); response.Code != expected {
				return fmt.Errorf("%s has status %d; expected %d", name, response.Code, expected)
			}
			return nil
		})
	}
}

func TestURLTokenReachesEarlierFramesOfALiveEpochAfterACrashThatFollowsItsLimit(t *testing.T) {
	c := startCluster(t, Config{})
	w := c.startEpoch("m", 0).appendFrames(1, 25).waitForState("[{1 25}]")
	c.waitForRepair("m", 25, nodeIDs...)
	limit := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(limit) + time.Millisecond)
	w.appendFrames(26, 30).waitForState("[{1 30}]").Close()
	c.waitForRepair("m", 30, nodeIDs...)
	c.cutPower(nodeIDs...)
	c.restorePower(nodeIDs...)
	c.waitForDecision("m", nodeIDs...) // the limit applies to segments, and restarted nodes list none before it
	fetchResource := c.startLimitedRelay(c.getMatch("m"), limit)
	for name, expected := range map[string]int{"replay?from=1s&to=1500ms": http.StatusOK, "replay": http.StatusUnauthorized} {
		if response := fetchResource(name); response.Code != expected {
			t.Errorf("%s has status %d; expected %d", name, response.Code, expected)
		}
	}
}

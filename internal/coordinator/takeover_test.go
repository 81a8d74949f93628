package coordinator

import (
	"errors"
	"net/http"
	"sync"
	"testing"

	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

const retriedPath = "/v1/matches/final/publish?request_id=retried"

func TestBinaryRequestIDGetsTheSameGrant(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{})
	const path = "/v1/matches/final/publish?request_id=%ff%fe"
	first := testenv.Must(fetchReply[protocol.Grant](f, 0, http.MethodPost, path))(t)
	requireEqual(t, "grant", testenv.Must(fetchReply[protocol.Grant](f, 0, http.MethodPost, path))(t), first)
}

func TestOverlappingRetryGetsTheSameAnswerIfTheEncoderResumes(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{})
	f.startMatch(0, "final")
	f.setEncoderStatus("origin-0", protocol.EncoderStatus{Epoch: 1, LastTimestamp: 1})
	retryErrors := make(chan error, 1)
	f.withState(func() {
		f.beforeFence = sync.OnceFunc(func() {
			f.setEncoderStatus("origin-0", protocol.EncoderStatus{Epoch: 1, Publishing: true, LastTimestamp: 2})
			retryErrors <- f.callAPI(0, http.MethodPost, retriedPath, nil)
		})
	})
	err := f.callAPI(0, http.MethodPost, retriedPath, nil)
	requireEqual(t, "retry count", len(retryErrors), 1)
	requireEqual(t, "error of the retry", <-retryErrors, err)
}

func TestRetryGetsNoGrantThatItsFenceWouldReplace(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{})
	f.startMatch(0, "final")
	// A coordinator has committed epoch 2, and the first encoder passes its base before the fence.
	unfenced := testenv.Must(f.lastStore.GetMatch(t.Context(), "final"))(t)
	unfenced.Epoch, unfenced.TimestampBase, unfenced.RequestID = 2, 1e6, "retried"
	testenv.Must(f.lastStore.PutMatch(t.Context(), unfenced))(t)
	f.setEncoderStatus("origin-0", protocol.EncoderStatus{Epoch: 1, ConnectedEpoch: 1, Publishing: true, LastTimestamp: 5e6})
	granted := testenv.Must(fetchReply[protocol.Grant](f, 0, http.MethodPost, retriedPath))(t)
	requireEqual(t, "the base exceeds the last timestamp", granted.TimestampBase > 5e6, true)

	f.setEncoderStatus("origin-0", protocol.EncoderStatus{Epoch: 3, ConnectedEpoch: 3, Publishing: true, LastTimestamp: granted.TimestampBase})
	requireEqual(t, "grant after its first frame", testenv.Must(fetchReply[protocol.Grant](f, 0, http.MethodPost, retriedPath))(t), granted)
}

func TestFailedEndRequestIsCompletedOnceTheArchiveReturns(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{AbandonTimeout: minAbandonTimeout})
	f.reportPublishing("origin-0", f.startMatch(0, "live").Match)
	f.startMatch(0, "interrupted")
	f.waitForCondition("the match is interrupted", func() bool { return f.getRecord(0, "interrupted").Abandoned })
	f.withState(func() { f.fenceError, f.partitionedOrigin = errors.New("one node has fenced the epoch"), "origin-1" })
	matches := []string{"live", "interrupted"}
	for _, match := range matches {
		testenv.RequireCode(t, f.callAPI(0, http.MethodPost, "/v1/matches/"+match+"/end", nil), protocol.CodeUnavailable)
		testenv.RequireCode(t, f.callAPI(0, http.MethodPost, "/v1/matches/"+match+"/publish", nil), protocol.CodeMatchEnded)
	}
	f.withState(func() { f.fenceError, f.partitionedOrigin = nil, "" })
	f.serveGrowingReplicas()
	for _, match := range matches {
		f.waitForCondition(match+" has ended", func() bool { return new(f.getRecord(0, match)).IsFinished() })
	}
}

package archive

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// fetchMovie requests recording.mp4 of match m from a new relay. headers alternates names and values.
func (c *testCluster) fetchMovie(query string, headers ...string) *httptest.ResponseRecorder {
	listed := testenv.Must(c.fetchResource("index.json"))(c.t)
	testenv.RequireNoError(c.t, listed.Body.Close())
	address := testenv.Must(listed.Request.URL.Parse("recording.mp4" + query))(c.t)
	request, response := httptest.NewRequest(http.MethodGet, address.RequestURI(), nil), httptest.NewRecorder()
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	c.newReplayHandler(64<<20, unlimitedCapacity{}).ServeHTTP(response, request)
	return response
}

// The frames are 2 s apart, so the first download ends within a pause whose length nobody knows yet.
func TestDownloadThatEndedInAPauseResumesWithEveryFrameAndWithoutAHoleIfValidated(t *testing.T) {
	c := startWithKeyframes(t)
	first := c.fetchMovie("")
	c.storeKeyframes(4, 4, nodeIDs...)
	rest := "bytes=" + first.Header().Get("Content-Length") + "-"
	validated := c.fetchMovie("", "Range", rest, "If-Range", first.Header().Get("ETag"))
	times, _ := listFragmentTimes(validated.Body.Bytes())
	if expected := [][2]uint32{{0, 2e6}, {2e6, 2e6}, {4e6, 2e6}, {6e6, 33333}}; validated.Code != http.StatusOK || !slices.Equal(times, expected) {
		t.Errorf("with If-Range, the status is %d and the fragments are %v; expected %v", validated.Code, times, expected)
	}
	times, _ = listFragmentTimes(append(first.Body.Bytes(), c.fetchMovie("", "Range", rest).Body.Bytes()...))
	if expected := [][2]uint32{{0, 2e6}, {2e6, 2e6}, {4e6, 33333}, {6e6, 33333}}; !slices.Equal(times, expected) {
		t.Errorf("without If-Range, the fragments are %v; expected %v", times, expected)
	}
}

// The match began on release 3c65ee8, whose file had another layout, and it was unfinished at that upgrade.
func TestUnvalidatedRangeOfAMatchWithTwoLayoutsGetsTheWholeFile(t *testing.T) {
	c := startWithLegacyKeyframes(t, record.Manifest{})
	whole := c.fetchMovie("").Body.Bytes()
	redirected := c.fetchMovie("?"+protocol.UnvalidatedRangeParameter+"=true", "Range", "bytes=100-")
	if redirected.Code != http.StatusOK || !bytes.Equal(redirected.Body.Bytes(), whole) {
		t.Errorf("a range from the unsigned path has status %d and %d of %d bytes", redirected.Code, redirected.Body.Len(), len(whole))
	}
	if signed := c.fetchMovie("", "Range", "bytes=100-"); !bytes.Equal(signed.Body.Bytes(), whole[100:]) {
		t.Errorf("a range of a signed URL has status %d and %d of %d bytes", signed.Code, signed.Body.Len(), len(whole))
	}
}

// The match was interrupted on release 3c65ee8, and its encoder ends it after the upgrade.
func TestDownloadResumesInItsLayoutAfterALegacyMatchHasEnded(t *testing.T) {
	c := startWithLegacyKeyframes(t, record.Manifest{})
	unfinished := c.getMatch("m")
	first := c.requireMovieFrames(unfinished, "recording.mp4", 3)
	c.storeEnd(protocol.FrameID{Epoch: 1, Sequence: 3})
	c.recordEnd(3)
	dataOffset := bytes.Index(first, []byte("moof"))
	whole := c.startRelayWithToken(c.getMatch("m"), unfinished, time.Now().Add(time.Hour))("recording.mp4").Body.Bytes()
	if len(whole) < len(first) || !bytes.Equal(whole[dataOffset:len(first)], first[dataOffset:]) {
		t.Error("the URL of the growing file has another layout after the end")
	}
	if resumed := c.fetchMovie("?"+protocol.UnvalidatedRangeParameter+"=true", "Range", "bytes=100-"); resumed.Code != http.StatusOK {
		t.Errorf("a range from the unsigned path has status %d; expected the whole file", resumed.Code)
	}
}

func TestDownloadOfAMatchThatProvablyFinishedBeforeTheUpgradeResumes(t *testing.T) {
	c := startWithLegacyKeyframes(t, record.Manifest{})
	c.storeEnd(protocol.FrameID{Epoch: 1, Sequence: 3})
	c.recordEnd(3)
	stored := testenv.Must(c.nodes["a"].store.GetSummary("m"))(t)
	c.updateMatch("m", func(match *cluster.MatchRecord) { match.EndedAt = stored.Manifest.EndedAt })
	if resumed := c.fetchMovie("?"+protocol.UnvalidatedRangeParameter+"=true", "Range", "bytes=100-"); resumed.Code != http.StatusPartialContent {
		t.Errorf("a range from the unsigned path has status %d", resumed.Code)
	}
}

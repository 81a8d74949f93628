package archive

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

var (
	vp9Config   = protocol.StreamConfig{Codec: "vp09.00.10.08", Width: 320, Height: 180}
	vp9Keyframe = []byte("\x82\x49\x83\x42\x00\x13\xf0\x0b\x36\x00\x00\x00")
)

func (c *testCluster) fetchResource(resource string) (*http.Response, error) {
	return testenv.Must(c.client.OpenRecording(c.t.Context(), "m"))(c.t).Get(c.t.Context(), resource)
}

func (c *testCluster) requireLastListedFrame(expected uint32) {
	c.t.Helper()
	recording := testenv.Must(c.client.OpenRecording(c.t.Context(), "m"))(c.t)
	index := testenv.Must(recording.GetIndex(c.t.Context(), ""))(c.t)
	if len(index.Segments) == 0 || index.Segments[len(index.Segments)-1].Last != expected {
		c.t.Fatalf("the index is %+v; expected it to end with frame %d", index, expected)
	}
}

func TestFramesOnOneNodeAreNeitherListedNorCounted(t *testing.T) {
	c := startWithoutRepair(t, 25)
	c.storeFrames(26, 95, "c")
	reveal := c.hideNode("a")
	c.requireLastListedFrame(20)
	reveal()
	reveal = c.hideNode("c")
	c.recordInterruption("m")
	if duration := c.waitForDecision("m", "a", "b").Duration.Duration(); duration != 24*archivetest.FrameInterval {
		t.Errorf("the duration is %v; expected that of 25 frames", duration)
	}
	reveal()
	c.recordInterruption("m") // sends the record to c too
	c.waitForDecision("m", "c")
	c.hideNode("a")
	c.startRelay(64<<20, unlimitedCapacity{})
	c.requireLastListedFrame(25)
}

func TestFinishedListingHasNoFrameThatOneCrashCouldRemove(t *testing.T) {
	c := startWithoutRepair(t, 25)
	c.storeFrames(26, 26, "a")
	c.hideNode("c") // so that the coordinators need the answer of a
	c.storeEnd(protocol.FrameID{Epoch: 2})
	recording := testenv.Must(c.client.OpenRecording(t.Context(), "m"))(t)
	if index := testenv.Must(recording.GetIndex(t.Context(), ""))(t); index.Complete || len(index.Segments) > 2 {
		t.Errorf("the index is %+v while only one node has frame 26", index)
	}
	c.arePeersCut.Store(false)
	c.waitForDecision("m", "a", "b")
	c.hideNode("a")
	c.startRelay(64<<20, unlimitedCapacity{})
	c.requireLastListedFrame(26)
}

func TestIndexWaitsForTheNodeWithTheLastDecidedFrame(t *testing.T) {
	c := startWithoutRepair(t, 25)
	c.storeFrames(26, 26, "a", "b")
	c.storeEnd(protocol.FrameID{Epoch: 2})
	c.waitForDecision("m", nodeIDs...)
	c.cutPower("b")
	c.startNode("b", archivetest.NewDisk())
	c.nodes["a"].delay.Store(int64(300 * time.Millisecond))
	c.requireLastListedFrame(26)
}

func TestReturningNodeFillsNoGapOfAFinishedMatch(t *testing.T) {
	c := startWithoutRepair(t, 15)
	c.storeFrames(16, 30, "a")
	c.storeFrames(31, 40, nodeIDs...)
	reveal := c.hideNode("a")
	c.storeEnd(protocol.FrameID{Epoch: 1, Sequence: 40})
	c.waitForDecision("m", "b", "c")
	const expected = "map[1:[{1 15} {31 40}]] [{1 16 30}] complete"
	c.requireReplay("m", expected)
	reveal()
	reveal = c.hideNode("b")
	c.requireReplay("m", expected)
	c.requireRange("m", 2500*time.Millisecond, 0, "map[1:[{11 15} {31 40}]] [{1 16 30}] complete")
	reveal()
	c.cutPower("a", "c")
	c.requireReplay("m", expected)
}

// Node a has unconfirmed frames of the gap, and is away until the gap is decided.
func TestReturningNodeFillsNoListedGapOfALiveEpoch(t *testing.T) {
	c := startWithoutRepair(t, 20)
	reveal := c.hideNode("a")
	c.storeFrames(21, 40, "a")
	c.isDriverPaused.Store(true)
	w := c.openWriter(c.getMatch("m").Assignment, 20).appendFrames(61, 95).waitForState("[{61 95}]")
	c.requireLastListedFrame(10)
	c.requireMovieError("", "unavailable")
	c.isDriverPaused.Store(false)
	c.waitForSummary(func(held *record.Summary) bool { return held.GetDecision().Floor.Sequence == 60 }, "b", "c")
	requireThirdSegment := func() {
		t.Helper()
		c.startRelay(64<<20, unlimitedCapacity{})
		recording := testenv.Must(c.client.OpenRecording(t.Context(), "m"))(t)
		if segments := testenv.Must(recording.GetIndex(t.Context(), ""))(t).Segments; len(segments) < 3 || segments[2].First != 61 {
			t.Fatalf("the segments are %+v; expected the third to start at frame 61", segments)
		}
	}
	requireThirdSegment()
	reveal()
	c.hideNode("b")
	w.appendFrames(96, 100).waitForState("[{61 100}]")
	requireThirdSegment()
	c.requireReplay("m", "map[1:[{1 20} {61 100}]] [{1 21 60}] complete")

	c.startReplicator(0) // an origin that the encoder has left still has the gap's frames
	c.openWriter(w.assignment, 20).appendFrames(21, 70).waitForState("[{61 70}]")
	requireThirdSegment()
}

func TestOneCopyIsServedOnlyWhileACoordinatorKnowsTheMatch(t *testing.T) {
	c := startWithoutRepair(t, 15)
	c.storeEnd(protocol.FrameID{Epoch: 1, Sequence: 15})
	const complete = "map[1:[{1 15}]] [] complete"
	c.hideNode("a")
	c.isLookupDown.Store(true)
	c.requireReplay("m", complete)
	c.hideNode("b")
	c.requireReplay("m", "unavailable")
	c.isLookupDown.Store(false)
	c.requireReplay("m", complete)
}

// The URL token names a, which d has replaced. A deletion need not reach a.
func TestNodeThatHasLeftAMatchDoesNotConfirmItsExistence(t *testing.T) {
	c := startWithoutRepair(t, 15)
	c.storeEnd(protocol.FrameID{Epoch: 1, Sequence: 15})
	outdated := c.waitForDecision("m", nodeIDs...)
	c.replaceNode("m", "a", "d")
	c.waitForDecision("m", nodeIDs...)
	c.restoreRecord(outdated)
	c.isLookupDown.Store(true)
	c.nodes["c"].delay.Store(int64(50 * time.Millisecond))
	c.requireReplay("m", "map[1:[{1 15}]] [] complete")
	c.hideNode("c")
	c.requireReplay("m", "unavailable")
}

// Frame 12 is a T1 frame, which no other frame references. After a gap, origins confirm nothing before a keyframe.
func TestReplayAndIndexHaveTheSameFramesAfterAGapOfOneT1Frame(t *testing.T) {
	c := startWithoutRepair(t, 11)
	c.storeFrames(13, 30, nodeIDs...)
	c.storeEnd(protocol.FrameID{Epoch: 1, Sequence: 30})
	c.waitForDecision("m")
	c.requireReplay("m", "map[1:[{1 11} {21 30}]] [{1 12 20}] complete")
	recording := testenv.Must(c.client.OpenRecording(t.Context(), "m"))(t)
	var listed record.RangeSet
	for _, segment := range testenv.Must(recording.GetIndex(t.Context(), ""))(t).Segments {
		listed = listed.Add(record.Range{First: segment.First, Last: segment.Last})
	}
	if actual := fmt.Sprint(listed); actual != "[{1 11} {21 30}]" {
		t.Errorf("the index lists the frames %s", actual)
	}
}

func TestReplayKeepsTheSavedFramesAfterALostT1Frame(t *testing.T) {
	c := startWithoutRepair(t, 11)
	c.storeFrames(13, 30, nodeIDs...)
	for _, node := range c.nodes {
		testenv.RequireNoError(t, node.store.Merge(t.Context(), record.NewLoss("m", 1, record.Range{First: 12, Last: 12})))
	}
	c.storeEnd(protocol.FrameID{Epoch: 1, Sequence: 30})
	c.requireReplay("m", "map[1:[{1 11} {13 30}]] [{1 12 12 lost}] data_loss")
}

// Each node gets an empty disk between its summary and the query of its keyframes.
func TestEmptiedNodeDoesNotDenyTheKeyframesOfItsEarlierSummary(t *testing.T) {
	c := startWithoutRepair(t, 25)
	c.storeEnd(protocol.FrameID{Epoch: 1, Sequence: 25})
	var isEmptied atomic.Bool
	isEmptied.Store(true)
	for _, id := range nodeIDs {
		earlier := c.nodes[id].newHandler(t.Context())
		c.startNode(id, archivetest.NewDisk())
		emptied := c.nodes[id].newHandler(t.Context())
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if strings.HasPrefix(request.URL.Path, nodeapi.KeyframePath) && isEmptied.Load() {
				emptied.ServeHTTP(w, request)
			} else {
				earlier.ServeHTTP(w, request)
			}
		}))
		t.Cleanup(proxy.Close)
		c.setAddress(id, proxy.URL)
	}
	for _, resource := range []string{"media.m3u8", "replay?from=2s"} {
		_, err := c.fetchResource(resource) //nolint:bodyclose // an error has no body
		testenv.RequireCode(t, err, protocol.CodeUnavailable)
	}
	isEmptied.Store(false)
	recording := testenv.Must(c.client.OpenRecording(t.Context(), "m"))(t)
	testenv.WaitUntil(t, testTimeout, func() error { // the relay caches an error briefly
		_, err := recording.GetIndex(t.Context(), "")
		return err
	})
	c.requireLastListedFrame(25)
}

func TestEveryResourceRefusesFromAfterTheLastFrame(t *testing.T) {
	c := startWithoutRepair(t, 15)
	c.storeEnd(protocol.FrameID{Epoch: 1, Sequence: 15})
	for _, resource := range []string{"replay", "recording", "recording.mp4"} {
		_, err := c.fetchResource(resource + "?from=1400001us") //nolint:bodyclose // an error has no body
		testenv.RequireErrorContains(t, err, "bad_request: from 1.400001s is after the last")
	}
}

// Over HTTP/1.0, only the length tells a complete body from a truncated one.
func TestRecordingHasALengthOverHTTP10(t *testing.T) {
	c := startWithoutRepair(t, 15)
	chunked := testenv.Must(c.fetchResource("recording"))(t)
	defer chunked.Body.Close()
	conn := testenv.Must(net.Dial("tcp", chunked.Request.URL.Host))(t)
	defer conn.Close()
	testenv.Must(fmt.Fprintf(conn, "GET %s HTTP/1.0\r\n\r\n", chunked.Request.URL.Path))(t)
	response := testenv.Must(http.ReadResponse(bufio.NewReader(conn), nil))(t)
	defer response.Body.Close()
	actual, expected := testenv.Must(io.ReadAll(response.Body))(t), testenv.Must(io.ReadAll(chunked.Body))(t)
	if response.ContentLength != int64(len(expected)) || !slices.Equal(actual, expected) {
		t.Errorf("Content-Length is %d, and the body has %d bytes; expected %d", response.ContentLength, len(actual), len(expected))
	}
}

// A relay would take 0 for the absence of a keyframe, and start at frame 1 of a node without the tombstone.
func TestKeyframeQueryFailsAfterADeletion(t *testing.T) {
	c := startWithoutRepair(t, 15)
	testenv.RequireNoError(t, c.nodes["a"].store.Merge(t.Context(), record.Record{Type: record.TypeTombstone, Match: "m"}))
	query := nodeapi.KeyframeQuery{Match: "m", Epoch: 1, Timestamp: protocol.ToMicroseconds(time.Second)}
	response := <-nodeapi.CallNodes[uint32](t.Context(), c.coordinatorNodes, []string{"a"}, nodeapi.KeyframePath, query)
	testenv.RequireCode(t, response.Err, protocol.CodeUnknownMatch)
}

// countingCapacity sums the CPU cost of reads from the archive, which is twice their size.
type countingCapacity struct {
	unlimitedCapacity
	cost atomic.Int64
}

func (c *countingCapacity) WaitForCPU(_ context.Context, byteCount int) error {
	c.cost.Add(int64(byteCount))
	return nil
}

// saveGOP adds a second epoch to match m, ends it, and returns the name of that epoch's segment.
func (c *testCluster) saveGOP(config protocol.StreamConfig, payloads ...[]byte) string {
	config.Epoch = 2
	descriptor := &record.Descriptor{Config: config, TimestampBase: 1e7, ReplicaSet: c.grantEpoch("m", 10*time.Second).ReplicaSet}
	records := []record.Record{record.NewEpoch("m", 2, descriptor)}
	for index, payload := range payloads {
		frame := protocol.Frame{Payload: payload}
		frame.Epoch, frame.Sequence, frame.Reference = 2, uint32(index+1), uint32(index)
		frame.Timestamp = descriptor.TimestampBase.Duration() + time.Duration(index)*time.Millisecond
		if index > 0 {
			frame.Kind = protocol.T0
		}
		records = append(records, record.Record{Type: record.TypeFrame, Match: "m", Frame: frame})
	}
	for _, node := range c.nodes {
		testenv.RequireNoError(c.t, node.store.Merge(c.t.Context(), records...))
	}
	c.storeEnd(records[len(records)-1].FrameID)
	c.waitForDecision("m")
	recording := testenv.Must(c.client.OpenRecording(c.t.Context(), "m"))(c.t)
	return testenv.Must(recording.GetIndex(c.t.Context(), "2-0-"))(c.t).Segments[0].Name
}

func TestSegmentIsChargedToTheCacheBeforeItIsRead(t *testing.T) {
	c := startWithoutRepair(t, 1)
	var payloads [][]byte
	for index := range 24 {
		payloads = append(payloads, bytes.Repeat([]byte{byte(index)}, 256<<10))
	}
	name := c.saveGOP(testConfig, payloads...)
	c.startRelay(7<<20, unlimitedCapacity{})
	response := testenv.Must(c.fetchResource(name))(t)
	defer response.Body.Close()
	if body := testenv.Must(io.ReadAll(response.Body))(t); !bytes.HasSuffix(body, slices.Concat(payloads...)) {
		t.Errorf("the segment of %d bytes does not end with its frames", len(body))
	}

	const cacheBytes = 4 << 20
	capacity, recorder := &countingCapacity{}, httptest.NewRecorder()
	c.newReplayHandler(cacheBytes, capacity).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, response.Request.URL.Path, nil))
	if readBytes := capacity.cost.Load() / 2; recorder.Code != http.StatusServiceUnavailable || readBytes > cacheBytes {
		t.Errorf("status %d after %d bytes were read; expected 503 within the cache's %d", recorder.Code, readBytes, cacheBytes)
	}
}

func TestH264FrameWithoutAStartCodeIsNotPackaged(t *testing.T) {
	c := startWithoutRepair(t, 1)
	name := c.saveGOP(protocol.StreamConfig{Codec: "avc1.42c01f"}, []byte("\x00\x00\x01\x65a"), []byte("\x00\x00\x00\x02\x41b"))
	for _, resource := range []string{name, "recording.mp4?from=10s"} {
		_, err := c.fetchResource(resource) //nolint:bodyclose // an error has no body
		testenv.RequireCode(t, err, protocol.CodeBadFrame)
	}
}

func TestMatchWithoutRecordsHasNoCompleteIndex(t *testing.T) {
	c := startCluster(t, Config{})
	c.isCatalogDown.Store(true)
	c.isDriverPaused.Store(true)
	c.grantEpoch("m", 0)
	c.isLookupDown.Store(true)
	recording := testenv.Must(c.client.OpenRecording(t.Context(), "m"))(t)
	_, err := recording.GetIndex(t.Context(), "")
	testenv.RequireCode(t, err, protocol.CodeUnavailable)
	c.isCatalogDown.Store(false)
	c.waitForDecision("m", nodeIDs...)
	c.startRelay(64<<20, unlimitedCapacity{})
	recording = testenv.Must(c.client.OpenRecording(t.Context(), "m"))(t)
	if index := testenv.Must(recording.GetIndex(t.Context(), ""))(t); index.Complete {
		t.Errorf("the index of a live match is %+v", index)
	}
}

// The test stream is VP8, which an MP4 file refuses last, after it has found the segments of its range.
func (c *testCluster) requireMovieError(query, expected string) {
	c.t.Helper()
	_, err := c.fetchResource("recording.mp4" + query) //nolint:bodyclose // an error has no body
	testenv.RequireErrorContains(c.t, err, expected)
}

func TestMovieHasTheLastGOPWithoutACoordinator(t *testing.T) {
	c := startWithKeyframes(t)
	c.requireLastListedFrame(2)
	c.isLookupDown.Store(true)
	c.storeKeyframes(4, 4, nodeIDs...)
	response := testenv.Must(c.fetchResource("recording.mp4"))(t)
	defer response.Body.Close()
	if frameCount := bytes.Count(testenv.Must(io.ReadAll(response.Body))(t), vp9Keyframe); frameCount != 4 {
		t.Errorf("the file has %d frames; expected 4", frameCount)
	}
}

func TestLastSegmentIsServedRightAfterAnInterruption(t *testing.T) {
	c := startWithoutRepair(t, 25)
	c.requireLastListedFrame(20)
	c.recordInterruption("m")
	c.waitForDecision("m")
	time.Sleep(101 * time.Millisecond) // the relay limits the rate of such refreshes
	testenv.RequireNoError(t, testenv.Must(c.fetchResource("1-21-25-2500000.m4s"))(t).Body.Close())
}

func TestOpenGapMakesAMovieUnavailable(t *testing.T) {
	c := startWithoutRepair(t, 15)
	c.hideNode("c")
	c.storeFrames(31, 45, "a", "b")
	c.requireMovieError("?to=3500ms", "unavailable")
	c.requireMovieError("?from=3s&to=3500ms", "unavailable")
	c.requireMovieError("?to=500ms", "VP8")
}

func TestMovieRefusesAChangeOfRotation(t *testing.T) {
	c := startWithoutRepair(t, 15)
	c.saveGOP(protocol.StreamConfig{Codec: "vp8", Display: protocol.Display{Rotation: 180}}, []byte("frame"))
	c.requireMovieError("", "rotation")
	c.requireMovieError("?from=10s", "VP8")
}

// hookedWriter calls beforeWrite before each write of a body.
type hookedWriter struct {
	http.ResponseWriter
	beforeWrite func()
}

func (w hookedWriter) Write(data []byte) (int, error) {
	w.beforeWrite()
	return w.ResponseWriter.Write(data)
}

func TestDeletionAbortsADownloadFromTheCache(t *testing.T) {
	c := startWithoutRepair(t, 1)
	c.saveGOP(vp9Config, append([][]byte{vp9Keyframe}, slices.Repeat([][]byte{make([]byte, 1<<20)}, 3)...)...)
	response := testenv.Must(c.fetchResource("recording.mp4?from=10s"))(t)
	defer response.Body.Close()
	relay := c.newReplayHandler(64<<20, unlimitedCapacity{})
	downloadFile := func(beforeWrite func()) {
		relay.ServeHTTP(hookedWriter{httptest.NewRecorder(), beforeWrite}, httptest.NewRequest(http.MethodGet, response.Request.URL.String(), nil))
	}
	downloadFile(func() {})
	defer func() {
		if cause, _ := recover().(error); !errors.Is(cause, http.ErrAbortHandler) {
			t.Errorf("the download was not aborted: %v", cause)
		}
	}()
	downloadFile(sync.OnceFunc(func() {
		for _, node := range c.nodes {
			testenv.RequireNoError(t, node.store.Merge(t.Context(), record.Record{Type: record.TypeTombstone, Match: "m"}))
		}
		testenv.WaitUntil(t, testTimeout, func() error {
			recorder := httptest.NewRecorder()
			relay.ServeHTTP(recorder, httptest.NewRequest(http.MethodHead, response.Request.URL.String(), nil))
			if recorder.Code != http.StatusNotFound {
				return fmt.Errorf("a new request has status %d", recorder.Code)
			}
			return nil
		})
	}))
}

func TestMovieAcceptsARangeBetweenEpochs(t *testing.T) {
	c := startWithoutRepair(t, 15)
	c.saveGOP(testConfig, []byte("frame"))
	c.requireMovieError("?from=5s&to=6s", "VP8")
}

// A download that a relay of 3c65ee8 began can be resumed only in that release's layout.
func TestMatchThatFinishedOnAnEarlierReleaseKeepsItsMP4Layout(t *testing.T) {
	t.Parallel()
	for name, wasSeenUnfinished := range map[string]bool{"finished_before": false, "finished_after": true} {
		t.Run(name, func(t *testing.T) {
			var manifest record.Manifest
			if wasSeenUnfinished {
				manifest.CaptureBounds = []record.CaptureBound{{Frame: protocol.FrameID{Epoch: 1, Sequence: 1}, UnixTime: 1}}
			}
			c := startWithLegacyKeyframes(t, manifest)
			c.storeEnd(protocol.FrameID{Epoch: 1, Sequence: 3})
			c.recordEnd(3)
			file := c.requireMovieFrames(c.getMatch("m"), "recording.mp4", 3)
			data := bytes.Repeat(vp9Keyframe, 3)
			_, chunkTable, _ := bytes.Cut(file, []byte("co64\x00\x00\x00\x00\x00\x00\x00\x03"))
			firstOffset := binary.BigEndian.AppendUint64(nil, uint64(len(file)-len(data)))
			hasLeadingIndex := bytes.HasSuffix(file, data) && bytes.HasPrefix(chunkTable, firstOffset)
			if hasLeadingIndex == wasSeenUnfinished {
				t.Errorf("the file has the layout of 3c65ee8: %t", hasLeadingIndex)
			}
		})
	}
}

package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/vishvananda/netlink"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/media"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestDownloadOfALiveMatchResumesWhileItGrowsAndAfterItHasEnded(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Relays: 2, Archives: 3})
	video := mediatest.EncodePattern(t, 70, replayX264Options+"-g 30 -slices 4")
	pictures := mediatest.DecodePictures(t, video)
	path := filepath.Join(t.TempDir(), "final.mp4")
	runCurl := func(pictureCount int, arguments ...string) {
		t.Helper()
		arguments = append(arguments, "--fail", "-sSLo", path, c.CoordinatorURLs()[0]+"/v1/matches/final/recording.mp4")
		if output, err := exec.Command(testenv.RequireProgram(t, "curl"), arguments...).CombinedOutput(); err != nil {
			t.Fatalf("curl %v: %v: %s", arguments, err, output)
		}
		if actual := mediatest.DecodeInput(t, "-i "+path); !slices.Equal(actual, slices.Repeat(pictures, 3)[:pictureCount]) {
			t.Fatalf("after curl %v, the file's %d pictures differ from the first %d", arguments, len(actual), pictureCount)
		}
	}
	waitForSegments := func(count int, suffix string) {
		t.Helper()
		for _, baseURL := range fetchReplayURLs(t, c, "final") {
			waitForBody(t, c, baseURL+"media.m3u8", func(body string) bool {
				return strings.Count(body, ".m4s") == count && strings.HasSuffix(body, suffix)
			})
		}
	}
	publisher := saveEpoch(t, c, "final", video, 0)
	waitForSegments(2, "")
	runCurl(70)
	testenv.RequireNoError(t, os.Truncate(path, testenv.Must(os.Stat(path))(t).Size()/2))

	publisher.Close()
	publisher = saveEpoch(t, c, "final", video, 0)
	waitForSegments(5, "")
	runCurl(140, "-C", "-")

	publisher.Close()
	testenv.RequireNoError(t, saveEpoch(t, c, "final", video, 0).Finish(testcluster.NewContext(t)))
	waitForSegments(9, "#EXT-X-ENDLIST\n")
	runCurl(210, "-C", "-")
	runCurl(210)
}

func TestDownloadOfAnInterruptedMatchResumesAfterItsEpochContinues(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	const interruptedFrameCount = 45 // in the middle of the second GOP
	c := testcluster.Start(t, localcluster.Spec{
		Archives: 3, ConfigureNode: withFlags(cluster.RoleCoordinator, "--abandon-timeout=2s"),
	})
	video := mediatest.EncodePattern(t, 100, replayX264Options+"-g 30")
	pictures := mediatest.DecodePictures(t, video)
	var frames []media.Frame
	testenv.RequireNoError(t, media.ReadFrames(bytes.NewReader(video), media.ReadOptions{
		OnWarning: func(string) {},
		OnFrame: func(frame media.Frame) error {
			frame.Payload = bytes.Clone(frame.Payload)
			frames = append(frames, frame)
			return nil
		},
	}))
	publisher := testenv.Must(c.Client.Publish(t.Context(), "final", client.PublishOptions{Config: frames[0].Config}))(t)
	t.Cleanup(publisher.Close)
	writeFrames := func(frames []media.Frame) {
		for _, frame := range frames {
			encoded := client.EncodedFrame{Kind: frame.Kind, Timestamp: frame.Timestamp, Payload: frame.Payload}
			testenv.Must(publisher.WriteFrame(encoded))(t)
		}
	}
	writeFrames(frames[:interruptedFrameCount])
	waitForMatchInfo(t, c, "final", func(info protocol.MatchInfo) bool { return info.Abandoned })
	baseURL := fetchReplayURLs(t, c, "final")[0]
	waitForBody(t, c, baseURL+"index.json", func(body string) bool { return strings.Contains(body, `"interrupted"`) })
	// The second range ends between two frames, and within the duration that is estimated for the first of them.
	expectedCounts := map[string]int{"recording.mp4": len(pictures), "recording.mp4?to=1480ms": interruptedFrameCount}
	earlierFiles := map[string]string{}
	for name := range expectedCounts {
		_, _, earlierFiles[name] = fetchResource(t, c, baseURL+name)
	}

	writeFrames(frames[interruptedFrameCount:])
	testenv.RequireNoError(t, publisher.Finish(testcluster.NewContext(t)))
	waitForBody(t, c, baseURL+"media.m3u8", func(body string) bool { return strings.Contains(body, "ENDLIST") })
	path := filepath.Join(t.TempDir(), "final.mp4")
	for name, earlier := range earlierFiles {
		for _, offset := range []int{len(earlier) * 7 / 8, len(earlier) - 1} {
			_, _, rest := fetchResource(t, c, baseURL+name, "Range", fmt.Sprintf("bytes=%d-", offset))
			testenv.RequireNoError(t, os.WriteFile(path, []byte(earlier[:offset]+rest), 0o600))
			actual := mediatest.DecodeInput(t, "-i "+path)
			if !slices.Equal(actual, pictures[:expectedCounts[name]]) {
				t.Errorf("%s, resumed at offset %d: its %d pictures differ from the first %d",
					name, offset, len(actual), expectedCounts[name])
			}
		}
	}
}

// inspectArchiveSockets returns the number of connections to archive nodes that process has, and their unread bytes.
func inspectArchiveSockets(t *testing.T, c *testcluster.Cluster, pid int) (count int, unreadBytes uint64) {
	t.Helper()
	targets := testenv.Must(testenv.Must(procfs.NewProc(pid))(t).FileDescriptorTargets())(t)
	for _, socket := range testenv.Must(netlink.SocketDiagTCP(unix.AF_INET))(t) {
		isToArchive := slices.ContainsFunc(c.ListNodes(cluster.RoleArchive), func(node *localcluster.Node) bool {
			return strings.HasSuffix(node.InternalURL, fmt.Sprint(":", socket.ID.DestinationPort))
		})
		if isToArchive && slices.Contains(targets, fmt.Sprintf("socket:[%d]", socket.INode)) {
			count, unreadBytes = count+1, unreadBytes+uint64(socket.RQueue)
		}
	}
	return count, unreadBytes
}

func TestSlowDownloadsHoldLittleAndMakeRoomForLiveViewers(t *testing.T) {
	runInParallel(t, browserCoreCount)
	// The relay's socket memory admits 341 downloads. Together with the viewers, they exceed its descriptors.
	const memoryLimit, downloadCount, minAdmittedCount, viewerCount = 512 << 20, 500, 330, 750
	prlimit := testenv.RequireProgram(t, "prlimit")
	c := testcluster.Start(t, localcluster.Spec{Archives: 3, ConfigureNode: func(node *localcluster.NodeSpec) {
		if node.Role == cluster.RoleRelay {
			node.Environment = []string{"GOMEMLIMIT=" + strconv.Itoa(memoryLimit)}
			node.CommandPrefix = []string{prlimit, "--nofile=1024"}
		}
	}})
	video := bytes.Repeat(mediatest.EncodePattern(t, 60, replayX264Options+"-qp 1"), 30)
	testenv.RequireNoError(t, saveEpoch(t, c, "final", video, 0).Finish(testcluster.NewContext(t)))
	baseURL, relay := fetchReplayURLs(t, c, "final")[0], c.FindNode("relay-0")
	names := []string{"recording", "replay", "recording.mp4"}
	expectedBodies := map[string]string{}
	for _, name := range names {
		_, _, expectedBodies[name] = fetchResource(t, c, baseURL+name)
		if len(expectedBodies[name]) < len(video) {
			t.Fatalf("%s is %.200q; expected at least %d bytes", name, expectedBodies[name], len(video))
		}
	}

	// Each download stalls after its header, which is the slowest that a link can be.
	newestBodies := map[string]io.Reader{} // a relay closes those that have stalled for 30 s
	for index := range downloadCount {
		name := names[index%len(names)]
		testenv.WaitUntil(t, testcluster.Timeout, func() error {
			response := testenv.Must(http.Get(baseURL + name))(t)
			if response.StatusCode == http.StatusOK {
				t.Cleanup(func() { response.Body.Close() })
				newestBodies[name] = response.Body
				return nil
			}
			defer response.Body.Close()
			err := httpapi.ReadError(response)
			if index >= minAdmittedCount && protocol.AsError(err).Code == protocol.CodeOverloaded {
				return nil
			}
			return fmt.Errorf("download %d: %w", index, err)
		})
	}
	testenv.WaitUntil(t, testcluster.Timeout/6, func() error {
		if count, unreadBytes := inspectArchiveSockets(t, c, relay.PID()); count > 100 || unreadBytes > 0 {
			return fmt.Errorf("the relay has %d connections to archive nodes, with %d unread bytes", count, unreadBytes)
		}
		return nil
	})
	if heapSize := readUnlabeledMetric(t, relay, "go_memstats_heap_inuse_bytes"); heapSize > memoryLimit {
		t.Errorf("the relay's heap has %.0f bytes; its limit is %d", heapSize, memoryLimit)
	}
	for _, name := range names {
		if actual := testenv.Must(io.ReadAll(newestBodies[name]))(t); string(actual) != expectedBodies[name] {
			t.Errorf("the stalled download of %s has %d bytes; expected %d", name, len(actual), len(expectedBodies[name]))
		}
	}

	c.StartMatch(t, "live", "--bitrate-kbps=150")
	var viewers errgroup.Group
	viewers.SetLimit(16)
	for range viewerCount {
		viewers.Go(func() error {
			viewer, err := c.Client.Watch(testcluster.NewContext(t), "live", client.WatchOptions{})
			if err != nil {
				return err
			}
			t.Cleanup(viewer.Close)
			_, err = viewer.ReadFrame(testcluster.NewContext(t))
			return err
		})
	}
	testenv.RequireNoError(t, viewers.Wait())
}

package e2e

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/media"
	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func readVideoFrames(t *testing.T, content []byte) (frames []media.Frame) {
	t.Helper()
	testenv.RequireNoError(t, media.ReadFrames(bytes.NewReader(content), media.ReadOptions{OnWarning: func(string) {}, OnFrame: func(frame media.Frame) error {
		frames = append(frames, frame)
		return nil
	}}))
	return frames
}

func writeVideoInput(t *testing.T, content []byte) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "input")
	testenv.RequireNoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func TestVP8PicturesAreIdentical(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	content := mediatest.EncodePattern(t, 180, mediatest.TwoLayerVP8)
	frames, pictures := readVideoFrames(t, content), mediatest.DecodePictures(t, content)
	cluster := testcluster.Start(t, localcluster.Spec{Archives: 3, TLS: true})
	for _, maxLayer := range []string{"0", "1"} {
		t.Run("max layer "+maxLayer, func(t *testing.T) {
			match := "vp8-" + maxLayer
			publisher := cluster.StartMatch(t, match, "--input", writeVideoInput(t, content))
			output := testenv.Must(cluster.RunCommand(t, "watch", "--match", match, "--max-layer", maxLayer, "--output", "-"))(t)
			testenv.RequireNoError(t, publisher.Wait(testcluster.NewContext(t)))

			actual := mediatest.DecodePictures(t, []byte(output))
			var expected []string
			for index := max(0, slices.Index(pictures, actual[0])); index < len(frames); index++ {
				if maxLayer == "1" || frames[index].Kind.IsBase() {
					expected = append(expected, pictures[index])
				}
			}
			if !slices.Equal(actual, expected) {
				t.Errorf("%d decoded pictures differ from the source's %d since the join", len(actual), len(expected))
			}
		})
	}
}

// throttledListener limits what each accepted connection sends to about 1 Mbit/s.
type throttledListener struct{ net.Listener }

func (l throttledListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return throttledConn{conn}, err
}

type throttledConn struct{ net.Conn }

func (c throttledConn) Write(data []byte) (written int, err error) {
	for packet := range slices.Chunk(data, 1500) {
		time.Sleep(time.Duration(len(packet)) * 8 * time.Microsecond)
		count, err := c.Conn.Write(packet)
		if written += count; err != nil {
			return written, err
		}
	}
	return written, nil
}

// startWeakLink returns a coordinator URL whose ticket reaches a relay through a throttled proxy.
func startWeakLink(t *testing.T, ticket protocol.Ticket) string {
	t.Helper()
	relayURL := testenv.Must(url.Parse(ticket.Relays[0].URL))(t)
	proxy := httptest.NewUnstartedServer(&httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) { request.SetURL(&url.URL{Scheme: "http", Host: relayURL.Host}) },
	})
	proxy.Listener = throttledListener{proxy.Listener}
	proxy.Start()
	t.Cleanup(proxy.Close)
	ticket.Relays = []protocol.Endpoint{protocol.NewEndpoint(ticket.Relays[0].Node, proxy.URL, protocol.SubscribePath)}
	coordinator := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Access-Control-Allow-Origin", "*")
		response.Header().Set("Content-Type", "application/json")
		if err := json.NewEncoder(response).Encode(ticket); err != nil {
			t.Error(err)
		}
	}))
	t.Cleanup(coordinator.Close)
	return coordinator.URL
}

func TestSyntheticPicturesAreIdenticalOverWeakLink(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	testenv.RequireProgram(t, "ffmpeg")
	cluster := testcluster.Start(t, localcluster.Spec{Archives: 3})
	publisher := cluster.StartMatch(t, "weak")
	coordinatorURL := startWeakLink(t, testenv.Must(cluster.Client.GetTicket(testcluster.NewContext(t), "weak"))(t))
	output := []byte(testenv.Must(testcluster.RunBinary(t, nil,
		"watch", "--coordinator", coordinatorURL, "--match", "weak", "--duration", "10s", "--output", "-"))(t))
	testenv.RequireNoError(t, publisher.Stop(testcluster.NewContext(t)))

	frames, pictures := readVideoFrames(t, output), mediatest.DecodePictures(t, output)
	if len(pictures) != len(frames) {
		t.Fatalf("decoded %d pictures from %d frames", len(pictures), len(frames))
	}
	encoder := testenv.Must(synthetic.NewEncoder(synthetic.DefaultConfig("weak")))(t)
	var sequences []uint32
	for index, frame := range frames {
		tag := testenv.Must(synthetic.ParseTag(frame.Payload))(t)
		sequences = append(sequences, tag.Sequence)
		if pictures[index] != mediatest.HashPicture(encoder.RenderPicture(tag.Sequence)) {
			t.Errorf("the picture of frame %d is wrong", tag.Sequence)
		}
	}
	t.Logf("received sequences %v", sequences)
	if int(sequences[len(sequences)-1]-sequences[0]) < len(sequences) {
		t.Error("no frame was dropped, so the link was not weak")
	}
}

func TestBadInputSavesEarlierFramesAndLeavesMatchOpen(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	content := mediatest.EncodePattern(t, 20, mediatest.TwoLayerVP8)
	cluster := testcluster.Start(t, localcluster.Spec{Archives: 3})
	logPath := filepath.Join(t.TempDir(), "acks.jsonl")
	output, err := cluster.RunCommand(t, "publish", "--match", "truncated", "--ack-log", logPath,
		"--input", writeVideoInput(t, content[:len(content)-1]))
	testenv.RequireErrorContains(t, err, "frame 20: input is truncated")
	output += string(testenv.Must(os.ReadFile(logPath))(t))
	lastHash := fmt.Sprintf(`"sequence":19,"sha256":"%x"`, sha256.Sum256(readVideoFrames(t, content)[18].Payload))
	for _, expected := range []string{"published 19 frames, saved 19", lastHash, `"last":19`} {
		if !strings.Contains(output, expected) {
			t.Errorf("output and log lack %s:\n%s", expected, output)
		}
	}

	// The codec changes in the middle of this input.
	content = append(content, mediatest.EncodePattern(t, 10, "-c:v libvpx-vp9 -deadline realtime -f ivf")...)
	output = testenv.Must(cluster.RunCommand(t, "publish", "--match", "truncated", "--input", writeVideoInput(t, content)))(t)
	for _, expected := range []string{"epoch 2: vp8", "epoch 3: vp09", "published 30 frames, saved 30"} {
		if !strings.Contains(output, expected) {
			t.Errorf("output lacks %s:\n%s", expected, output)
		}
	}
	if counts := countReplayedFrames(t, cluster, "truncated"); counts[protocol.Keyframe] != 3 || counts[protocol.T0]+counts[protocol.T1] != 46 {
		t.Errorf("replayed frame counts by kind are %v, expected 3 keyframes of 49 frames", counts)
	}
}

func TestLivePipeWithStartupBurstReachesLiveEdge(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	const burstDuration = 5 * time.Second
	cluster := testcluster.Start(t, localcluster.Spec{})
	path := filepath.Join(t.TempDir(), "pipe")
	testenv.RequireNoError(t, syscall.Mkfifo(path, 0o600))
	pipe := testenv.Must(os.OpenFile(path, os.O_RDWR, 0))(t)
	defer pipe.Close()
	encoder := testenv.Must(synthetic.NewEncoder(synthetic.DefaultConfig("live")))(t)
	startTime := time.Now().Add(-burstDuration)
	go func() {
		for index, err := 0, error(nil); err == nil; index++ {
			time.Sleep(time.Until(startTime.Add(synthetic.GetFrameTime(index))))
			_, err = pipe.Write(encoder.Encode(0).Payload)
		}
	}()
	cluster.StartMatch(t, "live", "--input", path)
	viewer := testenv.Must(cluster.Client.Watch(testcluster.NewContext(t), "live", client.WatchOptions{}))(t)
	defer viewer.Close()
	for range 45 {
		frame := testenv.Must(viewer.ReadFrame(testcluster.NewContext(t)))(t)
		// An Annex B frame is complete only when the next one starts.
		if hiddenAge := frame.CapturedAt.Sub(startTime.Add(frame.Timestamp)); hiddenAge > 500*time.Millisecond {
			t.Fatalf("frame %d is %v older than reported", frame.Sequence, hiddenAge)
		}
	}
}

package e2e

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib/pkg/message"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/rtmptest"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// encodeLikeOBS returns the path of an FLV file with the flashes and beeps of a mediatest.Clip. It has OBS's
// defaults, among them B-frames, filler data and a GOP of 250 frames, unless videoOptions replace them.
func encodeLikeOBS(t *testing.T, seconds int, videoOptions string) string {
	path := filepath.Join(t.TempDir(), "obs.flv")
	mediatest.RunFFmpeg(t, nil, fmt.Sprintf("-f lavfi -i testsrc2=size=96x64:rate=30:d=%d "+
		"-f lavfi -i aevalsrc='sin(2*PI*440*t)*between(mod(t,1),0.5,0.6)/2':s=44100:d=%[1]d "+
		"-vf drawbox=c=white:t=fill:enable='between(mod(n,30),15,17)' -pix_fmt yuv420p -threads 1 -c:v libx264 -preset veryfast "+
		"-b:v 2500k -maxrate 2500k -bufsize 2500k -nal-hrd cbr -sc_threshold 0 %s -c:a aac -aac_coder fast -ac 2 %s", seconds, videoOptions, path))
	return path
}

func formatRTMPURL(t *testing.T, c *testcluster.Cluster, ingestID, match string) string {
	return c.FindNode(ingestID).PublicURL + "/live/" + match + "?token=" + testenv.Must(c.MintToken(auth.ScopePublish, match))(t)
}

// rtmpSender is ffmpeg, which sends a file in real time and writes the same packets to copyPath.
type rtmpSender struct {
	*exec.Cmd
	copyPath string
	log      bytes.Buffer
}

func startRTMPSender(t *testing.T, path, url string) *rtmpSender {
	s := &rtmpSender{copyPath: filepath.Join(t.TempDir(), "copy.flv")}
	s.Cmd = exec.CommandContext(t.Context(), testenv.RequireProgram(t, "ffmpeg"),
		"-v", "error", "-re", "-i", path, "-c", "copy", "-f", "flv", url, "-c", "copy", s.copyPath)
	s.Stderr = &s.log
	testenv.RequireNoError(t, s.Start())
	t.Cleanup(func() { _ = s.Wait() })
	return s
}

func watchWithSound(t *testing.T, watchClient *client.Client, match string) *client.Viewer {
	options := client.WatchOptions{Audio: true, AcceptsReordering: true, Wait: true}
	viewer := testenv.Must(watchClient.Watch(testcluster.NewContext(t), match, options))(t)
	t.Cleanup(viewer.Close)
	return viewer
}

// readBothTracks returns once viewer has had 15 pictures and 15 audio packets of epoch that were captured after the call.
func readBothTracks(t *testing.T, viewer *client.Viewer, epoch uint32) {
	t.Helper()
	ctx, startTime, countByIsVideo := testcluster.NewContext(t), time.Now(), map[bool]int{}
	for min(countByIsVideo[true], countByIsVideo[false]) < 15 {
		if frame := testenv.Must(viewer.ReadFrame(ctx))(t); frame.Epoch == epoch && frame.CapturedAt.After(startTime) {
			countByIsVideo[frame.Kind.IsVideo()]++
		}
	}
}

func waitForStatus(t *testing.T, c *testcluster.Cluster, isExpected func(*cluster.Status) bool) {
	t.Helper()
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		var status cluster.Status
		if err := c.Client.Call(t.Context(), http.MethodGet, "/v1/status", auth.AnyMatch, &status); err != nil || isExpected(&status) {
			return err
		}
		return fmt.Errorf("unexpected status %+v", status)
	})
}

func waitForRTMPStreams(t *testing.T, node *localcluster.Node, expectedCount float64) {
	t.Helper()
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		if count := readUnlabeledMetric(t, node, "tuvalo_ingest_streams"); count != expectedCount {
			return fmt.Errorf("%s has %v streams; expected %v", node.ID, count, expectedCount)
		}
		return nil
	})
}

// exportEndedMatch ends match, and returns ffmpeg's options for its MP4 file.
func exportEndedMatch(t *testing.T, c *testcluster.Cluster, match string) string {
	path := filepath.Join(t.TempDir(), "replay.mp4")
	for _, arguments := range [][]string{{"end"}, {"replay", "--output=" + path}} {
		testenv.WaitUntil(t, testcluster.Timeout, func() error { // the recording may await its decision
			_, err := c.RunCommand(t, append(arguments, "--match="+match)...)
			return err
		})
	}
	return "-i " + path
}

func TestRTMPSWithOBSDefaultsSurvivesTheFailureOfEachRole(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	path := encodeLikeOBS(t, 90, "")
	c := testcluster.Start(t, localcluster.Spec{Origins: 2, Relays: 2, Archives: 3, Ingests: 1, TLS: true})
	testenv.RequireNoError(t, c.Client.ScheduleMatch(t.Context(), "final", protocol.Schedule{}))
	viewer := watchWithSound(t, c.Client, "final")
	sender := startRTMPSender(t, path, formatRTMPURL(t, c, "ingest-0", "final"))
	readBothTracks(t, viewer, 1)
	c.FindNode(viewer.Status().Relay).Kill()
	readBothTracks(t, viewer, 1)
	c.FindNode("archive-0").Kill()
	readBothTracks(t, viewer, 1)
	log := readText(t, c.FindNode("ingest-0").LogPath)
	c.FindNode(log[strings.LastIndex(log, "origin-"):][:len("origin-0")]).Kill()
	readBothTracks(t, viewer, 1)
	viewer.Close()
	waitForStatus(t, c, func(status *cluster.Status) bool { return len(status.Health.Warnings) > 0 })
	if output := testenv.Must(c.RunCommand(t, "status"))(t); !strings.Contains(output, "Keyframe Interval to 2 s): final\n") {
		t.Errorf("the status has no warning of the long GOP:\n%s", output)
	}

	testenv.RequireNoError(t, sender.Process.Signal(syscall.SIGINT))
	_ = sender.Wait() // ffmpeg reports the signal as a failure
	waitForRTMPStreams(t, c.FindNode("ingest-0"), 0)
	requirePictures(t, exportEndedMatch(t, c, "final"), mediatest.DecodeInput(t, "-i "+sender.copyPath+" -an"))
	if log := readText(t, c.FindNode("ingest-0").LogPath); strings.Count(log, "the active origin is") < 2 || strings.Contains(log, "eyJhbGci") {
		t.Errorf("the log shows no change of origin, or contains the token:\n%s", log)
	}
}

func TestRTMPReconnectionContinuesTheMatch(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	path := encodeLikeOBS(t, 60, "-g 30")
	c := testcluster.Start(t, localcluster.Spec{Archives: 3, Ingests: 2})
	hung := startRTMPSender(t, path, formatRTMPURL(t, c, "ingest-0", "final"))
	viewer := watchWithSound(t, c.Client, "final")
	readBothTracks(t, viewer, 1)
	for index, step := range []struct {
		fault, ingestID string
		inject          func() error
	}{
		{"a hung encoder", "ingest-1", func() error { return hung.Process.Signal(syscall.SIGSTOP) }},
		{"a hung ingest node", "ingest-0", func() error { return c.FindNode("ingest-1").Signal(syscall.SIGSTOP) }},
	} {
		testenv.RequireNoError(t, step.inject())
		startTime := time.Now()
		startRTMPSender(t, path, formatRTMPURL(t, c, step.ingestID, "final"))
		readBothTracks(t, viewer, uint32(index+2))
		t.Logf("after %s, the viewer had half a second of the next connection within %v", step.fault, time.Since(startTime))
		waitForRTMPStreams(t, c.FindNode(step.ingestID), 1)
	}
	viewer.Close()

	// The flashes and beeps of a whole stream coincide, and a node that stops saves what it has received.
	short := startRTMPSender(t, encodeLikeOBS(t, 3, ""), formatRTMPURL(t, c, "ingest-0", "short"))
	testenv.RequireNoError(t, short.Wait())
	waitForRTMPStreams(t, c.FindNode("ingest-0"), 1)
	testenv.RequireNoError(t, c.FindNode("ingest-0").Stop(testcluster.NewContext(t)))
	mediatest.RequireSync(t, exportEndedMatch(t, c, "short"), 3)
	mediatest.RequireSync(t, "-i "+c.CoordinatorURLs()[0]+"/v1/matches/short/index.m3u8", 3)
	log := readText(t, c.FindNode("ingest-0").LogPath)
	var frameCount, savedCount int
	testenv.Must(fmt.Sscanf(log[strings.LastIndex(log, `"frame_count"`):], `"frame_count":%d,"saved_count":%d`, &frameCount, &savedCount))(t)
	if frameCount == 0 || savedCount != frameCount {
		t.Errorf("the drain saved %d of %d frames", savedCount, frameCount)
	}
}

// rawRTMPClient has sent its publish command.
type rawRTMPClient struct {
	net.Conn
	*rtmptest.ServerOutput
	encoder rtmptest.Encoder
}

// dialRTMP uses TLS 1.2 if tlsConfig is not nil.
func dialRTMP(t *testing.T, node *localcluster.Node, tlsConfig *tls.Config, streamKey string) *rawRTMPClient {
	r := &rawRTMPClient{Conn: testenv.Must(net.Dial("tcp", node.Public.String()))(t), encoder: rtmptest.Encoder{ChunkSize: 4096}}
	t.Cleanup(func() { _ = r.Close() })
	testenv.RequireNoError(t, r.SetDeadline(time.Now().Add(testcluster.Timeout)))
	if tlsConfig != nil {
		r.Conn = tls.Client(r.Conn, &tls.Config{RootCAs: tlsConfig.RootCAs, ServerName: node.Public.IP, MaxVersion: tls.VersionTLS12})
	}
	testenv.Must(r.Write(r.encoder.EncodeSetup("live", streamKey)))(t)
	r.ServerOutput = testenv.Must(rtmptest.NewServerOutput(r.Conn))(t)
	return r
}

func (r *rawRTMPClient) requireStatus(t *testing.T, expected string) {
	t.Helper()
	if status := testenv.Must(r.ReadStatus())(t); !strings.Contains(status, expected) {
		t.Fatalf("the status is %q; expected %q", status, expected)
	}
}

func TestRTMPRefusalsNameTheirCause(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	f := startSecureFixture(t, localcluster.Spec{Archives: 3, Ingests: 2, ConfigureNode: func(node *localcluster.NodeSpec) {
		if node.ID == "ingest-1" {
			node.Arguments = []string{"--require-tls", "--max-streams=1"}
		}
	}})
	open, strict := f.FindNode("ingest-0"), f.FindNode("ingest-1")
	formatKey := func(match string) string {
		return match + "?token=" + testenv.Must(f.MintToken(auth.ScopePublish, match))(t)
	}
	// These three wait for timeouts meanwhile.
	silent := testenv.Must(net.Dial("tcp", open.Public.String()))(t)
	defer silent.Close()
	second, idle := dialRTMP(t, open, nil, formatKey("final")), dialRTMP(t, strict, f.ClientTLS, formatKey("idle"))
	idle.requireStatus(t, "NetStream.Publish.Start")
	dialRTMP(t, strict, f.ClientTLS, formatKey("other")).requireStatus(t, "Rejected overloaded: this ingest node has its limit of 1 streams")
	dialRTMP(t, strict, nil, formatKey("other")).requireStatus(t, "use rtmps://")

	testenv.Must(f.RunCommand(t, "publish", "--match=ended", "--duration=100ms"))(t)
	path := encodeLikeOBS(t, 1, "")
	for key, expected := range map[string]string{
		"other":             `a token with scope "publish" is required`,
		"other?token=wrong": "token is not a JWT",
		"other" + formatKey("final")[len("final"):]: `token has match "final"`,
		"a:b":              "the stream key must be",
		formatKey("ended"): "publish under a new match ID",
	} {
		sender := startRTMPSender(t, path, open.PublicURL+"/live/"+key)
		if err := sender.Wait(); err == nil || !strings.Contains(sender.log.String(), expected) {
			t.Errorf("ffmpeg exited with %v, and its log lacks %q:\n%s", err, expected, &sender.log)
		}
	}
	for expected, body := range map[string][]byte{
		`bad_frame: unsupported input: found the FLV codec "hvc1"`: []byte("\x93hvc1frame"),
		"has 3145728 bytes; the limit is":                          make([]byte, 3<<20),
	} {
		sender := dialRTMP(t, open, nil, formatKey("other"))
		sender.requireStatus(t, "NetStream.Publish.Start")
		chunks := sender.encoder.AppendMessage(nil, rtmptest.Message{Type: message.TypeVideo, Body: body})
		testenv.Must(sender.Write(chunks[:min(len(chunks), 1000)]))(t)
		sender.requireStatus(t, expected)
	}
	idle.requireStatus(t, "no video has arrived for 10s")
	testenv.WaitUntil(t, testcluster.Timeout, func() error { // a busy host can make the first encoder seem absent
		if status := testenv.Must(second.ReadStatus())(t); !strings.Contains(status, "Rejected encoder_active") {
			second = dialRTMP(t, open, nil, formatKey("final"))
			return fmt.Errorf("the status is %q", status)
		}
		return nil
	})
	testenv.RequireNoError(t, silent.SetDeadline(time.Now().Add(testcluster.Timeout)))
	testenv.Must(io.ReadAll(silent))(t)
	f.viewer.WaitForFrames(t, 15)
	isOther := func(info protocol.MatchInfo) bool { return info.Match != "final" }
	if matches := testenv.Must(f.Client.ListMatches(t.Context(), protocol.MatchLive))(t); slices.ContainsFunc(matches, isOther) {
		t.Errorf("a refused stream has started a match: %+v", matches)
	}
}

func TestBrowserPlaysAnRTMPStreamAcrossAReconnection(t *testing.T) {
	runInParallel(t, browserCoreCount)
	path := encodeLikeOBS(t, 90, "-g 30")
	viewer, c := startBrowser(t), testcluster.Start(t, localcluster.Spec{Archives: 3, Ingests: 1, TLS: true})
	viewer.openGame(c.CoordinatorURLs()[0], http.NewServeMux())
	viewer.runScript("await embedPlayer(%q, {match: 'final', token: %q})", c.CoordinatorURLs()[0], mintViewerToken(t, c, "42"))
	viewer.runScript("player.addEventListener('frame', ({detail}) => { window.epoch = detail.epoch; })")
	for epoch := 1; epoch <= 2; epoch++ {
		sender := startRTMPSender(t, path, formatRTMPURL(t, c, "ingest-0", "final"))
		viewer.waitUntil("window.epoch === %d && player.audioState === 'muted'", epoch)
		viewer.waitForPictures(15)
		testenv.RequireNoError(t, sender.Process.Kill())
	}
	viewer.takePictures()
}

func TestRTMPStreamGetsTheDelayOfItsSchedule(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	const delay = 3 * time.Second
	path := encodeLikeOBS(t, 60, "-g 30")
	c := testcluster.Start(t, localcluster.Spec{Archives: 3, Ingests: 1, TLS: true})
	testenv.Must(c.RunCommand(t, "schedule", "--match=final", "--delay="+delay.String()))(t)
	viewer, startTime := watchWithSound(t, newViewerClient(t, c, mintViewerToken(t, c, "42")), "final"), time.Now()
	startRTMPSender(t, path, formatRTMPURL(t, c, "ingest-0", "final"))
	testenv.Must(viewer.ReadFrame(testcluster.NewContext(t)))(t)
	if elapsed := time.Since(startTime); elapsed < delay {
		t.Errorf("the first frame arrived after %v; expected at least %v", elapsed, delay)
	}
	readBothTracks(t, viewer, 1)
}

package e2e

import (
	"bytes"
	"cmp"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// writeColorChange returns an input whose color space changes after firstCount frames.
func writeColorChange(t *testing.T, firstCount, secondCount int) string {
	const options = "-c:v libx264 -bf 0 -g 15 -f h264 -colorspace "
	return writeVideoInput(t, slices.Concat(
		mediatest.EncodePattern(t, firstCount, options+"bt709"), mediatest.EncodePattern(t, secondCount, options+"smpte170m")))
}

func waitForLogText(t *testing.T, c *testcluster.Cluster, name, expected string) {
	t.Helper()
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		if text := c.ReadLogs(t)[name+".log"]; !strings.Contains(text, expected) {
			return fmt.Errorf("the log of %s lacks %q:\n%s", name, expected, text)
		}
		return nil
	})
}

// startGrantProxy returns the URL of a proxy to the coordinator. It answers the first request for a second
// grant with the error of refuse.
func startGrantProxy(t *testing.T, c *testcluster.Cluster, refuse func() error) string {
	forwarder := httputil.NewSingleHostReverseProxy(testenv.Must(url.Parse(c.CoordinatorURLs()[0]))(t))
	var firstRequestID atomic.Pointer[string]
	var hasRefused atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if id := request.URL.Query().Get("request_id"); strings.HasSuffix(request.URL.Path, "/publish") {
			if firstRequestID.CompareAndSwap(nil, &id); *firstRequestID.Load() != id && !hasRefused.Swap(true) {
				httpapi.WriteError(w, refuse())
				return
			}
		}
		forwarder.ServeHTTP(w, request)
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

// The proxy answers as a coordinator does whose origin has not yet seen the first epoch's connection close.
func TestNewEpochOutlastsTheCommandsOwnConnection(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	input := writeColorChange(t, 15, 15)
	c := testcluster.Start(t, localcluster.Spec{Archives: 3})
	var hasRefused atomic.Bool
	proxyURL := startGrantProxy(t, c, func() error {
		hasRefused.Store(true)
		return protocol.Errorf(protocol.CodeEncoderActive, "another encoder is publishing")
	})
	output := testenv.Must(c.RunCommand(t, "publish", "--match=final", "--input="+input, "--coordinator="+proxyURL))(t)
	if !hasRefused.Load() || !strings.Contains(output, "published 30 frames, saved 30") {
		t.Errorf("the proxy has refused a grant: %v; output:\n%s", hasRefused.Load(), output)
	}
}

func TestSignalBetweenTwoEpochsEndsTheMatch(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	input := writeColorChange(t, 15, 3000)
	c := testcluster.Start(t, localcluster.Spec{Archives: 3})
	processes := make(chan *os.Process, 1)
	proxyURL := startGrantProxy(t, c, func() error {
		return cmp.Or((<-processes).Signal(syscall.SIGTERM), protocol.Errorf(protocol.CodeUnavailable, "no quorum"))
	})
	command := exec.CommandContext(testcluster.NewContext(t), c.Spec.Binary, "publish", "--match=final", "--input="+input, "--coordinator="+proxyURL)
	var output strings.Builder
	command.Env, command.Stderr = testenv.Must(c.BuildClientEnvironment())(t), &output
	testenv.RequireNoError(t, command.Start())
	processes <- command.Process
	if err := command.Wait(); err != nil {
		t.Fatalf("publish ended with %v: %s", err, &output)
	}
	waitForMatchInfo(t, c, "final", func(info protocol.MatchInfo) bool { return info.State == protocol.MatchEnded && !info.Abandoned })
}

func TestColorChangeDuringAnOutageKeepsTheVideoLive(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	input := writeColorChange(t, 150, 3600)
	c := testcluster.Start(t, localcluster.Spec{Archives: 3})
	for _, ids := range [][]string{{"archive-0", "archive-1"}, {"coordinator-0"}} {
		match := "without-" + ids[0]
		publisher := c.StartMatch(t, match, "--input="+input, "--save-timeout=10m")
		viewer := testcluster.StartViewer(t, c.Client, match)
		for _, id := range ids {
			c.FindNode(id).Kill()
		}
		viewer.WaitForFrames(t, 180)
		for _, id := range ids {
			testenv.RequireNoError(t, c.FindNode(id).Start())
		}
		waitForLogText(t, c, "publish-"+match, "epoch 2")
		viewer.WaitForFrames(t, 1)
		testenv.RequireNoError(t, publisher.Stop(testcluster.NewContext(t))) // status 0 means that every frame is saved
	}
}

func TestFirstSignalStopsACommandOnABlockedPipe(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Archives: 3})
	c.StartMatch(t, "final", "--bitrate-kbps=8000")
	testcluster.StartViewer(t, c.Client, "final").WaitForFrames(t, 30)
	for _, name := range []string{"watch", "replay"} {
		path := filepath.Join(t.TempDir(), "pipe")
		testenv.RequireNoError(t, syscall.Mkfifo(path, 0o600))
		pipe := testenv.Must(os.OpenFile(path, os.O_RDWR, 0))(t)
		defer pipe.Close()
		command := exec.CommandContext(testcluster.NewContext(t), c.Spec.Binary, name, "--match=final", "--output="+path)
		var output strings.Builder
		command.Env, command.Stderr = testenv.Must(c.BuildClientEnvironment())(t), &output
		testenv.RequireNoError(t, command.Start())
		testenv.RequireNoError(t, pipe.SetReadDeadline(time.Now().Add(testcluster.Timeout)))
		testenv.Must(pipe.Read(make([]byte, 1)))(t) // the rest of the keyframe exceeds the pipe's buffer
		testenv.RequireNoError(t, command.Process.Signal(syscall.SIGTERM))
		if err := command.Wait(); command.ProcessState.ExitCode() != 1 || !strings.Contains(output.String(), "does not read") {
			t.Errorf("%s ended with %v: %s", name, err, &output)
		}
	}
}

func TestEndAtEOFEndsTheMatchOfATruncatedPipe(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	content := mediatest.EncodePattern(t, 20, mediatest.TwoLayerVP8)
	c := testcluster.Start(t, localcluster.Spec{Archives: 3})
	command := exec.CommandContext(testcluster.NewContext(t), c.Spec.Binary, "publish", "--match=final", "--input=-", "--end-at-eof")
	command.Env, command.Stdin = testenv.Must(c.BuildClientEnvironment())(t), bytes.NewReader(content[:len(content)-1])
	output, err := command.CombinedOutput()
	if err == nil || !bytes.Contains(output, []byte("input is truncated")) || !bytes.Contains(output, []byte("saved 19")) {
		t.Errorf("publish ended with %v, expected 19 saved frames and an error:\n%s", err, output)
	}
	waitForMatchInfo(t, c, "final", func(info protocol.MatchInfo) bool { return info.State == protocol.MatchEnded && !info.Abandoned })
}

package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/node/version"
	"tuvalo.example/spectator/internal/testing/proxytest"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// closedProxyURL is the nodes' HTTPS_PROXY. Nothing listens there, so a node that used it would reach no other.
const closedProxyURL = "http://" + hubAddress + ":9"

// containerCluster checks the nodes of a manifest. Its client commands can reach them only through a proxy.
type containerCluster struct {
	*containerRuntime
	nodesByID     map[string]*container
	processesByID map[string]*localcluster.Process
	// clientDirectory is the clients' /work, and holds ca.crt.
	clientDirectory, token string
	clientEnvironment      []string
}

func (r *containerRuntime) newCluster(sharedURL, token string, authority []byte) *containerCluster {
	c := &containerCluster{
		containerRuntime: r, nodesByID: map[string]*container{}, processesByID: map[string]*localcluster.Process{},
		clientDirectory: r.createVolume(r.imageUser, 0o755), token: strings.TrimSpace(token),
	}
	testenv.RequireNoError(r.t, os.WriteFile(filepath.Join(c.clientDirectory, "ca.crt"), authority, 0o644))
	var listener net.Listener
	testenv.RequireNoError(r.t, r.hub.Do(func() (err error) {
		listener, err = net.Listen("tcp4", hubAddress+":0")
		return err
	}))
	r.t.Cleanup(func() { _ = listener.Close() })
	go proxytest.ServeHTTP(listener, r.dialFromHub)
	proxyURL := url.URL{Scheme: "http", User: proxytest.User, Host: listener.Addr().String()}
	c.clientEnvironment = []string{"TUVALO_COORDINATOR=" + sharedURL, "TUVALO_CA=/work/ca.crt", "TUVALO_TOKEN=" + c.token, "HTTPS_PROXY=" + proxyURL.String()}
	return c
}

// dialFromHub resolves only the names of addHostName.
func (r *containerRuntime) dialFromHub(address string) (net.Conn, error) {
	host, port, _ := net.SplitHostPort(address)
	hosts, err := os.ReadFile(r.hostsPath)
	entry := regexp.MustCompile(`(?m)^(\S+) ` + regexp.QuoteMeta(host) + `$`).FindSubmatch(hosts)
	if entry == nil {
		return nil, fmt.Errorf("host %q is not in %s (read error: %w)", host, r.hostsPath, err)
	}
	return r.hub.Dial(r.t.Context(), netip.MustParseAddr(hubAddress), net.JoinHostPort(string(entry[1]), port))
}

// runInHub runs one of the host's programs.
func (r *containerRuntime) runInHub(ctx context.Context, program string, arguments ...string) error {
	command := exec.CommandContext(ctx, testenv.RequireProgram(r.t, program), arguments...)
	var output bytes.Buffer
	command.Env, command.Stdout, command.Stderr = []string{}, &output, &output
	if err := r.hub.Do(command.Run); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, &output)
	}
	return nil
}

func (r *containerRuntime) waitForProbe(probeURL string) {
	testenv.WaitUntil(r.t, testcluster.Timeout, func() error {
		return r.runInHub(testcluster.NewContext(r.t), "curl", "--fail", "--silent", "--show-error", probeURL)
	})
}

func (c *containerCluster) newClient(arguments ...string) *container {
	return &container{
		name: "client-" + arguments[0], image: "tuvalo:" + version.String(), arguments: arguments, environment: c.clientEnvironment,
		machine: c.hub, mounts: []containerMount{{c.clientDirectory, "/work", false}},
	}
}

// addNode returns the node's ID, which its arguments must set.
func (c *containerCluster) addNode(node *container) string {
	index := slices.IndexFunc(node.arguments, func(argument string) bool { return strings.HasPrefix(argument, "--id=") })
	if index < 0 {
		c.t.Fatalf("the arguments %q of %s lack --id", node.arguments, node.name)
	}
	id := strings.TrimPrefix(node.arguments[index], "--id=")
	c.nodesByID[id] = node
	return id
}

// startNodes returns once the new process of every node is ready.
func (c *containerCluster) startNodes() {
	startTime := time.Now()
	for id, node := range c.nodesByID {
		c.processesByID[id] = c.startContainer(node)
	}
	testenv.WaitUntil(c.t, testcluster.Timeout, func() error {
		for _, process := range c.processesByID {
			if process.PID() == 0 {
				c.t.Fatalf("a node has exited: %v", process.Wait(c.t.Context()))
			}
		}
		output, err := c.tryContainer(c.newClient("status", "--json"))
		var status cluster.Status
		if err != nil || json.Unmarshal([]byte(output), &status) != nil {
			return fmt.Errorf("status %q: %w", output, err)
		}
		readyNodes := slices.DeleteFunc(status.Nodes, func(node cluster.NodeStatus) bool {
			return !node.Live || !node.Ready || node.Load.UptimeMillis > time.Since(startTime).Milliseconds()
		})
		if len(readyNodes) != len(c.nodesByID) || !status.HasQuorum {
			return fmt.Errorf("%d of %d nodes are ready; the health is %+v", len(readyNodes), len(c.nodesByID), status.Health)
		}
		return nil
	})
}

// stopNode fails unless the node exits with status 0 within its grace period.
func (c *containerCluster) stopNode(id string, stopDelay time.Duration) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), c.nodesByID[id].gracePeriod)
	defer cancel()
	process := c.processesByID[id]
	if time.Sleep(stopDelay); process.PID() == 0 {
		return fmt.Errorf("%s has exited by itself: %w", id, process.Wait(ctx))
	}
	return process.Stop(ctx)
}

func (c *containerCluster) stopNodes() {
	var stops errgroup.Group
	for id := range c.processesByID {
		stops.Go(func() error { return c.stopNode(id, 0) })
	}
	testenv.RequireNoError(c.t, stops.Wait())
}

func (c *containerCluster) waitForLog(process *localcluster.Process, pattern string) (submatches []string) {
	testenv.WaitUntil(c.t, testcluster.Timeout, func() error {
		if submatches = regexp.MustCompile(pattern).FindStringSubmatch(readText(c.t, process.LogPath)); submatches == nil {
			return fmt.Errorf("%s does not match %s", process.LogPath, pattern)
		}
		return nil
	})
	return submatches
}

func (c *containerCluster) replayMatch(match string) string {
	c.runContainer(c.newClient("replay", "--match="+match, "--output=/work/replayed.h264"))
	defer os.Remove(filepath.Join(c.clientDirectory, "replayed.h264"))
	return readText(c.t, c.clientDirectory, "replayed.h264")
}

// checkRelayStop stops the relay of a viewer during the match final, and returns the recording.
func (c *containerCluster) checkRelayStop() string {
	c.runContainer(c.newClient("schedule", "--match=final", "--bitrate-kbps=300")) // so that the viewer waits at a relay, and need not catch up
	viewer := c.startContainer(c.newClient("watch", "--match=final", "--wait", "--output=/work/watched.h264"))
	publisher := c.startContainer(c.newClient("publish", "--match=final", "--bitrate-kbps=300"))
	relayID := c.waitForLog(viewer, `(?m)^[1-9].* relay "([^"]+)"`)[1]
	relayLog := readText(c.t, c.processesByID[relayID].LogPath)
	if !strings.Contains(relayLog, "filtering viewers' TCP acknowledgements") || strings.Contains(relayLog, `"setting":"net.core.somaxconn"`) {
		c.t.Errorf("%s lacks the acknowledgement filter or the host settings", relayID)
	}
	testenv.RequireNoError(c.t, c.stopNode(relayID, c.nodesByID[relayID].stopDelay))
	c.waitForLog(viewer, `failovers [1-9]`)
	testenv.RequireNoError(c.t, publisher.Stop(testcluster.NewContext(c.t)))
	testenv.RequireNoError(c.t, viewer.Wait(testcluster.NewContext(c.t)))
	if strings.Contains(readText(c.t, c.processesByID[relayID].LogPath), "did not move") {
		c.t.Errorf("%s stopped before its viewer had moved", relayID)
	}
	delete(c.processesByID, relayID)

	counts := c.waitForLog(publisher, `published (\d+) frames, saved (\d+)`)
	testenv.RequireEqual(c.t, "the number of saved frames", counts[2], counts[1])
	recording, watched := c.replayMatch("final"), readText(c.t, c.clientDirectory, "watched.h264")
	if watched == "" || !strings.HasSuffix(recording, watched) {
		c.t.Errorf("the viewer's %d bytes are not the end of the recording's %d, so it has lost frames", len(watched), len(recording))
	}
	return recording
}

// checkIngest publishes the match obs at the ingest node's address, which must require TLS.
func (c *containerCluster) checkIngest(address string) {
	sendStream := func(ctx context.Context, scheme string) error {
		return c.runInHub(ctx, "ffmpeg", "-v", "error", "-re", "-f", "lavfi", "-i", "testsrc=size=160x90:rate=30", "-c:v", "libx264", "-tune", "zerolatency",
			"-g", "30", "-pix_fmt", "yuv420p", "-f", "flv", "-tls_verify", "0", scheme+"://"+address+"/live/obs?token="+c.token)
	}
	testenv.RequireErrorContains(c.t, sendStream(testcluster.NewContext(c.t), "rtmp"), "TLS")
	ctx, stopStream := context.WithCancel(c.t.Context())
	result := make(chan error, 1)
	go func() { result <- sendStream(ctx, "rtmps") }()
	testenv.WaitUntil(c.t, testcluster.Timeout, func() error {
		if len(result) > 0 {
			c.t.Fatalf("the RTMPS stream has ended: %v", <-result)
		}
		_, err := c.tryContainer(c.newClient("replay", "--match=obs", "--output=/work/obs.h264"))
		return err
	})
	stopStream()
	c.t.Logf("the killed ffmpeg returned: %v", <-result)
	testenv.WaitUntil(c.t, testcluster.Timeout, func() error { // it is refused while the ingest node still publishes
		_, err := c.tryContainer(c.newClient("end", "--match=obs"))
		return err
	})
}

// checkLifeCycle uses the running cluster, and then replaces all containers, of which only the volumes remain.
func (c *containerCluster) checkLifeCycle(ingestAddress string, beforeRestart func()) {
	anonymous := c.newClient("list")
	anonymous.environment = append(slices.Clone(anonymous.environment), "TUVALO_TOKEN=")
	_, err := c.tryContainer(anonymous)
	testenv.RequireErrorContains(c.t, err, "unauthorized")

	c.checkIngest(ingestAddress)
	recording := c.checkRelayStop()
	c.stopNodes()
	beforeRestart()
	c.startNodes()
	if replayed := c.replayMatch("final"); replayed != recording {
		c.t.Errorf("the recording has %d bytes after the restart; expected the same %d as before", len(replayed), len(recording))
	}
	c.stopNodes()
}

package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/media/source"
	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// delayFixture publishes the delayed match "final", and judges what is seen of it.
type delayFixture struct {
	*testcluster.Cluster
	delay             time.Duration
	tokens            map[*client.Client]string
	spectator, caster *client.Client
	publisher         *client.Publisher
	stopFrames        func()

	mutex        sync.Mutex
	frames       []protocol.FrameHeader
	activeOrigin string
	stoppedAt    time.Duration // 0 while frames are written
}

func startDelayFixture(t *testing.T, delay time.Duration, configureNode func(*localcluster.NodeSpec)) *delayFixture {
	runInParallel(t, clusterCoreCount)
	spec := localcluster.Spec{Origins: 2, Relays: 2, Archives: 3, TLS: true, ConfigureNode: configureNode}
	f := &delayFixture{Cluster: testcluster.Start(t, spec), delay: delay, tokens: map[*client.Client]string{}}
	servers := f.CoordinatorURLs()
	for _, relay := range f.ListNodes(cluster.RoleRelay) {
		servers = append(servers, relay.PublicURL)
	}
	f.spectator, f.caster = f.newClient(t, "watch replay", servers), f.newClient(t, "watch replay undelayed", servers)
	return f
}

func (f *delayFixture) newClient(t *testing.T, scope auth.Scope, servers []string) *client.Client {
	token := testenv.Must(f.MintToken(scope, auth.AnyMatch))(t)
	created := testenv.Must(client.New(client.Options{
		Coordinators: servers, TLS: f.ClientTLS, Token: func(context.Context, string) (string, error) { return token, nil },
	}))(t)
	t.Cleanup(created.Close)
	f.tokens[created] = token
	return created
}

// startPublisher writes frames until stopFrames is called.
func (f *delayFixture) startPublisher(t *testing.T, delay time.Duration) {
	config := synthetic.DefaultConfig("final")
	config.BitrateKbps, config.KeyframeInterval = 200, time.Second
	frames := testenv.Must(source.NewSynthetic(config))(t)
	options := frames.GetOptions()
	options.Delay, options.OnOrigin = delay, func(node string) { f.withLock(func() { f.activeOrigin = node }) }
	publisher := testenv.Must(f.Client.Publish(testcluster.NewContext(t), "final", options))(t)
	t.Cleanup(publisher.Close)
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		err := source.CopyFrames(ctx, publisher, frames, 0, func(frame *protocol.Frame) {
			f.withLock(func() { f.frames = append(f.frames, frame.FrameHeader) })
		})
		if err != nil {
			t.Errorf("publish: %v", err)
		}
	})
	f.publisher, f.stopFrames = publisher, sync.OnceFunc(func() {
		cancel()
		writer.Wait()
		f.withLock(func() { f.stoppedAt = clock.Now() })
	})
	t.Cleanup(f.stopFrames)
}

func (f *delayFixture) withLock(action func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	action()
}

func (f *delayFixture) getLastFrame() (last protocol.FrameID) {
	f.withLock(func() { last = f.frames[len(f.frames)-1].FrameID })
	return last
}

// checkTimely returns an error if seen, which was just received, is not released yet.
func (f *delayFixture) checkTimely(seen observation) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	releasedThrough := clock.Now() - f.delay
	if seen.hasStopped && (f.stoppedAt == 0 || f.stoppedAt > releasedThrough) {
		return fmt.Errorf("%+v shows the end before its release", seen)
	}
	index := slices.IndexFunc(f.frames, func(frame protocol.FrameHeader) bool {
		return frame.Compare(seen.frame) >= 0 && frame.Timestamp >= seen.timestamp
	})
	if (seen.frame.Sequence > 0 || seen.timestamp > 0) && (index < 0 || f.frames[index].CaptureTime > releasedThrough) {
		return fmt.Errorf("%+v shows a frame before its release", seen)
	}
	return nil
}

// startProbing repeats every probe as a spectator until the test ends.
func (f *delayFixture) startProbing(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var probers sync.WaitGroup
	t.Cleanup(func() {
		cancel()
		probers.Wait()
	})
	for name, run := range f.listProbes(f.caster) {
		probers.Go(func() {
			for wait.Sleep(ctx, 300*time.Millisecond) == nil {
				seen, _ := run(ctx, f.spectator) // a refusal tells nothing
				if err := f.checkTimely(seen); err != nil {
					t.Errorf("%s: %v", name, err)
					return
				}
			}
		})
	}
}

// waitUntilComplete waits until every probe shows the whole match to c.
func (f *delayFixture) waitUntilComplete(t *testing.T, c *client.Client) {
	t.Helper()
	probes := f.listProbes(f.caster)
	if c == f.caster {
		delete(probes, "ticket") // casters get the spectators' tickets, and learn of the end from their relay
	}
	testenv.WaitUntil(t, testcluster.Timeout, func() (err error) {
		for name, seen := range observeAll(testcluster.NewContext(t), probes, c) {
			if seen.hasStopped || seen.frame == f.getLastFrame() {
				delete(probes, name)
			} else {
				err = fmt.Errorf("%s shows %+v; expected the end or frame %v", name, seen, f.getLastFrame())
			}
		}
		return err
	})
}

// readUntil reads viewer through the frame last, or to its end with a zero last. It returns the last frame read.
func (f *delayFixture) readUntil(t *testing.T, viewer *client.Viewer, last protocol.FrameID) (seen observation) {
	t.Helper()
	for ctx := testcluster.NewContext(t); !seen.hasStopped && (last.Epoch == 0 || seen.frame.Compare(last) < 0); {
		frame, err := viewer.ReadFrame(ctx)
		if seen.hasStopped = errors.Is(err, io.EOF); !seen.hasStopped {
			testenv.RequireNoError(t, err)
			seen.frame = frame.FrameID
		}
		testenv.RequireNoError(t, f.checkTimely(seen))
	}
	return seen
}

func (f *delayFixture) startViewer(t *testing.T, c *client.Client) *client.Viewer {
	viewer := testenv.Must(c.Watch(testcluster.NewContext(t), "final", client.WatchOptions{Wait: true}))(t)
	t.Cleanup(viewer.Close)
	return viewer
}

func (f *delayFixture) requireNothingVisible(t *testing.T, c *client.Client) {
	t.Helper()
	for name, seen := range observeAll(testcluster.NewContext(t), f.listProbes(f.caster), c) {
		if seen != (observation{}) {
			t.Errorf("%s shows %+v", name, seen)
		}
	}
}

func TestOnlyCastersSeeAMatchWithinItsDelay(t *testing.T) {
	t.Parallel()
	t.Run("End of the publisher", func(t *testing.T) {
		testLongDelay(t, func(f *delayFixture) error { return f.publisher.Finish(testcluster.NewContext(t)) })
	})
	t.Run("end on request", func(t *testing.T) {
		testLongDelay(t, func(f *delayFixture) error {
			testenv.WaitUntil(t, testcluster.Timeout, func() error {
				if seen, err := probeReplay(t.Context(), f.caster); seen.frame != f.getLastFrame() {
					return fmt.Errorf("the replay shows %+v, with error %w", seen, err)
				}
				return nil
			})
			return f.Client.EndMatch(t.Context(), "final")
		})
	})
}

func testLongDelay(t *testing.T, endMatch func(*delayFixture) error) {
	f := startDelayFixture(t, protocol.MaxDelay, nil)
	testenv.Must(f.RunCommand(t, "schedule", "--match=final", "--delay=10m"))(t)
	testenv.Must(f.RunCommand(t, "schedule", "--match=final", "--title=Final"))(t) // this keeps the delay
	waiting, casting := f.startViewer(t, f.spectator), f.startViewer(t, f.caster)
	waitOnRelay(t, waiting, protocol.MatchScheduled)
	waitOnRelay(t, casting, protocol.MatchScheduled)
	f.startPublisher(t, 0)
	ctx := testcluster.NewContext(t)
	for frame := (client.Frame{}); frame.Sequence < 70; {
		frame = testenv.Must(casting.ReadFrame(ctx))(t)
	}
	f.requireNothingVisible(t, f.spectator)

	f.stopFrames()
	testenv.RequireNoError(t, endMatch(f))
	readEpochs(t, casting)()
	f.waitUntilComplete(t, f.caster)
	f.requireNothingVisible(t, f.spectator)
	f.requireNothingVisible(t, f.newClient(t, auth.ScopeAdmin, f.CoordinatorURLs()))
	err := f.spectator.Call(ctx, http.MethodGet, "/v1/matches/final?undelayed=true", "final", nil)
	testenv.RequireCode(t, err, protocol.CodeForbidden)

	for _, node := range f.Nodes {
		node.Kill()
	}
	wipeCoordinators(t, f.Cluster)
	testenv.RequireNoError(t, f.Start(ctx))
	f.waitUntilComplete(t, f.caster)
	f.requireNothingVisible(t, f.spectator)
	live := testenv.Must(f.spectator.ListMatches(ctx, "all"))(t)
	if len(live) != 1 || live[0].State != protocol.MatchLive || live[0].Delay.Duration() != protocol.MaxDelay {
		t.Errorf("the matches are %+v; expected a live one with the delay", live)
	}
	expired, cancel := context.WithTimeout(ctx, 0)
	defer cancel()
	if frame, err := waiting.ReadFrame(expired); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the waiting spectator got frame %v and error %v", frame.FrameID, err)
	}
}

func TestDelayedMatchContinuesThroughFailures(t *testing.T) {
	f := startDelayFixture(t, 3*time.Second, nil)
	f.startPublisher(t, f.delay)
	f.startProbing(t)
	viewer, counting := f.startViewer(t, f.spectator), testcluster.StartViewer(t, f.spectator, "final")
	for _, getNode := range []func() string{
		func() (id string) {
			f.withLock(func() { id = f.activeOrigin })
			return id
		},
		func() string { return "archive-0" },
		func() string { return counting.Status().Relay },
	} {
		node := f.FindNode(getNode())
		node.Kill()
		f.readUntil(t, viewer, f.getLastFrame())
		testenv.RequireNoError(t, f.Start(testcluster.NewContext(t)))
	}
	counting.RequireEveryFrame(t, 1)

	// Only the archive then has the last frames.
	f.stopFrames()
	testenv.RequireNoError(t, f.publisher.Finish(testcluster.NewContext(t)))
	for _, origin := range f.ListNodes(cluster.RoleOrigin) {
		origin.Kill()
		testenv.RequireNoError(t, origin.Start())
	}
	f.readUntil(t, viewer, protocol.FrameID{})
	f.waitUntilComplete(t, f.spectator)
}

func TestInterruptionIsDelayed(t *testing.T) {
	f := startDelayFixture(t, 3*time.Second, withFlags(cluster.RoleCoordinator, "--abandon-timeout=2s"))
	f.startPublisher(t, f.delay)
	f.startProbing(t)
	viewer := f.startViewer(t, f.spectator)
	f.readUntil(t, viewer, protocol.FrameID{Epoch: 1, Sequence: 1})
	readEpochs(t, viewer)
	f.stopFrames()
	f.publisher.Close()
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		var info protocol.MatchInfo
		askedAt := clock.Now()
		err := f.Client.Call(t.Context(), http.MethodGet, "/v1/matches/final?undelayed=true", "final", &info)
		if err == nil && !info.Abandoned {
			f.withLock(func() { f.stoppedAt = askedAt }) // a stall must never show, and the interruption is later
			err = fmt.Errorf("the match is %+v", info)
		}
		return err
	})
	waitOnRelay(t, viewer, protocol.MatchInterrupted)
	testenv.RequireNoError(t, f.checkTimely(observation{hasStopped: true}))
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		if seen, err := probeIndex(t.Context(), f.spectator); !seen.hasStopped {
			return fmt.Errorf("the index shows %+v, with error %w", seen, err)
		}
		return nil
	})
}

func TestDelayIsRefusedUnlessItCanBeKept(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Archives: 3, ConfigureNode: withFlags(cluster.RoleOrigin, "--delay-memory-mib=8")})
	for _, delay := range []string{"999ms", "10m1s", "-1s", "1us"} {
		_, err := c.RunCommand(t, "schedule", "--match=final", "--delay="+delay)
		testenv.RequireErrorContains(t, err, "must be 0, or between 1000 ms (1s) and 600000 ms (10m0s)")
	}
	for _, delay := range []string{"", "2m", "1.5", "9223372036854775807"} {
		err := c.Client.Call(t.Context(), http.MethodPost, "/v1/matches/final/publish?delay_ms="+delay, "final", nil)
		testenv.RequireCode(t, err, protocol.CodeBadRequest)
	}
	output := testenv.Must(c.RunCommand(t, "publish", "--match=started", "--delay=10s", "--duration=100ms", "--keep-open"))(t)
	if !strings.Contains(output, "spectator delay of 10s") {
		t.Errorf("the output is %q; expected the delay", output)
	}
	_, err := c.RunCommand(t, "publish", "--match=started", "--delay=11s")
	testenv.RequireErrorContains(t, err, "has started with a delay of 10s, which cannot change to 11s")

	f := secureFixture{Cluster: c}
	testenv.Must(c.RunCommand(t, "schedule", "--match=large", "--delay=2m"))(t)
	url, publish := f.newPublish(t, "large")
	publish.Starting = true
	err = readHandshakeResult(f.openSocket(t, url, &publish))
	testenv.RequireErrorContains(t, err, "overloaded: a delay of 2m0s needs 47 MiB")
	publish.Starting = false // a running match relies on the archive instead
	testenv.RequireNoError(t, readHandshakeResult(f.openSocket(t, url, &publish)))
}

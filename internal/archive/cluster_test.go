package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/seal"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/origin/replicator"
	"tuvalo.example/spectator/internal/relay/replay"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

const testTimeout = 30 * time.Second

var (
	nodeIDs       = []string{"a", "b", "c"}
	discardLogger = slog.New(slog.DiscardHandler)
)

// testCluster runs real nodes, a replicator and a replay service over loopback. It
// stands in for the coordinators' catalog and membership.
type testCluster struct {
	t          testing.TB
	config     Config
	nodes      map[string]*testNode
	replicator *replicator.Replicator
	service    *seal.Service
	client     *client.Client
	// isCatalogDown makes ListArchiveMatches fail, so a node that starts does not become ready.
	isCatalogDown atomic.Bool
	// isLookupDown cuts the relay from the coordinators, and arePeersCut the nodes from each other.
	isLookupDown, arePeersCut atomic.Bool

	mutex   sync.Mutex
	members map[string]cluster.Node
	matches map[string]cluster.MatchRecord
}

type testNode struct {
	*server
	disk *archivetest.Disk
	stop func()
	// delay precedes the answer to each request, in nanoseconds.
	delay            *atomic.Int64
	isCutFromCatalog *atomic.Bool
}

// nodeCatalog is the catalog as one process reaches it.
type nodeCatalog struct {
	*testCluster
	isCut atomic.Bool
}

var errCutFromCatalog = errors.New("the process is cut from the coordinators")

func (c *nodeCatalog) LookupMatch(ctx context.Context, id string) (cluster.MatchRecord, string, error) {
	if c.isCut.Load() {
		return cluster.MatchRecord{}, "", errCutFromCatalog
	}
	return c.testCluster.LookupMatch(ctx, id)
}

func (c *nodeCatalog) ListArchiveMatches(ctx context.Context, node, after string) (membership.MatchPage, error) {
	if c.isCut.Load() {
		return membership.MatchPage{}, errCutFromCatalog
	}
	return c.testCluster.ListArchiveMatches(ctx, node, after)
}

func startCluster(t testing.TB, config Config) *testCluster {
	if test, isTest := t.(*testing.T); isTest {
		test.Parallel()
	}
	config.SweepInterval = cmp.Or(config.SweepInterval, 100*time.Millisecond)
	c := &testCluster{
		t: t, config: config, nodes: map[string]*testNode{}, members: map[string]cluster.Node{}, matches: map[string]cluster.MatchRecord{},
	}
	for _, id := range nodeIDs {
		c.startNode(id, archivetest.NewDisk())
	}
	c.startReplicator(0)
	c.service = &seal.Service{Nodes: nodeapi.NewClient(c.getView, nil)}
	t.Cleanup(c.service.Nodes.Close)
	c.startRelay(64<<20, unlimitedCapacity{})
	return c
}

// startRelay makes client use a new relay.
func (c *testCluster) startRelay(cacheBytes int64, capacity replay.Capacity) {
	coordinator := httptest.NewServer(c.newReplayHandler(cacheBytes, capacity))
	c.t.Cleanup(coordinator.Close)
	c.client = testenv.Must(client.New(client.Options{Coordinators: []string{coordinator.URL}}))(c.t)
}

// newReplayHandler serves as a relay, and issues a coordinator's tickets for itself.
func (c *testCluster) newReplayHandler(cacheBytes int64, capacity replay.Capacity) http.Handler {
	security, mux := auth.NewInsecure(), http.NewServeMux()
	relay := replay.NewService(replay.Config{
		View: c.getView, VerifyURLToken: security.VerifyURLToken, Capacity: capacity,
		CacheBytes: cacheBytes, Logger: discardLogger,
		LookupMatch: func(_ context.Context, id string) (cluster.MatchRecord, error) {
			if c.isLookupDown.Load() {
				return cluster.MatchRecord{}, errors.New("no coordinator answers")
			}
			return c.getMatch(id), nil
		},
	})
	c.t.Cleanup(relay.Close)
	mux.Handle(protocol.RecordingPath, relay)
	mux.HandleFunc("/v1/matches/{match}/{resource}", func(w http.ResponseWriter, request *http.Request) {
		match := c.getMatch(request.PathValue("match"))
		urlToken, _, _ := security.SignURLToken(&match, auth.VerifiedToken{}, time.Now())
		address := "http://" + request.Host + protocol.RecordingPath + urlToken + "/"
		if resource := request.PathValue("resource"); resource != "replay-ticket" {
			http.Redirect(w, request, address+resource, http.StatusTemporaryRedirect)
			return
		}
		httpapi.WriteJSON(w, http.StatusOK, protocol.ReplayTicket{Match: match.Match, Incarnation: string(match.Key()), URLs: []string{address}})
	})
	return mux
}

type unlimitedCapacity struct{}

func (unlimitedCapacity) CheckCapacity(context.Context) error   { return nil }
func (unlimitedCapacity) WaitForCPU(context.Context, int) error { return nil }

// startReplicator makes later writers use a new origin.
func (c *testCluster) startReplicator(budgetBytes int64) {
	c.replicator = replicator.New(replicator.Config{View: c.getView, Logger: discardLogger, BudgetBytes: budgetBytes})
	c.t.Cleanup(c.replicator.Close)
}

func (c *testCluster) startNode(id string, disk *archivetest.Disk) {
	c.startServer(environment{id: id, directory: archivetest.Directory, fileSystem: disk, segmentBytes: 64 << 10}).disk = disk
}

func (c *testCluster) startServer(env environment) *testNode {
	catalog := &nodeCatalog{testCluster: c}
	env.catalog, env.peers, env.logger = catalog, nodeapi.NewClient(c.getPeerView, nil), discardLogger
	s := testenv.Must(openServer(c.config, env))(c.t)
	ctx, cancel := context.WithCancel(context.Background())
	handler, delay := s.newHandler(ctx), new(atomic.Int64)
	listener := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		time.Sleep(time.Duration(delay.Load()))
		handler.ServeHTTP(w, request)
	}))
	result := make(chan error, 1)
	go func() {
		result <- s.run(ctx, func(ctx context.Context) error {
			<-ctx.Done()
			return listener.Config.Close()
		})
	}()
	node := &testNode{server: s, delay: delay, isCutFromCatalog: &catalog.isCut, stop: sync.OnceFunc(func() {
		c.setAddress(env.id, "") // or a parallel test's node could be reached at the old port
		cancel()
		testenv.RequireNoError(c.t, <-result)
		env.peers.Close()
	})}
	c.t.Cleanup(node.stop)
	c.setAddress(env.id, listener.URL)
	c.nodes[env.id] = node
	if !c.isCatalogDown.Load() {
		testenv.WaitUntil(c.t, testTimeout, s.checkReadiness)
	}
	return node
}

func (c *testCluster) setAddress(id, url string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.members[id] = cluster.Node{ID: id, Role: cluster.RoleArchive, InternalURL: url}
}

// cutPower stops nodes, and leaves each with only the synced part of its disk.
func (c *testCluster) cutPower(ids ...string) {
	for _, id := range ids {
		node := c.nodes[id]
		survivor := node.disk.CutPower()
		node.stop()
		node.disk = survivor
	}
}

func (c *testCluster) restorePower(ids ...string) {
	for _, id := range ids {
		c.startNode(id, c.nodes[id].disk)
	}
}

// waitForRepair waits until nodes can prove absence in match, and hold its first epoch through last.
func (c *testCluster) waitForRepair(match string, last uint32, ids ...string) {
	c.t.Helper()
	for _, id := range ids {
		testenv.WaitUntil(c.t, testTimeout, func() error {
			replica, err := c.nodes[id].getReplica(nodeapi.NewReplicaQuery(new(c.getMatch(match).Assignment)))
			if frames := replica.Summary.GetEpoch(1).Frames; replica.Trust != record.TrustFull || len(frames) == 0 || frames[0].First > 1 || frames[0].Last < last {
				return fmt.Errorf("replica is %+v", replica)
			}
			return err
		})
	}
}

func (c *testCluster) waitForQuorumError(expected string) {
	c.t.Helper()
	testenv.WaitUntil(c.t, testTimeout, func() error {
		if actual := fmt.Sprint(c.replicator.CheckQuorum(nodeIDs)); !strings.Contains(actual, expected) {
			return errors.New("CheckQuorum returned " + actual)
		}
		return nil
	})
}

func (c *testCluster) getView() *cluster.View {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return &cluster.View{Nodes: maps.Clone(c.members)}
}

func (c *testCluster) getPeerView() *cluster.View {
	if c.arePeersCut.Load() {
		return &cluster.View{}
	}
	return c.getView()
}

func (c *testCluster) updateMatch(id string, update func(*cluster.MatchRecord)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	match := c.matches[id]
	update(&match)
	c.matches[id] = match
}

func (c *testCluster) getMatch(id string) cluster.MatchRecord {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.matches[id]
}

func (c *testCluster) LookupMatch(_ context.Context, id string) (cluster.MatchRecord, string, error) {
	return c.getMatch(id), "", nil
}

// ListArchiveMatches returns an empty page first, as a coordinator may.
func (c *testCluster) ListArchiveMatches(_ context.Context, node, after string) (page membership.MatchPage, err error) {
	if c.isCatalogDown.Load() {
		return page, errors.New("the catalog is down")
	} else if after == "" {
		return membership.MatchPage{Next: "-"}, nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, match := range c.matches {
		if slices.Contains(match.ListStoringNodes(), node) {
			page.Records = append(page.Records, match)
		}
	}
	return page, nil
}

package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator"
	"tuvalo.example/spectator/internal/coordinator/webhook"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/internal/origin"
	"tuvalo.example/spectator/internal/relay"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

const (
	coordinatorID   = "coordinator-0"
	originID        = "origin-0"
	maxArchiveCount = 16
)

// deployment runs a real coordinator, origin and archive nodes in this process. Only the
// archive nodes' disks and wall clocks are simulated. One goroutine starts and stops nodes.
type deployment struct {
	t        *testing.T
	config   Config
	layout   *localcluster.Cluster // reserves the ports
	client   *client.Client
	archives []*deployedArchive
	stopByID map[string]func() // of the running nodes

	abandonTimeout time.Duration
	webhook        webhook.Config
	originRuntime  *node.Runtime
	// isListingDown makes the archive nodes' requests for their matches fail.
	isListingDown atomic.Bool
	// quorumSince is when a quorum of archive nodes last began to run, or nil without one.
	quorumSince atomic.Pointer[time.Time]
	// restoreTimes holds the time of each call of restoreCoordinatorDisk.
	restoreTimes []time.Time
	retentionLog retentionLog
}

type failingCatalog struct {
	*membership.Agent
	isDown *atomic.Bool
}

func (c failingCatalog) ListCurrentMatches(ctx context.Context) (membership.MatchPage, error) {
	if c.isDown.Load() {
		return membership.MatchPage{}, errors.New("the listing is down")
	}
	return c.Agent.ListCurrentMatches(ctx)
}

func (c failingCatalog) ListArchiveMatches(ctx context.Context, id, after string) (membership.MatchPage, error) {
	if c.isDown.Load() {
		return membership.MatchPage{}, errors.New("the listing is down")
	}
	return c.Agent.ListArchiveMatches(ctx, id, after)
}

type deployedArchive struct {
	id          string
	disk        *archivetest.Disk // nil once destroyed
	server      *server           // of the last start
	runtime     *node.Runtime     // of the last start
	clockOffset atomic.Int64
}

func startDeployment(t *testing.T, config Config) *deployment {
	d := startDeploymentWithoutArchives(t, config, 2*time.Second)
	d.addInitialArchives()
	return d
}

func startDeploymentWithoutArchives(t *testing.T, config Config, abandonTimeout time.Duration) *deployment {
	config.SweepInterval = 300 * time.Millisecond
	layout := testenv.Must(localcluster.New(localcluster.Spec{Directory: t.TempDir(), Coordinators: 1, Origins: 1, Relays: 1, Archives: maxArchiveCount}))(t)
	d := &deployment{t: t, config: config, layout: layout, client: testenv.Must(layout.NewClient())(t), stopByID: map[string]func(){}}
	d.abandonTimeout = abandonTimeout
	t.Cleanup(func() {
		d.client.Close()
		for id := range d.stopByID {
			d.stopNode(id)
		}
		layout.Close()
	})
	d.startCoordinator()
	d.startOrigin()
	d.startRelay()
	return d
}

func (d *deployment) addInitialArchives() {
	for range nodeapi.ReplicaCount {
		d.addArchive()
	}
	d.waitForFullReplication()
}

func (d *deployment) startNode(id string, run func(context.Context, *node.Runtime) error) *node.Runtime {
	member := d.layout.FindNode(id)
	config := node.Config{
		ID: id, DataDirectory: member.DataDirectory, Coordinators: []string{d.layout.FindNode(coordinatorID).InternalURL},
		ClusterID:    "deployment",
		PublicListen: member.Public.String(), InternalListen: member.Internal.String(), AdminListen: member.Admin.String(),
	}
	logger := slog.New(slog.NewMultiHandler(
		slog.NewTextHandler(d.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}), slog.NewTextHandler(&d.retentionLog, nil)))
	runtime := testenv.Must(node.New(member.Role, config, logger))(d.t)
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		if err := runtime.Run(ctx, func(ctx context.Context) error { return run(ctx, runtime) }); err != nil {
			d.t.Errorf("%s failed: %v", id, err)
		}
	})
	d.stopByID[id] = func() { cancel(); group.Wait() }
	d.updateQuorumSince()
	return runtime
}

func (d *deployment) stopNode(id string) {
	d.stopByID[id]()
	delete(d.stopByID, id)
	d.updateQuorumSince()
}

func (d *deployment) updateQuorumSince() {
	running := slices.DeleteFunc(slices.Clone(d.archives), func(a *deployedArchive) bool { return d.stopByID[a.id] == nil })
	if len(running) < nodeapi.Quorum {
		d.quorumSince.Store(nil)
	} else {
		d.quorumSince.CompareAndSwap(nil, new(time.Now()))
	}
}

func (d *deployment) wasInOutage(since time.Time) bool {
	quorumSince := d.quorumSince.Load()
	return quorumSince == nil || quorumSince.Add(membership.LivenessTimeout).After(since)
}

func (d *deployment) startCoordinator() {
	const initialNodeCount = 3 + nodeapi.ReplicaCount
	config := coordinator.Config{AbandonTimeout: d.abandonTimeout, ExpectedNodes: initialNodeCount, Webhook: d.webhook}
	d.startNode(coordinatorID, func(ctx context.Context, runtime *node.Runtime) error {
		return coordinator.Run(ctx, runtime, config)
	})
}

func (d *deployment) startOrigin() {
	d.originRuntime = d.startNode(originID, func(ctx context.Context, runtime *node.Runtime) error {
		return origin.Run(ctx, runtime, origin.Config{})
	})
}

func (d *deployment) startRelay() {
	d.startNode("relay-0", func(ctx context.Context, runtime *node.Runtime) error { return relay.Run(ctx, runtime, relay.Config{}) })
}

func (d *deployment) addArchive() { d.addArchiveWithDisk(archivetest.NewDisk()) }

func (d *deployment) addArchiveWithDisk(disk *archivetest.Disk) *deployedArchive {
	added := &deployedArchive{id: localcluster.FormatNodeID(cluster.RoleArchive, len(d.archives)), disk: disk}
	d.archives = append(d.archives, added)
	d.startArchive(added)
	return added
}

func (d *deployment) startArchive(a *deployedArchive) {
	disk, delayID := a.disk, nodeIDs[int(a.id[len(a.id)-1]-'0')%len(nodeIDs)]
	opened := make(chan struct{})
	a.runtime = d.startNode(a.id, func(ctx context.Context, runtime *node.Runtime) error {
		peers := nodeapi.NewClient(runtime.Membership.View, nil)
		defer peers.Close()
		s, err := openServer(d.config, environment{
			id: a.id, directory: archivetest.Directory, fileSystem: disk, identifyFile: disk.IdentifyFile, segmentBytes: 256 << 10,
			catalog: failingCatalog{runtime.Membership, &d.isListingDown}, peers: peers, logger: runtime.Logger,
		})
		a.server = s
		if close(opened); err != nil {
			return err
		}
		runtime.SetReadiness(s.checkReadiness)
		runtime.Membership.SetLoadSource(func() cluster.Load {
			load := s.getLoad()
			load.WallTime = time.Now().Add(time.Duration(a.clockOffset.Load()))
			return load
		})
		return s.run(ctx, func(ctx context.Context) error {
			handler := s.newHandler(ctx)
			return runtime.ServeInternalHTTP(ctx, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
				injectDelay(delayID, request)
				handler.ServeHTTP(w, request)
			}))
		})
	})
	<-opened
}

func (d *deployment) cutPower(a *deployedArchive) {
	a.disk = a.disk.CutPower()
	d.stopNode(a.id)
}

// waitForStoredLogEnd waits until etcd has a log end of a that includes all of its present records.
func (d *deployment) waitForStoredLogEnd(a *deployedArchive) {
	d.t.Helper()
	expected := a.server.store.GetLogEnd()
	testenv.WaitUntil(d.t, testTimeout, func() error {
		page, err := a.runtime.Membership.ListCurrentMatches(d.t.Context())
		if err != nil {
			return err
		}
		stored := page.LogEnds[len(page.LogEnds)-1] // the others are from heartbeats
		if stored.Disk != expected.Disk || cmp.Or(cmp.Compare(stored.Segment, expected.Segment), cmp.Compare(stored.Offset, expected.Offset)) < 0 {
			return fmt.Errorf("etcd has the log end %+v of %s; expected at least %+v", stored, a.id, expected)
		}
		return nil
	})
}

func (d *deployment) callAPI(method, path string, result any) error {
	return d.client.Call(d.t.Context(), method, path, auth.AnyMatch, result)
}

func (d *deployment) fetchStatus() (status cluster.Status) {
	_ = d.callAPI(http.MethodGet, "/v1/status", &status) // the zero status says that nothing is known
	return status
}

func (d *deployment) waitForFullReplication() {
	d.t.Helper()
	testenv.WaitUntil(d.t, testTimeout, d.checkFullReplication)
}

func countReadyNodes(status cluster.Status) (readyCount int) {
	for _, member := range status.Nodes {
		if member.Ready {
			readyCount++
		}
	}
	return readyCount
}

func (d *deployment) checkFullReplication() error {
	status := d.fetchStatus()
	if replication, readyCount := status.Replication, countReadyNodes(status); readyCount != len(d.stopByID) || replication == nil || replication.UnderReplicatedCount > 0 {
		return fmt.Errorf("%d of %d nodes are ready, and the replication status is %+v", readyCount, len(d.stopByID), replication)
	}
	return nil
}

// listRecords returns the matches in state, as GET /v1/matches defines it.
func (d *deployment) listRecords(state string) (records []cluster.MatchRecord, err error) {
	var list protocol.MatchList
	err = d.callAPI(http.MethodGet, "/v1/matches?limit=1000&state="+state, &list)
	records = make([]cluster.MatchRecord, len(list.Matches))
	for index := 0; index < len(records) && err == nil; index++ {
		err = d.callAPI(http.MethodGet, "/v1/matches/"+list.Matches[index].Match+"/assignment", &records[index])
	}
	return records, err
}

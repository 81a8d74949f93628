package coordinator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/internal/node/utilization"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

const testTimeout = 45 * time.Second

// fixture runs real coordinators in-process. Every other node is only a
// membership agent, and the fixture answers probes and fences in its place.
type fixture struct {
	t            testing.TB
	layout       *localcluster.Cluster // reserves the ports and holds the credentials
	config       Config
	httpClient   *http.Client
	adminToken   string
	coordinators []*localcluster.Node
	internalURLs []string
	agents       map[string]*membership.Agent
	stopByID     map[string]func()
	stallingIDs  sync.Map
	lastStore    *store.Store // of the coordinator that started last
	serversByID  sync.Map     // the *server of each coordinator's last start

	mutex             sync.Mutex
	encoderStatus     map[string]protocol.EncoderStatus // by origin
	partitionedOrigin string
	savedTimestamp    protocol.Microseconds
	recordError       error // of each request to store a record on an archive node
	fenceError        error
	fencedEpoch       uint32
	beforeFence       func()   // runs without mutex
	archivedEnds      []string // match IDs
	onFence           func(*protocol.EncoderStatus)
	// onProbe may change the status of an origin before each probe.
	onProbe func(*protocol.EncoderStatus)
}

func startFixture(t testing.TB, spec localcluster.Spec, config Config) *fixture {
	spec.Directory = t.TempDir()
	layout := testenv.Must(localcluster.New(spec))(t)
	t.Cleanup(layout.Close)
	config.ExpectedNodes = len(layout.Nodes)
	f := &fixture{
		t: t, layout: layout, config: config, httpClient: membership.NewHTTPClient(layout.ClientTLS),
		adminToken:   testenv.Must(layout.MintToken(auth.ScopeAdmin, auth.AnyMatch))(t),
		coordinators: layout.ListNodes(cluster.RoleCoordinator), agents: map[string]*membership.Agent{},
		stopByID: map[string]func(){}, encoderStatus: map[string]protocol.EncoderStatus{},
	}
	t.Cleanup(func() {
		f.httpClient.CloseIdleConnections()
		var group sync.WaitGroup
		for _, stop := range f.stopByID {
			group.Go(stop)
		}
		group.Wait()
	})
	for _, coordinator := range f.coordinators {
		f.internalURLs = append(f.internalURLs, coordinator.InternalURL)
	}
	for _, member := range layout.Nodes {
		f.startNodes(member.ID)
	}
	for index := range f.coordinators {
		testenv.WaitUntil(t, testTimeout, func() error { return f.callAPI(index, http.MethodGet, "/readyz", nil) })
	}
	return f
}

func (f *fixture) startNodes(ids ...string) {
	for _, id := range ids {
		member := f.layout.FindNode(id)
		prepare := f.prepareAgent
		if member.Role == cluster.RoleCoordinator {
			prepare = f.prepareCoordinator
		}
		run := prepare(member)
		ctx, cancel := context.WithCancel(context.Background())
		var group sync.WaitGroup
		group.Go(func() { run(ctx) })
		f.stopByID[id] = func() { cancel(); group.Wait() }
	}
}

func (f *fixture) stopNodes(ids ...string) {
	for _, id := range ids {
		f.stopByID[id]()
	}
}

func (f *fixture) loadSecurity(role cluster.Role) *auth.Security {
	if !f.layout.Spec.TLS {
		return auth.NewInsecure()
	}
	return testenv.Must(auth.LoadRole(f.layout.Spec.CredentialsDirectory, role))(f.t)
}

func (f *fixture) prepareAgent(member *localcluster.Node) func(context.Context) {
	f.agents[member.ID] = membership.New(membership.Config{
		Self:         cluster.Node{ID: member.ID, Role: member.Role, PublicURL: member.PublicURL, InternalURL: member.InternalURL},
		Coordinators: f.internalURLs, TLS: f.loadSecurity(member.Role).InternalClientTLS(cluster.RoleCoordinator),
		GetHostStatus: func() utilization.HostStatus {
			_, isStalling := f.stallingIDs.Load(member.ID)
			return utilization.HostStatus{IsStalling: isStalling}
		},
	})
	return f.agents[member.ID].Run
}

func (f *fixture) prepareCoordinator(member *localcluster.Node) func(context.Context) {
	config := node.Config{
		ID: member.ID, DataDirectory: member.DataDirectory, Coordinators: f.internalURLs,
		PublicListen: member.Public.String(), InternalListen: member.Internal.String(), AdminListen: member.Admin.String(),
	}
	if f.layout.Spec.TLS {
		config.Credentials = filepath.Join(f.layout.Spec.CredentialsDirectory, string(member.Role))
	}
	logger := slog.New(slog.NewTextHandler(f.t.Output(), nil))
	if _, isBenchmark := f.t.(*testing.B); isBenchmark {
		logger = slog.New(slog.DiscardHandler)
	}
	runtime := testenv.Must(node.New(member.Role, config, logger))(f.t)
	s := testenv.Must(newServer(runtime, f.config))(f.t)
	s.fencer, s.probeOrigin, f.lastStore = f, f.answerProbe, s.store
	s.catalog.Nodes = fixtureArchives{fixture: f}
	f.serversByID.Store(member.ID, s)
	return func(ctx context.Context) {
		if err := runtime.Run(ctx, s.run); err != nil {
			f.t.Errorf("%s failed: %v", member.ID, err)
		}
	}
}

// waitForCompleteRegistries waits until the coordinators can take a node for down.
func (f *fixture) waitForCompleteRegistries() {
	f.t.Helper()
	for id, started := range f.serversByID.Range {
		f.waitForCondition(fmt.Sprint("the registry of ", id, " is complete"), started.(*server).registry.IsComplete)
	}
}

func (f *fixture) answerProbe(ctx context.Context, origin cluster.Node, _, route string) (protocol.EncoderStatus, error) {
	assignment, err := f.loadSecurity(cluster.RoleOrigin).VerifyAssignment(auth.PurposeRoute, route)
	var status protocol.EncoderStatus
	var partitioned bool
	f.withState(func() {
		status, partitioned = f.encoderStatus[origin.ID], origin.ID == f.partitionedOrigin
		if f.onProbe != nil {
			f.onProbe(&status)
			f.encoderStatus[origin.ID] = status
		}
		if !partitioned && assignment.Epoch > status.Epoch {
			status.Epoch, status.Publishing = assignment.Epoch, false
			if f.onFence != nil {
				f.onFence(&status)
			}
			f.encoderStatus[origin.ID] = status
		}
	})
	if partitioned {
		<-ctx.Done()
		err = ctx.Err()
	}
	return status, err
}

func (f *fixture) withState(action func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	action()
}

func (f *fixture) FenceEpoch(_ context.Context, record store.Match) (last protocol.Microseconds, err error) {
	var beforeFence func()
	if f.withState(func() { beforeFence = f.beforeFence }); beforeFence != nil {
		beforeFence()
	}
	f.withState(func() { f.fencedEpoch, last, err = record.Epoch, f.savedTimestamp, f.fenceError })
	return last, err
}

type fixtureArchives struct {
	emptyArchives
	fixture *fixture
}

func (a fixtureArchives) StoreRecords(_ context.Context, _ string, records []cluster.MatchRecord) (_ []nodeapi.Replica, err error) {
	a.fixture.withState(func() { err = a.fixture.recordError })
	return make([]nodeapi.Replica, len(records)), err
}

var lastFrame = protocol.FrameID{Epoch: 1, Sequence: 27}

func (f *fixture) FindEndedMatches(_ context.Context, matches []cluster.Assignment) map[string]protocol.FrameID {
	ended := map[string]protocol.FrameID{}
	f.withState(func() {
		for _, match := range matches {
			if slices.Contains(f.archivedEnds, match.Match) {
				ended[match.Match] = protocol.FrameID{Epoch: match.Epoch, Sequence: lastFrame.Sequence}
			}
		}
	})
	return ended
}

// formatInternalURL returns the address at which a node calls path on the first coordinator.
func (f *fixture) formatInternalURL(path string) string {
	return cluster.Identity("").AddToURL(f.internalURLs[0] + path)
}

func (f *fixture) callAPI(coordinatorIndex int, method, path string, reply any) error {
	return f.callWithToken(coordinatorIndex, f.adminToken, method, path, reply)
}

// callWithToken repeats a DELETE request that lacks a revision with the one that its refusal names.
func (f *fixture) callWithToken(coordinatorIndex int, token, method, path string, reply any) error {
	err := f.sendRequest(coordinatorIndex, token, method, path, reply)
	target := testenv.Must(url.Parse(path))(f.t)
	query := target.Query()
	if method != http.MethodDelete || query.Has(protocol.RevisionParameter) {
		return err
	}
	for err != nil && protocol.AsError(err).Code == protocol.CodeStaleRevision {
		query.Set(protocol.RevisionParameter, protocol.AsError(err).Revision)
		err = f.sendRequest(coordinatorIndex, token, method, target.Path+"?"+query.Encode(), reply)
	}
	return err
}

func (f *fixture) sendRequest(coordinatorIndex int, token, method, path string, reply any) error {
	request, err := http.NewRequestWithContext(f.t.Context(), method, f.coordinators[coordinatorIndex].PublicURL+path, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := f.httpClient.Transport.RoundTrip(request)
	if err != nil {
		return err
	} else if response.StatusCode == http.StatusTemporaryRedirect { // to a relay, which only sends heartbeats here
		return response.Body.Close()
	}
	return httpapi.ReadResponse(response, reply)
}

// fetchReply repeats a request, as clients do, while it fails with a retryable error.
func fetchReply[T any](f *fixture, coordinatorIndex int, method, path string) (reply T, err error) {
	f.t.Helper()
	testenv.WaitUntil(f.t, testTimeout, func() error {
		if err = f.callAPI(coordinatorIndex, method, path, &reply); err != nil && protocol.AsError(err).IsRetryable() {
			return err
		}
		return nil
	})
	return reply, err
}

// startMatch is idempotent, because every call has the same request ID.
func (f *fixture) startMatch(coordinatorIndex int, match string) protocol.Grant {
	f.t.Helper()
	return testenv.Must(fetchReply[protocol.Grant](f, coordinatorIndex, http.MethodPost, "/v1/matches/"+match+"/publish?request_id=first"))(f.t)
}

func (f *fixture) requestGrant(match string) (protocol.Grant, error) {
	return fetchReply[protocol.Grant](f, 0, http.MethodPost, "/v1/matches/"+match+"/publish")
}

func (f *fixture) getRecord(coordinatorIndex int, match string) cluster.MatchRecord {
	f.t.Helper()
	return testenv.Must(fetchReply[cluster.MatchRecord](f, coordinatorIndex, http.MethodGet, "/v1/matches/"+match+"/assignment"))(f.t)
}

func (f *fixture) listMatchIDs(coordinatorIndex int, query string) (ids []string) {
	f.t.Helper()
	for after := ""; ; {
		list := testenv.Must(fetchReply[protocol.MatchList](f, coordinatorIndex, http.MethodGet, "/v1/matches?after="+after+"&"+query))(f.t)
		for _, match := range list.Matches {
			ids = append(ids, match.Match)
		}
		if after = list.Next; after == "" {
			return ids
		}
	}
}

func (f *fixture) waitForCondition(description string, holds func() bool) {
	f.t.Helper()
	testenv.WaitUntil(f.t, testTimeout, func() error {
		if !holds() {
			return errors.New("expected: " + description)
		}
		return nil
	})
}

func (f *fixture) getStatus(coordinatorIndex int) cluster.Status {
	return testenv.Must(fetchReply[cluster.Status](f, coordinatorIndex, http.MethodGet, "/v1/status"))(f.t)
}

func (f *fixture) waitForQuorum(coordinatorIndex int, expected bool) {
	f.t.Helper()
	f.waitForCondition(fmt.Sprintf("coordinator %d reports has_quorum %v", coordinatorIndex, expected),
		func() bool { return f.getStatus(coordinatorIndex).HasQuorum == expected })
}

func (f *fixture) findNodeStatus(id string) cluster.NodeStatus {
	for _, status := range f.getStatus(0).Nodes {
		if status.ID == id {
			return status
		}
	}
	return cluster.NodeStatus{}
}

func (f *fixture) stopAndWaitUntilDead(id string) {
	f.t.Helper()
	f.waitForCondition("the address of "+id+" is stored", func() bool { return f.hasSnapshotOf(0, id) })
	f.stopNodes(id)
	f.withState(func() { f.partitionedOrigin = id })
	f.waitForCondition(id+" is not live", func() bool { return !f.findNodeStatus(id).Live })
}

func (f *fixture) hasSnapshotOf(coordinatorIndex int, id string) bool {
	content, _ := os.ReadFile(filepath.Join(f.coordinators[coordinatorIndex].DataDirectory, "live.json"))
	return strings.Contains(string(content), `"`+id+`"`)
}

func requireEqual[T any](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s = %+v, expected %+v", name, actual, expected)
	}
}

package breadth

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

const (
	fillConcurrency = 64
	viewersPerRelay = 2500
)

// matchTable holds the live matches, as their encoders and origins know them. It is safe for concurrent use.
type matchTable struct {
	*benchmark
	security     *auth.Security
	token        string
	publicClient *http.Client
	// agent makes the origins' calls.
	agent *membership.Agent
	// slots holds the matches that relays carry. A round replaces some.
	slots []atomic.Pointer[cluster.Assignment]
	// failedProbeCount matches may have started without a grant.
	failedProbeCount atomic.Int64

	mutex sync.Mutex
	// grantTimes has the time of each live match's grant, by ID.
	grantTimes map[string]time.Time
	byOrigin   map[string]map[string]*cluster.Assignment
}

func newMatchTable(b *benchmark) (t *matchTable, err error) {
	t = &matchTable{
		benchmark: b, publicClient: membership.NewHTTPClient(b.ClientTLS), slots: make([]atomic.Pointer[cluster.Assignment], b.MatchCount),
		grantTimes: map[string]time.Time{}, byOrigin: map[string]map[string]*cluster.Assignment{},
	}
	if t.security, err = auth.LoadRole(b.Spec.CredentialsDirectory, cluster.RoleOrigin); err != nil {
		return nil, err
	}
	t.agent = membership.New(membership.Config{
		Coordinators: b.listInternalURLs(), TLS: t.security.InternalClientTLS(cluster.RoleCoordinator),
	})
	t.token, err = b.MintToken(auth.ScopeAdmin, auth.AnyMatch)
	return t, err
}

func (t *matchTable) sendAdminRequest(ctx context.Context, method, address string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, address, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+t.token)
	return t.publicClient.Do(request)
}

// startMatch sends one request to one coordinator, so that no retry hides a failure.
func (t *matchTable) startMatch(ctx context.Context, coordinatorURL, id string) (*cluster.Assignment, error) {
	//nolint:bodyclose // ReadResponse closes it
	response, err := t.sendAdminRequest(ctx, http.MethodPost, coordinatorURL+"/v1/matches/"+id+"/publish?request_id=first")
	var grant protocol.Grant
	if err == nil {
		err = httpapi.ReadResponse(response, &grant)
	}
	if err != nil {
		return nil, fmt.Errorf("start match %s: %w", id, err)
	}
	grantedAt := time.Now()
	match, err := t.security.VerifyAssignment(auth.PurposeGrant, grant.Signed)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.grantTimes[id] = grantedAt
	for _, origin := range match.Origins {
		if t.byOrigin[origin] == nil {
			t.byOrigin[origin] = map[string]*cluster.Assignment{}
		}
		t.byOrigin[origin][id] = &match
	}
	return &match, err
}

// repeatRequest records a sample of each attempt, until one succeeds or ctx ends.
func (t *matchTable) repeatRequest(ctx context.Context, name string, sendRequest func() error) error {
	for {
		startedAt := time.Now()
		err := sendRequest()
		if t.samples.addResult(name, startedAt, err); err == nil || wait.Sleep(ctx, pollInterval) != nil {
			return err
		}
	}
}

func (t *matchTable) fillSlot(ctx context.Context, index int) error {
	id := rand.Text()
	return t.repeatRequest(ctx, startSample, func() error {
		match, err := t.startMatch(ctx, t.CoordinatorURLs()[index%coordinatorCount], id)
		if err == nil {
			t.slots[index].Store(match)
		}
		return err
	})
}

func (t *matchTable) startAll(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fillConcurrency)
	for index := range t.slots {
		group.Go(func() error { return t.fillSlot(ctx, index) })
	}
	return group.Wait()
}

// startProbe starts a match only to see when relays learn of it. That may fail while etcd elects a leader.
func (t *matchTable) startProbe(ctx context.Context) {
	if _, err := t.startMatch(ctx, t.CoordinatorURLs()[mathrand.N(coordinatorCount-1)], rand.Text()); err != nil {
		t.failedProbeCount.Add(1)
	}
}

// replaceRound ends a tenth of the matches and starts as many, evenly over roundDuration.
func (t *matchTable) replaceRound(ctx context.Context) error {
	var group errgroup.Group
	count := len(t.slots) / roundMatchDivisor
	for index := range count {
		delay, slot := roundDuration*time.Duration(index)/time.Duration(count), index*roundMatchDivisor
		ended := t.slots[slot].Load()
		for _, action := range []func() error{
			func() error { return t.endMatch(ctx, ended) }, func() error { return t.fillSlot(ctx, slot) },
		} {
			group.Go(func() error {
				_ = wait.Sleep(ctx, delay) // action reports the end of ctx
				return action()
			})
		}
	}
	return group.Wait()
}

func (t *matchTable) endMatch(ctx context.Context, match *cluster.Assignment) error {
	t.mutex.Lock()
	delete(t.grantTimes, match.Match)
	for _, origin := range match.Origins {
		delete(t.byOrigin[origin], match.Match)
	}
	t.mutex.Unlock()
	return t.repeatRequest(ctx, endSample, func() error { return t.agent.EndMatch(ctx, match.Key(), protocol.FrameID{Epoch: match.Epoch}) })
}

// findEarliestGrant returns the zero time if none of ids has a grant.
func (t *matchTable) findEarliestGrant(ids []string) (earliest time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, id := range ids {
		if grantedAt, isGranted := t.grantTimes[id]; isGranted && (earliest.IsZero() || grantedAt.Before(earliest)) {
			earliest = grantedAt
		}
	}
	return earliest
}

func (t *matchTable) describeOrigin(node *simulatedNode) cluster.Load {
	load := cluster.Load{Utilization: 0.3, CoreCount: 4}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id, match := range t.byOrigin[node.ID] {
		described := cluster.MatchLoad{Match: id, Key: match.Key(), State: protocol.StateHealthy}
		if match.Origins[0] == node.ID {
			described.Publishing, described.Archives, described.Ledger = true, match.Archives, match.Ledgers.GetLast().LedgerID
		}
		load.Matches = append(load.Matches, described)
	}
	return load
}

// describeRelay changes every figure of every match in each heartbeat, as a real relay does.
func (t *matchTable) describeRelay(node *simulatedNode) cluster.Load {
	load := cluster.Load{Utilization: 0.6 + mathrand.Float64()/10, CoreCount: 6, ViewerCount: viewersPerRelay}
	load.Matches = slices.Grow(load.Matches, matchesPerRelay)
	for offset := range min(matchesPerRelay, len(t.slots)) {
		viewing := &cluster.Viewing{
			FrameCount: 6000 + mathrand.Int64N(1000), FreezeCount: mathrand.Int64N(5), FrozenMillis: mathrand.Int64N(5000),
			JoinCount: 1 + mathrand.Int64N(4), JoinMicros: mathrand.Int64N(200_000),
		}
		viewing.LevelMillis[0], viewing.LevelMillis[2] = 150_000+mathrand.Int64N(10_000), 70_000+mathrand.Int64N(10_000)
		load.Matches = append(load.Matches, cluster.MatchLoad{
			Match:       t.slots[(node.index*matchesPerRelay+offset)%len(t.slots)].Load().Match,
			ViewerCount: viewersPerRelay/matchesPerRelay + mathrand.N(3), Parent: node.ID, State: protocol.StateHealthy,
			LastTimestamp: protocol.ToMicroseconds(5*time.Minute + mathrand.N(time.Second)), Viewing: viewing,
		})
	}
	return load
}

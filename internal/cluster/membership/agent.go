package membership

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/revocation"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/utilization"
	"tuvalo.example/spectator/internal/node/version"
	"tuvalo.example/spectator/protocol"
)

const (
	// HeartbeatTimeout bounds one heartbeat.
	HeartbeatTimeout = 2 * time.Second
	// LateReplyDelay exceeds any round trip on a connection that is open.
	LateReplyDelay = 500 * time.Millisecond
	// A process sends its first startupHeartbeatCount heartbeats at
	// startupInterval, so that nodes that start together find each other quickly.
	startupHeartbeatCount = 15
	startupInterval       = 200 * time.Millisecond
	// leaveTimeout bounds how long an unreachable coordinator delays an exit.
	leaveTimeout = 300 * time.Millisecond
	// maxCallConnections bounds the TLS handshakes when many matches end at once.
	maxCallConnections = 64
)

// Config configures an Agent.
type Config struct {
	Self cluster.Node
	// Coordinators are the internal URLs of all coordinators.
	Coordinators []string
	TLS          *tls.Config
	Logger       *slog.Logger
	// ListTokenKeys supplies Heartbeat.TokenKeys. It may be nil.
	ListTokenKeys func() []string
	// Identities receives those of the coordinators. It may be nil.
	Identities *cluster.IdentitySet
	// IsStarting supplies Heartbeat.IsStarting. It may be nil.
	IsStarting func() bool
	// GetHostStatus supplies Node.Stalling and Load.WithheldPercent. It may be nil.
	GetHostStatus func() utilization.HostStatus
}

// coordinatorLink is the agent's state for one coordinator.
type coordinatorLink struct {
	url         string
	wake        chan struct{}    // requests a heartbeat ahead of the interval
	reachable   atomic.Bool      // the last heartbeat was answered
	wasDelayed  bool             // see Heartbeat.WasDelayed; owned by runLink
	encoder     HeartbeatEncoder // owned by runLink
	missingKeys []string         // of the last heartbeat's reply; guarded by Agent.keyMutex
}

// Agent is a node's client of the coordinators. It is safe for concurrent use.
type Agent struct {
	self            cluster.Node
	identities      *cluster.IdentitySet
	isStarting      func() bool
	getHostStatus   func() utilization.HostStatus
	instance        uint64
	createdAt       time.Duration
	logger          *slog.Logger
	links           []*coordinatorLink
	heartbeatClient *http.Client // separate, so that a heartbeat never queues behind calls
	callClient      *http.Client

	view           atomic.Pointer[cluster.View]
	loadSource     atomic.Pointer[func() cluster.Load]
	readiness      atomic.Pointer[func() error]
	draining       atomic.Bool
	drainRequested chan struct{}
	drainOnce      sync.Once

	revocations        atomic.Pointer[revocation.List]
	revocationsChanged chan struct{}

	hasReply      atomic.Bool
	handoverLimit atomic.Int64
	// firstResults receives the result of the first heartbeat to each coordinator.
	firstResults chan error

	// refusal is the latest answer that forbade a heartbeat, unless a coordinator has accepted one since.
	refusal atomic.Pointer[error]

	replacementErrors chan error
	isReplaced        atomic.Bool

	mergerMutex sync.Mutex
	merger      *merger

	listTokenKeys func() []string
	keyMutex      sync.Mutex

	sampleMutex sync.Mutex // serializes calls of loadSource and readiness
}

// New returns an agent that is idle until Run.
func New(config Config) *Agent {
	agent := &Agent{
		self: config.Self, instance: rand.Uint64() | 1, createdAt: clock.Now(), logger: config.Logger, listTokenKeys: config.ListTokenKeys,
		heartbeatClient: NewHTTPClient(config.TLS), callClient: NewHTTPClient(config.TLS),
		drainRequested: make(chan struct{}), merger: newMerger(len(config.Coordinators)),
		firstResults: make(chan error, len(config.Coordinators)), revocationsChanged: make(chan struct{}, 1),
		replacementErrors: make(chan error, 1), identities: config.Identities, isStarting: config.IsStarting,
		getHostStatus: config.GetHostStatus,
	}
	agent.heartbeatClient.Transport = versionCheckingTransport{agent.heartbeatClient.Transport.(*http.Transport)}
	if agent.logger == nil {
		agent.logger = slog.New(slog.DiscardHandler)
	}
	for _, url := range config.Coordinators {
		agent.links = append(agent.links, &coordinatorLink{url: strings.TrimSuffix(url, "/"), wake: make(chan struct{}, 1)})
	}
	agent.view.Store(agent.merger.view)
	return agent
}

// NewHTTPClient returns a client for coordinators' internal listeners. It uses
// HTTP/1.1, where a timeout closes the connection: after a partition the next
// request does not wait for TCP's retransmission backoff.
func NewHTTPClient(tlsConfig *tls.Config) *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialContext:     (&rawsocket.Dialer{Timeout: HeartbeatTimeout}).DialContext,
		TLSClientConfig: tlsConfig, TLSHandshakeTimeout: callTimeout,
		MaxConnsPerHost: maxCallConnections, MaxIdleConnsPerHost: maxCallConnections,
		IdleConnTimeout: 10 * HeartbeatInterval,
	}}
}

// SetLoadSource sets the function that is called for each heartbeat to each
// coordinator, never concurrently.
func (a *Agent) SetLoadSource(source func() cluster.Load) { a.loadSource.Store(&source) }

// SetReadiness sets the check behind NodeStatus.Ready. Without one the node is ready.
func (a *Agent) SetReadiness(check func() error) {
	a.readiness.Store(&check)
	a.wakeLinks()
}

// SetDraining tells the coordinators at once to give this node no new work.
func (a *Agent) SetDraining() {
	a.draining.Store(true)
	a.wakeLinks()
}

// DrainRequested is closed when an operator asks this node to drain.
func (a *Agent) DrainRequested() <-chan struct{} { return a.drainRequested }

// View never blocks or returns nil. It returns the same pointer until the
// membership changes, and has no nodes until a coordinator has answered.
func (a *Agent) View() *cluster.View { return a.view.Load() }

// GetUnconfirmedNodes returns the live nodes of which no coordinator has a recent heartbeat. Only a coordinator
// learns of them. Callers must not modify the result.
func (a *Agent) GetUnconfirmedNodes() map[string]bool {
	a.mergerMutex.Lock()
	defer a.mergerMutex.Unlock()
	return a.merger.unconfirmed
}

// Run sends heartbeats until ctx is cancelled, and then reports the node as not live.
func (a *Agent) Run(ctx context.Context) {
	var group sync.WaitGroup
	for index := range a.links {
		group.Go(func() { a.runLink(ctx, index) })
	}
	group.Wait()
	a.heartbeatClient.CloseIdleConnections()
	a.callClient.CloseIdleConnections()
}

func (a *Agent) wakeLinks() {
	for _, link := range a.links {
		select {
		case link.wake <- struct{}{}:
		default:
		}
	}
}

func (a *Agent) runLink(ctx context.Context, index int) {
	link := a.links[index]
	warned, hasLoggedRefusal := false, false
	for count := 0; ctx.Err() == nil; count++ {
		interval := HeartbeatInterval
		if count < startupHeartbeatCount {
			interval = startupInterval
		}
		// Jitter keeps nodes that started together from staying in phase.
		next := time.After(interval - rand.N(interval/10))
		err := a.sendHeartbeat(ctx, index, a.sampleStatus())
		link.reachable.Store(err == nil)
		if count == 0 {
			a.firstResults <- err
		}
		_, isRefusal := errors.AsType[*protocol.Error](err)
		isRefusal = isRefusal || errors.Is(err, ErrVersionMismatch)
		if err == nil && warned {
			warned = false
			a.logger.Info("coordinator accepts heartbeats again", "coordinator", link.url)
		} else if err != nil && (!warned || isRefusal && !hasLoggedRefusal) && count >= startupHeartbeatCount && ctx.Err() == nil {
			warned, hasLoggedRefusal = true, isRefusal
			a.logger.Warn("heartbeat failed", "coordinator", link.url, "error", err)
		}
		select {
		case <-next:
		case <-link.wake:
		case <-ctx.Done():
		}
	}
	timeout := leaveTimeout
	select {
	case <-a.drainRequested:
		timeout = HeartbeatTimeout // only this heartbeat confirms the drain
	default:
	}
	leaveContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	status := cluster.NodeStatus{Node: a.self}
	status.Live, status.Draining = false, a.draining.Load()
	_ = a.sendHeartbeat(leaveContext, index, status) // on failure the node expires after LivenessTimeout
}

func (a *Agent) sampleStatus() cluster.NodeStatus {
	a.sampleMutex.Lock()
	defer a.sampleMutex.Unlock()
	status := cluster.NodeStatus{Node: a.self, Ready: true}
	status.Live, status.Draining = true, a.draining.Load()
	if check := a.readiness.Load(); check != nil {
		status.Ready = (*check)() == nil
	}
	if source := a.loadSource.Load(); source != nil {
		status.Load = (*source)()
	}
	if a.getHostStatus != nil {
		host := a.getHostStatus()
		status.Stalling, status.Load.WithheldPercent = host.IsStalling, int(100*host.WithheldShare)
	}
	status.Load.Version = version.String()
	status.Load.UptimeMillis = (clock.Now() - a.createdAt).Milliseconds()
	if status.Load.WallTime.IsZero() {
		status.Load.WallTime = time.Now().UTC()
	}
	return status
}

func (a *Agent) sendHeartbeat(ctx context.Context, index int, status cluster.NodeStatus) error {
	if a.isReplaced.Load() {
		return errors.New("a later process has taken this node's ID")
	}
	ctx, cancel := context.WithTimeout(ctx, HeartbeatTimeout)
	defer cancel()
	a.mergerMutex.Lock()
	heartbeat := Heartbeat{NodeStatus: status, Instance: a.instance, Known: a.merger.replicas[index].version}
	a.mergerMutex.Unlock()
	link, sentAt := a.links[index], clock.Now()
	heartbeat.WasDelayed, heartbeat.JoinedCluster = link.wasDelayed, a.identities.GetJoinedCluster()
	heartbeat.Installation = a.identities.GetInstallation()
	heartbeat.IsStarting = a.isStarting != nil && a.isStarting()
	if a.listTokenKeys != nil {
		heartbeat.TokenKeys = a.listTokenKeys()
	}
	revocations := a.revocations.Load()
	heartbeat.RevocationVersion = revocations.GetVersion()
	address := a.self.Cluster.AddToURL(link.url + HeartbeatPath)
	reply, err := link.encoder.SendHeartbeat(heartbeat, func(encoded *Heartbeat) (reply HeartbeatReply, err error) {
		err = httpapi.CallJSON(ctx, a.heartbeatClient, http.MethodPost, address, encoded, &reply)
		return reply, err
	})
	a.setMissingKeys(link, reply.MissingTokenKeys)
	if link.wasDelayed = clock.Now()-sentAt > LateReplyDelay; err != nil {
		a.detectReplacement(err)
		if protocol.AsError(err).Code == protocol.CodeForbidden {
			a.refusal.Store(&err)
		}
		return err
	}
	a.refusal.Store(nil)
	a.identities.JoinCluster(reply.Identities)
	a.identities.JoinInstallation(reply.Installation)
	a.applyRevocations(revocations, reply.Revocations)
	a.hasReply.Store(true)
	a.handoverLimit.Store(int64(reply.HandoverLimit))
	if reply.DrainRequested {
		a.drainOnce.Do(func() { close(a.drainRequested) })
	}
	a.mergerMutex.Lock()
	defer a.mergerMutex.Unlock()
	a.merger.applyReply(clock.Now(), index, &reply)
	a.view.Store(a.merger.view)
	return nil
}

// CheckAdmitted fails from the time at which a coordinator forbids this node, as under the ID of a removed
// archive node, until one accepts it. An outage of the coordinators does not change the result.
func (a *Agent) CheckAdmitted() error {
	if refusal := a.refusal.Load(); refusal != nil && !a.ReachesCoordinator() {
		return *refusal
	}
	return nil
}

// GetHandoverLimit returns HeartbeatReply.HandoverLimit of the latest reply.
func (a *Agent) GetHandoverLimit() int { return int(a.handoverLimit.Load()) }

// Instance returns the random number by which heartbeats identify this process.
func (a *Agent) Instance() uint64 { return a.instance }

package consensus

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.uber.org/zap"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
)

const (
	// replicatedMemberCount is the only size above 1 that chooseStartAction handles.
	replicatedMemberCount = 3
	startPollInterval     = 200 * time.Millisecond
	waitLogInterval       = 5 * time.Second
	// exclusionCheckCount is the number of consecutive checks, a second apart, in
	// which this member has no prospect of a leader before it restarts etcd.
	exclusionCheckCount = 5
	// leaderTransferTimeout replaces etcd's 7 s, which a leader waits in full when
	// all coordinators stop together.
	leaderTransferTimeout = 500 * time.Millisecond
)

// MemberConfig configures an embedded etcd member.
type MemberConfig struct {
	Directory string
	// SelfURL and URLs are coordinators' internal URLs. URLs includes SelfURL.
	SelfURL         string
	URLs            []string
	ForceNewCluster bool
	QuotaBytes      int64
	Security        *auth.Security
	Identity        cluster.Identity
	Logger          *slog.Logger
}

// Member is an embedded etcd member. It opens no port: its client is in-process,
// and its peers reach it through ServeHTTP on the coordinator's internal listener.
type Member struct {
	config     MemberConfig
	peerURLs   []string
	httpClient *http.Client
	etcdLogger *zap.Logger
	history    atomic.Pointer[historyFile] // nil until Run has locked the directory
	// Run owns these.
	credentialFiles auth.Files
	hasStarted      bool

	mutex       sync.Mutex
	server      *etcdserver.EtcdServer // nil while etcd is stopped
	raftHandler http.Handler

	replaceMutex sync.Mutex // serializes membership changes
	// These are the fields of memberState that are not on disk.
	isJoining, isRemoved, isDefragmenting atomic.Bool
	memberCount                           atomic.Int32
}

// NewMember validates config. The member is idle until Run.
func NewMember(config MemberConfig) (*Member, error) {
	urls := slices.Compact(slices.Sorted(slices.Values(config.URLs)))
	if len(urls) != len(config.URLs) || len(urls) != 1 && len(urls) != replicatedMemberCount {
		return nil, fmt.Errorf("--coordinators %q must list 1 or %d distinct URLs, unless --etcd-endpoints is set", config.URLs, replicatedMemberCount)
	}
	if !slices.Contains(urls, config.SelfURL) {
		return nil, fmt.Errorf("--coordinators %q must include this coordinator's advertised internal URL %s", config.URLs, config.SelfURL)
	}
	return &Member{
		config:     config,
		peerURLs:   slices.DeleteFunc(urls, func(peerURL string) bool { return peerURL == config.SelfURL }),
		httpClient: membership.NewHTTPClient(config.Security.InternalClientTLS(cluster.RoleCoordinator)),
		etcdLogger: newEtcdLogger(config.Logger),
	}, nil
}

func (m *Member) getEtcdDirectory() string { return filepath.Join(m.config.Directory, "etcd") }
func (m *Member) getJoinedPath() string    { return filepath.Join(m.config.Directory, "joined") }

// Run keeps the member in its cluster until ctx is cancelled. It calls use each
// time that etcd starts. It fails only if the data directory is unusable.
func (m *Member) Run(ctx context.Context, use ClientUser) error {
	defer m.httpClient.CloseIdleConnections()
	lock, err := fileutil.TryLockFile(filepath.Join(m.config.Directory, "etcd.lock"), os.O_WRONLY|os.O_CREATE, fileutil.PrivateFileMode)
	if err != nil {
		return fmt.Errorf("lock --data-dir %s, which only one coordinator may use: %w", m.config.Directory, err)
	}
	defer lock.Close()
	if err := m.truncateTornTail(); err != nil {
		return fmt.Errorf("repair the log in %s: %w", m.getEtcdDirectory(), err)
	}
	if err := m.loadHistory(lock.Name()); err != nil {
		return fmt.Errorf("update the history in --data-dir %s: %w", m.config.Directory, err)
	}
	files, stopExport, err := m.config.Security.ExportInternalFiles(filepath.Join(m.config.Directory, "etcd-credentials"))
	if err != nil {
		return fmt.Errorf("copy the node certificate for etcd: %w", err)
	}
	defer stopExport()
	m.credentialFiles = files
	for ctx.Err() == nil {
		etcd, err := m.startWhenSafe(ctx)
		if err == nil {
			m.recordStart()
			m.serveClient(ctx, etcd.Server, use)
			hardStop := time.AfterFunc(leaderTransferTimeout, etcd.Server.HardStop)
			etcd.Close()
			hardStop.Stop()
		} else if ctx.Err() == nil {
			return fmt.Errorf("start etcd in %s: %w", m.getEtcdDirectory(), err)
		}
	}
	return nil
}

func (m *Member) startWhenSafe(ctx context.Context) (*embed.Etcd, error) {
	var timer peerTimer
	loggedAt := time.Now()
	for {
		self, logError := m.readState()
		peers := m.fetchPeerStates(ctx)
		action := chooseStartAction(self, peers, len(m.peerURLs), timer.measureElapsed(len(peers)))
		var rejoinError error
		switch {
		case action == actionRejoin:
			var etcd *embed.Etcd
			if etcd, rejoinError = m.rejoinCluster(ctx, peers); rejoinError == nil {
				return etcd, nil
			}
		case action == actionBootstrap && logError != nil:
			return nil, logError
		case action == actionRecover, m.isForced(self, peers):
			return m.startAsOnlyMember()
		case action != actionWait:
			m.config.Logger.Info("starting etcd", "has_log", self.hasLog())
			return embed.StartEtcd(m.newEtcdConfig(m.config.URLs))
		}
		if time.Since(loggedAt) > waitLogInterval {
			loggedAt = time.Now()
			m.config.Logger.Warn("waiting for the other coordinators before starting etcd",
				"answering_peer_count", len(peers), "has_log", self.hasLog(), "removed", self.Removed,
				"has_restored_disk", hasRestoredDisk(self, peers), "ignores_used_force_new_cluster", m.config.ForceNewCluster && self.hasLog(),
				"error", errors.Join(logError, rejoinError))
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(startPollInterval):
		}
	}
}

func (m *Member) startAsOnlyMember() (*embed.Etcd, error) {
	m.config.Logger.Warn("starting etcd as the only member; the other coordinators rejoin from this disk")
	if err := m.commitLog(); err != nil {
		return nil, fmt.Errorf("commit the log on disk: %w", err)
	}
	config := m.newEtcdConfig(m.config.URLs)
	config.ForceNewCluster = true
	return embed.StartEtcd(config)
}

// rejoinCluster deletes the local log only after a quorum without this member
// has committed its replacement, which proves that the quorum has all the data.
func (m *Member) rejoinCluster(ctx context.Context, peers []memberState) (*embed.Etcd, error) {
	memberURLs, err := m.requestReplacement(ctx, peers)
	if err != nil {
		return nil, err
	}
	m.isJoining.Store(true)
	defer m.isJoining.Store(false)
	if err := os.RemoveAll(m.getEtcdDirectory()); err != nil {
		return nil, err
	}
	m.isRemoved.Store(false)
	m.config.Logger.Info("joining the etcd cluster as a new member")
	config := m.newEtcdConfig(memberURLs)
	config.ClusterState = embed.ClusterStateFlagExisting
	return embed.StartEtcd(config)
}

func formatMemberName(memberURL string) string {
	return fmt.Sprintf("coordinator-%x", xxhash.Sum64String(memberURL))
}

func (m *Member) newEtcdConfig(memberURLs []string) *embed.Config {
	config := embed.NewConfig()
	config.Name, config.Dir = formatMemberName(m.config.SelfURL), m.getEtcdDirectory()
	scheme, host, _ := strings.Cut(m.config.SelfURL, "://")
	config.ListenPeerUrls, config.ListenClientUrls = nil, nil
	config.AdvertisePeerUrls = []url.URL{{Scheme: scheme, Host: host}}
	config.AdvertiseClientUrls = config.AdvertisePeerUrls
	var members []string
	for _, memberURL := range memberURLs {
		members = append(members, formatMemberName(memberURL)+"="+memberURL)
	}
	config.InitialCluster = strings.Join(members, ",")
	// The strict check refuses a change for 5 s after any peer connects. Replacing
	// a member that is already out of the quorum cannot lose the quorum.
	config.StrictReconfigCheck = false
	config.QuotaBackendBytes = m.config.QuotaBytes
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(m.etcdLogger)
	if files := m.credentialFiles; m.config.Security.HasCredentials() {
		config.PeerTLSInfo = transport.TLSInfo{
			CertFile: files.CertFile, KeyFile: files.KeyFile, TrustedCAFile: files.CAFile, ServerName: auth.InternalServerName,
			AllowedCNs: []string{string(cluster.RoleCoordinator)},
		}
	}
	return config
}

// serveClient returns when ctx is cancelled or the member has left the cluster.
func (m *Member) serveClient(ctx context.Context, server *etcdserver.EtcdServer, use ClientUser) {
	m.memberCount.Store(0)
	m.setServer(server, etcdhttp.NewPeerHandler(m.etcdLogger, server))
	defer m.setServer(nil, nil)
	client := v3client.New(server)
	defer client.Close()
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		if !waitForLeader(ctx, server) {
			return
		}
		if err := m.markJoined(); err != nil {
			m.config.Logger.Error("cannot mark the data directory as joined", "error", err)
		}
		group.Go(func() { m.recordHistory(ctx, server) })
		use(ctx, client)
	})
	server.GoAttach(func() { m.reclaimSpace(ctx, server) }) // etcd waits for it before it closes the database
	m.waitUntilExcluded(ctx, server)
	cancel()
	group.Wait()
}

func waitForLeader(ctx context.Context, server *etcdserver.EtcdServer) bool {
	for changed := server.LeaderChangedNotify(); server.Leader() == 0; changed = server.LeaderChangedNotify() {
		select {
		case <-ctx.Done():
			return false
		case <-changed:
		}
	}
	return true
}

func (m *Member) waitUntilExcluded(ctx context.Context, server *etcdserver.EtcdServer) {
	for excludedCount := 0; excludedCount < exclusionCheckCount; {
		select {
		case <-ctx.Done():
			return
		case <-server.StoppingNotify():
			// etcd stops itself for no other reason.
			m.isRemoved.Store(true)
			m.config.Logger.Warn("this etcd member was removed; rejoining the cluster")
			return
		case <-time.After(time.Second):
			excludedCount++
			m.memberCount.Store(int32(len(server.Cluster().Members())))
			if server.Leader() != 0 || !m.needsRestart(ctx) {
				excludedCount = 0
			}
		}
	}
	m.config.Logger.Warn("this etcd member cannot get a leader; restarting it")
}

// needsRestart reports whether a member without a leader has to rejoin or recover.
func (m *Member) needsRestart(ctx context.Context) bool {
	peers := m.fetchPeerStates(ctx)
	self, _ := m.readState() // an unreadable log counts as none
	action := chooseStartAction(self, peers, len(m.peerURLs), 0)
	return action == actionRejoin || action == actionRecover
}

// markJoined creates the file that stops two empty peers from bootstrapping a second cluster.
func (m *Member) markJoined() error {
	if err := os.WriteFile(m.getJoinedPath(), nil, fileutil.PrivateFileMode); err != nil {
		return err
	}
	directory, err := os.Open(m.config.Directory)
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}

func (m *Member) setServer(server *etcdserver.EtcdServer, raftHandler http.Handler) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.server, m.raftHandler = server, raftHandler
}

func (m *Member) getServer() (*etcdserver.EtcdServer, http.Handler) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.server, m.raftHandler
}

package coordinator

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"tuvalo.example/spectator/internal/coordinator/consensus"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

const anyLoopbackAddress = "127.0.0.1:0"

// startExternalEtcd fails the test if a watch does not require a leader.
func startExternalEtcd(t *testing.T, directory, address string) (etcd *embed.Etcd, stop func()) {
	config := embed.NewConfig()
	config.Dir, config.LogLevel, config.TickMs, config.ElectionMs = directory, "fatal", 10, 100
	config.ListenPeerUrls, config.ListenClientUrls = nil, []url.URL{{Scheme: "http", Host: address}}
	config.GRPCAdditionalServerOptions = []grpc.ServerOption{grpc.ChainStreamInterceptor(
		func(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			if len(metadata.ValueFromIncomingContext(stream.Context(), rpctypes.MetadataRequireLeaderKey)) == 0 {
				t.Errorf("%s does not require a leader", info.FullMethod)
			}
			return handle(server, stream)
		})}
	etcd = testenv.Must(embed.StartEtcd(config))(t)
	stop = sync.OnceFunc(func() { etcd.Server.HardStop(); etcd.Close() })
	t.Cleanup(stop)
	<-etcd.Server.ReadyNotify()
	return etcd, stop
}

func startWithExternalEtcd(t *testing.T, address string) *fixture {
	return startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 1, Relays: 1},
		Config{Etcd: consensus.ExternalConfig{Endpoints: []string{"http://" + address}}})
}

func TestExternalEtcdHoldsTheRecords(t *testing.T) {
	t.Parallel()
	etcd, _ := startExternalEtcd(t, filepath.Join(t.TempDir(), "etcd"), anyLoopbackAddress)
	f := startWithExternalEtcd(t, etcd.Clients[0].Addr().String())
	f.startMatch(0, "a")
	f.stopNodes("coordinator-0")
	f.wipeDisk(0)
	f.startNodes("coordinator-0")
	record := f.getRecord(0, "a")
	requireEqual(t, "origins", record.Origins, []string{"origin-0"})
	requireEqual(t, "archives", record.Archives, nil)
}

// The restored cluster has the same ID and a higher revision, so no response reveals the restore.
func TestRestoredExternalEtcdReplacesTheCache(t *testing.T) { checkExternalEtcdRestore(t, false) }

func TestRestoreOfAnExternalEtcdIsNoticedAfterARestart(t *testing.T) {
	checkExternalEtcdRestore(t, true)
}

func checkExternalEtcdRestore(t *testing.T, restartsFirst bool) {
	t.Parallel()
	directory, backup := filepath.Join(t.TempDir(), "etcd"), filepath.Join(t.TempDir(), "etcd")
	reservation := testenv.Must(localcluster.New(localcluster.Spec{Directory: t.TempDir(), Coordinators: 1, Origins: 1, Relays: 1}))(t)
	t.Cleanup(reservation.Close)
	address := reservation.Nodes[0].Public.String() // no other test can take it while etcd restarts
	etcd, stopEtcd := startExternalEtcd(t, directory, address)
	f := startWithExternalEtcd(t, address)
	if loadCount := f.lastStore.LoadCount(); restartsFirst {
		stopEtcd()
		etcd, stopEtcd = startExternalEtcd(t, directory, address)
		f.waitForCondition("the store has loaded again", func() bool { return f.lastStore.LoadCount() > loadCount })
	}
	f.startMatch(0, "a")
	etcd.Server.Backend().ForceCommit()
	testenv.RequireNoError(t, os.CopyFS(backup, durableFiles{os.DirFS(directory)}))
	f.startMatch(0, "b")

	restored, stopRestored := startExternalEtcd(t, backup, anyLoopbackAddress)
	for restored.Server.KV().Rev() <= etcd.Server.KV().Rev() {
		testenv.Must(restored.Server.Put(t.Context(), &etcdserverpb.PutRequest{Key: []byte("/other-service")}))(t)
	}
	stopRestored()
	stopEtcd()
	startExternalEtcd(t, backup, address)
	f.waitForCondition("only a is live", func() bool { return slices.Equal(f.listMatchIDs(0, ""), []string{"a"}) })
	_, err := fetchReply[protocol.Ticket](f, 0, http.MethodPost, "/v1/matches/b/watch")
	testenv.RequireCode(t, err, protocol.CodeUnknownMatch)
	f.stopNodes("coordinator-0")
}

// pausableEndpoint forwards connections to etcd. While isPaused, it keeps them open and discards the requests.
type pausableEndpoint struct {
	url      string
	isPaused atomic.Bool
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func startPausableEndpoint(t *testing.T, etcdAddress string) *pausableEndpoint {
	listener := testenv.Must(net.Listen("tcp", anyLoopbackAddress))(t)
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	endpoint := &pausableEndpoint{url: "http://" + listener.Addr().String()}
	forwardConnection := func(client net.Conn) {
		defer client.Close()
		server, err := net.Dial("tcp", etcdAddress)
		if err != nil {
			return
		}
		defer server.Close()
		go func() { _, _ = io.Copy(client, server); _ = client.Close() }()
		_, _ = io.Copy(writerFunc(func(data []byte) (int, error) {
			if endpoint.isPaused.Load() {
				return len(data), nil
			}
			return server.Write(data)
		}), client)
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go forwardConnection(client)
		}
	}()
	return endpoint
}

// Each endpoint is paused in turn, so at least one pause hits the endpoint in use.
func TestWritesContinueWhileOneEndpointOfAnExternalEtcdIsPaused(t *testing.T) {
	t.Parallel()
	const maxOutage = 8 * time.Second // gRPC's keepalive needs 12 s
	etcd, _ := startExternalEtcd(t, filepath.Join(t.TempDir(), "etcd"), anyLoopbackAddress)
	address := etcd.Clients[0].Addr().String()
	endpoints := []*pausableEndpoint{startPausableEndpoint(t, address), startPausableEndpoint(t, address)}
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 1, Relays: 1},
		Config{Etcd: consensus.ExternalConfig{Endpoints: []string{endpoints[0].url, endpoints[1].url}}})
	for index, endpoint := range endpoints {
		endpoint.isPaused.Store(true)
		pausedAt := time.Now()
		f.startMatch(0, fmt.Sprint("match-", index))
		if outage := time.Since(pausedAt); outage > maxOutage {
			t.Errorf("with endpoint %d paused, a grant took %v; expected at most %v", index, outage, maxOutage)
		}
		endpoint.isPaused.Store(false)
	}
}

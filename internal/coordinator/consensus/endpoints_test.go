package consensus

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// slowReader is an etcd endpoint that answers each read after delay.
type slowReader struct {
	etcdserverpb.UnimplementedKVServer
	delay time.Duration
}

func (r slowReader) Range(ctx context.Context, _ *etcdserverpb.RangeRequest) (*etcdserverpb.RangeResponse, error) {
	return new(etcdserverpb.RangeResponse), wait.Sleep(ctx, r.delay)
}

func TestSessionLeavesOnlyAnEndpointThatIsSlowerThanAnother(t *testing.T) {
	const current, other, slowDelay = "current:1", "other:1", endpointProbeTimeout + 100*time.Millisecond
	for otherDelay, isExpectedToLeave := range map[time.Duration]bool{slowDelay: false, 0: true} {
		synctest.Test(t, func(t *testing.T) {
			listeners := map[string]*bufconn.Listener{}
			for address, delay := range map[string]time.Duration{current: slowDelay, other: otherDelay} {
				listener, server := bufconn.Listen(1<<16), grpc.NewServer()
				listeners[address] = listener
				etcdserverpb.RegisterKVServer(server, slowReader{delay: delay})
				go func() { _ = server.Serve(listener) }()
				defer server.Stop()
			}
			config := clientv3.Config{Endpoints: []string{current}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{
				grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
					return listeners[address].DialContext(ctx)
				}),
			}}
			client := testenv.Must(clientv3.New(config))(t)
			defer client.Close()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			config.Endpoints = []string{current, other}
			waitForEndpointFailure(ctx, config, client)
			if hasLeft := ctx.Err() == nil; hasLeft != isExpectedToLeave {
				t.Errorf("the other endpoint answers after %v, and the session has left its own: %v", otherDelay, hasLeft)
			}
		})
	}
}

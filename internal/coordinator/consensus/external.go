// Package consensus gives a coordinator a client of etcd: of a member embedded
// in the process, which rejoins its cluster by itself, or of an external cluster.
package consensus

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"google.golang.org/grpc"
)

// keepAliveInterval is the least that gRPC permits. It detects a partitioned endpoint.
const keepAliveInterval = 10 * time.Second

// ClientUser uses client until ctx is cancelled, and must not use it after returning.
type ClientUser func(ctx context.Context, client *clientv3.Client)

// ExternalConfig holds the flags for an external etcd cluster.
type ExternalConfig struct {
	Endpoints []string `help:"Client URLs of an external etcd cluster (default: etcd runs inside the coordinators)." placeholder:"URL"`
	CA        string   `help:"PEM certificate authority of the external etcd (default: the system's)." placeholder:"FILE"`
	Cert      string   `help:"PEM client certificate for the external etcd." placeholder:"FILE"`
	Key       string   `help:"PEM private key of --etcd-cert." placeholder:"FILE"`
}

// RunExternal calls use with a client of the external cluster, and again whenever its watch
// stream breaks. The client would silently resume at the same revision, but a cluster that was
// restored meanwhile has another history under those numbers.
func RunExternal(ctx context.Context, config ExternalConfig, use ClientUser) error {
	clientConfig := clientv3.Config{
		Endpoints: config.Endpoints, Logger: zap.NewNop(), // every failure is also returned to the caller
		DialKeepAliveTime: keepAliveInterval, DialKeepAliveTimeout: peerTimeout,
	}
	if config.CA != "" || config.Cert != "" || config.Key != "" {
		var err error
		files := transport.TLSInfo{TrustedCAFile: config.CA, CertFile: config.Cert, KeyFile: config.Key}
		if clientConfig.TLS, err = files.ClientConfig(); err != nil {
			return fmt.Errorf("load --etcd-ca, --etcd-cert and --etcd-key: %w", err)
		}
	}
	for ctx.Err() == nil {
		if err := runSession(ctx, clientConfig, use); err != nil {
			return fmt.Errorf("--etcd-endpoints: %w", err)
		}
	}
	return nil
}

// runSession ends at its client's second watch stream, or when its endpoint fails. Each session has its own client, because
// a shared one would reuse that stream, and the next break would then look like the first stream.
func runSession(ctx context.Context, config clientv3.Config, use ClientUser) error {
	session, endSession := context.WithCancel(ctx)
	defer endSession()
	var hasStream atomic.Bool
	observeStream := func(ctx context.Context, description *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		if method == etcdserverpb.Watch_Watch_FullMethodName && hasStream.Swap(true) {
			endSession()
		}
		return open(ctx, description, conn, method, options...)
	}
	// A request that has waited through the break must not take the restored records for current ones.
	guardRequest := func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(session, cancel)()
		return cmp.Or(invoke(ctx, method, request, reply, conn, options...), session.Err())
	}
	sessionConfig := config
	if len(config.Endpoints) > 1 { // if none answers, use reports the error of the first
		sessionConfig.Endpoints = []string{cmp.Or(findServingEndpoint(ctx, config, config.Endpoints), config.Endpoints[0])}
	}
	sessionConfig.DialOptions = []grpc.DialOption{grpc.WithChainStreamInterceptor(observeStream), grpc.WithChainUnaryInterceptor(guardRequest)}
	client, err := clientv3.New(sessionConfig)
	if err != nil {
		return err
	}
	defer client.Close()
	var monitor sync.WaitGroup
	monitor.Go(func() {
		waitForEndpointFailure(session, config, client)
		endSession()
	})
	use(session, client)
	endSession()
	monitor.Wait()
	return nil
}

// newEtcdLogger forwards etcd's errors to logger. Its warnings repeat many times
// a second while a peer is down, so they appear only at debug level.
func newEtcdLogger(logger *slog.Logger) *zap.Logger {
	writer, level := logWriter{logger, slog.LevelWarn}, zapcore.ErrorLevel
	if logger.Enabled(context.Background(), slog.LevelDebug) {
		writer.level, level = slog.LevelDebug, zapcore.InfoLevel
	}
	encoder := zapcore.NewConsoleEncoder(zapcore.EncoderConfig{MessageKey: "message", ConsoleSeparator: " "})
	return zap.New(zapcore.NewCore(encoder, zapcore.AddSync(writer), level))
}

type logWriter struct {
	logger *slog.Logger
	level  slog.Level
}

func (w logWriter) Write(line []byte) (int, error) {
	w.logger.Log(context.Background(), w.level, "etcd message", "text", strings.TrimSpace(string(line)))
	return len(line), nil
}

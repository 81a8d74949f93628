package objectstore

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
)

const (
	// maxConnectionCount bounds the sockets that a server which does not answer can occupy.
	maxConnectionCount = 256
	// stallTimeout ends an attempt whose connection accepts or acknowledges no data. The SDK then repeats it.
	stallTimeout = 20 * time.Second
)

// dialer's keep-alive probes close a connection that a firewall has dropped while it was idle.
var dialer = net.Dialer{
	Timeout:         requestTimeout,
	KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: time.Second, Count: 5},
	Control:         setStallTimeout,
}

// newHTTPClient uses only HTTP/1.1, where a timeout closes the connection. With HTTP/2 it closes only a stream.
func newHTTPClient(dial func(ctx context.Context, network, address string) (net.Conn, error)) *awshttp.BuildableClient {
	return awshttp.NewBuildableClient().WithTransportOptions(func(transport *http.Transport) {
		transport.MaxConnsPerHost, transport.MaxIdleConnsPerHost = maxConnectionCount, maxConnectionCount
		transport.MaxIdleConns = maxConnectionCount
		transport.Protocols, transport.TLSClientConfig.NextProtos = new(http.Protocols), nil
		transport.Protocols.SetHTTP1(true)
		transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return deadlineConnection{connection}, nil
		}
	})
}

// deadlineConnection limits each write to stallTimeout.
type deadlineConnection struct{ net.Conn }

func (c deadlineConnection) Write(data []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(stallTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}

// requestSigner has one v4.Signer for the current secret, because that caches its key by the access key ID and the date alone.
type requestSigner struct{ current atomic.Pointer[secretSigner] }

type secretSigner struct {
	*v4.Signer
	secret string
}

// SignHTTP omits Accept-Encoding from the signature, because the front ends of some stores change it.
func (s *requestSigner) SignHTTP(
	ctx context.Context, credentials aws.Credentials, request *http.Request, payloadHash, service, region string,
	signedAt time.Time, options ...func(*v4.SignerOptions),
) error {
	signer := s.current.Load()
	if signer == nil || signer.secret != credentials.SecretAccessKey {
		signer = &secretSigner{
			Signer: v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true }), // as S3 requires
			secret: credentials.SecretAccessKey,
		}
		s.current.Store(signer)
	}
	request.Header.Del("Accept-Encoding")
	defer request.Header.Set("Accept-Encoding", "identity")
	return signer.SignHTTP(ctx, credentials, request, payloadHash, service, region, signedAt, options...)
}

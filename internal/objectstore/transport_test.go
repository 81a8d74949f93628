package objectstore

import (
	"bufio"
	"bytes"
	"context"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"tuvalo.example/spectator/internal/testing/testenv"
)

// requestRecorder answers every request with an error that the SDK does not repeat.
type requestRecorder struct{ last *http.Request }

func (r *requestRecorder) Do(request *http.Request) (*http.Response, error) {
	r.last = request
	return &http.Response{StatusCode: http.StatusForbidden, Body: http.NoBody}, nil
}

func newTestClient(t *testing.T, config Config) *Client {
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	config.URL, config.Endpoint = "s3://recordings", "http://localhost:1"
	return testenv.Must(NewClient(config))(t)
}

func recordRequest(t *testing.T, config Config) *http.Request {
	client, recorder := newTestClient(t, config), &requestRecorder{}
	client.api = s3.New(client.api.Options(), func(options *s3.Options) { options.HTTPClient = recorder })
	_, err := client.ReadObject(t.Context(), "name", 1)
	testenv.RequireErrorContains(t, err, "Forbidden")
	return recorder.last
}

func TestAcceptEncodingIsNotSigned(t *testing.T) {
	header := recordRequest(t, Config{}).Header
	if signature := header.Get("Authorization"); header.Get("Accept-Encoding") != "identity" || signature == "" || strings.Contains(signature, "accept-encoding") {
		t.Errorf("the header is %v, expected an Accept-Encoding of identity outside the signature", header)
	}
}

func TestBucketIsInThePathOrInTheHostName(t *testing.T) {
	for isVirtualHosted, expected := range map[bool]string{false: "localhost:1/recordings/name", true: "recordings.localhost:1/name"} {
		if address := recordRequest(t, Config{IsVirtualHosted: isVirtualHosted}).URL; address.Host+address.Path != expected {
			t.Errorf("the request has the URL %s, expected %s", address, expected)
		}
	}
}

func TestNewSecretForTheSameAccessKeyIsUsedAtOnce(t *testing.T) {
	signedAt := time.Unix(2_000_000_000, 0)
	signWith := func(secrets ...string) (signature string) {
		signer := newTestClient(t, Config{}).api.Options().HTTPSignerV4
		for _, secret := range secrets {
			request, credentials := httptest.NewRequest(http.MethodGet, "/", nil), aws.Credentials{AccessKeyID: "key", SecretAccessKey: secret}
			testenv.RequireNoError(t, signer.SignHTTP(t.Context(), credentials, request, "hash", "s3", defaultRegion, signedAt))
			signature = request.Header.Get("Authorization")
		}
		return signature
	}
	if actual, expected := signWith("old", "new"), signWith("new"); actual != expected {
		t.Errorf("the signature after a rotation is %s, expected %s", actual, expected)
	}
}

func TestClientDoesNotNegotiateHTTP2(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	client := newHTTPClient(dialer.DialContext).WithTransportOptions(func(transport *http.Transport) {
		transport.TLSClientConfig.RootCAs = x509.NewCertPool()
		transport.TLSClientConfig.RootCAs.AddCert(server.Certificate())
	})
	response := testenv.Must(client.Do(testenv.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil))(t)))(t)
	defer response.Body.Close()
	if response.ProtoMajor != 1 {
		t.Errorf("the protocol is %s, expected HTTP/1.1", response.Proto)
	}
}

// sendUpload sends 1 MiB over a connection whose other end goes to serve, and returns the duration. It needs a synctest bubble.
func sendUpload(t *testing.T, serve func(remote net.Conn)) (time.Duration, error) {
	client := newHTTPClient(func(context.Context, string, string) (net.Conn, error) {
		local, remote := net.Pipe()
		go serve(remote)
		return local, nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), transferTimeout)
	defer cancel()
	request := testenv.Must(http.NewRequestWithContext(ctx, http.MethodPut, "http://localhost:1", bytes.NewReader(make([]byte, 1<<20))))(t)
	startedAt := time.Now()
	response, err := client.Do(request)
	if err == nil {
		err = response.Body.Close()
	}
	return time.Since(startedAt), err
}

// The peer takes nothing, as a dropped connection does beyond its send buffer.
func TestUploadOnADeadConnectionFailsBeforeItsTransferTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if elapsed, err := sendUpload(t, func(net.Conn) {}); err == nil || elapsed != stallTimeout {
			t.Errorf("the request has ended after %v with %v, expected an error after %v", elapsed, err, stallTimeout)
		}
	})
}

func TestUploadWaitsForAGatewayThatAnswersLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := sendUpload(t, func(remote net.Conn) {
			defer remote.Close()
			if request, err := http.ReadRequest(bufio.NewReader(remote)); err == nil {
				_, _ = io.Copy(io.Discard, request.Body)
				time.Sleep(transferTimeout - time.Second)
				_, _ = io.WriteString(remote, "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 0\r\n\r\n")
			}
		})
		testenv.RequireNoError(t, err)
	})
}

// Package proxy applies HTTPS_PROXY, HTTP_PROXY and NO_PROXY to clients, as net/http interprets them.
package proxy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
)

// AllHosts is the argument of ExcludeHosts that disables the proxy.
const AllHosts = "*"

// ExcludeHosts adds hosts, which may have ports, to NO_PROXY for this process and its children. It must precede
// the process's first request, because net/http reads the variable once. It also reaches the transports that
// libraries create, such as that of etcd's Raft messages.
func ExcludeHosts(hosts ...string) error {
	upper, lower, suffix := os.Getenv("NO_PROXY"), os.Getenv("no_proxy"), ","+strings.Join(hosts, ",")
	return errors.Join(os.Setenv("NO_PROXY", cmp.Or(upper, lower)+suffix), os.Setenv("no_proxy", cmp.Or(lower, upper)+suffix))
}

// ConfigureTransport makes transport use the proxy of the environment.
func ConfigureTransport(transport *http.Transport) {
	transport.Proxy = http.ProxyFromEnvironment
	transport.OnProxyConnectResponse = func(_ context.Context, proxyURL *url.URL, request *http.Request, response *http.Response) error {
		if err := checkConnectResponse(request, response); err != nil {
			return fmt.Errorf("proxy %s: %w", proxyURL.Host, err)
		}
		return nil
	}
}

// SelectForWebSocket returns the proxy for a ws or wss URL, or nil for a direct connection.
func SelectForWebSocket(address string) (*url.URL, error) {
	target, err := url.Parse(address)
	if err != nil {
		return nil, err
	}
	target.Scheme = strings.Replace(target.Scheme, "ws", "http", 1)
	return http.ProxyFromEnvironment(&http.Request{URL: target})
}

package auth

import (
	"net/netip"
	"net/url"
	"strings"

	"tuvalo.example/spectator/protocol"
)

// CheckRequest validates the Host and Origin headers of an HTTP or WebSocket
// request. origin is empty for clients other than browsers.
//
// Without credentials both must name loopback, which stops other web sites from
// using the cluster through a visitor's browser, directly or by DNS rebinding.
// With credentials any value passes: authority then comes only from a token,
// which browsers never attach by themselves.
func (s *Security) CheckRequest(host, origin string) error {
	if s.HasCredentials() {
		return nil
	}
	if !IsLoopbackHost((&url.URL{Host: host}).Hostname()) {
		return protocol.Errorf(protocol.CodeForbidden,
			"Host header %.100q is not a loopback address, and this node has no credentials", host)
	}
	if origin == "" {
		return nil
	}
	parsed, err := url.Parse(origin)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || !IsLoopbackHost(parsed.Hostname()) {
		return protocol.Errorf(protocol.CodeForbidden,
			"Origin header %.100q is not a loopback origin, and this node has no credentials", origin)
	}
	return nil
}

// IsLoopbackHost reports whether host, without a port, is "localhost" or a
// loopback IP address. It does not resolve names.
func IsLoopbackHost(host string) bool {
	if address, err := netip.ParseAddr(host); err == nil {
		return address.IsLoopback()
	}
	return strings.EqualFold(host, "localhost")
}

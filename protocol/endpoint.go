package protocol

import "strings"

// NewEndpoint returns the WebSocket endpoint at path below a node's http or https URL.
func NewEndpoint(node, httpURL, path string) Endpoint {
	return Endpoint{Node: node, URL: "ws" + strings.TrimPrefix(httpURL, "http") + path}
}

// GetHTTPURL returns the httpURL from which NewEndpoint makes e with path.
func (e Endpoint) GetHTTPURL(path string) string {
	return "http" + strings.TrimSuffix(strings.TrimPrefix(e.URL, "ws"), path)
}

// RTMPApplication is the path of an ingest node's URL.
const RTMPApplication = "live"

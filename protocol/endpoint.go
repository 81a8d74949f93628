package protocol

import "strings"

// NewEndpoint returns the WebSocket endpoint at path below a node's http or https URL.
func NewEndpoint(node, httpURL, path string) Endpoint {
	return Endpoint{Node: node, URL: "ws" + strings.TrimPrefix(httpURL, "http") + path}
}

// RTMPApplication is the path of an ingest node's URL.
const RTMPApplication = "live"

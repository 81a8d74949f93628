package proxy

import (
	"os"
	"testing"

	"tuvalo.example/spectator/internal/testing/testenv"
)

// net/http reads the environment once, so this package can have only one such test.
func TestWebSocketProxyObeysTheEnvironmentAndExcludedHosts(t *testing.T) {
	t.Setenv("HTTPS_PROXY", "proxy.example:3128")
	t.Setenv("no_proxy", "direct.example")
	for _, name := range []string{"https_proxy", "HTTP_PROXY", "http_proxy", "NO_PROXY"} {
		t.Setenv(name, "")
	}
	testenv.RequireNoError(t, ExcludeHosts("coordinator.example:7400", "[fd00::1]:7400"))
	testenv.RequireEqual(t, "NO_PROXY", os.Getenv("NO_PROXY"), os.Getenv("no_proxy"))
	for address, expected := range map[string]bool{
		"wss://relay.example/v1/subscribe": true, "wss://coordinator.example:8080": true,
		"ws://relay.example": false, "wss://127.0.0.1:8082": false, "wss://relay.direct.example": false,
		"wss://coordinator.example:7400": false, "wss://[fd00::1]:7400": false,
	} {
		testenv.RequireEqual(t, "the use of a proxy for "+address, testenv.Must(SelectForWebSocket(address))(t) != nil, expected)
	}
}

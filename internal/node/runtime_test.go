package node

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// newCoordinator returns a runtime on free ports. A coordinator's runtime dials nothing.
func newCoordinator(t *testing.T, configure func(*Config)) (*Runtime, error) {
	t.Helper()
	const freePort = "127.0.0.1:0"
	config := Config{ID: "c0", DataDirectory: filepath.Join(t.TempDir(), "a", "b"), PublicListen: freePort, InternalListen: freePort, AdminListen: freePort}
	configure(&config)
	rt, err := New(cluster.RoleCoordinator, config, slog.New(slog.DiscardHandler))
	if err == nil {
		t.Cleanup(rt.Close)
	}
	return rt, err
}

// createCredentials returns the coordinator's subdirectory.
func createCredentials(t *testing.T) string {
	directory := t.TempDir()
	testenv.RequireNoError(t, auth.CreateCredentials(directory, nil))
	return filepath.Join(directory, "coordinator")
}

func TestInvalidConfigNamesTheFlag(t *testing.T) {
	credentials := createCredentials(t)
	for expected, configure := range map[string]func(*Config){
		`--public-listen host "0.0.0.0" is not a loopback`: func(c *Config) { c.PublicListen = "0.0.0.0:0" },
		`--internal-listen host "" is not a loopback`:      func(c *Config) { c.InternalListen = ":0" },
		`--admin-listen host "::" is not a loopback`:       func(c *Config) { c.AdminListen = "[::]:0" },
		`--health-listen host "" is not a loopback`:        func(c *Config) { c.HealthListen = ":0" },
		`--public-advertise host "a.example" is not a`:     func(c *Config) { c.PublicAdvertise = "a.example" },
		`--coordinators host "a.example" is not a`:         func(c *Config) { c.Coordinators = []string{"http://a.example:7400"} },
		`--public-listen "8080" must have the form`:        func(c *Config) { c.PublicListen = "8080" },
		`--public-advertise "http://localhost" must have`:  func(c *Config) { c.PublicAdvertise = "http://localhost" },
		`--internal-advertise port 70000`:                  func(c *Config) { c.InternalAdvertise = "localhost:70000" },
		`--public-advertise must name a reachable host`:    func(c *Config) { c.Credentials, c.PublicAdvertise = credentials, "0.0.0.0" },
		`must have the form https://HOST:PORT`:             func(c *Config) { c.Credentials, c.Coordinators = credentials, []string{"http://localhost:1"} },
		`must be the "coordinator" subdirectory`:           func(c *Config) { c.Credentials = filepath.Dir(credentials) },
		`--public-cert requires --credentials`:             func(c *Config) { c.PublicCert = "public.pem" },
		`--id "../c0" must be`:                             func(c *Config) { c.ID = "../c0" },
		`--drain-timeout -1s`:                              func(c *Config) { c.DrainTimeout = -time.Second },
	} {
		_, err := newCoordinator(t, configure)
		testenv.RequireErrorContains(t, err, expected)
	}
}

func TestAdvertisedAddresses(t *testing.T) {
	rt := testenv.Must(newCoordinator(t, func(c *Config) {
		c.Credentials, c.PublicAdvertise, c.InternalAdvertise = createCredentials(t), "watch.example:443", "2001:db8::1"
	}))(t)
	expectedInternal := "https://[2001:db8::1]:" + strconv.Itoa(getTCPAddress(rt.InternalListener).Port)
	if rt.Self.PublicURL != "https://watch.example:443" || rt.Self.InternalURL != expectedInternal {
		t.Errorf("Self = %+v, expected the advertised hosts, and the listen port where none was given", rt.Self)
	}
}

func TestProbesFollowTheLifeCycle(t *testing.T) {
	rt := testenv.Must(newCoordinator(t, func(*Config) {}))(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	drainStarted, finishDrain, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	go func() {
		result <- rt.Run(ctx, func(ctx context.Context) error {
			<-ctx.Done()
			close(drainStarted)
			<-finishDrain
			return ctx.Err()
		})
	}()
	callProbe := func(path string) error {
		return httpapi.CallJSON(t.Context(), httpapi.NewClient(nil), http.MethodGet, rt.Self.AdminURL+path, nil, nil)
	}

	testenv.RequireErrorContains(t, callProbe("/readyz"), "starting")
	rt.SetReadiness(func() error { return errors.New("disk is full") })
	testenv.RequireErrorContains(t, callProbe("/readyz"), "disk is full")
	rt.SetReadiness(func() error { return nil })
	testenv.RequireNoError(t, callProbe("/readyz"))
	cancel()
	<-drainStarted
	testenv.RequireErrorContains(t, callProbe("/readyz"), "draining")
	testenv.RequireNoError(t, callProbe("/healthz"))
	close(finishDrain)
	testenv.RequireNoError(t, <-result)
}

func TestDrainTimesOut(t *testing.T) {
	rt := testenv.Must(newCoordinator(t, func(c *Config) { c.DrainTimeout = time.Millisecond }))(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	err := rt.Run(ctx, func(context.Context) error {
		<-t.Context().Done()
		return nil
	})
	testenv.RequireErrorContains(t, err, "--drain-timeout 1ms")
}

package demo

import (
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/node"
)

const (
	// One coordinator suffices on one machine. Unlike three, it may change ports between runs.
	coordinatorCount = 1
	originCount      = 2
	archiveCount     = 3

	// Each relay and each demo match is a process.
	maxRelayCount = 200
	maxMatchCount = 100
)

// Config holds the flags of tuvalo up.
type Config struct {
	Listen        string        `default:"127.0.0.1:8080" help:"Address of the web pages and the HTTP API. Other ports are chosen automatically, and so is port 0."`
	DataDirectory string        `name:"data-dir" default:"tuvalo-data" help:"Directory for the archive, the cluster's state and the logs."`
	Relays        int           `default:"3" help:"Number of relays."`
	Matches       int           `default:"3" help:"Number of live demo matches."`
	MatchDuration time.Duration `default:"5m" help:"Length of a demo match. Each is deleted when its successor ends."`
	Credentials   string        `placeholder:"DIR" help:"Directory from 'tuvalo credentials'. Enables TLS and tokens; required for any address but loopback."`
}

// parseListen validates the flags and returns the address in Listen.
func (c *Config) parseListen() (localcluster.Address, error) {
	host, portText, err := net.SplitHostPort(c.Listen)
	port, portError := strconv.ParseUint(portText, 10, 16)
	address := localcluster.Address{IP: host, Port: int(port)}
	switch {
	case c.Relays < 1 || c.Relays > maxRelayCount:
		return address, fmt.Errorf("--relays %d must be between 1 and %d", c.Relays, maxRelayCount)
	case c.Matches < 0 || c.Matches > maxMatchCount:
		return address, fmt.Errorf("--matches %d must be between 0 and %d", c.Matches, maxMatchCount)
	case c.MatchDuration < time.Second:
		return address, fmt.Errorf("--match-duration %v must be at least 1s", c.MatchDuration)
	case err != nil || portError != nil:
		return address, fmt.Errorf("--listen %q must have the form HOST:PORT, with a port from 0 to 65535", c.Listen)
	case c.Credentials == "":
		return address, node.RequireLoopbackOrCredentials(auth.NewInsecure(), "--listen", host)
	case host == "" || net.ParseIP(host).IsUnspecified():
		return address, fmt.Errorf("--listen %q must name the host that clients dial, not a wildcard address", c.Listen)
	}
	return address, nil
}

// buildSpec puts every public listener on the host of listen, and all others on loopback.
func (c *Config) buildSpec(binary string, listen localcluster.Address) localcluster.Spec {
	return localcluster.Spec{
		Binary: binary, Directory: c.DataDirectory,
		Coordinators: coordinatorCount, Origins: originCount, Relays: c.Relays, Archives: archiveCount,
		TLS: c.Credentials != "", CredentialsDirectory: c.Credentials,
		ConfigureNode: func(spec *localcluster.NodeSpec) {
			spec.Public.IP = listen.IP
			// Chromium's exception for an untrusted certificate covers all ports that present it.
			if c.Credentials != "" {
				spec.Arguments = append(spec.Arguments, "--public-cert="+filepath.Join(c.Credentials, string(cluster.RoleRelay), "node.pem"))
			}
			if spec.Role == cluster.RoleCoordinator {
				spec.Public.Port = listen.Port
			}
		},
	}
}

func (c *Config) getMarkerDirectory() string { return filepath.Join(c.DataDirectory, "demo-matches") }

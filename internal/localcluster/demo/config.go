package demo

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/internal/objectstore"
)

const (
	// One coordinator suffices on one machine. Unlike three, it may change ports between runs.
	coordinatorCount = 1
	originCount      = 2
	archiveCount     = 3

	// defaultPort is that of Config.Listen. A second cluster on a machine needs another, and another RTMP port too.
	defaultPort = 8080

	// Each relay and each demo match is a process.
	maxRelayCount = 200
	maxMatchCount = 100
)

// Config holds the flags of tuvalo up.
type Config struct {
	Listen        string        `default:"127.0.0.1:8080" help:"Address of the web pages and the HTTP API. Other ports are chosen automatically, and so is port 0."`
	RTMPListen    string        `name:"rtmp-listen" placeholder:"HOST:PORT" help:"Address for OBS (default: the host of --listen, with port 1935 if --listen has port 8080, and otherwise any port)."`
	DataDirectory string        `name:"data-dir" default:"tuvalo-data" help:"Directory for the archive, the cluster's state and the logs."`
	Relays        int           `default:"3" help:"Number of relays."`
	Matches       int           `default:"3" help:"Number of live demo matches."`
	MatchDuration time.Duration `default:"5m" help:"Length of a demo match. Each is deleted when its successor ends."`
	Credentials   string        `placeholder:"DIR" help:"Directory from 'tuvalo credentials'. Enables TLS and tokens; required for any address but loopback."`

	ObjectStore objectstore.Config `embed:""`
}

// addresses are the public addresses that flags choose.
type addresses struct{ api, rtmp localcluster.Address }

// parseListen validates the flags and returns their addresses.
func (c *Config) parseListen() (listen addresses, err error) {
	switch {
	case c.Relays < 1 || c.Relays > maxRelayCount:
		return listen, fmt.Errorf("--relays %d must be between 1 and %d", c.Relays, maxRelayCount)
	case c.Matches < 0 || c.Matches > maxMatchCount:
		return listen, fmt.Errorf("--matches %d must be between 0 and %d", c.Matches, maxMatchCount)
	case c.MatchDuration < time.Second:
		return listen, fmt.Errorf("--match-duration %v must be at least 1s", c.MatchDuration)
	}
	listen.api, err = c.parseAddress("--listen", c.Listen)
	if listen.rtmp.IP = listen.api.IP; err == nil && c.RTMPListen != "" {
		listen.rtmp, err = c.parseAddress("--rtmp-listen", c.RTMPListen)
	} else if listen.api.Port == defaultPort {
		listen.rtmp.Port = node.RTMPPort
	}
	return listen, err
}

func (c *Config) parseAddress(flag, value string) (localcluster.Address, error) {
	host, portText, err := net.SplitHostPort(value)
	port, portError := strconv.ParseUint(portText, 10, 16)
	address := localcluster.Address{IP: host, Port: int(port)}
	switch {
	case err != nil || portError != nil:
		return address, fmt.Errorf("%s %q must have the form HOST:PORT, with a port from 0 to 65535", flag, value)
	case c.Credentials == "":
		return address, node.RequireLoopbackOrCredentials(auth.NewInsecure(), flag, host)
	case host == "" || net.ParseIP(host).IsUnspecified():
		return address, fmt.Errorf("%s %q must name the host that clients dial, not a wildcard address", flag, value)
	}
	return address, nil
}

// buildSpec puts every public listener on a host of listen, and all others on loopback.
func (c *Config) buildSpec(binary string, listen addresses) localcluster.Spec {
	return localcluster.Spec{
		Binary: binary, Directory: c.DataDirectory,
		Coordinators: coordinatorCount, Origins: originCount, Relays: c.Relays, Archives: archiveCount, Ingests: c.countIngestNodes(),
		TLS: c.Credentials != "", CredentialsDirectory: c.Credentials,
		ConfigureNode: func(spec *localcluster.NodeSpec) {
			spec.Public.IP = listen.api.IP
			// Chromium's exception for an untrusted certificate covers all ports that present it.
			if c.Credentials != "" {
				spec.Arguments = append(spec.Arguments, "--public-cert="+filepath.Join(c.Credentials, string(cluster.RoleRelay), "node.pem"))
			}
			if spec.Role == cluster.RoleCoordinator || spec.Role == cluster.RoleArchive {
				spec.Arguments = append(spec.Arguments, c.ObjectStore.FormatArguments()...)
			}
			switch spec.Role {
			case cluster.RoleCoordinator:
				spec.Public = listen.api
			case cluster.RoleIngest:
				spec.Public = listen.rtmp
			default:
			}
		},
	}
}

// countIngestNodes lets credentials from before the ingest role run the other roles, unless RTMP is asked for.
func (c *Config) countIngestNodes() int {
	_, err := os.Stat(filepath.Join(c.Credentials, string(cluster.RoleIngest)))
	if c.Credentials != "" && c.RTMPListen == "" && errors.Is(err, os.ErrNotExist) {
		return 0
	}
	return 1
}

func (c *Config) getMarkerDirectory() string { return filepath.Join(c.DataDirectory, "demo-matches") }

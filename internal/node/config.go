package node

import (
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"regexp"
	"strings"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
)

const defaultDrainTimeout = 30 * time.Second

var nodeIDPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// Config holds the flags that all roles share.
type Config struct {
	ID            string   `help:"Node ID, unique in the cluster and stable across restarts (default: ROLE-HOSTNAME)." placeholder:"ID"`
	DataDirectory string   `name:"data-dir" help:"Directory for a coordinator's or archive node's data (default: tuvalo-data/ID)." placeholder:"DIR"`
	Coordinators  []string `help:"Internal URLs of all coordinators (default: port 7400 on loopback)." placeholder:"URL"`
	ClusterID     string   `help:"Name that tells a cluster without credentials from others on its host (default: the addresses in --coordinators)." placeholder:"ID"`
	Site          string   `help:"Region or rack of this node. Viewers use their site's relays." placeholder:"NAME"`

	PublicListen      string `help:"Address for viewers and encoders (default: 127.0.0.1, port 8080 for a coordinator, 8081 origin, 8082 relay, 1935 ingest)." placeholder:"HOST:PORT"`
	PublicAdvertise   string `help:"Address at which clients reach the public listener (default: the listen address)." placeholder:"HOST[:PORT]"`
	InternalListen    string `help:"Address for other nodes (default: 127.0.0.1, port 7400 for a coordinator, 7401 origin, 7402 relay, 7403 archive)." placeholder:"HOST:PORT"`
	InternalAdvertise string `help:"Address at which nodes reach the internal listener (default: the listen address)." placeholder:"HOST[:PORT]"`
	AdminListen       string `help:"Address for metrics, health checks and pprof (default: 127.0.0.1, port 9400 for a coordinator, 9401 origin, 9402 relay, 9403 archive, 9404 ingest)." placeholder:"HOST:PORT"`
	HealthListen      string `help:"Address that serves only /healthz and /readyz over plain HTTP, for a load balancer or an orchestrator (default: none)." placeholder:"HOST:PORT"`

	Credentials string `help:"This role's subdirectory from 'tuvalo credentials'. Enables TLS and tokens; required for any address but loopback." placeholder:"DIR"`
	PublicCert  string `help:"PEM certificate chain for the public listener, from an authority that browsers trust (default: the node certificate)." placeholder:"FILE"`
	PublicKey   string `help:"PEM private key of --public-cert (default: the same file)." placeholder:"FILE"`

	TokenAudience string `help:"Value that the aud claim of a token must include, if it has one (default: tuvalo). Give all nodes the same value." placeholder:"NAME"`

	StallingPercent uint8 `default:"20" help:"Share of CPU time that the host must withhold for the node to be slow and give up work; 0 for never." placeholder:"PERCENT"`

	DrainTimeout time.Duration `default:"30s" help:"Exit with an error if a drain takes longer."`
}

func (c *Config) resolveID(role cluster.Role) (string, error) {
	id := c.ID
	if id == "" {
		hostname, err := os.Hostname()
		if err != nil {
			return "", fmt.Errorf("--id is required because the host name is unknown: %w", err)
		}
		id = string(role) + "-" + hostname
	}
	if !nodeIDPattern.MatchString(id) {
		return "", fmt.Errorf("--id %.100q must be 1 to 64 letters, digits, '.', '_' or '-', and start with a letter or digit", id)
	}
	return id, nil
}

// resolveIdentity returns the identity of a cluster without credentials. Two clusters that run at once share no
// coordinator address, and a cluster keeps one when it grows from one coordinator to three.
func (c *Config) resolveIdentity(coordinatorURLs []string) (cluster.Identity, error) {
	if nodeIDPattern.MatchString(c.ClusterID) {
		return cluster.NewIdentity(c.ClusterID), nil
	} else if c.ClusterID != "" {
		return "", fmt.Errorf("--cluster-id %.100q must have the form of an --id", c.ClusterID)
	}
	var addresses []string
	for _, address := range coordinatorURLs {
		host := strings.TrimPrefix(strings.ToLower(address), "http://")
		addresses = append(addresses, strings.Replace(host, "localhost:", "127.0.0.1:", 1))
	}
	return cluster.NewIdentity(addresses...), nil
}

func (c *Config) loadSecurity(role cluster.Role, logger *slog.Logger) (*auth.Security, error) {
	if c.PublicKey != "" && c.PublicCert == "" {
		return nil, errors.New("--public-key requires --public-cert")
	}
	if c.Credentials == "" {
		if c.PublicCert != "" {
			return nil, errors.New("--public-cert requires --credentials")
		}
		return auth.NewInsecure(), nil
	}
	security, err := auth.Load(auth.Options{
		Directory: c.Credentials, Role: role, PublicCertFile: c.PublicCert, PublicKeyFile: c.PublicKey, Logger: logger,
		TokenAudience: c.TokenAudience,
	})
	if err != nil {
		return nil, fmt.Errorf("load credentials (--credentials must be the %q subdirectory from 'tuvalo credentials'): %w", role, err)
	}
	return security, nil
}

// resolveCoordinators returns the coordinators' URLs without a trailing slash.
func (c *Config) resolveCoordinators(role cluster.Role, security *auth.Security) ([]string, error) {
	scheme := getScheme(security)
	if len(c.Coordinators) == 0 && role != cluster.RoleCoordinator {
		return []string{scheme + "://" + getDefaultAddress(internalBasePort, cluster.RoleCoordinator)}, nil
	}
	var urls []string
	for _, value := range c.Coordinators {
		value = strings.TrimSuffix(strings.TrimSpace(value), "/")
		parsed, err := url.Parse(value)
		if err != nil || parsed.Host == "" || value != scheme+"://"+parsed.Host {
			return nil, fmt.Errorf("--coordinators value %q must have the form %s://HOST:PORT (https with --credentials, http without)", value, scheme)
		}
		if err := RequireLoopbackOrCredentials(security, "--coordinators", parsed.Hostname()); err != nil {
			return nil, err
		}
		urls = append(urls, value)
	}
	return urls, nil
}

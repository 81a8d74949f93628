package node

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
)

// A default port is a base plus the role's offset, so that one node of each role
// runs on a host without flags.
const (
	publicBasePort   = 8080
	internalBasePort = 7400
	adminBasePort    = 9400
	// RTMPPort replaces an ingest node's default public port.
	RTMPPort = 1935
)

var portOffsets = map[cluster.Role]int{
	cluster.RoleCoordinator: 0, cluster.RoleOrigin: 1, cluster.RoleRelay: 2, cluster.RoleArchive: 3, cluster.RoleIngest: 4,
}

func getDefaultAddress(basePort int, role cluster.Role) string {
	port := basePort + portOffsets[role]
	if role == cluster.RoleIngest && basePort == publicBasePort {
		port = RTMPPort
	}
	return "127.0.0.1:" + strconv.Itoa(port)
}

func getScheme(security *auth.Security) string {
	if security.HasCredentials() {
		return "https"
	}
	return "http"
}

// RequireLoopbackOrCredentials returns an error that names flag if a node without
// credentials would listen on, advertise or dial a host other than loopback.
func RequireLoopbackOrCredentials(security *auth.Security, flag, host string) error {
	if security.HasCredentials() || auth.IsLoopbackHost(host) {
		return nil
	}
	return fmt.Errorf("%s host %q is not a loopback address, which requires --credentials; create them with 'tuvalo credentials'", flag, host)
}

// openListeners sets the listeners and the URLs of rt.Self.
func (rt *Runtime) openListeners(config *Config) (err error) {
	scheme := getScheme(rt.Security) + "://"
	var internalAddress, publicAddress string
	if rt.Self.Role != cluster.RoleIngest {
		rt.InternalListener, internalAddress, err = rt.listenAndAdvertise("internal", config.InternalListen, config.InternalAdvertise, internalBasePort)
		rt.Self.InternalURL = scheme + internalAddress
	}
	if err == nil && rt.Self.Role != cluster.RoleArchive {
		rt.PublicListener, publicAddress, err = rt.listenAndAdvertise("public", config.PublicListen, config.PublicAdvertise, publicBasePort)
		rt.Self.PublicURL = scheme + publicAddress
	}
	if err != nil {
		return err
	}
	if rt.Self.Role == cluster.RoleIngest {
		rt.Self.PublicURL = strings.Replace(scheme, "http", "rtmp", 1) + publicAddress
		rt.Self.InternalURL, internalAddress = rt.Self.PublicURL, publicAddress
	}

	if config.HealthListen != "" {
		if rt.healthListener, err = rt.listen("health", config.HealthListen, 0); err != nil {
			return err
		}
	}
	if rt.adminListener, err = rt.listen("admin", config.AdminListen, adminBasePort); err != nil {
		return err
	}
	switch address := getTCPAddress(rt.adminListener); {
	case address.IP.IsLoopback():
		rt.Self.AdminURL = "http://" + address.String()
	case address.IP.IsUnspecified():
		internalHost := (&url.URL{Host: internalAddress}).Hostname()
		rt.Self.AdminURL = scheme + net.JoinHostPort(internalHost, strconv.Itoa(address.Port))
	default:
		rt.Self.AdminURL = scheme + address.String()
	}
	return nil
}

func (rt *Runtime) listenAndAdvertise(name, address, advertised string, basePort int) (*net.TCPListener, string, error) {
	listener, err := rt.listen(name, address, basePort)
	if err == nil {
		advertised, err = rt.resolveAdvertised(name, advertised, listener)
	}
	return listener, advertised, err
}

func getTCPAddress(listener net.Listener) *net.TCPAddr { return listener.Addr().(*net.TCPAddr) }

func (rt *Runtime) listen(name, address string, basePort int) (*net.TCPListener, error) {
	flag := "--" + name + "-listen"
	address = cmp.Or(address, getDefaultAddress(basePort, rt.Self.Role))
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return nil, fmt.Errorf("%s %q must have the form HOST:PORT", flag, address)
	}
	if err := RequireLoopbackOrCredentials(rt.Security, flag, host); err != nil {
		return nil, err
	}
	// Go's listeners default to Multipath TCP, whose sockets lack some of the options
	// and queue counters that bound a slow viewer's memory.
	var listenConfig net.ListenConfig
	listenConfig.SetMultipathTCP(false)
	listener, err := listenConfig.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flag, err)
	}
	return listener.(*net.TCPListener), nil
}

// resolveAdvertised returns HOST:PORT. The listener supplies the parts that advertised omits.
func (rt *Runtime) resolveAdvertised(name, advertised string, listener net.Listener) (string, error) {
	flag, bound := "--"+name+"-advertise", getTCPAddress(listener)
	host, port := cmp.Or(advertised, bound.IP.String()), strconv.Itoa(bound.Port)
	if net.ParseIP(host) == nil {
		parsed, err := url.Parse("//" + advertised)
		if err != nil || parsed.Host != advertised || parsed.Hostname() == "" || strings.HasSuffix(advertised, ":") {
			return "", fmt.Errorf("%s %q must have the form HOST or HOST:PORT", flag, advertised)
		}
		host, port = parsed.Hostname(), cmp.Or(parsed.Port(), port)
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return "", fmt.Errorf("%s port %s must be between 1 and 65535", flag, port)
	}
	if net.ParseIP(host).IsUnspecified() {
		return "", fmt.Errorf("%s must name a reachable host when --%s-listen is a wildcard address", flag, name)
	}
	return net.JoinHostPort(host, port), RequireLoopbackOrCredentials(rt.Security, flag, host)
}

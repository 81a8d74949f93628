//go:build linux

// Package cluster runs tuvalo nodes with TLS and tokens, and injects faults. The calling process must be in a
// private network namespace. A failure to start a node or to apply a fault panics.
package cluster

import (
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

const (
	firstHostNumber = 10
	maxHostCount    = 64
)

// Config describes a cluster with three coordinators and two origins.
type Config struct {
	Binary, Directory        string
	RelayCount, ArchiveCount int
	HasIngest, HasStore      bool
	CoordinatorFlags         []string
	ReportExit               func(nodeID, status string)
}

// Cluster is a set of running nodes.
type Cluster struct {
	Nodes, Coordinators, Origins, Relays, Archives []*Node
	Ingest, Store                                  *Node // Optional. Store is not among Nodes.

	PublicURLs []string
	TLSConfig  *tls.Config

	config     Config
	tokenKey   *ecdsa.PrivateKey
	tableCount atomic.Int32
	linkCount  atomic.Int32
}

// Start creates credentials and namespaces, and starts all nodes. A relay has one child, so that trees are deep.
func Start(config Config) *Cluster {
	c := &Cluster{config: config}
	c.Coordinators = c.addNodes("coordinator", 3)
	c.Origins = c.addNodes("origin", 2)
	c.Relays = c.addNodes("relay", config.RelayCount)
	c.Archives = c.addNodes("archive", config.ArchiveCount)
	if config.HasIngest {
		c.Ingest = c.addNodes("ingest", 1)[0]
	}
	credentials := filepath.Join(config.Directory, "credentials")
	runProgram("", config.Binary, "credentials", "--output-dir", credentials, "--hosts", strings.Join(GetAddresses(c.Nodes...), ","))
	c.loadCredentials(credentials)
	var internalURLs []string
	for _, node := range c.Coordinators {
		internalURLs = append(internalURLs, "https://"+node.Address+":7400")
		c.PublicURLs = append(c.PublicURLs, "https://"+node.Address+":8080")
	}
	createBridge()
	var storeFlags []string
	if config.HasStore {
		storeFlags = c.startStore()
	}
	for _, node := range c.Nodes {
		node.arguments = []string{
			config.Binary, node.Role, "--id", node.ID, "--data-dir", node.dataDirectory, "--internal-listen", node.Address + ":7400",
			"--coordinators", strings.Join(internalURLs, ","), "--credentials", filepath.Join(credentials, node.Role),
		}
		if node.Role != "archive" {
			node.arguments = append(node.arguments, "--public-listen", node.Address+":8080")
		}
		switch node.Role {
		case "coordinator":
			node.AddFlags(slices.Concat([]string{"--relay-fanout", "1"}, config.CoordinatorFlags, storeFlags)...)
		case "archive":
			node.AddFlags(storeFlags...)
		case "ingest": // its encoder uses plain RTMP from another network namespace
			node.AddFlags("--require-tls=false")
		}
		node.createNamespace()
		node.Start()
	}
	return c
}

func (c *Cluster) newNode(role string, index int) *Node {
	id, hostNumber := fmt.Sprintf("%s-%d", role, index), firstHostNumber+len(c.Nodes)
	return &Node{
		ID: id, Role: role, Address: fmt.Sprintf("10.201.0.%d", hostNumber), hostNumber: hostNumber,
		dataDirectory: filepath.Join(c.config.Directory, id), reportExit: c.config.ReportExit,
	}
}

func (c *Cluster) addNodes(role string, count int) (nodes []*Node) {
	for index := range count {
		node := c.newNode(role, index)
		nodes, c.Nodes = append(nodes, node), append(c.Nodes, node)
	}
	return nodes
}

func (c *Cluster) loadCredentials(directory string) {
	authority, err := os.ReadFile(filepath.Join(directory, "ca.crt"))
	PanicOnError(err)
	c.TLSConfig = &tls.Config{RootCAs: x509.NewCertPool(), CurvePreferences: []tls.CurveID{tls.X25519}}
	c.TLSConfig.RootCAs.AppendCertsFromPEM(authority)
	key, err := os.ReadFile(filepath.Join(directory, "token.key"))
	PanicOnError(err)
	c.tokenKey, err = jwt.ParseECPrivateKeyFromPEM(key)
	PanicOnError(err)
}

// SignToken returns a token that expires after lifetime. With lifetime 0 it has no exp claim.
func (c *Cluster) SignToken(scope, match string, lifetime time.Duration) string {
	return c.SignClaims(jwt.MapClaims{"scope": scope, "match": match}, lifetime)
}

// SignClaims is SignToken with any claims.
func (c *Cluster) SignClaims(claims jwt.MapClaims, lifetime time.Duration) string {
	if lifetime != 0 {
		claims["exp"] = time.Now().Add(lifetime).Unix()
	}
	token, err := jwt.NewWithClaims(jwt.SigningMethodES256, claims).SignedString(c.tokenKey)
	PanicOnError(err)
	return token
}

// RunCommand runs a tuvalo command with an admin token. It returns "ok", or the error and the output.
func (c *Cluster) RunCommand(arguments ...string) string {
	command := exec.Command(c.config.Binary, arguments...)
	command.Env = []string{
		"TUVALO_COORDINATOR=" + strings.Join(c.PublicURLs, ","), "TUVALO_TOKEN=" + c.SignToken("admin", "*", time.Hour),
		"TUVALO_CA=" + filepath.Join(c.config.Directory, "credentials", "ca.crt"),
	}
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Sprintf("%v: %s", err, output)
	}
	return "ok"
}

// GetNode returns the node with the given ID, which must exist.
func (c *Cluster) GetNode(id string) *Node {
	return c.Nodes[slices.IndexFunc(c.Nodes, func(node *Node) bool { return node.ID == id })]
}

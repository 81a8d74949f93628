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
	ReportExit               func(nodeID, status string)
}

// Cluster is a set of running nodes.
type Cluster struct {
	Nodes, Coordinators, Origins, Relays, Archives []*Node

	PublicURLs []string
	TLSConfig  *tls.Config

	tokenKey   *ecdsa.PrivateKey
	tableCount atomic.Int32
	linkCount  atomic.Int32
}

// Start creates credentials and namespaces, and starts all nodes. A relay has one child, so that trees are deep.
func Start(config Config) *Cluster {
	c := new(Cluster)
	c.Coordinators = c.addNodes(config, "coordinator", 3)
	c.Origins = c.addNodes(config, "origin", 2)
	c.Relays = c.addNodes(config, "relay", config.RelayCount)
	c.Archives = c.addNodes(config, "archive", config.ArchiveCount)
	credentials := filepath.Join(config.Directory, "credentials")
	runProgram("", config.Binary, "credentials", "--output-dir", credentials, "--hosts", strings.Join(GetAddresses(c.Nodes...), ","))
	c.loadCredentials(credentials)
	var internalURLs []string
	for _, node := range c.Coordinators {
		internalURLs = append(internalURLs, "https://"+node.Address+":7400")
		c.PublicURLs = append(c.PublicURLs, "https://"+node.Address+":8080")
	}
	createBridge()
	for _, node := range c.Nodes {
		node.arguments = []string{
			config.Binary, node.Role, "--id", node.ID, "--data-dir", node.dataDirectory, "--internal-listen", node.Address + ":7400",
			"--coordinators", strings.Join(internalURLs, ","), "--credentials", filepath.Join(credentials, node.Role),
		}
		if node.Role != "archive" {
			node.arguments = append(node.arguments, "--public-listen", node.Address+":8080")
		}
		if node.Role == "coordinator" {
			node.arguments = append(node.arguments, "--relay-fanout", "1")
		}
		node.createNamespace()
		node.Start()
	}
	return c
}

func (c *Cluster) addNodes(config Config, role string, count int) (nodes []*Node) {
	for index := range count {
		id, hostNumber := fmt.Sprintf("%s-%d", role, index), firstHostNumber+len(c.Nodes)
		node := &Node{
			ID: id, Role: role, Address: fmt.Sprintf("10.201.0.%d", hostNumber), hostNumber: hostNumber,
			dataDirectory: filepath.Join(config.Directory, id), reportExit: config.ReportExit,
		}
		nodes, c.Nodes = append(nodes, node), append(c.Nodes, node)
	}
	return nodes
}

func (c *Cluster) loadCredentials(directory string) {
	authority, err := os.ReadFile(filepath.Join(directory, "ca.crt"))
	panicOnError(err)
	c.TLSConfig = &tls.Config{RootCAs: x509.NewCertPool(), CurvePreferences: []tls.CurveID{tls.X25519}}
	c.TLSConfig.RootCAs.AppendCertsFromPEM(authority)
	key, err := os.ReadFile(filepath.Join(directory, "token.key"))
	panicOnError(err)
	c.tokenKey, err = jwt.ParseECPrivateKeyFromPEM(key)
	panicOnError(err)
}

// SignToken returns a token that expires after lifetime. With lifetime 0 it has no exp claim.
func (c *Cluster) SignToken(scope, match string, lifetime time.Duration) string {
	claims := jwt.MapClaims{"scope": scope, "match": match}
	if lifetime != 0 {
		claims["exp"] = time.Now().Add(lifetime).Unix()
	}
	token, err := jwt.NewWithClaims(jwt.SigningMethodES256, claims).SignedString(c.tokenKey)
	panicOnError(err)
	return token
}

// GetNode returns the node with the given ID, which must exist.
func (c *Cluster) GetNode(id string) *Node {
	return c.Nodes[slices.IndexFunc(c.Nodes, func(node *Node) bool { return node.ID == id })]
}

package localcluster

import (
	"context"
	"path/filepath"
	"strings"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/auth"
)

// NewClient returns a client of all coordinators, with admin tokens.
func (c *Cluster) NewClient() (*client.Client, error) { return c.newClientFor(c.CoordinatorURLs()...) }

func (c *Cluster) newClientFor(coordinatorURLs ...string) (*client.Client, error) {
	return client.New(client.Options{
		Coordinators: coordinatorURLs,
		TLS:          c.ClientTLS,
		Token:        func(_ context.Context, match string) (string, error) { return c.MintToken(auth.ScopeAdmin, match) },
	})
}

// BuildClientEnvironment returns the variables that point a client command at this
// cluster, with an admin token.
func (c *Cluster) BuildClientEnvironment() ([]string, error) {
	environment := []string{"TUVALO_COORDINATOR=" + strings.Join(c.CoordinatorURLs(), ",")}
	if !c.Spec.TLS {
		return environment, nil
	}
	token, err := c.MintToken(auth.ScopeAdmin, auth.AnyMatch)
	return append(environment, "TUVALO_TOKEN="+token, "TUVALO_CA="+filepath.Join(c.Spec.CredentialsDirectory, auth.CAFile)), err
}

// StartClient starts a client command, such as publish, that logs to name.log. The caller stops it.
func (c *Cluster) StartClient(name string, arguments ...string) (process *Process, err error) {
	process = c.NewProcess(name, arguments...)
	if process.environment, err = c.BuildClientEnvironment(); err != nil {
		return nil, err
	}
	return process, process.Start()
}

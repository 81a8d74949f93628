package main

import (
	"context"
	"fmt"
	"time"

	"tuvalo.example/spectator/internal/auth"
)

func init() {
	registerCommand(groupOperate, "credentials",
		"Create a cluster's certificates and keys, or renew its node certificates.", &credentialsCommand{})
}

type credentialsCommand struct {
	OutputDirectory string   `name:"output-dir" default:"tuvalo-credentials" help:"Directory to write. If it holds credentials, only the node certificates are replaced."`
	Hosts           []string `placeholder:"HOST" help:"DNS names (wildcards too) and IP addresses of public and admin listeners. Loopback and earlier hosts are always included."`
}

func (c *credentialsCommand) Run(context.Context) error {
	if err := auth.CreateCredentials(c.OutputDirectory, c.Hosts); err != nil {
		return err
	}
	expiry, err := auth.ReadNodeCertificateExpiry(c.OutputDirectory)
	if err != nil {
		return err
	}
	_, err = fmt.Printf(`Wrote %s. Node certificates are valid until %s; run this command again to renew them.

  coordinator/ origin/ relay/ archive/ ingest/   copy to that role's hosts, and pass as --credentials
  ca.crt                                         public; pass to clients as --ca
  token.key                                      secret; signs tokens (game backend, 'tuvalo token')
  ca.key                                         secret; keep it off the nodes
`, c.OutputDirectory, expiry.Format(time.DateOnly))
	return err
}

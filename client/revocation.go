package client

import (
	"context"
	"net/http"
	"net/url"

	"tuvalo.example/spectator/protocol"
)

// RevokeSubject closes the live and replay connections of the tokens with a subject, and refuses new ones
// with protocol.CodeRevoked until the revocation ends. It replaces an earlier revocation of the subject.
func (c *Client) RevokeSubject(ctx context.Context, revocation protocol.Revocation) error {
	if err := protocol.ValidateSubject(revocation.Subject); err != nil {
		return err
	}
	return c.Post(ctx, protocol.RevocationsPath, "*", revocation, nil)
}

// LiftRevocation admits subject again. It also succeeds if subject is not revoked.
func (c *Client) LiftRevocation(ctx context.Context, subject string) error {
	return c.Call(ctx, http.MethodDelete, protocol.RevocationsPath+"?"+url.Values{"subject": {subject}}.Encode(), "*", nil)
}

// ListRevocations returns those that are in force, ordered by subject.
func (c *Client) ListRevocations(ctx context.Context) ([]protocol.Revocation, error) {
	var list protocol.RevocationList
	err := c.Call(ctx, http.MethodGet, protocol.RevocationsPath, "*", &list)
	return list.Revocations, err
}

//go:build !linux

package node

import "context"

// HasClientDisconnected reports whether net/http has seen the end of the connection of the request that has ctx.
func HasClientDisconnected(ctx context.Context) bool { return ctx.Err() != nil }

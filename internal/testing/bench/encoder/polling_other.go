//go:build !linux

package encoder

import "context"

// pollNetwork does nothing on this system.
func pollNetwork(context.Context) error { return nil }

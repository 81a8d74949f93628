package objectstore

import "syscall"

// setStallTimeout sets nothing, because macOS lacks TCP_USER_TIMEOUT. A request's own timeout then applies.
func setStallTimeout(_, _ string, _ syscall.RawConn) error { return nil }

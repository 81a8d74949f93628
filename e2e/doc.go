// Package e2e tests the tuvalo binary as real processes on real sockets.
package e2e

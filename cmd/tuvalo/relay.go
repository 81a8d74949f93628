package main

import (
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/relay"
)

func init() { registerRole(cluster.RoleRelay, "Run a relay.", relay.Run) }

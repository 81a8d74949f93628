package main

import (
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/origin"
)

func init() { registerRole(cluster.RoleOrigin, "Run an origin.", origin.Run) }

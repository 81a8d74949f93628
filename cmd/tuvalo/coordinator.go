package main

import (
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator"
)

func init() { registerRole(cluster.RoleCoordinator, "Run a coordinator.", coordinator.Run) }

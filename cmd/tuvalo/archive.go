package main

import (
	"tuvalo.example/spectator/internal/archive"
	"tuvalo.example/spectator/internal/cluster"
)

func init() { registerRole(cluster.RoleArchive, "Run an archive node.", archive.Run) }

package main

import (
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/ingest"
)

func init() {
	registerRole(cluster.RoleIngest, "Run an ingest node, which receives RTMP and RTMPS.", ingest.Run)
}

package membership

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestEgressRateSurvivesAnAbsenceAndARestart(t *testing.T) {
	const byteRate = 1000
	registry := NewRegistry(0, "coordinator", 1, 2)
	sendHeartbeat := func(now, uptime time.Duration, instance uint64) cluster.Observation {
		heartbeat := &Heartbeat{Instance: instance}
		heartbeat.Node = cluster.Node{ID: "relay", Role: cluster.RoleRelay, InternalURL: "http://relay", Live: true}
		heartbeat.Load = cluster.Load{UptimeMillis: uptime.Milliseconds(), EgressBytes: uint64(byteRate * uptime.Seconds())}
		testenv.Must(registry.HandleHeartbeat(now, heartbeat))(t)
		return registry.ListReports()[0].GetObservation(now)
	}
	for _, step := range []struct {
		nowSeconds, uptimeSeconds int
		restartCount              int
		hasRate                   bool
	}{{1, 500, 0, false}, {2, 501, 0, true}, {60, 559, 0, true}, {61, 1, 1, false}, {62, 2, 1, true}, {63, 1, 2, false}} {
		observation := sendHeartbeat(time.Duration(step.nowSeconds)*time.Second, time.Duration(step.uptimeSeconds)*time.Second, uint64(1+step.restartCount))
		if rate := observation.EgressByteRate; observation.RestartCount != step.restartCount || (rate != nil) != step.hasRate || rate != nil && *rate != byteRate {
			t.Fatalf("observation = %+v at step %+v", observation, step)
		}
	}
	if observation := registry.ListReports()[0].GetObservation(63*time.Second + RestartWindow); observation != (cluster.Observation{Stale: true}) {
		t.Errorf("observation = %+v after RestartWindow of silence, expected only Stale", observation)
	}
}

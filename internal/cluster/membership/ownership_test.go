package membership

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// newArchiveProcess returns a function that delivers the heartbeat of a process of node a that was sent at sentAt.
func newArchiveProcess(registry *Registry, instance uint64, startedAt time.Duration) func(sentAt, now time.Duration) error {
	heartbeat := buildHeartbeat("a", instance)
	heartbeat.Role, heartbeat.InternalURL = cluster.RoleArchive, fmt.Sprint("http://host-", instance)
	return func(sentAt, now time.Duration) error {
		heartbeat.Load.UptimeMillis = (sentAt - startedAt).Milliseconds()
		reply, err := registry.HandleHeartbeat(now, heartbeat)
		if err == nil {
			heartbeat.Known = reply.Version
		}
		return err
	}
}

func TestEarlierArchiveProcessIsReplacedInAnyOrderOfRegistration(t *testing.T) {
	for _, order := range [][]int{{0, 1}, {1, 0}} {
		registry, now := NewRegistry(0, "coordinator", 1, 12), time.Hour
		processes := []func(_, _ time.Duration) error{newArchiveProcess(registry, 1, 0), newArchiveProcess(registry, 2, time.Minute)}
		for range 3 {
			for _, index := range order {
				_ = processes[index](now, now)
			}
		}
		testenv.RequireErrorContains(t, processes[0](now, now), "later process")
		testenv.RequireNoError(t, processes[1](now, now))
		testenv.RequireErrorContains(t, registry.CheckOwner(now, "a", 2), "another process")
		now += time.Hour // the later process has died
		testenv.RequireNoError(t, registry.CheckOwner(now, "a", 2))
		testenv.RequireErrorContains(t, registry.CheckOwner(now, "a", 1), "another process")
		testenv.RequireErrorContains(t, processes[0](now, now), "later process")
	}
}

func TestDelayedHeartbeatOfADeadProcessDoesNotReplaceItsSuccessor(t *testing.T) {
	for _, wasRegistered := range []bool{false, true} {
		registry := NewRegistry(0, "coordinator", 1, 12)
		dead, successor := newArchiveProcess(registry, 1, 0), newArchiveProcess(registry, 2, 3*time.Second)
		if wasRegistered {
			testenv.RequireNoError(t, dead(time.Second, time.Second))
		}
		testenv.RequireNoError(t, dead(2*time.Second, time.Minute))
		testenv.RequireNoError(t, successor(time.Minute, time.Minute))
	}
}

func TestDelayedHeartbeatsOfAnEarlierOwnerDoNotReplaceTheRunningProcess(t *testing.T) {
	registry := NewRegistry(0, "coordinator", 1, 12)
	var processes []func(_, _ time.Duration) error
	for index := range uint64(3) {
		startedAt := time.Duration(index) * 10 * time.Second
		processes = append(processes, newArchiveProcess(registry, index+1, startedAt))
		for _, now := range []time.Duration{startedAt + time.Second, startedAt + 2*time.Second} {
			testenv.RequireNoError(t, processes[index](now, now))
		}
	}
	for _, sentAt := range []time.Duration{3 * time.Second, 4 * time.Second} {
		_ = processes[0](sentAt, time.Minute)
	}
	testenv.RequireNoError(t, processes[2](time.Minute, time.Minute))
}

package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// The coordinator restarts after the first request, so it forgets that and has not had contact with the node at first.
func TestDrainIsRepeatedUntilTheProcessExits(t *testing.T) {
	for name, finalStatus := range map[string]string{
		"exit":    `{"nodes":[{"id":"relay-0","process":"1"}]}`,
		"restart": `{"nodes":[{"id":"relay-0","live":true,"process":"2","exited_process":"1"}]}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var mutex sync.Mutex
			drainCount, hasNodeReported := 0, false
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
				mutex.Lock()
				defer mutex.Unlock()
				switch {
				case request.Method == http.MethodPost:
					drainCount++
					w.WriteHeader(http.StatusNoContent)
				case drainCount == 1 && !hasNodeReported:
					hasNodeReported = true
					fmt.Fprint(w, `{"nodes":[],"incomplete":true}`)
				case drainCount < 2:
					fmt.Fprint(w, `{"nodes":[{"id":"relay-0","live":true,"process":"1"}]}`)
				default:
					fmt.Fprint(w, finalStatus)
				}
			}))
			command := drainCommand{Timeout: time.Minute}
			command.Node, command.Coordinator = "relay-0", []string{server.URL}
			err := command.Run(t.Context())
			server.Close()
			testenv.RequireNoError(t, err)
			if drainCount != 2 {
				t.Errorf("the command succeeded after %d drain requests, expected 2", drainCount)
			}
		})
	}
}

func TestDrainDoesNotTakeSilenceForAnExit(t *testing.T) {
	for _, finalStatus := range []string{
		`{"nodes":[{"id":"relay-0","process":"1","silent":true}]}`, `{"nodes":[]}`,
		`{"nodes":[{"id":"relay-0","live":true,"process":"2"}]}`,
		`{"nodes":[{"id":"relay-0","live":true,"process":"2","exited_process":"3"}]}`,
		`{"nodes":[{"id":"relay-0","live":true,"draining":true,"process":"2"}]}`,
	} {
		var wasRequested atomic.Bool
		var pollCount atomic.Int32
		ctx, cancel := context.WithCancel(t.Context())
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			switch {
			case request.Method == http.MethodPost:
				wasRequested.Store(true)
				w.WriteHeader(http.StatusNoContent)
			case !wasRequested.Load():
				fmt.Fprint(w, `{"nodes":[{"id":"relay-0","live":true,"process":"1"}]}`)
			case pollCount.Add(1) < 3:
				fmt.Fprint(w, finalStatus)
			default:
				cancel()
			}
		}))
		command := drainCommand{Timeout: time.Minute}
		command.Node, command.Coordinator = "relay-0", []string{server.URL}
		testenv.RequireErrorContains(t, command.Run(ctx), "its exit is unconfirmed")
		server.Close()
		cancel()
	}
}

func TestDrainAsksACoordinatorThatHearsTheNode(t *testing.T) {
	var wasRequested atomic.Bool
	command := drainCommand{Timeout: 20 * time.Second}
	command.Node = "relay-0"
	for _, fields := range []map[bool]string{
		{false: `"live":true,"stale":true`, true: `"silent":true`},
		{false: `"live":true,"process":"1"`, true: `"process":"1"`},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPost {
				wasRequested.Store(true)
				w.WriteHeader(http.StatusNoContent)
				return
			}
			fmt.Fprintf(w, `{"nodes":[{"id":"relay-0",%s}]}`, fields[wasRequested.Load()])
		}))
		t.Cleanup(server.Close)
		command.Coordinator = append(command.Coordinator, server.URL)
	}
	testenv.RequireNoError(t, command.Run(t.Context()))
}

// newCutOffFlags returns flags whose first coordinator answers with isolatedStatus, and a client that has selected that one.
func newCutOffFlags(t *testing.T, isolatedStatus string, otherStatuses ...string) (nodeFlags, *client.Client) {
	flags := nodeFlags{Node: "archive-0"}
	var isolatedClient *client.Client
	for _, status := range append([]string{isolatedStatus}, otherStatuses...) {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, status) }))
		t.Cleanup(server.Close)
		if flags.Coordinator = append(flags.Coordinator, server.URL); isolatedClient == nil {
			isolatedClient = testenv.Must(flags.newClient())(t)
		}
	}
	return flags, isolatedClient
}

func TestDecommissionLeavesACoordinatorWithoutAQuorum(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	flags, isolatedClient := newCutOffFlags(t, `{"nodes":[]}`,
		`{"has_quorum":true,"nodes":[{"id":"archive-0","live":true}],"replication":{"decommissions":{"archive-0":{}}}}`)
	if isLive, err := (&decommissionCommand{nodeFlags: flags}).waitUntilCopied(ctx, isolatedClient); !isLive || err != nil {
		t.Errorf("waitUntilCopied returned %v, %v; expected true, nil", isLive, err)
	}
}

func TestDrainLeavesACoordinatorThatNoLongerHearsTheNode(t *testing.T) {
	const staleStatus = `{"nodes":[{"id":"archive-0","live":true,"stale":true,"process":"2"}]}`
	for exitedProcess, timeout := range map[int]time.Duration{1: time.Second, 2: 30 * time.Second} {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		flags, isolatedClient := newCutOffFlags(t, staleStatus,
			fmt.Sprintf(`{"nodes":[{"id":"archive-0","process":"%[1]d","exited_process":"%[1]d"}]}`, exitedProcess))
		err := (&drainCommand{nodeFlags: flags}).waitForNodeExit(ctx, isolatedClient, cluster.NodeStatus{Observation: cluster.Observation{Process: 2}})
		if cancel(); (err == nil) != (exitedProcess == 2) {
			t.Errorf("draining process 2 returned %v after the exit of process %d", err, exitedProcess)
		}
	}
}

// The first coordinator knows only the exit or the crash of process 1. The client selects it or the other at random.
func TestDrainIgnoresThePreviousProcessAtACutOffCoordinator(t *testing.T) {
	for _, fields := range slices.Repeat([]string{`"exited_process":"1"`, `"silent":true`}, 8) {
		flags, _ := newCutOffFlags(t, fmt.Sprintf(`{"nodes":[{"id":"archive-0","process":"1",%s}]}`, fields))
		var statusCount atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			switch {
			case request.Method == http.MethodPost:
				w.WriteHeader(http.StatusNoContent)
			case statusCount.Add(1) == 1:
				fmt.Fprint(w, `{"nodes":[{"id":"archive-0","live":true,"process":"2"}]}`)
			default:
				fmt.Fprint(w, `{"nodes":[{"id":"archive-0","process":"2","exited_process":"2"}]}`)
			}
		}))
		t.Cleanup(server.Close)
		flags.Coordinator = append(flags.Coordinator, server.URL)
		testenv.RequireNoError(t, (&drainCommand{nodeFlags: flags, Timeout: time.Minute}).Run(t.Context()))
		if statusCount.Load() < 2 {
			t.Fatal("the command succeeded before the exit of process 2")
		}
	}
}

func TestRemovalIsRetriedAfterASlowCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, failureCount := range []int{1, 100} {
			callCount := 0
			err := retryRemoval(t.Context(), func() error {
				if callCount++; callCount > failureCount {
					return nil
				}
				time.Sleep(time.Minute)
				return protocol.Errorf(protocol.CodeUnavailable, "connection refused")
			})
			if callCount != 2 || (err == nil) != (failureCount == 1) {
				t.Errorf("%d failures: returned %v after %d calls, expected 2 calls", failureCount, err, callCount)
			}
		}
	})
}

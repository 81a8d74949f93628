package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/testenv"
)

// The coordinator restarts after the first request, so it forgets that and has not heard the node at first.
func TestDrainIsRepeatedUntilTheProcessExits(t *testing.T) {
	for name, finalStatus := range map[string]string{
		"exit":    `{"nodes":[{"id":"relay-0","process":"1"}]}`,
		"restart": `{"nodes":[{"id":"relay-0","live":true,"process":"2","exited_process":"1"}]}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var mutex sync.Mutex
			drainCount, hasHeardNode := 0, false
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
				mutex.Lock()
				defer mutex.Unlock()
				switch {
				case request.Method == http.MethodPost:
					drainCount++
					w.WriteHeader(http.StatusNoContent)
				case drainCount == 1 && !hasHeardNode:
					hasHeardNode = true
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

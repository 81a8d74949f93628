package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/prometheus/procfs"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/bench/replayer"
	"tuvalo.example/spectator/internal/testing/bench/runclock"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
	"tuvalo.example/spectator/protocol"
)

// nginxConfig has the relay's certificate, protocol version and cipher.
const nginxConfig = `daemon off; master_process off; pid nginx.pid; error_log stderr error;
events { worker_connections 16000; }
http {
	access_log off; sendfile on; open_file_cache max=4000; keepalive_requests 100000;
	client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
	server {
		listen %s ssl backlog=4096; root .;
		ssl_certificate %s; ssl_certificate_key %[2]s; ssl_protocols TLSv1.3; ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
	}
}`

func compareWithNginx(ctx context.Context, c *localcluster.Cluster, recording *client.Recording) {
	directory, names := must(os.MkdirTemp(c.Spec.Directory, "nginx-")), []string{"index.json"}
	for _, segment := range must(recording.GetIndex(ctx, "")).Segments {
		names = append(names, segment.Name)
	}
	for _, name := range names {
		response := must(recording.Get(ctx, name))
		requireNoError(os.WriteFile(filepath.Join(directory, name), must(io.ReadAll(response.Body)), 0o600))
		requireNoError(response.Body.Close())
	}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	requireNoError(listener.Close())
	config := fmt.Appendf(nil, nginxConfig, listener.Addr(), filepath.Join(c.Spec.CredentialsDirectory, "relay", "node.pem"))
	requireNoError(os.WriteFile(filepath.Join(directory, "nginx.conf"), config, 0o600))
	nginx := exec.Command("taskset", "-c", strconv.Itoa(*serverCore), "nginx", "-e", "stderr", "-p", directory, "-c", "nginx.conf")
	nginx.Stderr = os.Stderr
	requireNoError(nginx.Start())
	defer func() { requireNoError(nginx.Process.Kill()) }()

	var ticket protocol.ReplayTicket
	requireNoError(must(c.NewClient()).Call(ctx, http.MethodGet, "/v1/matches/"+match+"/replay-ticket", match, &ticket))
	for run := range int64(3) {
		measureServer(ctx, c, "relay", ticket.URLs[0], run)
		measureServer(ctx, c, "nginx", "https://"+listener.Addr().String()+"/", run)
	}
}

// measureServer prints the share of the server's core that is not idle, so interrupts count.
func measureServer(ctx context.Context, c *localcluster.Cluster, name, address string, seed int64) {
	const joinSpread, warmup, duration = 8 * time.Second, 11 * time.Second, 21 * time.Second
	coordinator := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		httpapi.WriteJSON(w, http.StatusOK, protocol.ReplayTicket{Match: match, URLs: []string{address}})
	}))
	defer coordinator.Close()
	clock, busyShare := runclock.StartAt(time.Now()), make(chan float64)
	readIdleSeconds := func(at time.Duration) float64 {
		clock.SleepUntil(ctx, at)
		times := must(must(procfs.NewDefaultFS()).Stat()).CPU[int64(*serverCore)]
		return times.Idle + times.Iowait
	}
	go func() {
		busyShare <- 1 + (readIdleSeconds(warmup)-readIdleSeconds(duration))/(duration-warmup).Seconds()
	}()
	result := must(replayer.Run(ctx, replayer.Config{
		Group:    scenario.ReplayGroup{JoinSpread: joinSpread, MeanSeekInterval: time.Minute},
		EndIndex: *viewerCount, MatchIDs: []string{match}, Seed: seed, Clock: clock, LeaveAt: duration,
	}, client.Options{Coordinators: []string{coordinator.URL}, TLS: c.ClientTLS}))
	share, summary := <-busyShare, result.Summarize()
	fmt.Printf("%s: %d viewers, %.0f%% busy, %.0f per busy core, seek p99 %.0f ms, stall %.0f ms, %d failures %s\n", name, summary.ViewerCount, 100*share,
		float64(summary.ViewerCount)/share, *summary.SeekP99Ms, *summary.StallMaxMs, summary.FailedRequestCount, result.Corruption+result.LastFailure)
}

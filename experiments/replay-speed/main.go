// Command replay-speed stores one match in a local cluster with TLS, and times its playlist and exports.
// With -viewers it instead compares the relay's CPU with that of nginx, which serves the same files.
package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/media/source"
	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/origin/replicator"
	"tuvalo.example/spectator/protocol"
)

const match = "final"

var (
	binary      = flag.String("binary", "bin/tuvalo", "path of tuvalo")
	length      = flag.Duration("length", 5*time.Minute, "length of the recording")
	bitrateKbps = flag.Int("kbps", 2500, "bitrate of the recording")
	viewerCount = flag.Int("viewers", 0, "replay viewers for the comparison with nginx")
	serverCore  = flag.Int("core", 0, "core of the relay and of nginx; start this program on other cores")
)

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	requireNoError(err)
	return value
}

func main() {
	flag.Parse()
	ctx, directory := context.Background(), must(os.MkdirTemp("", "replay-speed-"))
	defer os.RemoveAll(directory)
	c := must(localcluster.New(localcluster.Spec{
		Binary: *binary, Directory: directory, Coordinators: 1, Origins: 1, Relays: 1, Archives: 3, TLS: true,
		ConfigureNode: func(node *localcluster.NodeSpec) {
			if node.Role == cluster.RoleRelay {
				node.CommandPrefix = []string{"taskset", "-c", strconv.Itoa(*serverCore)}
			}
		},
	}))
	defer c.Close()
	requireNoError(c.Start(ctx))
	adminClient := must(c.NewClient())
	storeMatch(ctx, c, adminClient)
	recording := must(adminClient.OpenRecording(ctx, match))
	if *viewerCount > 0 {
		compareWithNginx(ctx, c, recording)
		return
	}
	for _, resource := range []string{"media.m3u8", "media.m3u8", "recording.mp4", "recording.mp4"} {
		start := time.Now()
		response := must(recording.Get(ctx, resource))
		firstByte := time.Since(start)
		size := must(io.Copy(io.Discard, response.Body))
		requireNoError(response.Body.Close())
		fmt.Printf("%s: first byte %v, all %d bytes %v\n", resource, firstByte, size, time.Since(start))
	}
	start := time.Now()
	requireNoError(must(c.StartClient("export", "replay", "--match="+match, "--output="+filepath.Join(directory, "final.mp4"))).Wait(ctx))
	fmt.Println("tuvalo replay:", time.Since(start))
}

// storeMatch writes to the archive nodes as an origin does, because an origin accepts frames only in real time.
func storeMatch(ctx context.Context, c *localcluster.Cluster, adminClient *client.Client) {
	var record cluster.MatchRecord
	requireNoError(adminClient.Post(ctx, "/v1/matches/"+match+"/publish", match, nil, nil))
	requireNoError(adminClient.Call(ctx, http.MethodGet, "/v1/matches/"+match+"/assignment", match, &record))
	view := &cluster.View{Nodes: map[string]cluster.Node{}}
	for _, node := range c.Nodes {
		view.Nodes[node.ID] = cluster.Node{ID: node.ID, Role: node.Role, InternalURL: node.InternalURL}
	}
	origin := replicator.New(replicator.Config{
		View: func() *cluster.View { return view }, Logger: slog.New(slog.DiscardHandler),
		TLS: must(auth.LoadRole(c.Spec.CredentialsDirectory, cluster.RoleOrigin)).InternalClientTLS(cluster.RoleArchive),
	})
	defer origin.Close()
	config := synthetic.DefaultConfig(match)
	config.BitrateKbps = *bitrateKbps
	encoder := must(synthetic.NewEncoder(config))
	var savedThrough atomic.Uint32
	writer := origin.Open(record.Assignment, must(source.NewSynthetic(config)).GetOptions().Config, 0, 0,
		replicator.Hooks{OnSaved: func(saved protocol.Saved) { savedThrough.Store(saved.Last) }})
	const frameRate, maxUnsavedCount = 30, 2000
	var last protocol.FrameID
	for range int(length.Seconds() * frameRate) {
		encoded := encoder.Encode(0)
		encoded.Epoch = record.Epoch
		last = encoded.FrameID
		writer.Append(&protocol.Frame{FrameHeader: encoded.FrameHeader, Payload: bytes.Clone(encoded.Payload)})
		for last.Sequence-savedThrough.Load() > maxUnsavedCount {
			time.Sleep(time.Millisecond)
		}
	}
	requireNoError(writer.Finish(ctx, last))
}

// Command verify-acks compares the logs of `tuvalo publish --ack-log` with replays.
// It exits 0 only if every acknowledged frame is replayed byte for byte.
// journal/decisions/archive-power-loss.md describes its use.
package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/alecthomas/kong"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/protocol"
)

type command struct {
	Coordinator []string `required:"" help:"Public URLs of coordinators."`
	Token       string   `help:"Token with the replay scope."`
	CA          string   `help:"PEM certificate authority."`
	Logs        []string `arg:"" help:"Logs, each named MATCH.EXTENSION."`
}

func main() {
	parsed := kong.Parse(&command{}, kong.DefaultEnvars("TUVALO"))
	parsed.FatalIfErrorf(parsed.Run())
}

func (c *command) Run() (err error) {
	options := client.Options{Coordinators: c.Coordinator, Token: client.StaticToken(c.Token)}
	if c.CA != "" {
		if options.TLS, err = auth.LoadClientTLS(c.CA); err != nil {
			return err
		}
	}
	replayClient, err := client.New(options)
	if err != nil {
		return err
	}
	acknowledgedCount, lostCount := 0, 0
	for _, path := range c.Logs {
		hashes, err := readAcknowledgedHashes(path)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		acknowledgedCount += len(hashes)
		match := strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
		if err := removeReplayed(replayClient, match, hashes); !errors.Is(err, io.EOF) {
			fmt.Printf("%s: %v\n", match, err)
		}
		lostCount += len(hashes)
	}
	fmt.Printf("%d matches, %d acknowledged frames, %d lost\n", len(c.Logs), acknowledgedCount, lostCount)
	if acknowledgedCount == 0 || lostCount > 0 {
		return errors.New("expected some acknowledged frames and none lost")
	}
	return nil
}

func readAcknowledgedHashes(path string) (map[protocol.FrameID]string, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	published, acknowledged := map[protocol.FrameID]string{}, map[protocol.FrameID]string{}
	for decoder := json.NewDecoder(file); decoder.More(); {
		var line struct {
			protocol.FrameID
			Event, SHA256 string
			First, Last   uint32
		}
		if err := decoder.Decode(&line); err != nil {
			return nil, err
		}
		if line.Event == "frame" {
			published[line.FrameID] = line.SHA256
		}
		for sequence := line.First; line.Event == "saved" && sequence <= line.Last; sequence++ {
			acknowledged[protocol.FrameID{Epoch: line.Epoch, Sequence: sequence}] = ""
		}
	}
	for id := range acknowledged {
		acknowledged[id] = published[id]
	}
	return acknowledged, nil
}

// removeReplayed deletes the frames that are replayed intact from hashes. It returns
// io.EOF after a complete replay.
func removeReplayed(replayClient *client.Client, match string, hashes map[protocol.FrameID]string) error {
	reader, err := replayClient.Replay(context.Background(), match, client.ReplayOptions{})
	if err != nil {
		return err
	}
	defer reader.Close()
	for {
		frame, err := reader.ReadFrame()
		if err != nil {
			return err
		}
		if hashes[frame.FrameID] == fmt.Sprintf("%x", sha256.Sum256(frame.Payload)) {
			delete(hashes, frame.FrameID)
		}
	}
}

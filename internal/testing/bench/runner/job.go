package runner

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/gobwas/ws"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/netio/wsconn"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/testing/bench/audience"
	"tuvalo.example/spectator/internal/testing/bench/encoder"
	"tuvalo.example/spectator/internal/testing/bench/replayer"
	"tuvalo.example/spectator/internal/testing/bench/report"
	"tuvalo.example/spectator/internal/testing/bench/runclock"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
	"tuvalo.example/spectator/protocol"
)

const (
	// WorkerCommand is the subcommand of tuvalo-bench that calls RunJob.
	WorkerCommand = "worker"
	// tokenLifetime exceeds the longest run plus any plausible wall clock offset.
	tokenLifetime = 48 * time.Hour
)

// job is the input of a child process. One of Encoder, Audience, Replay and Shard is set.
type job struct {
	ScenarioName   string
	ScenarioSource []byte
	Seed           int64
	Clock          runclock.Clock
	Access         clusterAccess
	// CoreCount is the worker's GOMAXPROCS, or 0 for the default.
	CoreCount int

	Encoder  *encoderJob
	Audience *audienceJob
	Replay   *replayer.Config
	Shard    *Options
}

type encoderJob struct{ MatchIndexes []int }

type audienceJob struct {
	WorkerIndex, WorkerCount int
	Relays                   []protocol.Endpoint
}

// clusterAccess is what a client needs to reach the cluster.
type clusterAccess struct {
	Coordinators []string
	// CredentialsDirectory is empty without TLS.
	CredentialsDirectory string
}

// loadOptions returns options with a new token for each request, as a game's
// backend would issue one per viewer.
func (a clusterAccess) loadOptions(scope auth.Scope) (client.Options, error) {
	options := client.Options{Coordinators: a.Coordinators}
	if a.CredentialsDirectory == "" {
		return options, nil
	}
	minter, err := auth.LoadMinter(a.CredentialsDirectory)
	if err != nil {
		return options, err
	}
	options.Token = func(_ context.Context, match string) (string, error) { return minter.Mint(scope, match, tokenLifetime) }
	options.TLS, err = auth.LoadClientTLS(filepath.Join(a.CredentialsDirectory, auth.CAFile))
	setServerName(options.TLS)
	return options, err
}

// setServerName makes config, if not nil, verify the name that is in every node
// certificate, so credentials can be created before the hosts' addresses are known.
func setServerName(config *tls.Config) {
	if config != nil {
		config.ServerName = auth.InternalServerName
	}
}

func (a clusterAccess) newClient(scope auth.Scope) (*client.Client, error) {
	options, err := a.loadOptions(scope)
	if err != nil {
		return nil, err
	}
	return client.New(options)
}

// RunJob executes the job file that a parent process wrote at path.
func RunJob(ctx context.Context, path string) error {
	work, err := report.ReadGobFile[job](path)
	if err != nil {
		return err
	}
	source, err := scenario.Parse(work.ScenarioSource)
	if err != nil {
		return err
	}
	source.Name, source.Seed = work.ScenarioName, work.Seed
	runtime.GOMAXPROCS(work.CoreCount)
	var output any
	switch {
	case work.Encoder != nil:
		return work.runEncoders(ctx, source, GetOutputPath(path))
	case work.Audience != nil:
		output, err = work.runAudience(ctx, source)
	case work.Replay != nil:
		output, err = work.runReplayViewers(ctx)
	default:
		work.Shard.Progress = os.Stderr
		output, err = RunShard(ctx, source, nil, *work.Shard)
	}
	if err != nil {
		return err
	}
	return report.WriteGobFile(GetOutputPath(path), output)
}

func (j *job) runEncoders(ctx context.Context, source *scenario.Scenario, outputPath string) error {
	publishClient, err := j.Access.newClient(auth.ScopePublish)
	if err != nil {
		return err
	}
	pipe, err := os.OpenFile(outputPath, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer pipe.Close()
	config := encoder.Config{Seed: source.Seed, Clock: j.Clock, Client: publishClient, Output: pipe}
	matches := source.ListMatches()
	for _, index := range j.Encoder.MatchIndexes {
		config.Matches = append(config.Matches, matches[index])
	}
	return encoder.Run(ctx, config)
}

// selectTicketServers returns the relays' URLs, which operators publish, unless the relays are of a release that
// serves no API. Its viewers ask the coordinators, as its manual says.
func (j *job) selectTicketServers(ctx context.Context, options client.Options) ([]string, error) {
	options.Coordinators = nil
	for _, relay := range j.Audience.Relays {
		address := strings.TrimSuffix(strings.TrimPrefix(relay.URL, "ws"), protocol.SubscribePath)
		options.Coordinators = append(options.Coordinators, "http"+address)
	}
	relays, err := client.New(options)
	if err != nil {
		return nil, err
	}
	defer relays.Close()
	err = relays.Call(ctx, http.MethodGet, "/healthz", auth.AnyMatch, nil)
	if err != nil && protocol.AsError(err).Code == protocol.CodeBadRequest {
		return j.Access.Coordinators, nil
	}
	return options.Coordinators, nil
}

func (j *job) runAudience(ctx context.Context, source *scenario.Scenario) (any, error) {
	options, err := j.Access.loadOptions(auth.ScopeWatch)
	if err != nil {
		return nil, err
	}
	options.Coordinators, err = j.selectTicketServers(ctx, options)
	if err != nil {
		return nil, err
	}
	return audience.Run(ctx, audience.Config{
		Scenario: source, WorkerIndex: j.Audience.WorkerIndex, WorkerCount: j.Audience.WorkerCount,
		Start: clock.FromTime(j.Clock.ToTime(0)), Relays: j.Audience.Relays,
		Coordinators: options.Coordinators, TLS: options.TLS, Token: options.Token,
		JoinsInOneConnection: speaksJoinSubprotocol(ctx, options),
	})
}

// speaksJoinSubprotocol is false for a release that refuses the WebSocket handshake of a join, so that
// a comparison does not charge it for one.
func speaksJoinSubprotocol(ctx context.Context, options client.Options) bool {
	server := protocol.NewEndpoint("", options.Coordinators[0], protocol.SubscribePath)
	offer := protocol.ListJoinSubprotocols(&protocol.Subscribe{Match: "probe", Ticket: new(protocol.TicketOptions)})
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	connection, err := wsconn.DialSubprotocols(ctx, server.URL, options.TLS, offer)
	if err == nil {
		connection.Close()
	}
	_, isRefused := errors.AsType[ws.StatusError](err)
	return !isRefused
}

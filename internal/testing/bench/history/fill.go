package history

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	archivestore "tuvalo.example/spectator/internal/archive/store"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/consensus"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/protocol"
)

const (
	// At the peak, maxRoundSize matches end in each roundDuration. Here they all end within roundEndSpread.
	maxRoundSize   = 2000
	minRoundCount  = 5
	roundDuration  = 10 * time.Minute
	roundEndSpread = time.Second
	// One match in interruptionPeriod has no End.
	interruptionPeriod = 100
	filledFrameCount   = 2
	frameInterval      = time.Second / 30

	etcdPrefix     = "/tuvalo/"
	etcdQuotaBytes = 8 << 30
)

var streamConfig = protocol.StreamConfig{
	Epoch: 1, Codec: "avc1.42c01f", Width: 1280, Height: 720, BitrateKbps: 2500, KeyframeIntervalMillis: 2000,
}

// dataset describes the filled matches, which are numbered in the order of their ends.
type dataset struct {
	MatchCount int       `json:"match_count"`
	FilledAt   time.Time `json:"filled_at"`
}

func (d *dataset) getRoundSize() int { return max(1, min(maxRoundSize, d.MatchCount/minRoundCount)) }

func (d *dataset) getEndTime(index int) time.Time {
	size := d.getRoundSize()
	age := time.Duration(d.MatchCount/size+1-index/size) * roundDuration
	return d.FilledAt.Add(roundEndSpread*time.Duration(index%size)/time.Duration(size) - age)
}

// getUptime returns the coordinators' uptime at instant. It began a round before the first end.
func (d *dataset) getUptime(instant time.Time) time.Duration {
	return instant.Sub(d.getEndTime(0)) + roundDuration
}

// formatMatchID scatters the IDs, so that their order is unrelated to that of the ends.
func formatMatchID(index int) string {
	return fmt.Sprintf("%016x-%d", xxhash.Sum64String(fmt.Sprint(index)), index)
}

func formatPayload(id string, sequence uint32) []byte { return fmt.Append(nil, id, " ", sequence) }

// newMatch returns a decided record, and what each of its archive nodes stores.
func (d *dataset) newMatch(index int, archives []string) (match store.Match, records []record.Record) {
	match.Match, match.Epoch, match.Nonce, match.Archives = formatMatchID(index), 1, mathrand.Uint32(), archives
	match.State, match.EndedAt, match.Abandoned = protocol.MatchEnded, d.getEndTime(index), index%interruptionPeriod == 1
	match.StartedAt, match.Origins = match.EndedAt.Add(-roundDuration), []string{"origin-0", "origin-1"}
	match.Incarnation, match.RecordVersion, match.RequestID = cluster.NewMatchKey(match.Match, match.StartedAt), 3, rand.Text()
	match.EndMark = store.EndMark{EndedAt: match.EndedAt, Uptime: d.getUptime(match.EndedAt)}
	var voters []cluster.Member
	for _, node := range archives {
		voters = append(voters, cluster.Member{Node: node, Process: "PROCESS00000", Disk: "DISK00000000"})
	}
	match.Ledgers = match.Ledgers.Append(1, mathrand.Uint32(), voters)
	records = append(records, record.NewEpoch(match.Key(), 1, &record.Descriptor{
		Config: streamConfig, ReplicaSet: match.ReplicaSet, Origins: match.Origins, Nonce: match.Nonce,
	}))
	epoch := cluster.DecidedEpoch{Epoch: 1, Nonce: match.Nonce, Frames: cluster.NewRangeSet(1, filledFrameCount), Digest: record.EmptyDigest}
	for sequence := uint32(1); sequence <= filledFrameCount; sequence++ {
		frame := record.NewMarker(record.TypeFrame, match.Key(), protocol.FrameID{Epoch: 1, Sequence: sequence})
		epoch.LastTimestamp = protocol.ToMicroseconds(time.Duration(sequence-1) * frameInterval)
		frame.Timestamp, frame.Payload = epoch.LastTimestamp.Duration(), formatPayload(match.Match, sequence)
		if frame.ReceivedAt = match.StartedAt.Add(frame.Timestamp).UnixMicro(); sequence > 1 {
			frame.Kind, frame.Reference = protocol.T0, sequence-1
		}
		records, epoch.Digest = append(records, frame), epoch.Digest+record.HashFrame(sequence, frame.ComputeContentChecksum())
	}
	decision := cluster.Decision{Through: match.Ledgers.GetLast().LedgerID, Floor: match.Ledgers.Floor, Epochs: []cluster.DecidedEpoch{epoch}}
	if match.CloseLedger(); !match.Abandoned {
		decision.Through, decision.Floor, match.LastSequence = match.Ledgers.GetLast().LedgerID, cluster.FinalFloor, filledFrameCount
		records = append(records, record.NewMarker(record.TypeEnd, match.Key(), protocol.FrameID{Epoch: 1, Sequence: filledFrameCount}))
	}
	match.ApplyDecision(decision)
	match.Duration = epoch.LastTimestamp
	return match, append(records, record.NewMatch(&match.MatchRecord))
}

// fillNodes writes the matches through the product's stores, into the data directories of archives and of one coordinator.
// With an objectDirectory, it writes only those that stay there.
func (d *dataset) fillNodes(ctx context.Context, coordinator *localcluster.Node, archives []*localcluster.Node, objectDirectory string) (err error) {
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError}))
	stores, ids := map[string]*archivestore.Store{}, []string{}
	for _, node := range archives {
		opened, openError := archivestore.Open(archivestore.Options{Node: node.ID, Directory: node.DataDirectory, Logger: logger})
		if openError != nil {
			return openError
		}
		defer func() { err = errors.Join(err, opened.Close()) }()
		stores[node.ID], ids = opened, append(ids, node.ID)
	}
	return useEtcd(ctx, coordinator, logger, func(ctx context.Context, client *clientv3.Client) error {
		hasBucket := objectDirectory != ""
		if hasBucket {
			if err := store.WriteDirectory(ctx, client, etcdPrefix, objectDirectory); err != nil {
				return err
			}
		}
		writers, ctx := errgroup.WithContext(ctx)
		writers.SetLimit(2 * (len(stores) + 1)) // the next round is ready when a store has finished one
		for first := 0; first < d.MatchCount && ctx.Err() == nil; first += maxRoundSize {
			matches, recordsByNode := d.newMatches(first, min(first+maxRoundSize, d.MatchCount), ids, hasBucket)
			// The surplus of uptime leaves the age of a match to the wall clock, which also runs while the cluster does not.
			uptime := d.getUptime(d.FilledAt.Add(24 * time.Hour))
			writers.Go(func() error { return store.WriteHistory(ctx, client, etcdPrefix, matches, uptime) })
			for node, records := range recordsByNode {
				writers.Go(func() error { return stores[node].Merge(ctx, records...) })
			}
		}
		return writers.Wait()
	})
}

func (d *dataset) newMatches(first, end int, nodes []string, hasBucket bool) (matches []store.Match, recordsByNode map[string][]record.Record) {
	recordsByNode = map[string][]record.Record{}
	for index := first; index < end; index++ {
		mathrand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		match, records := d.newMatch(index, slices.Clone(nodes[:nodeapi.ReplicaCount]))
		if hasBucket && match.IsFinished() {
			continue
		}
		for _, node := range match.Archives {
			recordsByNode[node] = append(recordsByNode[node], records...)
		}
		matches = append(matches, match)
	}
	return matches, recordsByNode
}

// useEtcd runs the etcd of coordinator as the only member. The other coordinators join it at their first start.
func useEtcd(
	parent context.Context, coordinator *localcluster.Node, logger *slog.Logger, use func(context.Context, *clientv3.Client) error,
) error {
	member, err := consensus.NewMember(consensus.MemberConfig{
		Directory: coordinator.DataDirectory, SelfURL: coordinator.InternalURL, URLs: []string{coordinator.InternalURL},
		QuotaBytes: etcdQuotaBytes, Security: auth.NewInsecure(), Logger: logger,
	})
	if err := errors.Join(err, os.MkdirAll(coordinator.DataDirectory, 0o700)); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(parent)
	defer stop()
	var useError error
	err = member.Run(ctx, func(ctx context.Context, client *clientv3.Client) {
		defer stop()
		useError = use(ctx, client)
	})
	return errors.Join(err, useError, parent.Err())
}

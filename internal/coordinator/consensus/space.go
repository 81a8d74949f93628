package consensus

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	etcdbackend "go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"tuvalo.example/spectator/internal/node/wait"
)

const (
	reclaimInterval = 500 * time.Millisecond
	// reclaimPauseFactor keeps a member available for the deletions that a full database needs,
	// because defragmentation blocks it.
	reclaimPauseFactor = 4
	// minReclaimBytes is the least waste that is worth a compaction or a defragmentation.
	minReclaimBytes = 1 << 20
	// releaseCommitCount commits follow a compaction. bbolt counts its pages as used until one commit after
	// the end of the earlier reads has released them, and another has updated the statistics.
	releaseCommitCount = 3
	// minOvertakingWriteCount writes during those commits can make another compaction necessary.
	minOvertakingWriteCount = 4
	// retainedPassCount passes take at least 2 s. A compaction spares their revisions, because a burst of writes leaves
	// watches behind. A coordinator whose watch is compacted must load everything again, and grants nothing meanwhile.
	retainedPassCount = 4
)

// spaceReclaimer keeps one member's database file proportional to its current records.
// etcd itself neither shrinks the file nor clears the alarm that its quota raises.
type spaceReclaimer struct {
	member *Member
	server *etcdserver.EtcdServer
	// backend is the database that the other fields describe. A snapshot from the leader replaces it.
	backend etcdbackend.Backend
	// compactedBytes were in use after the last compaction, or at a start that followed it closely.
	compactedBytes                          int64
	compactedRevision, defragmentedRevision int64
	remainingCommitCount                    int
	// recentRevisions has the revision at each of the latest passes, oldest first.
	recentRevisions []int64
}

// recordRevision returns the latest revision that watches have had time to pass.
func (r *spaceReclaimer) recordRevision(revision int64) int64 {
	r.recentRevisions = append(r.recentRevisions[max(len(r.recentRevisions)-retainedPassCount, 0):], revision)
	return r.recentRevisions[0]
}

func (m *Member) reclaimSpace(ctx context.Context, server *etcdserver.EtcdServer) {
	reclaimer := spaceReclaimer{member: m, server: server}
	for pause := reclaimInterval; wait.Sleep(ctx, pause+rand.N(reclaimInterval)) == nil; {
		startedAt := time.Now()
		if err := reclaimer.reclaimOnce(ctx); err != nil && ctx.Err() == nil {
			m.config.Logger.Warn("cannot reclaim space in etcd", "error", err)
		}
		pause = reclaimInterval + reclaimPauseFactor*time.Since(startedAt)
	}
}

func (r *spaceReclaimer) reclaimOnce(ctx context.Context) error {
	if r.server.Leader() == 0 {
		return nil
	}
	backend, revision, quota := r.server.Backend(), r.server.KV().Rev(), r.member.config.QuotaBytes
	if backend != r.backend {
		// Every member reads its whole database for a compaction, so a start alone causes none.
		if r.backend, r.compactedBytes, r.compactedRevision = backend, 0, r.server.KV().FirstRev(); !r.hasManyWrites(ctx, revision) {
			r.compactedBytes = backend.SizeInUse()
		}
	}
	isOvertaken := r.releasePages(ctx, revision)
	alarms := slices.DeleteFunc(r.server.Alarms(), func(alarm *etcdserverpb.AlarmMember) bool {
		return alarm.Alarm != etcdserverpb.AlarmType_NOSPACE
	})
	// Scattered deletions free no whole page, so SizeInUse cannot tell what a full database would gain.
	isUrgent := (len(alarms) > 0 || backend.Size() >= quota) && revision != r.defragmentedRevision
	r.compactedBytes = min(r.compactedBytes, backend.SizeInUse())
	target := r.recordRevision(revision)
	if isUrgent || backend.SizeInUse() > quota/2 {
		target = revision
	}
	if isUrgent || isOvertaken || backend.SizeInUse()-r.compactedBytes > max(minReclaimBytes, r.compactedBytes/8) {
		_, err := r.server.Compact(ctx, &etcdserverpb.CompactionRequest{Revision: target, Physical: true})
		if err != nil && !errors.Is(err, mvcc.ErrCompacted) { // by another member
			return err
		}
		r.compactedBytes, r.compactedRevision, r.remainingCommitCount = backend.SizeInUse(), target, releaseCommitCount
	}
	if isUrgent || backend.Size() > 2*backend.SizeInUse()+minReclaimBytes {
		if err := r.defragment(ctx, revision); err != nil {
			return err
		}
	}
	if backend.Size() > quota-quota/16 { // the alarm would return at once
		return nil
	}
	return r.clearAlarms(ctx, alarms)
}

// releasePages makes one of the commits after a compaction. At the last, it reports whether so many
// records were rewritten meanwhile that compactedBytes may consist largely of their old versions.
func (r *spaceReclaimer) releasePages(ctx context.Context, revision int64) (isOvertaken bool) {
	if r.remainingCommitCount == 0 {
		return false
	}
	r.server.Backend().ForceCommit()
	if r.remainingCommitCount--; r.remainingCommitCount > 0 {
		return false
	}
	return r.hasManyWrites(ctx, revision)
}

// hasManyWrites compares the number of revisions from compactedRevision to revision with that of the keys.
func (r *spaceReclaimer) hasManyWrites(ctx context.Context, revision int64) bool {
	allKeys := &etcdserverpb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, CountOnly: true, Serializable: true}
	response, err := r.server.Range(ctx, allKeys)
	return err == nil && revision-r.compactedRevision > max(minOvertakingWriteCount, response.Count/8)
}

// defragment does nothing while a peer defragments, so that two coordinators keep answering.
func (r *spaceReclaimer) defragment(ctx context.Context, revision int64) error {
	r.member.isDefragmenting.Store(true)
	defer r.member.isDefragmenting.Store(false)
	if slices.ContainsFunc(r.member.fetchPeerStates(ctx), func(peer memberState) bool { return peer.Defragmenting }) || ctx.Err() != nil {
		return nil
	}
	if err := r.server.Defragment(); err != nil {
		return err
	}
	r.defragmentedRevision = revision
	r.member.config.Logger.Info("defragmented etcd", "database_bytes", r.server.Backend().Size())
	return nil
}

// clearAlarms also clears those of former members, because each restart changes a member's ID.
func (r *spaceReclaimer) clearAlarms(ctx context.Context, alarms []*etcdserverpb.AlarmMember) error {
	for _, alarm := range alarms {
		if id := types.ID(alarm.MemberID); id != r.server.MemberID() && r.server.Cluster().Member(id) != nil {
			continue
		}
		request := &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm}
		if _, err := r.server.Alarm(ctx, request); err != nil {
			return err
		}
	}
	return nil
}

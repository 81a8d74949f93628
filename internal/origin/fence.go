package origin

import (
	"context"
	"slices"
	"sync"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

// maxFenceCount entries take at most about 20 MiB.
const maxFenceCount = 100_000

// fenceTable keeps the highest epoch of each match whose encoder was replaced, also after
// the match is closed: during an archive outage, nothing else stops the old encoder's End.
// It is safe for concurrent use. See journal/decisions/match-end.md.
type fenceTable struct {
	mutex      sync.Mutex
	epochs     map[cluster.MatchKey]uint32
	wasCleared bool // at maxFenceCount
}

func (t *fenceTable) addEpoch(match cluster.MatchKey, epoch uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if epoch <= max(t.epochs[match], 1) {
		return
	}
	if t.epochs == nil {
		t.epochs = map[cluster.MatchKey]uint32{}
	} else if len(t.epochs) >= maxFenceCount {
		clear(t.epochs)
		t.wasCleared = true
	}
	t.epochs[match] = epoch
}

// getEpoch returns 0 for a match without a fence. isComplete is false once a fence has been discarded.
func (t *fenceTable) getEpoch(match cluster.MatchKey) (epoch uint32, isComplete bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.epochs[match], !t.wasCleared
}

// knowsEveryFence reports whether this process would know if the peer's epoch had been fenced.
func (p *encoderPeer) knowsEveryFence() bool {
	_, isComplete := p.origin.fences.getEpoch(p.key)
	return p.match.verifiedEpoch.Load() == p.assignment.Epoch ||
		isComplete && slices.Contains(p.assignment.OriginInstances, p.origin.Membership.Instance())
}

// verifyEpoch asks the coordinators whether the peer's epoch is current, until they answer or ctx ends.
func (p *encoderPeer) verifyEpoch(ctx context.Context) {
	match, epoch := p.key, p.assignment.Epoch
	err := p.origin.Membership.VerifyEpoch(ctx, match, epoch)
	for isRetryable(err) && wait.Sleep(ctx, coordinatorRetryInterval) == nil {
		err = p.origin.Membership.VerifyEpoch(ctx, match, epoch)
	}
	if err == nil {
		p.match.verifiedEpoch.Store(epoch)
		p.origin.Logger.Debug("epoch verified", "match", match, "epoch", epoch)
	} else if isReplaced(err) {
		p.Refuse(err)
	}
}

func isReplaced(err error) bool {
	return err != nil && protocol.AsError(err).Code == protocol.CodeEncoderReplaced
}

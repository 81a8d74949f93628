// Package grant decides whether an encoder gets a new epoch of a match, and on
// which nodes. It does no I/O and reads no clock.
package grant

import (
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

const (
	// ConnectGrace is how long a grant that has produced no frame excludes other encoders.
	ConnectGrace = 2 * time.Second
	// timestampMargin separates epochs. It covers frames that viewers got from an
	// origin that then failed before it saved them. The odd microsecond keeps the
	// new epoch off the old one's frame times.
	timestampMargin = time.Second + 501*time.Microsecond
)

// OriginEvidence is what a coordinator learned about one origin of a match.
type OriginEvidence struct {
	ID string
	// Status is nil if the origin did not answer the probe.
	Status *protocol.EncoderStatus
	// Live is true if any coordinator is in contact with the origin.
	Live bool
	// ReportedPublishing is true if a current heartbeat says that it receives the match.
	ReportedPublishing bool
}

// Evidence is what a coordinator learned about a match's current epoch.
type Evidence struct {
	Origins []OriginEvidence
	// ArchivedTimestamp is the last saved timestamp, if ArchivesAnswered.
	ArchivedTimestamp time.Duration
	// ArchivesAnswered is true if archive nodes that can prove absence have fenced the epoch and hold no End.
	ArchivesAnswered bool
	// RelayedTimestamp is the highest that relays have reported. It can raise the next base by at most
	// MatchAge, the time since the match started, so that a relay's key cannot exhaust the timestamps.
	RelayedTimestamp, MatchAge time.Duration
	// GrantAge is the monotonic time since the epoch was granted, if GrantAgeKnown.
	GrantAge      time.Duration
	GrantAgeKnown bool
}

// CheckEncoderAbsent returns nil if the encoder of current may be replaced.
// Otherwise the error is CodeEncoderActive, or CodeUnavailable for lack of evidence.
func CheckEncoderAbsent(current cluster.Assignment, evidence Evidence) error {
	var answered, anyLive, unconfirmed bool
	for _, origin := range evidence.Origins {
		if origin.Status != nil && origin.Status.Publishing && origin.Status.Epoch >= current.Epoch {
			return protocol.Errorf(protocol.CodeEncoderActive,
				"another encoder is publishing match %q in epoch %d", current.Match, origin.Status.Epoch)
		}
		answered, anyLive = answered || origin.Status != nil, anyLive || origin.Live
		unconfirmed = unconfirmed || origin.Status == nil && origin.ReportedPublishing
	}
	if evidence.GrantAgeKnown && evidence.GrantAge < ConnectGrace && evidence.findLastTimestamp() <= current.TimestampBase.Duration() {
		return protocol.Errorf(protocol.CodeEncoderActive,
			"another encoder was granted match %q less than %v ago", current.Match, ConnectGrace)
	}
	if unconfirmed || anyLive && !answered {
		return protocol.Errorf(protocol.CodeUnavailable,
			"cannot ask origins %v whether an encoder is publishing match %q", current.Origins, current.Match)
	}
	return nil
}

// CheckEndAbsent returns nil if origins prove that none of them has confirmed an End of
// current. Otherwise the error is CodeMatchEnded, or CodeUnavailable for lack of evidence.
//
// An origin forgets an End when it restarts. Its answer therefore counts only if the
// process is older than the grant, as those in grantInstances are, or if the encoder
// connected to it, which an encoder does not do after a confirmation.
func CheckEndAbsent(current cluster.Assignment, grantInstances []uint64, origins []OriginEvidence) (err error) {
	for _, origin := range origins {
		status := origin.Status
		if status != nil && status.EndedEpoch == current.Epoch {
			return protocol.Errorf(protocol.CodeMatchEnded, "origin %s holds the End of epoch %d of match %q", origin.ID, current.Epoch, current.Match)
		}
		if status == nil || status.ConnectedEpoch != current.Epoch && (status.Instance == 0 || !slices.Contains(grantInstances, status.Instance)) {
			err = protocol.Errorf(protocol.CodeUnavailable,
				"cannot tell whether match %q has ended: archive nodes %v cannot prove it, and origin %s is unreachable or has restarted",
				current.Match, current.Archives, origin.ID)
		}
	}
	return err
}

// PlanNextEpoch returns the successor of current. Its Origins are only those
// worth keeping, the ones that answered first; Selector.ChooseOrigins completes them.
func PlanNextEpoch(current cluster.Assignment, evidence Evidence) (cluster.Assignment, error) {
	next := current
	next.Origins = nil
	var silent []string
	for _, origin := range evidence.Origins {
		if origin.Status != nil {
			// An origin knows a higher epoch than etcd after a restore from a backup.
			next.Epoch, next.Origins = max(next.Epoch, origin.Status.Epoch), append(next.Origins, origin.ID)
		} else if origin.Live {
			silent = append(silent, origin.ID)
		}
	}
	next.Epoch, next.Origins = next.Epoch+1, append(next.Origins, silent...)

	base := current.TimestampBase.Duration()
	last := max(base, evidence.findLastTimestamp())
	switch {
	case evidence.ArchivesAnswered:
	case evidence.GrantAgeKnown:
		last = max(last, base+evidence.GrantAge) // an encoder runs no faster than real time
	case last == base && len(current.Archives) > 0:
		return cluster.Assignment{}, protocol.Errorf(protocol.CodeUnavailable,
			"no reachable origin or archive node knows the last timestamp of match %q", current.Match)
	}
	last = max(last, min(evidence.RelayedTimestamp, last+min(evidence.MatchAge, (protocol.MaxTime-last)/2)))
	next.TimestampBase = protocol.ToMicroseconds(last + timestampMargin)
	return next, nil
}

// IsBaseOvertaken reports whether the old encoder reached the timestamp base of
// next between the probe and the fence, as one that resumes from a pause can.
func IsBaseOvertaken(next cluster.Assignment, afterFence Evidence) bool {
	// Once the encoder of next has connected, the last timestamp can be its own.
	isInUse := slices.ContainsFunc(afterFence.Origins, func(origin OriginEvidence) bool {
		return origin.Status != nil && origin.Status.ConnectedEpoch == next.Epoch
	})
	return !isInUse && afterFence.findLastTimestamp() >= next.TimestampBase.Duration()
}

func (e Evidence) findLastTimestamp() time.Duration {
	last := e.ArchivedTimestamp
	for _, origin := range e.Origins {
		if origin.Status != nil {
			last = max(last, origin.Status.LastTimestamp.Duration())
		}
	}
	return last
}

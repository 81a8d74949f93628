package coordinator

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/grant"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/protocol"
)

const (
	// maxScheduledMatches bounds the records that no retention limit covers.
	maxScheduledMatches  = 10_000
	maxTitleLength       = 200
	maxScheduleSize      = 8 << 10
	defaultScheduledKbps = 2500
)

// handleSchedule creates a scheduled match, or replaces the schedule of one.
func (s *server) handleSchedule(request *http.Request, id string) (any, error) {
	schedule, err := readSchedule(request)
	if err != nil {
		return nil, err
	}
	for {
		lookup, err := s.lookUpStart(request.Context(), id)
		match := lookup.Match
		switch err = cmp.Or(err, getPrecondition(request).checkRevision(&match)); {
		case err != nil:
		case match.Revision == 0:
			match.MatchRecord, err = s.newScheduledMatch(id)
		case match.State == protocol.MatchLive:
			err = protocol.Errorf(protocol.CodeEncoderActive, "match %q has already started", id)
		case match.State != protocol.MatchScheduled:
			err = protocol.Errorf(protocol.CodeMatchEnded, "match %q is %s; schedule a new match ID", id, match.State)
		}
		if err != nil {
			return nil, err
		}
		match.Title, match.StartsAt, match.ScheduledKbps = schedule.Title, schedule.StartsAt, cmp.Or(schedule.BitrateKbps, defaultScheduledKbps)
		match.ScheduleVersion = max(match.ScheduleVersion+1, time.Now().UnixMilli())
		if schedule.Delay != nil {
			match.ScheduledDelay, match.DelayVersion = *schedule.Delay, match.ScheduleVersion
		}
		if match.Revision == 0 {
			match, err = s.store.CreateSchedule(request.Context(), match, maxScheduledMatches)
		} else {
			match, err = s.store.PutMatch(request.Context(), match)
		}
		if err == nil { // the catalog repeats a failed copy, but a loss of etcd must not remove a confirmed delay
			startError := s.nodes.Load().checkArchivesKnown()
			if copyError := s.catalog.StoreSchedule(request.Context(), match.MatchRecord); match.ScheduledDelay > 0 {
				err = cmp.Or(startError, copyError)
			}
		}
		if !errors.Is(err, store.ErrConflict) {
			return s.describeMatch(match.MatchRecord), err
		}
	}
}

// strictSchedule refuses unknown fields. Every field is optional, so a misspelt one would go unnoticed.
type strictSchedule protocol.Schedule

func (s *strictSchedule) UnmarshalJSON(body []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode((*protocol.Schedule)(s)); err != nil {
		return fmt.Errorf("%w; the fields are title, starts_at, bitrate_kbps and delay_ms", err)
	}
	return nil
}

func readSchedule(request *http.Request) (schedule protocol.Schedule, err error) {
	if request.ContentLength != 0 {
		err = httpapi.ReadJSON(request, maxScheduleSize, (*strictSchedule)(&schedule))
	}
	switch {
	case err != nil:
	case utf8.RuneCountInString(schedule.Title) > maxTitleLength || strings.ContainsFunc(schedule.Title, unicode.IsControl):
		err = protocol.Errorf(protocol.CodeBadRequest, "title %.40q must have at most %d characters, and no control character", schedule.Title, maxTitleLength)
	case schedule.BitrateKbps < 0 || schedule.BitrateKbps > protocol.MaxBitrateKbps:
		err = protocol.Errorf(protocol.CodeBadRequest, "bitrate_kbps %d must be between 0 and %d", schedule.BitrateKbps, protocol.MaxBitrateKbps)
	case schedule.Delay != nil:
		err = protocol.ValidateDelay(*schedule.Delay)
	}
	return schedule, err
}

// newScheduledMatch returns epoch 0 of a match. It has origins, so that relays can build its tree
// for waiting viewers, but no archive nodes yet.
func (s *server) newScheduledMatch(id string) (match cluster.MatchRecord, err error) {
	table := s.nodes.Load()
	origins := table.byRole[cluster.RoleOrigin]
	if !table.knowsEveryNode() && len(origins) < cluster.OriginCount {
		return match, errStarting
	}
	match.Match, match.Incarnation, match.State = id, cluster.NewMatchKey(id, time.Now()), protocol.MatchScheduled
	if s.useSelector(func(selector *grant.Selector) { match.Origins = selector.ChooseOrigins(origins, nil) }); len(match.Origins) == 0 {
		return match, protocol.Errorf(protocol.CodeUnavailable, "no origin is live")
	}
	return match, nil
}

// checkArchivesKnown fails while a quorum of archive nodes may have yet to send its first heartbeats, as after a loss of etcd.
func (t *nodeTable) checkArchivesKnown() error {
	if !t.knowsEveryNode() && len(t.byRole[cluster.RoleArchive]) < nodeapi.Quorum {
		return errStarting
	}
	return nil
}

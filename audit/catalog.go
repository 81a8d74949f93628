//go:build linux

package main

import (
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/audit/cluster"
	"tuvalo.example/spectator/audit/record"
	"tuvalo.example/spectator/audit/wire"
)

// changeTimeout is how long a backend repeats a change. It outlasts all faults of a scenario.
const changeTimeout = 2 * time.Minute

func (r *run) updateMatch(id string, change func(*record.Match)) {
	r.record.Update(func() {
		match := r.record.Matches[id]
		change(&match)
		r.record.Matches[id] = match
	})
}

func (r *run) copyMatches() (matches map[string]record.Match) {
	r.record.Update(func() { matches = maps.Clone(r.record.Matches) })
	return matches
}

// forEachMatch calls action for each finished match, 16 at a time.
func (r *run) forEachMatch(action func(id string, match record.Match)) {
	var group errgroup.Group
	group.SetLimit(16)
	for id, match := range r.copyMatches() {
		group.Go(func() error { action(id, match); return nil })
	}
	_ = group.Wait() // No call fails.
}

// recordMatch schedules, publishes and ends a match, if crashesEncoder by a request. It reports whether a coordinator has described it as ended.
func (r *run) recordMatch(id string, stream wire.StreamOptions, duration time.Duration, crashesEncoder bool) bool {
	var grant wire.Grant
	code := r.client.PostJSON("/v1/matches/"+id+"/schedule", wire.Object{"title": id})
	if code == "ok" {
		grant, code = r.client.RequestGrant(id)
	}
	if r.expectResult("start of "+id, code, "ok", "unavailable", "overloaded"); code != "ok" {
		return false
	}
	p := r.startEncoder(grant, stream, cluster.ClientAddress)
	time.Sleep(duration)
	if crashesEncoder {
		p.crash()
		r.repeatChange(http.MethodPost, id, "/end", func(*record.Match) {})
	} else {
		p.end()
	}
	var entry record.Entry
	state := pollResult(changeTimeout, "ended", func() string {
		entry = r.describeMatch(id)
		return entry.State
	})
	if r.expectResult("state of "+id, state, "ended"); state == "ended" {
		r.updateMatch(id, func(match *record.Match) { match.Ended, match.EndedAt = time.Now(), entry.EndedAt })
	}
	return state == "ended"
}

// repeatChange repeats a request until it succeeds, and then calls confirm.
func (r *run) repeatChange(method, id, suffix string, confirm func(*record.Match)) {
	name, isRepeated := method+" "+id+suffix, false
	code := pollResult(changeTimeout, "ok", func() string {
		code := r.client.CallAPI(method, "/v1/matches/"+id+suffix, nil)
		if isRepeated && method == http.MethodDelete && suffix == "" && code == "unknown_match" {
			return "ok" // An earlier attempt has deleted it, and the coordinators have since lost their records of deletions.
		}
		isRepeated = true
		r.expectResult("attempt of "+name, code, "ok", "unavailable", "overloaded")
		return code
	})
	if r.expectResult(name, code, "ok"); code == "ok" {
		r.updateMatch(id, confirm)
		r.describeMatch(id)
	}
}

func (r *run) keepMatch(id string) {
	r.repeatChange(http.MethodPost, id, "/keep", func(match *record.Match) { match.Kept = time.Now() })
}

func (r *run) deleteMatch(id string) {
	r.updateMatch(id, func(match *record.Match) { match.DeletionRequested = time.Now() })
	r.repeatChange(http.MethodDelete, id, "", func(match *record.Match) { match.Deleted = time.Now() })
}

// describeMatch returns the description, with an error code or "stale" as its state unless it is current.
func (r *run) describeMatch(id string) (entry record.Entry) {
	listing := record.Listing{Interval: record.Interval{Start: time.Now()}, Prefix: id, IsDescription: true}
	if code := r.client.CallAPI(http.MethodGet, "/v1/matches/"+id, &entry); code != "ok" {
		entry.State = code
	} else if entry.Stale && entry.State != "deleted" {
		entry.State = "stale"
	}
	switch entry.State {
	case "unavailable", "overloaded", "stale":
		return entry
	case "ended":
		listing.Entries = []record.Entry{entry}
	}
	r.addListing(listing)
	return entry
}

func (r *run) addListing(listing record.Listing) {
	listing.End = time.Now()
	r.record.Update(func() { r.record.Listings = append(r.record.Listings, listing) })
}

// listEndedMatches reads all pages, each from another coordinator. It returns "ok", "stale" or an error code.
func (r *run) listEndedMatches(listing record.Listing) string {
	query := url.Values{"state": {"ended"}, "limit": {"23"}, "prefix": {listing.Prefix}}
	if listing.IsNewestFirst {
		query.Set("order", "newest")
	}
	if !listing.Since.IsZero() {
		query.Set("ended_since", listing.Since.Format(time.RFC3339))
		query.Set("ended_before", listing.Before.Format(time.RFC3339))
	}
	for listing.Start = time.Now(); ; {
		var page struct {
			Matches []record.Entry
			Next    string
			Stale   bool
		}
		code := r.client.CallAPI(http.MethodGet, "/v1/matches?"+query.Encode(), &page)
		if r.expectResult("list "+query.Encode(), code, "ok", "unavailable", "overloaded"); code != "ok" {
			return code
		}
		if page.Stale {
			return "stale"
		}
		listing.Entries = append(listing.Entries, page.Matches...)
		if query.Set("after", page.Next); page.Next == "" {
			r.addListing(listing)
			return "ok"
		}
	}
}

// readMatch replays, downloads and describes a finished match.
func (r *run) readMatch(id string, mustSucceed bool) {
	r.replayMatch(id, 0, 0, mustSucceed)
	download := record.Download{Match: id, Name: "recording.webm", Started: time.Now()}
	if content, isSeekable, code := r.client.DownloadFile("/v1/matches/" + id + "/" + download.Name); code == "ok" {
		if !isSeekable { // A coordinator that had not learned of the end signed the URL.
			download.Name += " as a stream"
		}
		download.Checksum = crc32.ChecksumIEEE(content)
		r.record.Update(func() { r.record.Downloads = append(r.record.Downloads, download) })
	}
	r.describeMatch(id)
}

// startCatalogReads keeps reading and listing the finished matches.
func (r *run) startCatalogReads() (stop func()) {
	return r.repeatInBackground(150*time.Millisecond, func(iteration int) {
		ids := slices.Sorted(maps.Keys(r.copyMatches()))
		if len(ids) == 0 {
			return
		}
		switch id := ids[rand.N(len(ids))]; iteration % 12 {
		case 0:
			r.listEndedMatches(record.Listing{IsNewestFirst: iteration%24 == 0})
		case 3:
			r.listEndedMatches(record.Listing{Prefix: id[:len(id)-1]})
		case 6:
			since := time.Now().Add(-rand.N(time.Minute)).UTC().Truncate(time.Second)
			r.listEndedMatches(record.Listing{IsNewestFirst: true, Since: since, Before: since.Add(10 * time.Second)})
		case 1, 4, 7, 10:
			r.readMatch(id, false)
		default:
			r.readMatch(ids[max(0, len(ids)-1-rand.N(15))], false) // These are being uploaded or deleted.
		}
	})
}

// readCatalog requires both orders of the list, and a replay of every match that is not deleted.
func (r *run) readCatalog(cause string) {
	r.waitUntilRecovered(cause)
	for _, isNewestFirst := range []bool{false, true} {
		r.waitUntil(fmt.Sprint("list after ", cause), "ok", func() string { return r.listEndedMatches(record.Listing{IsNewestFirst: isNewestFirst}) })
	}
	r.logStep("read all matches after %s", cause)
	r.forEachMatch(func(id string, _ record.Match) { r.readMatch(id, true) })
}

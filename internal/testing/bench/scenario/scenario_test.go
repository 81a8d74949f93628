package scenario

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

const minimalSource = `duration: 60s
matches:
  - {name: ranked, count: 3, start_at: 1s, start_spread: 2s}
links:
  broadband: {rate_kbps: [50, 150], rtt_ms: 20}
viewers:
  - {name: crowd, count: 5, matches: ranked, link: broadband, initial_relay: 0}
faults:
  - {at: 5s, action: kill, target: "relay:busiest", duration: 1s}
expect:
  nodes.relay:0.rss_peak_mib: {max: 350}
`

func TestCommittedScenariosLoad(t *testing.T) {
	paths, _ := filepath.Glob("../../../../scenarios/*.yaml")
	if len(paths) == 0 {
		t.Fatal("found no scenario files")
	}
	for _, path := range paths {
		if _, err := Load(path); err != nil {
			t.Error(err)
		}
	}
}

func TestParseAppliesDefaultsInEveryEncoding(t *testing.T) {
	for _, source := range []string{minimalSource, "\ufeff" + strings.ReplaceAll(minimalSource, "\n", "\r\n")} {
		parsed, err := Parse([]byte(source))
		if err != nil {
			t.Fatal(err)
		}
		expectedMatch := MatchGroup{
			Name: "ranked", Count: 3, BitrateKbps: 2500, KeyframeInterval: 2 * time.Second, KeyframeSizeRatio: 8,
			FrameSizeCV: 0.3, TemporalLayers: 2, StartAt: time.Second, StartSpread: 2 * time.Second,
		}
		expectedViewers := ViewerGroup{
			Name: "crowd", Count: 5, Matches: "ranked", Link: "broadband", ZipfExponent: 1,
			Behavior: BehaviorNormal, InitialRelay: InitialRelay{IsSet: true},
		}
		if parsed.Matches[0] != expectedMatch || parsed.Viewers[0] != expectedViewers {
			t.Errorf("parsed %+v and %+v", parsed.Matches[0], parsed.Viewers[0])
		}
		if link := parsed.Links["broadband"]; link.RateKbps != (Range{50, 150}) || link.RTTMs != (Range{20, 20}) {
			t.Errorf("parsed link %+v", link)
		}
	}
}

func TestParseErrorsNameLineAndCause(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"count: 3", "cuont: 3", `line 3: unknown field "cuont"`},
		{"count: 3", "count: 2.5", "line 3: matches[0].count: expected an integer"},
		{"count: 3", "count: 3, count: 4", "line 3: field \"count\" is already set"},
		{"duration: 60s", "duration: 60", "line 1: duration: expected a duration with a unit"},
		{"[50, 150]", "[150, 50]", "line 5: links.broadband.rate_kbps: must satisfy"},
		{"[50, 150]", "[1, 2, 3]", "line 5: links.broadband.rate_kbps: expected a number or [low, high]"},
		{"rate_kbps: [50, 150], ", "", "line 5: links.broadband: needs exactly one of"},
		{"link: broadband", "link: dsl", `line 7: viewers[0].link: no link is called "dsl"`},
		{"initial_relay: 0", "initial_relay: 4", "line 7: viewers[0].initial_relay: must be between 0 and 3"},
		{"initial_relay: 0", "behavior: idle", "line 7: viewers[0].behavior: must be one of"},
		{"initial_relay: 0", "zipf_slices: 3", "line 7: viewers[0].zipf_slices: applies only with cluster.sites"},
		{"links:", "cluster: {sites: 5}\nlinks:", "line 4: cluster.sites: must be between 0 and 4"},
		{"links:", "cluster: {sites: 2, site_roles: [origin]}\nlinks:", "must include relay"},
		{"links:", "cluster: {sites: 2, site_roles: [relay, viewer]}\nlinks:", "site_roles[1]: must be one of"},
		{"at: 5s", "at: 60s", "line 9: faults[0].at: must be at least 0s and below"},
		{"relay:busiest", "relay:4", "line 9: faults[0].target: relay:4 does not exist"},
		{"relay:busiest", "archive:busiest", "line 9: faults[0].target: must be one of"},
		{"relay:busiest", "encoder:casual", `no match group is called "casual"`},
		{"action: kill", "action: throttle", "line 9: faults[0].rate_kbps: must be between"},
		{"action: kill", "action: kill, peers: relay", "applies only to actions partition and saturate"},
		{"action: kill", "action: saturate, rate_kbps: 1, peers: relay", "must be one of [viewer]"},
		{"action: kill", "action: saturate, rate_kbps: 1, queue_ms: 0", "applies only with peers: viewer"},
		{"action: kill", "action: kill, rtt_ms: 70", "applies only to action delay"},
		{"action: kill", "action: kill, stall: 1s", "faults[0].stall: applies only to action steal_cpu"},
		{"action: kill", "action: steal_cpu, stall: 1s, percent: 100", "faults[0].percent: must be between"},
		{"action: kill", "action: steal_cpu, percent: 50", "faults[0].stall: must be between"},
		{"{max: 350}", "{}", "line 11: expect.nodes.relay:0.rss_peak_mib: needs min, max or both"},
		{"{max: 350}", "{max: .nan}", "expected a finite number"},
		{"expect:", "---\nexpect:", "found a second"},
		{minimalSource, "", "the scenario is empty"},
	} {
		_, err := Parse([]byte(strings.Replace(minimalSource, test.old, test.replacement, 1)))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("with %q: error %v, expected %q", test.replacement, err, test.expected)
		}
	}
}

func TestListMatchesDependsOnlyOnSeed(t *testing.T) {
	parsed, err := Parse([]byte(minimalSource))
	if err != nil {
		t.Fatal(err)
	}
	matches := parsed.ListMatches()
	if len(matches) != 3 || matches[2].ID != "ranked-2" || !reflect.DeepEqual(matches, parsed.ListMatches()) {
		t.Fatalf("matches = %+v", matches)
	}
	for _, match := range matches {
		if match.Start < time.Second || match.Start >= 3*time.Second || match.End != time.Minute {
			t.Errorf("match %s runs from %v to %v", match.ID, match.Start, match.End)
		}
	}
	if parsed.Seed++; reflect.DeepEqual(matches, parsed.ListMatches()) {
		t.Error("another seed gave the same start times")
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(minimalSource))
	if source, err := os.ReadFile("../../../../scenarios/relay_failover.yaml"); err == nil {
		f.Add(source)
	}
	f.Fuzz(func(t *testing.T, source []byte) {
		parsed, err := Parse(source)
		if err != nil {
			return
		}
		for _, match := range parsed.ListMatches() {
			if match.Start < 0 || match.End < match.Start || match.End > parsed.Duration {
				t.Errorf("match %s runs from %v to %v in a run of %v", match.ID, match.Start, match.End, parsed.Duration)
			}
		}
	})
}

func TestRelayEnvironmentHoldsOnlyTheFieldsThatAreSet(t *testing.T) {
	for fields, expected := range map[string][]string{
		"relay_cores: 3": {"GOMAXPROCS=3"},
		"relay_max_viewers: 7, relay_coalesce_delay: 40ms": {"GOMAXPROCS=2", "TUVALO_MAX_VIEWERS=7", "TUVALO_COALESCE_DELAY=40ms"},
	} {
		parsed, err := Parse([]byte(minimalSource + "cluster: {" + fields + "}\n"))
		if err != nil {
			t.Fatal(err)
		}
		if environment := parsed.Cluster.ListRelayEnvironment(); !reflect.DeepEqual(environment, expected) {
			t.Errorf("%s: %v; expected %v", fields, environment, expected)
		}
	}
}

package runner

import (
	"reflect"
	"strings"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

func TestLayoutValidation(t *testing.T) {
	source, err := scenario.Parse([]byte(`{duration: 9s, tls: true,
cluster: {relays: 2, sites: 2, site_roles: [relay]}, matches: [{name: final}],
faults: [{at: 1s, action: throttle, rate_kbps: 9, target: "relay:1"},
{at: 2s, action: kill, target: "origin:busiest"}]}`))
	if err != nil {
		t.Fatal(err)
	}
	for expected, edit := range map[string]func(*Layout){
		"":                            func(*Layout) {},
		`unknown role "relays"`:       func(l *Layout) { l.Hosts["relays"] = nil },
		"--hosts encoder=":            func(l *Layout) { delete(l.Hosts, "encoder") },
		`--host "e" is in no`:         func(l *Layout) { l.Host = "e" },
		"multiple of 512":             func(l *Layout) { l.BasePort = 7000 },
		"needs --credentials":         func(l *Layout) { l.CredentialsDirectory = "" },
		"name the node by index":      func(l *Layout) { l.Hosts["origin"] = []string{"a", "d"} },
		"relay:1 shares host c with ": func(l *Layout) { l.Hosts["archive"] = []string{"c"} },
		"a multiple of the 2 sites":   func(l *Layout) { l.Hosts["relay"] = []string{"b"} },
	} {
		layout := &Layout{Host: "b", BasePort: DefaultBasePort, CredentialsDirectory: "credentials", Hosts: map[cluster.Role][]string{
			"coordinator": {"a"}, "origin": {"a"}, "archive": {"a"}, "relay": {"b", "c"}, "encoder": {"d"},
		}}
		edit(layout)
		if err := layout.validate(source); (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected %q", err, expected)
		}
	}
}

func TestPlanCoresLeavesHalfForTheRest(t *testing.T) {
	available := []int{0, 1, 2, 3, 8, 9, 10, 11}
	for _, test := range []struct {
		relayCount int
		options    Options
		expected   corePlan
	}{
		{2, Options{}, corePlan{relays: [][]int{{8, 9}, {10, 11}}, others: []int{0, 1, 2, 3}}},
		{3, Options{}, corePlan{others: available}},
		{2, Options{NoPinning: true}, corePlan{others: available}},
		{1, Options{RelayCores: []int{0, 1}, OtherCores: []int{9}}, corePlan{relays: [][]int{{0, 1}}, others: []int{9}}},
	} {
		if plan, err := planCores(available, test.relayCount, 2, &test.options); err != nil || !reflect.DeepEqual(plan, test.expected) {
			t.Errorf("%d relays with %+v: plan %+v, error %v", test.relayCount, test.options, plan, err)
		}
	}
	if _, err := planCores(available, 2, 2, &Options{RelayCores: []int{0, 1, 2}}); err == nil {
		t.Error("planCores gave 3 cores to 2 relays of 2 cores")
	}
}

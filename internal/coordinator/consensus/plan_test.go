package consensus

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestChooseStartAction(t *testing.T) {
	empty, leader := memberState{}, memberState{Joined: true, HasLeader: true}
	old, current := memberState{Joined: true, LogTerm: 2, LogIndex: 90}, memberState{Joined: true, LogTerm: 3, LogIndex: 50}
	rejoining, unreadable := memberState{Joined: true}, memberState{Joined: true, LogUnreadable: true}
	removed := memberState{Joined: true, Removed: true, LogTerm: 3, LogIndex: 50}
	copied, pairMember, witness := current, current, old
	copied.Copied, pairMember.MemberCount = true, 2
	witness.URL, witness.PeerIndexes = "witness", map[string]uint64{current.URL: current.LogIndex + 1}
	for name, test := range map[string]struct {
		self     memberState
		peers    []memberState
		elapsed  time.Duration
		expected startAction
	}{
		"first start":                        {empty, []memberState{empty, empty}, 0, actionBootstrap},
		"the absent peer may have data":      {empty, []memberState{empty}, time.Hour, actionWait},
		"two disks were lost":                {empty, []memberState{empty, current}, time.Hour, actionWait},
		"an empty disk never votes":          {empty, []memberState{current}, time.Hour, actionWait},
		"a quorum exists without this disk":  {current, []memberState{leader}, 0, actionRejoin},
		"partitioned from both peers":        {current, nil, time.Hour, actionWait},
		"the third member may still appear":  {current, []memberState{old}, 0, actionWait},
		"the third member is down":           {old, []memberState{current}, absentPeerTimeout, actionResume},
		"a copy needs the third member":      {copied, []memberState{old}, time.Hour, actionWait},
		"so does the peer of a copy":         {old, []memberState{copied}, time.Hour, actionWait},
		"a peer has seen a longer log here":  {current, []memberState{witness}, time.Hour, actionWait},
		"the peer's log was longer":          {witness, []memberState{current}, time.Hour, actionWait},
		"all three directories were moved":   {copied, []memberState{copied, copied}, 0, actionResume},
		"the second member crashed":          {pairMember, []memberState{empty, empty}, 0, actionRecover},
		"the oldest log does not vote":       {old, []memberState{current, current}, absentPeerTimeout, actionWait},
		"the newer logs elected nobody":      {old, []memberState{current, current}, peerElectionTimeout, actionResume},
		"the two newest logs form a quorum":  {current, []memberState{old, current}, 0, actionResume},
		"a disk was lost during a removal":   {current, []memberState{removed, empty}, 0, actionRecover},
		"a disk was lost during a rejoin":    {current, []memberState{rejoining, empty}, 0, actionRecover},
		"the removed member knows more":      {old, []memberState{removed, empty}, time.Hour, actionWait},
		"the absent peer may be a voter":     {current, []memberState{removed}, time.Hour, actionWait},
		"an unreadable log is a lost disk":   {current, []memberState{unreadable, empty}, time.Hour, actionWait},
		"a removed member does not resume":   {removed, []memberState{current, empty}, time.Hour, actionWait},
		"a single member gets two new peers": {current, []memberState{empty, empty}, 0, actionResume},
	} {
		if action := chooseStartAction(test.self, test.peers, 2, test.elapsed); action != test.expected {
			t.Errorf("%s: action = %s, expected %s", name, action, test.expected)
		}
	}
}

func TestNewMemberRejectsBadURLs(t *testing.T) {
	for expected, urls := range map[string][]string{
		"must list 1 or 3": {"http://a:1", "http://b:1"},
		"distinct URLs":    {"http://a:1", "http://a:1", "http://b:1"},
		"must include":     {"http://b:1"},
	} {
		_, err := NewMember(MemberConfig{SelfURL: "http://a:1", URLs: urls})
		testenv.RequireErrorContains(t, err, expected)
	}
}

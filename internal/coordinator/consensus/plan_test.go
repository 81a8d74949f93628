package consensus

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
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
	witness.PeerIndexes = map[string]uint64{"self": current.LogIndex + 1, "peer-0": current.LogIndex + 1}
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
		test.self.URL = "self"
		for index := range test.peers {
			test.peers[index].URL = fmt.Sprint("peer-", index)
		}
		if action := chooseStartAction(test.self, test.peers, 2, test.elapsed); action != test.expected {
			t.Errorf("%s: action = %s, expected %s", name, action, test.expected)
		}
	}
}

// Raft lets any two running members elect the one with the newer log. If one of them
// has a restored disk, that log may lack committed entries that only the third has.
func TestRestoredDiskNeverVotesInAPairWithoutTheNewestLog(t *testing.T) {
	var variants []memberState
	for logIndex := range uint64(3) {
		for _, isCopied := range []bool{false, true} {
			variants = append(variants, memberState{Joined: true, LogTerm: 1, LogIndex: logIndex + 1, Copied: isCopied})
		}
	}
	count := len(variants)
	for combination := range count * count * count {
		members := []memberState{variants[combination%count], variants[combination/count%count], variants[combination/count/count]}
		members[0].URL, members[1].URL, members[2].URL = "a", "b", "c"
		newest := slices.MaxFunc(members, compareLogs)
		for _, elapsed := range []time.Duration{0, time.Hour} {
			var voters []memberState
			for index, self := range members {
				if chooseStartAction(self, slices.Delete(slices.Clone(members), index, index+1), 2, elapsed) == actionResume {
					voters = append(voters, self)
				}
			}
			if len(voters) < 2 {
				t.Fatalf("after %v, only %d of %+v vote", elapsed, len(voters), members)
			}
			outdated := slices.DeleteFunc(voters, func(voter memberState) bool { return compareLogs(voter, newest) == 0 })
			if len(outdated) == 2 && (outdated[0].Copied || outdated[1].Copied) {
				t.Fatalf("after %v, %s and %s of %+v can elect a leader", elapsed, outdated[0].URL, outdated[1].URL, members)
			}
		}
	}
}

func TestPeerTimerCountsFromTheLastPeersFirstAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var timer peerTimer
		for index, step := range []struct{ peerCount, expectedSeconds int }{{0, 0}, {1, 0}, {1, 1}, {2, 0}, {1, 1}, {2, 2}, {0, 0}, {1, 0}} {
			if elapsed := timer.measureElapsed(step.peerCount); elapsed != time.Duration(step.expectedSeconds)*time.Second {
				t.Errorf("step %d: elapsed = %v, expected %d s", index, elapsed, step.expectedSeconds)
			}
			time.Sleep(time.Second)
		}
	})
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

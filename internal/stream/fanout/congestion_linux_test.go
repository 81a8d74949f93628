package fanout

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestCongestionControlFollowsPacketLoss(t *testing.T) {
	type sample struct {
		sent, retransmitted, spurious uint32
		expected                      string
	}
	for name, samples := range map[string][]sample{
		"lossless, then lossy": {{499, 0, 0, ""}, {500, 4, 4, "cubic"}, {900, 6, 4, ""}, {1000, 7, 4, "bbr"}},
		"lossy from the start": {{600, 1, 0, ""}, {900, 3, 0, ""}},
	} {
		var selector congestionSelector
		for index, next := range samples {
			info := unix.TCPInfo{Data_segs_out: next.sent, Total_retrans: next.retransmitted, Dsack_dups: next.spurious}
			actual := selector.selectAlgorithm(newTCPState(0, &info))
			if actual != next.expected || selector.isFinal != (index == len(samples)-1) {
				t.Errorf("%s: %+v selected %q in state %+v", name, next, actual, selector)
			}
		}
	}
}

func TestOnlyRealLossesAreReported(t *testing.T) {
	var selector congestionSelector
	for _, step := range []struct {
		name     string
		info     unix.TCPInfo
		expected bool
	}{
		{"one probe", unix.TCPInfo{Total_retrans: 1}, false},
		{"spurious retransmissions", unix.TCPInfo{Total_retrans: 3, Dsack_dups: 4}, false},
		{"two losses", unix.TCPInfo{Total_retrans: 6, Dsack_dups: 4}, true},
		{"no new loss", unix.TCPInfo{Total_retrans: 6, Dsack_dups: 4}, false},
		{"an open hole", unix.TCPInfo{Total_retrans: 7, Dsack_dups: 4, Sacked: 3, Lost: 1}, true},
	} {
		if actual := selector.recordLosses(newTCPState(0, &step.info)); actual != step.expected {
			t.Errorf("%s: recordLosses = %v; expected %v", step.name, actual, step.expected)
		}
	}
}

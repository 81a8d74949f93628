package fanout

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/stream/scheduler"
)

func TestTransportStateOmitsSelectiveAcksAndSpuriousRetransmissions(t *testing.T) {
	info := unix.TCPInfo{
		Bytes_sent: 107_000, Bytes_retrans: 7000, Bytes_acked: 80_000, Sacked: 12, Notsent_bytes: 500,
		Snd_mss: 1000, Snd_cwnd: 10, Min_rtt: 30_000, Data_segs_out: 107, Total_retrans: 7, Dsack_dups: 4,
	}
	requireEqual(t, "state", newTCPState(0, &info).TransportState, scheduler.TransportState{
		PendingBytes: 8500, UnsentBytes: 500, WindowBytes: 10_000, PacketCount: 107, LossCount: 3, MinRoundTrip: 30 * time.Millisecond,
	})
}

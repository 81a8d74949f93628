package rawsocket

import (
	"io"
	"testing"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestBurstSizeSplitsAWriteIntoPackets(t *testing.T) {
	const burstSize, burstCount = 500, 40
	local, remote := openPair(t)
	local.EnableWriteQueue(testDataSize)
	descriptor := testenv.Must(local.Detach())(t)
	// A corked socket merges writes, as one that waits for its pacing timer does.
	testenv.RequireNoError(t, unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_CORK, 1))
	local.SetBurstSize(burstSize)
	data := generateData()[:burstSize*burstCount]
	testenv.Must(local.Write(data))(t)
	testenv.RequireNoError(t, unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_CORK, 0))
	expectStream(t, io.LimitReader(remote, int64(len(data))), data)
	info := testenv.Must(unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO))(t)
	if packetCount := info.Data_segs_out - info.Total_retrans; packetCount != burstCount {
		t.Errorf("sent %d packets; expected %d", packetCount, burstCount)
	}
}

func TestBurstsSurviveAFullSendBuffer(t *testing.T) {
	local, remote := openPair(t)
	local.EnableWriteQueue(testDataSize)
	testenv.Must(local.Detach())(t)
	local.SetBurstSize(2896)
	data := generateData()
	testenv.RequireNoError(t, writeInParts(local, data))
	go func() {
		for local.CountQueuedBytes() > 0 {
			_, _ = local.Write(nil) // a failure empties the queue
		}
		_ = local.Close()
	}()
	expectStream(t, remote, data)
}

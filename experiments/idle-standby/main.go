//go:build linux

// Command idle-standby measures how soon an idle TCP connection on a lossy uplink carries a stream, for
// several ways of keeping it. It needs root. See journal/decisions/publisher-standby.md.
//
//	go run ./experiments/idle-standby -congestion bbr -loss 1
package main

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/testing/bench/kernellink"
	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/bench/network"
)

const (
	heartbeatInterval = 200 * time.Millisecond
	heartbeatSize     = 40
	// A stream of 2.5 Mbit/s has a keyframe of 8 mean frames in each GOP.
	frameInterval, meanFrameSize, gopLength = time.Second / 30, 10_400, 60
	streamDuration                          = 3 * time.Second
	// maxLiveAge is that of package publication.
	maxLiveAge = 1800 * time.Millisecond
)

var (
	congestion  = flag.String("congestion", "bbr", "the publisher's congestion control")
	lossPercent = flag.Float64("loss", 1, "percent of the packets that are lost each way")
	roundTrip   = flag.Duration("rtt", 100*time.Millisecond, "round-trip time")
	trialCount  = flag.Int("trials", 100, "failovers for each policy")
	maxDelay    = flag.Duration("max-delay", 150*time.Millisecond, "extra delay of an echo that triggers a redial")
	policyList  = flag.String("policies", "heartbeats,warm-up,repeated-warm-up,silent,redial-on-delay,redial-on-loss,cold",
		"comma-separated policies")
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func controlSocket(connection net.Conn, control func(descriptor int)) {
	socket, err := connection.(syscall.Conn).SyscallConn()
	check(err)
	check(socket.Control(func(descriptor uintptr) { control(int(descriptor)) }))
}

// serveEchoes answers each message, which starts with its size, with one byte:
// 1 once a packet has arrived out of order.
func serveEchoes(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		check(err)
		go func() {
			defer connection.Close()
			for size := uint32(0); binary.Read(connection, binary.BigEndian, &size) == nil; {
				_, _ = io.CopyN(io.Discard, connection, int64(size))
				var info *unix.TCPInfo
				controlSocket(connection, func(descriptor int) {
					info, _ = unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
				})
				_, _ = connection.Write([]byte{byte(min(info.Rcv_ooopack, 1))})
			}
		}()
	}
}

// standby is one connection. Its channels carry the send time and the delay of each message.
type standby struct {
	net.Conn
	sentAt  chan time.Time
	delays  chan time.Duration
	hasLoss atomic.Bool
}

// dialStandby also exchanges the messages of the TLS, WebSocket and Publish handshakes.
func dialStandby(uplink *kernellink.Link, address string) *standby {
	connection, _, err := uplink.Dial(context.Background(), address)
	check(err)
	controlSocket(connection, func(descriptor int) {
		check(unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, *congestion))
	})
	s := &standby{Conn: connection, sentAt: make(chan time.Time, 1000), delays: make(chan time.Duration, 1000)}
	go func() {
		for echo := make([]byte, 1); ; {
			if _, err := s.Read(echo); err != nil {
				return
			}
			s.hasLoss.Store(echo[0] == 1)
			s.delays <- time.Since(<-s.sentAt)
		}
	}()
	for _, size := range []int{1500, 300, 900} {
		s.sendMessage(time.Now(), size)
		<-s.delays
	}
	return s
}

func (s *standby) sendMessage(createdAt time.Time, size int) {
	s.sentAt <- createdAt
	_, _ = s.Write(append(binary.BigEndian.AppendUint32(nil, uint32(size)), make([]byte, size)...))
}

// runTrial returns the highest age of a frame on arrival, and the number of redials.
func runTrial(uplink *kernellink.Link, address, policy string) (maxAge time.Duration, redialCount int) {
	failoverAt := time.Now().Add(15*time.Second + rand.N(25*time.Second))
	s := dialStandby(uplink, address)
	for count := 0; time.Now().Before(failoverAt); count++ {
		if policy == "warm-up" && count == 0 || policy == "repeated-warm-up" && count%25 == 0 {
			s.sendMessage(time.Now(), int(1.5*roundTrip.Seconds()*meanFrameSize/frameInterval.Seconds()))
		} else if policy != "silent" {
			s.sendMessage(time.Now(), heartbeatSize)
		}
		time.Sleep(heartbeatInterval)
		isDelayed := false
		for len(s.delays) > 0 {
			isDelayed = <-s.delays > *roundTrip+*maxDelay || isDelayed
		}
		if policy == "redial-on-delay" && isDelayed || policy == "redial-on-loss" && s.hasLoss.Load() {
			_ = s.Close()
			s, redialCount = dialStandby(uplink, address), redialCount+1
		}
	}
	if policy == "cold" {
		s = dialStandby(uplink, address)
	}
	defer s.Close()
	// The frames of the silence, of the probe's round trip and of the roots' last report are resent.
	firstAt, phase := failoverAt.Add(-600*time.Millisecond-*roundTrip), rand.N(gopLength)
	skippedCount, frameCount := len(s.sentAt)+len(s.delays), int(streamDuration/frameInterval)
	go func() {
		for index := range frameCount {
			capturedAt, size := firstAt.Add(time.Duration(index)*frameInterval), meanFrameSize*(gopLength-8)/(gopLength-1)
			if time.Sleep(time.Until(capturedAt)); (index+phase)%gopLength == 0 {
				size = 8 * meanFrameSize
			}
			s.sendMessage(capturedAt, size)
		}
	}()
	for index := range skippedCount + frameCount {
		select {
		case delay := <-s.delays:
			if index >= skippedCount {
				maxAge = max(maxAge, delay-*roundTrip/2)
			}
		case <-time.After(time.Until(failoverAt.Add(2 * streamDuration))):
			return max(maxAge, streamDuration), redialCount
		}
	}
	return maxAge, redialCount
}

func main() {
	flag.Parse()
	if !network.IsIsolated() {
		command := exec.Command("/proc/self/exe", os.Args[1:]...)
		command.Stdout, command.Stderr = os.Stdout, os.Stderr
		check(network.IsolateCommand(command))
		check(command.Run())
		return
	}
	policies, startedAt := strings.Split(*policyList, ","), time.Now()
	namespaces, err := network.CreateNamespaces(make([]network.Config, 1))
	check(err)
	check(namespaces[0].Do(func() error {
		listener, err := net.Listen("tcp4", namespaces[0].Address.String()+":9000")
		go serveEchoes(listener)
		return err
	}))
	var trials sync.WaitGroup
	ages, redialCounts := make([][]time.Duration, len(policies)), make([]int, len(policies))
	var mutex sync.Mutex
	for policyIndex, policy := range policies {
		uplinks := make([]*kernellink.Link, *trialCount)
		for index := range uplinks {
			profile := link.NewConstant(8000, *roundTrip, 100*time.Millisecond)
			uplinks[index] = kernellink.NewLink(kernellink.Config{
				Profile: profile, IsUplink: true, LossPercent: *lossPercent, Seed: rand.Uint64(),
			})
		}
		_, err := kernellink.StartInNamespace(uplinks, func() time.Duration { return time.Since(startedAt) })
		check(err)
		for _, uplink := range uplinks {
			trials.Go(func() {
				age, redialCount := runTrial(uplink, namespaces[0].Address.String()+":9000", policy)
				mutex.Lock()
				defer mutex.Unlock()
				ages[policyIndex] = append(ages[policyIndex], age.Round(10*time.Millisecond))
				redialCounts[policyIndex] += redialCount
			})
		}
	}
	trials.Wait()
	for index, policy := range policies {
		slices.Sort(ages[index])
		timelyCount, _ := slices.BinarySearch(ages[index], maxLiveAge)
		fmt.Printf("%s, %v%% loss, %-16s: %3d of %d late; highest age: median %v, p90 %v; %d redials\n",
			*congestion, *lossPercent, policy, *trialCount-timelyCount, *trialCount,
			ages[index][*trialCount/2], ages[index][*trialCount*9/10], redialCounts[index])
	}
}

package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/protocol"
)

const (
	clientTimeout = 5 * time.Second
	retryInterval = time.Second
	// workerCount processes share one node's load, because one has too few descriptors.
	workerCount       = 4
	workerURLVariable = "JOIN_STORM_URL"
)

// addWorkerResults runs a worker process until it exits.
func (o *outcomes) addWorkerResults(url string, environment []string) {
	worker := exec.Command(os.Args[0], os.Args[1:]...)
	worker.Env, worker.Stderr = slices.Concat(os.Environ(), environment, []string{workerURLVariable + "=" + url}), os.Stderr
	output, err := worker.Output()
	var results map[string][]time.Duration
	if err = errors.Join(err, json.Unmarshal(output, &results)); err != nil {
		log.Print("worker failed: ", err)
	}
	for result, durations := range results {
		o.addDurations(result, durations...)
	}
}

func runWorker(ctx context.Context) error {
	authority, err := os.ReadFile(os.Getenv("TUVALO_CA"))
	if err != nil {
		return err
	}
	// A single key share saves the generator's CPU.
	config := &tls.Config{RootCAs: x509.NewCertPool(), CurvePreferences: []tls.CurveID{tls.X25519}}
	config.RootCAs.AppendCertsFromPEM(authority)
	load := joinLoad{url: os.Getenv(workerURLVariable), token: os.Getenv("TUVALO_TOKEN"), tls: config, outcomes: new(outcomes)}
	ctx, cancel := context.WithTimeout(ctx, *duration)
	defer cancel()
	var group sync.WaitGroup
	load.startClients(ctx, &group)
	group.Wait()
	return json.NewEncoder(os.Stdout).Encode(load.outcomes.durations)
}

// joinLoad sends ticket requests to one node.
type joinLoad struct {
	url, token string
	tls        *tls.Config
	outcomes   *outcomes
}

// startClients starts joins at a fixed rate, whether or not earlier ones have finished.
func (l joinLoad) startClients(ctx context.Context, group *sync.WaitGroup) {
	group.Go(func() {
		for startedAt, count := time.Now(), 0; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			for ; float64(count) < time.Since(startedAt).Seconds()*float64(*joinRate)/workerCount; count++ {
				group.Go(func() {
					transport := l.newTransport()
					defer transport.CloseIdleConnections()
					l.joinMatch(transport)
				})
			}
		}
	})
	for range *connectionCount / workerCount {
		group.Go(func() {
			transport := l.newTransport()
			for isServed := false; ctx.Err() == nil; isServed = l.joinMatch(transport) {
				if !isServed {
					time.Sleep(rand.N(retryInterval))
				}
			}
		})
	}
}

// dialFromRandomAddress varies the loopback source address, because one has too few ports.
func dialFromRandomAddress(ctx context.Context, network, address string) (net.Conn, error) {
	source := &net.TCPAddr{IP: net.IPv4(127, 1, byte(rand.N(256)), byte(1+rand.N(254)))}
	return (&net.Dialer{LocalAddr: source, Timeout: clientTimeout, Control: deferPortSelection}).DialContext(ctx, network, address)
}

// newTransport leaves responses compressed, which saves the generator's CPU.
func (l joinLoad) newTransport() *http.Transport {
	return &http.Transport{
		DialContext: dialFromRandomAddress, TLSClientConfig: l.tls, TLSHandshakeTimeout: clientTimeout, DisableCompression: true,
	}
}

func (l joinLoad) joinMatch(transport *http.Transport) (isServed bool) {
	return l.outcomes.recordCall(func() error {
		for path := range strings.FieldsFuncSeq(*pagePaths, func(character rune) bool { return character == ',' }) {
			if err := l.sendRequest(transport, http.MethodGet, path, nil); err != nil {
				return err
			}
		}
		return l.sendRequest(transport, http.MethodPost, "/v1/matches/"+*joinedMatch+"/watch", new(protocol.Ticket))
	})
}

func (l joinLoad) sendRequest(transport *http.Transport, method, path string, result any) error {
	request, err := http.NewRequest(method, l.url+path, http.NoBody)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+l.token)
	request.Header.Set("Accept-Encoding", "gzip")
	response, err := (&http.Client{Transport: transport, Timeout: clientTimeout}).Do(request) //nolint:bodyclose // ReadResponse closes it
	if err != nil {
		return err
	}
	return httpapi.ReadResponse(response, result)
}

// outcomes holds the durations of calls by result. It is safe for concurrent use.
type outcomes struct {
	mutex     sync.Mutex
	durations map[string][]time.Duration
}

func (o *outcomes) recordCall(call func() error) (isServed bool) {
	startedAt := time.Now()
	err := call()
	result := "served"
	if refusal, ok := errors.AsType[*protocol.Error](err); ok {
		result = string(refusal.Code)
	} else if os.IsTimeout(err) {
		result = "timeout"
	} else if err != nil {
		result = err.Error()[strings.LastIndex(err.Error(), ":")+1:]
	}
	o.addDurations(result, time.Since(startedAt).Round(time.Millisecond))
	return err == nil
}

func (o *outcomes) addDurations(result string, durations ...time.Duration) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.durations == nil {
		o.durations = map[string][]time.Duration{}
	}
	o.durations[result] = append(o.durations[result], durations...)
}

func (o *outcomes) String() (text string) {
	for _, result := range slices.Sorted(maps.Keys(o.durations)) {
		durations := slices.Sorted(slices.Values(o.durations[result]))
		count := len(durations)
		text += fmt.Sprintf("\n  %s: %d (median %v, p99 %v)", strings.TrimSpace(result), count, durations[count/2], durations[count*99/100])
	}
	return text
}

// deferPortSelection sets Linux's IP_BIND_ADDRESS_NO_PORT, so that connect selects the
// port. A port that bind selects is unavailable to every other connect on the host.
func deferPortSelection(_, _ string, socket syscall.RawConn) error {
	const bindAddressNoPort = 24
	return socket.Control(func(descriptor uintptr) {
		_ = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_IP, bindAddressNoPort, 1)
	})
}

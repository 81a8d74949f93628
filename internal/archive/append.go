package archive

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/archive/store"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

const (
	appendBufferSize = 64 << 10
	// receiptTimeout ends the connection of an origin that has stopped reading.
	receiptTimeout = 30 * time.Second
	// errorLinger lets an origin read a final error before the close resets the connection.
	errorLinger = time.Second

	upgradeResponse = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\n" +
		"Upgrade: " + nodeapi.AppendProtocol + "\r\n\r\n"
)

// appendSession is one origin's connection. One goroutine submits its records to the
// store, whose committer adds the verdicts, and another goroutine sends the receipts.
type appendSession struct {
	server        *server
	verdictsReady chan struct{}

	mutex       sync.Mutex
	verdicts    []nodeapi.Verdict                       // guarded by mutex
	states      map[int]*nodeapi.EpochState             // guarded by mutex
	replicaSets map[cluster.MatchKey]cluster.ReplicaSet // guarded by mutex
	diskClaims  map[cluster.MatchKey]record.DiskClaims  // guarded by mutex
	// diskError ends the session, because verdicts are matched to records by position.
	diskError error // guarded by mutex
}

func (s *server) serveAppend(ctx context.Context, w http.ResponseWriter, request *http.Request) {
	if offered := request.Header.Get("Upgrade"); offered != nodeapi.AppendProtocol {
		httpapi.WriteError(w, protocol.Errorf(protocol.CodeUnsupportedVersion,
			"Upgrade is %.80q; expected %s", offered, nodeapi.AppendProtocol))
		return
	}
	connection, _, err := http.NewResponseController(w).Hijack() // an origin sends nothing before the first receipt
	if err != nil {
		httpapi.WriteError(w, err)
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	session := &appendSession{server: s, verdictsReady: make(chan struct{}, 1), states: map[int]*nodeapi.EpochState{}}
	var reader sync.WaitGroup
	reader.Go(func() {
		defer cancel()
		if err := session.submitRecords(ctx, connection); errors.Is(err, record.ErrCorrupt) {
			s.logger.Error("received a corrupt record", "address", request.RemoteAddr, "error", err)
		}
	})
	session.sendReceipts(ctx, connection)
	cancel()
	reader.Wait()
}

func (a *appendSession) submitRecords(ctx context.Context, connection io.Reader) error {
	source, submitter := bufio.NewReaderSize(connection, appendBufferSize), a.server.store.NewSource()
	submitter.OnDiskClaims, submitter.OnReplicaSet = a.addDiskClaims, a.addReplicaSet
	addSynced := func(err error) { a.addVerdict(nodeapi.VerdictSynced, nil, err) }
	addCatchingUp := func(err error) { a.addVerdict(nodeapi.VerdictCatchingUp, nil, err) }
	for {
		received, err := record.Read(source)
		if err != nil {
			return err
		}
		onResult := addSynced
		if received.Type == record.TypeEpoch {
			if trust, err := a.getTrust(&received); err != nil {
				return err
			} else if trust == record.TrustNone {
				onResult = addCatchingUp
			} else if received.Sequence > 0 {
				state := a.server.readEpochState(ctx, &received, trust)
				onResult = func(err error) { a.addVerdict(nodeapi.VerdictSynced, state, err) }
			}
			a.addLaterReplicaSet(&received)
			received.Sequence = 0 // the request is not stored
		}
		if received.Type != record.TypeFrame {
			// An origin repeats an epoch's start when it reconnects, so frames may be missing.
			// The request follows the commit, because the repairer looks for an End in the store.
			match, addVerdict := received.Match, onResult
			onResult = func(err error) {
				addVerdict(err)
				a.server.repairer.Request(match)
			}
		}
		if err := submitter.Submit(ctx, &received, onResult); err != nil {
			return err
		}
	}
}

func (a *appendSession) getTrust(start *record.Record) (record.Trust, error) {
	descriptor, err := start.ParseDescriptor()
	// Until the coordinators have listed its matches, the node cannot tell whether its disk lacks a seal.
	if err != nil || !a.server.store.IsTrustInitialized() {
		return record.TrustNone, err
	}
	held, err := a.server.store.GetSummary(start.Match)
	if err != nil || !held.HasEnd() && a.server.store.NeedsDiskClaim(descriptor.ReplicaSet, &held) {
		return record.TrustNone, err
	}
	return a.server.store.GetTrust(start.Match, descriptor.ReplicaSet)
}

func (a *appendSession) addDiskClaims(match cluster.MatchKey, claims record.DiskClaims) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.diskClaims == nil {
		a.diskClaims = map[cluster.MatchKey]record.DiskClaims{}
	}
	a.diskClaims[match] = claims
}

// addLaterReplicaSet lets the origin that sent start follow a replacement without coordinators.
func (a *appendSession) addLaterReplicaSet(start *record.Record) {
	descriptor, err := start.ParseDescriptor()
	summary, _ := a.server.store.GetSummary(start.Match) // the verdict reports a disk error
	if err == nil && summary.Manifest.Version > descriptor.Version {
		a.addReplicaSet(start.Match, summary.Manifest.ReplicaSet)
	}
}

func (a *appendSession) addReplicaSet(match cluster.MatchKey, set cluster.ReplicaSet) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.replicaSets == nil {
		a.replicaSets = map[cluster.MatchKey]cluster.ReplicaSet{}
	}
	if set.Version > a.replicaSets[match].Version {
		a.replicaSets[match] = set
	}
}

func (a *appendSession) addVerdict(verdict nodeapi.Verdict, state *nodeapi.EpochState, err error) {
	switch {
	case errors.Is(err, store.ErrFenced):
		verdict, err = nodeapi.VerdictFenced, nil
	case errors.Is(err, store.ErrMoved):
		verdict, err = nodeapi.VerdictMoved, nil
	case errors.Is(err, store.ErrFrameConflict):
		verdict, err = nodeapi.VerdictFrameConflict, nil
	case errors.Is(err, store.ErrFinalGap):
		verdict, err = nodeapi.VerdictFinalGap, nil
	case errors.Is(err, store.ErrTooManyGaps):
		verdict, err = nodeapi.VerdictTooManyGaps, nil
	case errors.Is(err, store.ErrStartRequired):
		verdict, err = nodeapi.VerdictCatchingUp, nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.diskError = cmp.Or(a.diskError, err)
	if a.diskError == nil {
		if state != nil {
			a.states[len(a.verdicts)] = state
		}
		a.verdicts = append(a.verdicts, verdict)
	}
	wait.Notify(a.verdictsReady)
}

func (a *appendSession) takeReceipt() nodeapi.Receipt {
	a.mutex.Lock()
	receipt, err := nodeapi.Receipt{Verdicts: a.verdicts, ReplicaSets: a.replicaSets, DiskClaims: a.diskClaims}, a.diskError
	a.verdicts, a.replicaSets, a.diskClaims = nil, nil, nil
	if len(a.states) > 0 {
		receipt.States, a.states = a.states, map[int]*nodeapi.EpochState{}
	}
	a.mutex.Unlock()
	if err == nil && len(receipt.Verdicts) == 0 {
		err = a.server.store.CheckWritable() // an idle origin must learn of a full disk too
	}
	if err != nil {
		receipt.Error = err.Error()
	} else if stall := a.server.store.CheckProgress(); stall != nil {
		receipt.Stall = stall.Error()
	}
	return receipt
}

// sendReceipts returns when the connection must close.
func (a *appendSession) sendReceipts(ctx context.Context, connection net.Conn) {
	_, err := io.WriteString(connection, upgradeResponse)
	encoder, heartbeat := json.NewEncoder(connection), time.NewTicker(nodeapi.ReceiptInterval)
	defer heartbeat.Stop()
	receipt := a.takeReceipt()
	receipt.Node, receipt.Incarnation = a.server.id, a.server.store.Incarnation()
	for ; err == nil && ctx.Err() == nil; receipt = a.takeReceipt() {
		err = errors.Join(connection.SetWriteDeadline(time.Now().Add(receiptTimeout)), encoder.Encode(receipt))
		if receipt.Error != "" {
			_ = wait.Sleep(ctx, errorLinger)
			return
		}
		select {
		case <-a.verdictsReady:
		case <-heartbeat.C:
		case <-ctx.Done():
		}
	}
}

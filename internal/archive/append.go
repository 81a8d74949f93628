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

	mutex    sync.Mutex
	verdicts []nodeapi.Verdict                      // guarded by mutex
	states   map[int]*nodeapi.EpochState            // guarded by mutex
	ledgers  map[cluster.MatchKey]cluster.LedgerSet // guarded by mutex
	// diskError ends the session, because verdicts are matched to records by position.
	diskError error // guarded by mutex
}

func (s *server) serveAppend(ctx context.Context, w http.ResponseWriter, request *http.Request) {
	if offered := request.Header.Get("Upgrade"); offered != nodeapi.AppendProtocol {
		httpapi.WriteError(w, protocol.Errorf(protocol.CodeUnsupportedVersion,
			"Upgrade is %.80q; expected %s", offered, nodeapi.AppendProtocol))
		return
	}
	if s.store.IsStarting() {
		httpapi.WriteError(w, errStarting)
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
	submitter.OnLedgers = a.addLedgers
	addVerdict := func(err error) { a.addVerdict(nil, err) }
	for {
		received, err := record.Read(source)
		if err != nil {
			return err
		}
		onResult := addVerdict
		if received.Type != record.TypeFrame {
			onResult = a.prepareMarker(ctx, &received)
		}
		if err := submitter.Submit(ctx, &received, onResult); err != nil {
			return err
		}
	}
}

// prepareMarker returns the function that takes the store's result for a record other than a frame.
func (a *appendSession) prepareMarker(ctx context.Context, received *record.Record) func(error) {
	var state *nodeapi.EpochState
	if received.Type == record.TypeEpoch && received.Sequence > 0 {
		state = a.server.readEpochState(ctx, received)
		received.Sequence = 0 // the request is not stored
	}
	match := received.Match
	return func(err error) {
		if a.addVerdict(state, err); err == nil { // an origin repeats a start when it reconnects, so frames may be missing
			a.server.repairer.Request(match)
		}
	}
}

func (a *appendSession) addLedgers(match cluster.MatchKey, ledgers cluster.LedgerSet) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.ledgers == nil {
		a.ledgers = map[cluster.MatchKey]cluster.LedgerSet{}
	}
	a.ledgers[match] = ledgers
}

// findVerdict returns err if it is a disk error.
func findVerdict(err error) (nodeapi.Verdict, error) {
	switch {
	case errors.Is(err, store.ErrFenced):
		return nodeapi.VerdictFenced, nil
	case errors.Is(err, store.ErrNotVoter):
		return nodeapi.VerdictNotVoter, nil
	case errors.Is(err, store.ErrDecided):
		return nodeapi.VerdictDecided, nil
	case errors.Is(err, store.ErrFrameConflict):
		return nodeapi.VerdictFrameConflict, nil
	case errors.Is(err, store.ErrFinalGap):
		return nodeapi.VerdictFinalGap, nil
	case errors.Is(err, store.ErrTooManyGaps):
		return nodeapi.VerdictTooManyGaps, nil
	}
	return nodeapi.VerdictSynced, err
}

func (a *appendSession) addVerdict(state *nodeapi.EpochState, result error) {
	verdict, err := findVerdict(result)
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
	receipt, err := nodeapi.Receipt{Verdicts: a.verdicts, Ledgers: a.ledgers}, a.diskError
	a.verdicts, a.ledgers = nil, nil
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
	receipt, member := a.takeReceipt(), a.server.store.GetMember()
	receipt.Node, receipt.Process, receipt.Disk = member.Node, member.Process, member.Disk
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

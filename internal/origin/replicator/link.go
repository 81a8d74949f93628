package replicator

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/wait"
)

const (
	// silenceTimeout ends a connection or an attempt to connect. After a partition, a
	// new connection works sooner than TCP's retransmission backoff does.
	silenceTimeout = 2 * time.Second
	reconnectDelay = 200 * time.Millisecond
	// A node that sends receipts but answers no record is unavailable after verdictTimeout. Its
	// connection ends after verdictDisconnectTimeout, which lets a largest frame cross a slow link.
	verdictTimeout           = 2 * time.Second
	verdictDisconnectTimeout = 8 * time.Second
	// flushInterval lets the frames of many matches share a write and a sync.
	flushInterval = 4 * time.Millisecond
	// batchBytes is the amount that the sender takes from the queue at once.
	batchBytes = 256 << 10
	// maxReleasedAge bounds the queue of a slow node. Older frames that the two
	// other nodes have saved are left to repair.
	maxReleasedAge = time.Second

	// Entries older than backlogAge are paced, so that the backlog of an outage does not
	// take the origin's network and CPU from live delivery. Their rate is twice that of
	// new entries, plus the backlog over backlogDrainTime, plus minBacklogBytesPerSecond.
	backlogAge               = time.Second
	backlogDrainTime         = 10 * time.Second
	minBacklogBytesPerSecond = 8 << 20
)

var (
	errNotConnected = errors.New("not connected")
	errSilent       = errors.New("no response")
	errMoved        = errors.New("its address has changed")
	errNoVerdict    = errors.New("answers no record")
	errNotMember    = errors.New("not a member of the cluster")
)

// transmission is an entry in the queue of one link.
type transmission struct {
	replica *replica
	entry   *entry
}

// link is the connection to one archive node, shared by all writers.
type link struct {
	replicator     *Replicator
	node           string
	cancel         context.CancelFunc
	queueReady     chan struct{}
	backlogLimiter *rate.Limiter

	// The remaining fields are guarded by replicator.mutex.
	replicas       map[*replica]struct{}
	failure        error                   // nil while connected
	disconnect     context.CancelCauseFunc // ends the current connection
	address        string                  // the InternalURL of the current connection
	process, disk  string                  // of the current connection
	stall          string                  // of the latest receipt
	lastReceivedAt time.Duration
	// unansweredTime is how long records were in flight without a verdict. It counts calls of maintain, and so no pause of this process.
	unansweredTime time.Duration
	lag            lagMonitor
	// reportedUntil keeps an idle link in DescribeLinks, as evidence that its node was not slow.
	reportedUntil time.Duration
	trimmedAt     time.Duration
	addedBytes    int64          // appended by writers since trimmedAt
	queue         []transmission // not yet written
	inFlight      []transmission // written, and without a verdict
	refused       []*replica     // due for repeatRefused
}

func (l *link) checkHealth(now time.Duration) error {
	if l.failure == nil && now-l.lastReceivedAt > quorumSilence {
		return errSilent
	}
	if l.failure == nil && l.stall != "" {
		return errors.New(l.stall)
	}
	if l.failure == nil && l.unansweredTime >= verdictTimeout {
		return errNoVerdict
	}
	return l.failure
}

func (l *link) enqueue(target *replica, queued *entry) {
	if l.failure == nil {
		l.queue = append(l.queue, transmission{target, queued})
		wait.Notify(l.queueReady)
	}
}

func (l *link) maintain(now time.Duration, address string, isMember bool) {
	l.sampleLag(now)
	switch {
	case l.failure != nil:
		return
	case !isMember:
		l.disconnect(errNotMember)
	case address != l.address:
		l.disconnect(errMoved)
	case now-l.lastReceivedAt > silenceTimeout:
		l.disconnect(errSilent)
	case len(l.inFlight) == 0 || l.stall != "":
		l.unansweredTime = 0
	case l.unansweredTime >= verdictDisconnectTimeout:
		l.disconnect(errNoVerdict)
	default:
		l.unansweredTime += maintenanceInterval
	}
	refused := l.refused
	l.refused = nil
	for _, target := range refused {
		target.repeatRefused(now)
	}
	if now-l.trimmedAt > maxReleasedAge/2 {
		l.backlogLimiter.SetLimit(rate.Limit(2*float64(l.addedBytes)/(now-l.trimmedAt).Seconds() +
			float64(l.replicator.unsavedBytes)/backlogDrainTime.Seconds() + minBacklogBytesPerSecond))
		l.trimmedAt, l.addedBytes = now, 0
		l.queue = slices.DeleteFunc(l.queue, func(queued transmission) bool {
			return queued.entry.isReleased && now-queued.entry.createdAt > maxReleasedAge
		})
	}
}

func (l *link) run(ctx context.Context) {
	for {
		err := l.runConnection(ctx)
		if wasConnected := l.handleDisconnect(err); wasConnected && ctx.Err() == nil {
			l.replicator.config.Logger.Warn("archive node disconnected", "archive", l.node, "error", err)
		}
		if wait.Sleep(ctx, reconnectDelay) != nil {
			return
		}
	}
}

// runConnection returns the reason why one connection ended, after its sender has stopped.
func (l *link) runConnection(ctx context.Context) error {
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, disconnect := context.WithCancelCause(ctx)
	handshakeTimer := time.AfterFunc(silenceTimeout, func() { disconnect(errSilent) })
	defer handshakeTimer.Stop()

	connection, err := l.dial(ctx)
	if err == nil {
		context.AfterFunc(ctx, func() { _ = connection.Close() })
		err = l.readReceipts(connection, func(first *nodeapi.Receipt) {
			handshakeTimer.Stop()
			l.handleConnect(disconnect, first)
			l.replicator.config.Logger.Info("archive node connected", "archive", l.node, "process", first.Process, "disk", first.Disk)
			sender.Go(func() { disconnect(l.sendQueue(ctx, connection)) })
		})
	}
	disconnect(err)
	return context.Cause(ctx)
}

func (l *link) dial(ctx context.Context) (io.ReadWriteCloser, error) {
	node, isMember := l.replicator.config.View().Nodes[l.node]
	if !isMember {
		return nil, errNotMember
	}
	l.replicator.mutex.Lock()
	l.address = node.InternalURL
	l.replicator.mutex.Unlock()
	address := node.Cluster.AddToURL(node.InternalURL + nodeapi.AppendPath)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", nodeapi.AppendProtocol)
	response, err := l.replicator.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	if connection, isUpgraded := response.Body.(io.ReadWriteCloser); isUpgraded {
		return connection, nil
	}
	_ = response.Body.Close()
	return nil, fmt.Errorf("upgrade to %s returned HTTP status %d", nodeapi.AppendProtocol, response.StatusCode)
}

func (l *link) readReceipts(connection io.Reader, onFirstReceipt func(*nodeapi.Receipt)) error {
	decoder := json.NewDecoder(connection)
	for isFirst := true; ; isFirst = false {
		var receipt nodeapi.Receipt
		if err := decoder.Decode(&receipt); err != nil {
			return err
		}
		switch {
		case receipt.Error != "":
			return errors.New(receipt.Error)
		case isFirst && receipt.Node != l.node:
			return fmt.Errorf("its address belongs to node %q", receipt.Node)
		case isFirst:
			onFirstReceipt(&receipt)
		}
		if err := l.handleVerdicts(&receipt); err != nil {
			return err
		}
	}
}

func (l *link) handleConnect(disconnect context.CancelCauseFunc, first *nodeapi.Receipt) {
	l.replicator.mutex.Lock()
	defer l.replicator.mutex.Unlock()
	l.failure, l.disconnect, l.lastReceivedAt, l.unansweredTime = nil, disconnect, clock.Now(), 0
	l.process, l.disk = first.Process, first.Disk
	for target := range l.replicas {
		target.sendStart()
	}
}

func (l *link) handleDisconnect(cause error) (wasConnected bool) {
	l.replicator.mutex.Lock()
	defer l.replicator.mutex.Unlock()
	wasConnected = l.failure == nil
	l.failure, l.queue, l.inFlight, l.refused = cause, nil, nil, nil
	if wasConnected {
		for target := range l.replicas {
			target.voidVotes()
		}
	}
	return wasConnected
}

func (l *link) handleVerdicts(receipt *nodeapi.Receipt) error {
	verdicts := receipt.Verdicts
	l.replicator.mutex.Lock()
	defer l.replicator.mutex.Unlock()
	if len(verdicts) > len(l.inFlight) {
		return fmt.Errorf("received %d verdicts for %d records", len(verdicts), len(l.inFlight))
	}
	l.lastReceivedAt, l.stall = clock.Now(), receipt.Stall
	if len(receipt.Ledgers) > 0 {
		for _, target := range slices.Collect(maps.Keys(l.replicas)) { // a merge replaces replicas
			if ledgers, hasChanged := receipt.Ledgers[target.writer.assignment.Key()]; hasChanged {
				target.writer.mergeReplicaSet(cluster.ReplicaSet{Ledgers: ledgers})
			}
		}
	}
	for index, verdict := range verdicts {
		l.unansweredTime = 0
		l.lag.answeredBytes += l.inFlight[index].entry.getMemorySize()
		l.inFlight[index].replica.handleVerdict(l.lastReceivedAt, l.inFlight[index].entry, verdict, receipt.States[index])
	}
	clear(l.inFlight[:len(verdicts)])
	l.inFlight = l.inFlight[len(verdicts):]
	return nil
}

func (l *link) sendQueue(ctx context.Context, connection io.Writer) error {
	output := bufio.NewWriterSize(connection, batchBytes)
	for {
		select {
		case <-l.queueReady:
		case <-ctx.Done():
			return ctx.Err()
		}
		for hasMore := true; hasMore; {
			var batch []transmission
			batch, hasMore = l.takeBatch()
			if err := l.writeBatch(ctx, output, batch); err != nil {
				return err
			}
		}
		time.Sleep(flushInterval)
	}
}

func (l *link) writeBatch(ctx context.Context, output *bufio.Writer, batch []transmission) error {
	now, backlogBytes := clock.Now(), 0
	for _, sent := range batch {
		_, _ = output.Write(sent.entry.prefix) // Flush returns the first error
		_, _ = output.Write(sent.entry.payload)
		if now-sent.entry.createdAt > backlogAge {
			backlogBytes += len(sent.entry.payload)
		}
	}
	if err := output.Flush(); err != nil || backlogBytes == 0 {
		return err
	}
	return l.backlogLimiter.WaitN(ctx, backlogBytes)
}

// takeBatch moves the head of the queue to inFlight and returns a copy of it.
func (l *link) takeBatch() (batch []transmission, hasMore bool) {
	l.replicator.mutex.Lock()
	defer l.replicator.mutex.Unlock()
	count := 0
	for size := int64(0); count < len(l.queue) && size < batchBytes; count++ {
		size += l.queue[count].entry.getMemorySize()
	}
	batch = slices.DeleteFunc(slices.Clone(l.queue[:count]), func(queued transmission) bool { return queued.replica.isSuperseded })
	clear(l.queue[:count])
	l.queue, l.inFlight = l.queue[count:], append(l.inFlight, batch...)
	return batch, len(l.queue) > 0
}

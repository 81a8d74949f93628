package rawsocket

import (
	"cmp"
	"errors"
	"net"
	"slices"
	"sync"
	"time"
)

// flushTimeout bounds how long a closed connection still writes its queue.
const flushTimeout = time.Second

// ErrQueueFull means that the peer let the write queue exceed its limit.
var ErrQueueFull = errors.New("the write queue is full because the peer does not read")

// writeQueue holds the output that the kernel has not accepted yet.
type writeQueue struct {
	limit     int     // 0 while Write blocks
	batch     *[]byte // set by BeginBatch
	burstSize int     // set by SetBurstSize

	mutex   sync.Mutex // guards the fields below
	backlog []byte
	// isFlushing is true while a goroutine writes the backlog. That goroutine then also closes the socket.
	isFlushing bool
	isClosed   bool
	failure    error
}

// EnableWriteQueue makes Write non-blocking. What the kernel does not accept at once is
// queued, up to limit bytes, and written in the background; a polled connection writes
// it with the next Write or Flush. Beyond limit, Write fails with ErrQueueFull. No other call may
// overlap this one.
func (c *Conn) EnableWriteQueue(limit int) {
	c.queue.limit = limit
	c.writer.bindSystemCall(sendAvailable)
}

// BeginBatch empties *buffer and makes Write only append to it, so that Flush sends several
// TLS records with one system call. One goroutine at a time may use such a connection.
func (c *Conn) BeginBatch(buffer *[]byte) { *buffer, c.queue.batch = (*buffer)[:0], buffer }

// EndBatch makes Write send or queue again. It discards what has not been flushed.
func (c *Conn) EndBatch() { c.queue.batch = nil }

// Flush sends the queue and then the batch, queues what remains, and empties the batch.
func (c *Conn) Flush() error {
	_, err := c.writeOrQueue(*c.queue.batch)
	c.BeginBatch(c.queue.batch)
	return err
}

// CountQueuedBytes returns the output that the kernel has not accepted, without the batch.
func (c *Conn) CountQueuedBytes() int {
	c.queue.mutex.Lock()
	defer c.queue.mutex.Unlock()
	return len(c.queue.backlog)
}

// sendAvailable is Send, except that a full send buffer is not an error.
func sendAvailable(descriptor int, data []byte) (int, error) {
	return ignoreWouldBlock(Send(descriptor, data))
}

func ignoreWouldBlock(count int, err error) (int, error) {
	if errors.Is(err, ErrWouldBlock) {
		return 0, nil
	}
	return count, err
}

// SetBurstSize limits a polled connection's offload packets, between which TCP paces, to
// byteCount. It costs a system call for each. With 0 the kernel chooses their size.
func (c *Conn) SetBurstSize(byteCount int) { c.queue.burstSize = byteCount }

// sendPolled is sendAvailable for a polled connection.
func (c *Conn) sendPolled(data []byte) (total int, err error) {
	if c.queue.burstSize == 0 {
		return sendAvailable(c.descriptor, data)
	}
	for burst := range slices.Chunk(data, c.queue.burstSize) {
		count, err := ignoreWouldBlock(sendBurst(c.descriptor, burst))
		if total += count; count < len(burst) {
			return total, err
		}
	}
	return total, nil
}

func (c *Conn) writeOrQueue(data []byte) (int, error) {
	q := &c.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var count int
	switch {
	case q.failure != nil:
	case q.isFlushing:
		q.backlog = append(q.backlog, data...)
	case !c.isPolled():
		count, q.failure = c.writer.transferBytes(c.raw.Write, data)
		if q.backlog = append(q.backlog, data[count:]...); len(q.backlog) > 0 && q.failure == nil {
			q.isFlushing = true
			go c.flushBacklog()
		}
	case len(q.backlog) == 0:
		count, q.failure = c.sendPolled(data)
		q.backlog = append([]byte(nil), data[count:]...)
	default:
		q.backlog = append(q.backlog, data...)
		count, q.failure = c.sendPolled(q.backlog)
		if q.backlog = q.backlog[count:]; len(q.backlog) == 0 {
			q.backlog = nil
		}
	}
	if len(q.backlog) > q.limit {
		q.failure = ErrQueueFull
	}
	if q.failure != nil {
		q.backlog = nil
		return 0, c.describeError("write", q.failure)
	}
	return len(data), nil
}

// flushBacklog runs until the backlog is empty or a write fails.
func (c *Conn) flushBacklog() {
	q := &c.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.backlog) > 0 {
		batch := q.backlog
		q.backlog = nil
		q.mutex.Unlock()
		_, err := c.Conn.Write(batch)
		q.mutex.Lock()
		if err != nil {
			q.backlog, q.failure = nil, cmp.Or(q.failure, err)
		}
	}
	if q.isFlushing = false; q.isClosed {
		_ = c.Conn.Close()
	}
}

// SetWriteDeadline has no effect once Write is non-blocking. A tls.Conn sets an
// expired deadline when it closes, which would discard the queue.
func (c *Conn) SetWriteDeadline(deadline time.Time) error {
	if c.queue.limit > 0 {
		return nil
	}
	return c.Conn.SetWriteDeadline(deadline)
}

// Close never blocks. A queue that is being written in the background gets flushTimeout first.
func (c *Conn) Close() error {
	q := &c.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		return net.ErrClosed
	}
	canFlush := q.isFlushing && q.failure == nil
	q.isClosed, q.failure = true, net.ErrClosed
	switch {
	case c.isPolled():
		return closeDescriptor(c.descriptor)
	case canFlush:
		return c.Conn.SetWriteDeadline(time.Now().Add(flushTimeout))
	}
	return c.Conn.Close()
}

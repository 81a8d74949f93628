package rawsocket

import (
	"cmp"
	"sync"
	"time"
)

var corkBuffers = sync.Pool{New: func() any { return new([]byte) }}

// cork collects the output of a blocking connection. It has a mutex because a tls.Conn also writes while it reads.
type cork struct {
	mutex  sync.Mutex
	buffer *[]byte // nil outside WriteTogether
	// sendTime is the time in system calls, without the waits for the peer between them.
	sendTime time.Duration
}

// EnableCorking permits WriteTogether on a blocking connection. No other call may overlap it.
func (c *Conn) EnableCorking() {
	c.cork = &cork{}
	c.writer.bindSystemCall(func(descriptor int, data []byte) (int, error) {
		defer func(start time.Time) { c.cork.sendTime += time.Since(start) }(time.Now())
		return Send(descriptor, data)
	})
}

// WriteTogether sends what is written during produce, such as several TLS records, with one
// system call. busyTime excludes the wait for the peer. Its calls must not overlap.
func (c *Conn) WriteTogether(produce func() error) (busyTime time.Duration, err error) {
	buffer := corkBuffers.Get().(*[]byte)
	defer corkBuffers.Put(buffer)
	c.cork.mutex.Lock()
	*buffer, c.cork.buffer = (*buffer)[:0], buffer
	c.cork.mutex.Unlock()
	start := time.Now()
	produceError := produce()
	busyTime = time.Since(start)
	c.cork.mutex.Lock()
	defer c.cork.mutex.Unlock()
	c.cork.buffer, c.cork.sendTime = nil, 0
	_, err = c.writeBlocking(*buffer)
	return busyTime + c.cork.sendTime, cmp.Or(produceError, err)
}

func (c *Conn) writeCorked(data []byte) (int, error) {
	c.cork.mutex.Lock()
	defer c.cork.mutex.Unlock()
	if c.cork.buffer == nil {
		return c.writeBlocking(data)
	}
	*c.cork.buffer = append(*c.cork.buffer, data...)
	return len(data), nil
}

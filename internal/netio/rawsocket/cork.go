package rawsocket

import (
	"cmp"
	"sync"
)

var corkBuffers = sync.Pool{New: func() any { return new([]byte) }}

// cork collects the output of a blocking connection. It has a mutex because a tls.Conn also writes while it reads.
type cork struct {
	mutex  sync.Mutex
	buffer *[]byte // nil outside WriteTogether
}

// EnableCorking permits WriteTogether on a blocking connection. No other call may overlap it.
func (c *Conn) EnableCorking() { c.cork = &cork{} }

// WriteTogether sends what is written during produce, such as several TLS records, with one
// system call. Its calls must not overlap.
func (c *Conn) WriteTogether(produce func() error) error {
	buffer := corkBuffers.Get().(*[]byte)
	defer corkBuffers.Put(buffer)
	c.cork.mutex.Lock()
	*buffer, c.cork.buffer = (*buffer)[:0], buffer
	c.cork.mutex.Unlock()
	produceError := produce()
	c.cork.mutex.Lock()
	defer c.cork.mutex.Unlock()
	c.cork.buffer = nil
	_, err := c.writeBlocking(*buffer)
	return cmp.Or(produceError, err)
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

package rawsocket

// Readiness is what a Poller knows about a socket, as the event bits of epoll.
type Readiness uint16

const (
	// Readable means that new input or its end has arrived. A short read consumes all new input.
	Readable Readiness = 0x1 // EPOLLIN
	// MayBeClosed means that the end of the input may follow it, so reads must continue until one returns nothing.
	MayBeClosed Readiness = 0x8 | 0x10 | 0x2000 // EPOLLERR, EPOLLHUP and EPOLLRDHUP
	// Writable means that the send buffer has space again.
	Writable Readiness = 0x4 // EPOLLOUT
)

package fanout

import (
	"cmp"
	"crypto/tls"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tuvalo.example/spectator/internal/cluster/revocation"
	"tuvalo.example/spectator/internal/netio/ackfilter"
	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/protocol"
)

const (
	// ringMemoryShare of 4 GiB holds the rings of 1,500 matches at 2.5 Mbit/s.
	ringMemoryShare = 0.25
	// defaultSocketMemoryMiB holds a keyframe of 80 KiB for each of 3,000 slow sockets.
	// A node with little memory uses socketMemoryShare of it instead.
	defaultSocketMemoryMiB = 256
	socketMemoryShare      = 0.125
	// maxCoalesceDelay leaves 100 ms for jitter within a viewer's silence timeout.
	maxCoalesceDelay = 200 * time.Millisecond
)

// Config holds the engine's flags. The zero value selects every default.
type Config struct {
	// A fixed delay puts several frames in each write at any load, which saves CPU and
	// packets on a node that is not full. It is off because it adds latency, and a busy loop
	// coalesces by itself. Set it where CPU time is billed or the network limits the packet
	// rate. See journal/decisions/coalescing.md.
	CoalesceDelay time.Duration `name:"coalesce-delay" help:"Hold frames for viewers that get all of them this long, up to 200ms, to save CPU and packets."`

	MaxViewers uint32 `name:"max-viewers" help:"Most viewer connections. With 0, only CPU, egress, memory and file descriptors limit them."`
	// A relay learns its uplink's capacity, so the egress limit is off. Set it where the capacity is
	// known, or to stay below a billed rate. See journal/decisions/overload-controller.md.
	MaxEgressMbps   uint32 `name:"max-egress-mbps" help:"Egress rate in Mbit/s at which new viewers are refused. With 0, only the measured capacity of the uplink limits it."`
	RingMemoryMiB   uint32 `name:"ring-memory-mib" help:"Memory in MiB for the last two seconds of all matches (default: a quarter of the node's memory)."`
	SocketMemoryMiB uint32 `name:"socket-memory-mib" help:"Unsent bytes in MiB, over all sockets, at which the slowest viewers are reset (default: 256, and at most an eighth of the node's memory)."`

	// See journal/decisions/congestion-control.md.
	CongestionControl string `name:"congestion-control" help:"TCP congestion control for subscribers, such as cubic or bbr (Linux only). Default for viewers, as far as the system allows: reno on short paths until they lose a packet, and otherwise bbr."`
}

func (c *Config) applyDefaults() {
	c.RingMemoryMiB = cmp.Or(c.RingMemoryMiB, uint32(node.GetMemoryBudget(ringMemoryShare)>>20))
	socketBudgetMiB := uint32(node.GetMemoryBudget(socketMemoryShare) >> 20)
	c.SocketMemoryMiB = cmp.Or(c.SocketMemoryMiB, min(defaultSocketMemoryMiB, socketBudgetMiB))
}

// Environment is what the engine uses of its node. Logger may be nil.
type Environment struct {
	NodeID  string
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// ReadCoreCount returns a fraction under a CPU quota. If it is nil, the engine follows GOMAXPROCS.
	ReadCoreCount func() float64
	// MaxCoreCount is what GOMAXPROCS can rise to when the quota does, or 0.
	MaxCoreCount int
	// DeviceMbps is the speed of the device through which subscribers connect, or 0.
	DeviceMbps int
	// CheckSubject says why a subject that ListenerConfig.Authorize has returned may no longer watch. It must not block.
	CheckSubject func(revocation.SubjectHash) error
}

// Kind says who connects to a listener.
type Kind uint8

// Listener kinds.
const (
	Viewers Kind = iota
	Relays
	kindCount
)

// ListenerConfig configures one call of Engine.StartListener.
type ListenerConfig struct {
	Kind Kind
	// TLS is nil for a plain listener.
	TLS *tls.Config
	// AckFilter may be nil. It must outlive the engine.
	AckFilter *ackfilter.Filter
	// CheckRequest judges the Host and Origin headers.
	CheckRequest func(host, origin string) error
	// Authorize, if not nil, checks a subscriber's credentials before Admit, and enables
	// standby connections. Without it a standby is an ordinary paused subscriber.
	Authorize func(*protocol.Subscribe) (revocation.SubjectHash, error)
	// IssueTicket is that of listener.Config. Authorize and Admit follow if the ticket names this node first.
	IssueTicket func(*protocol.Subscribe) (protocol.Ticket, error)
	// Admit returns a subscriber's stream. It may set Accept.Encoder. For a standby it
	// runs in an event loop, at Resume and without the token, and must not wait for I/O.
	// The errors of both functions are sent to the client through protocol.AsError.
	Admit func(*protocol.Subscribe, *protocol.Accept) (*Stream, error)
}

// connectionLimits bounds what one connection may send and hold.
type connectionLimits struct {
	maxMessageSize int
	// inputRate and inputBurst count input units per second: one for each WebSocket
	// frame and one for each inputUnitSize bytes.
	inputRate, inputBurst int
	// maxUnsentBytes is the level at which the kernel accepts no more writes.
	maxUnsentBytes int
}

const inputUnitSize = 512

// limitsByKind allows four times the rate of a viewer with the shortest
// acknowledgement interval. A burst is the backlog of a 10 s outage at that limit.
var limitsByKind = [kindCount]connectionLimits{
	Viewers: {maxMessageSize: protocol.MaxViewerMessageSize, inputRate: 100, inputBurst: 1000, maxUnsentBytes: 128 << 10},
	Relays:  {maxMessageSize: protocol.MaxMessageSize, inputRate: 2000, inputBurst: 20_000, maxUnsentBytes: 512 << 10},
}

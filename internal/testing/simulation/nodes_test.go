package simulation

import (
	"slices"
	"strconv"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/origin/ingest"
	"tuvalo.example/spectator/internal/relay/upstream"
	"tuvalo.example/spectator/internal/testing/origintest"
	"tuvalo.example/spectator/protocol"
)

const (
	// falseDeathProbability is the chance that a relay's view lists a given live relay as dead.
	falseDeathProbability = 0.2
	// lookupInterval is package relay's.
	lookupInterval = time.Second
)

// relay wires the real upstream to a stream, as package relay does.
type relay struct {
	connector
	stream     *stream
	upstream   *upstream.Upstream // nil until the first subscriber
	assignment cluster.Assignment
}

func (w *world) startRelay(id string) {
	r := &relay{connector: connector{process: w.startProcess(id, roleRelay, w.drawDuration(0, w.maxNodeDelay))}}
	r.stream, w.relays[id] = newStream(r.process), r
	r.accept = func(connection *socket) {
		connection.onClose = func() {}
		connection.onMessage = func(data []byte) { r.admitSubscriber(connection, parseMessage(data).(*protocol.Subscribe)) }
	}
}

func (r *relay) admitSubscriber(connection *socket, request *protocol.Subscribe) {
	if r.upstream == nil {
		r.startUpstream()
	}
	r.offerAssignment(r.world.parseRoute(request.Route))
	r.stream.addSubscriber(connection, request)
	if child := connection.peer.owner; child.role == roleRelay && r.world.relays[child.id].hasDescendant(r.id, len(r.world.relays)) {
		r.world.reportViolation(violationRelayLoop, "%s subscribed to its descendant %s", child.id, r.id)
	}
}

func (r *relay) hasDescendant(id string, maxDepth int) bool {
	return maxDepth > 0 && slices.ContainsFunc(r.stream.subscribers, func(child *subscriber) bool {
		childID := child.peer.owner.id
		return child.isRelay && (childID == id || r.world.relays[childID].hasDescendant(id, maxDepth-1))
	})
}

func (r *relay) startUpstream() {
	w := r.world
	r.upstream = upstream.New(r.readClock(), r.id, w.random.Uint64(), &r.connector, r.stream)
	r.machine, r.stream.onKeyframeRequest = r.upstream, r.upstream.RequestKeyframe
	r.stream.onReport = func(now time.Duration, _ uint64, report *protocol.Report) { r.upstream.HandleReport(now, report) }
	r.afterEvent = func() time.Duration {
		r.tickMachine()
		return min(r.stream.serveSubscribers(), r.upstream.Deadline())
	}
	r.repeatAction(w.drawDuration(time.Second, 4*time.Second), r.updateSources)
	r.repeatAction(lookupInterval, func() {
		if r.readClock()-r.upstream.Status().LastFrameAt >= lookupInterval && w.partitions[r.id] != partitionFromAll {
			r.offerAssignment(w.getAssignment())
		}
	})
}

func (r *relay) offerAssignment(assignment cluster.Assignment) {
	if assignment.Epoch > r.assignment.Epoch {
		r.assignment = assignment
		r.updateSources()
	}
}

// updateSources draws a new view, which agrees neither with the truth nor with other relays' views.
func (r *relay) updateSources() {
	w := r.world
	view := &cluster.View{Nodes: map[string]cluster.Node{}, RelayFanout: w.relayFanout}
	for _, id := range slices.Concat(w.relayIDs, w.originIDs) {
		view.Nodes[id] = cluster.Node{
			ID: id, Role: cluster.Role(w.processes[id].role), InternalURL: "http://" + id, Live: w.random.Float64() >= falseDeathProbability,
		}
	}
	assignment := r.assignment
	if w.defect == defectDisagreeOnScores {
		assignment.Match += r.id
	}
	r.upstream.SetSources(r.readClock(), upstream.FindSources(view, r.id, &assignment, formatRoute(assignment)))
}

// origin wires the real ingest to a stream, as package origin does.
type origin struct {
	*stream
	match *ingest.Match
}

func (w *world) startOrigin(id string) {
	o := &origin{stream: newStream(w.startProcess(id, roleOrigin, w.drawDuration(0, w.maxNodeDelay)))}
	o.match, w.origins[id] = ingest.NewMatch(id, o.stream), o
	o.onKeyframeRequest, o.onReport, o.afterEvent = o.match.RequestKeyframe, o.match.HandleReport, o.serveSubscribers
	o.repeatAction(ingest.TickInterval, func() { o.match.Tick(o.readClock()) })
	o.accept = func(connection *socket) {
		connection.onClose = func() {}
		connection.onMessage = func(data []byte) {
			switch request := parseMessage(data).(type) {
			case *protocol.Subscribe:
				o.match.ObserveEpoch(w.parseRoute(request.Route).Epoch)
				o.addSubscriber(connection, request)
			case *protocol.Publish:
				o.admitEncoder(connection, request)
			}
		}
	}
}

func (o *origin) admitEncoder(connection *socket, request *protocol.Publish) {
	peer := &encoderPeer{socket: connection}
	encoder, err := o.match.Connect(o.readClock(), peer, o.world.parseRoute(request.Grant), request)
	if err != nil {
		peer.Refuse(err)
		return
	}
	connection.onClose = func() { o.match.Disconnect(encoder) }
	connection.onMessage = func(data []byte) {
		if err := o.match.HandleMessage(o.readClock(), encoder, parseMessage(data)); err != nil {
			o.world.reportViolation(violationProtocol, "%s refused the encoder: %v", o.id, err)
			peer.Refuse(err)
		}
	}
}

// encoderPeer implements ingest.Peer on the archive model.
type encoderPeer struct {
	*socket
	sentAt time.Duration
	origintest.Archive
	unsaved []protocol.FrameID
}

func (p *encoderPeer) Send(message protocol.Message) {
	p.sentAt = p.owner.readClock()
	p.sendMessage(message)
}

func (p *encoderPeer) Refuse(err error) {
	p.Send(protocol.AsError(err))
	p.closeSocket()
	p.owner.scheduleAfter(0, p.onClose)
}

func (p *encoderPeer) CheckArchive() error {
	if p.owner.world.partitions[p.owner.id] == partitionFromAll {
		return protocol.Errorf(protocol.CodeUnavailable, "no archive node answers")
	}
	return nil
}

func (p *encoderPeer) SaveFrame(frame *protocol.Frame) {
	p.AddFrame(&frame.FrameHeader)
	if p.unsaved = append(p.unsaved, frame.FrameID); p.CheckArchive() != nil {
		return
	}
	if !p.owner.world.saveFrames(p.unsaved) {
		p.Refuse(protocol.Errorf(protocol.CodeEncoderReplaced, "epoch %d is sealed", frame.Epoch))
		return
	}
	p.MarkDurable(p.unsaved...)
	p.unsaved = p.unsaved[:0]
}

func (p *encoderPeer) LastSendTime() time.Duration     { return p.sentAt }
func (p *encoderPeer) StartSaving(savedThrough uint32) { p.Open(savedThrough, p.Send) }
func (p *encoderPeer) FinishMatch(protocol.End)        {}
func (p *encoderPeer) StopSaving()                     { p.unsaved = nil }

// formatRoute stands in for a signature. The simulation has one match, so the epoch identifies an assignment.
func formatRoute(assignment cluster.Assignment) string { return strconv.Itoa(int(assignment.Epoch)) }

func (w *world) parseRoute(route string) cluster.Assignment {
	return w.assignments[slices.IndexFunc(w.assignments, func(assignment cluster.Assignment) bool { return formatRoute(assignment) == route })]
}

package simulation

import (
	"slices"
	"strconv"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/topology"
	"tuvalo.example/spectator/internal/origin/ingest"
	"tuvalo.example/spectator/internal/relay/upstream"
	"tuvalo.example/spectator/internal/stream/fanout"
	"tuvalo.example/spectator/internal/testing/origintest"
	"tuvalo.example/spectator/protocol"
)

// maintenanceInterval is package relay's.
const maintenanceInterval = 250 * time.Millisecond

// relay joins the real upstream to the real fan-out, as package relay does with sockets.
type relay struct {
	connector
	stream   *stream
	upstream *upstream.Upstream // nil until the first subscriber
	view     *cluster.View
}

func (w *world) startRelay(id string) {
	r := &relay{connector: connector{process: w.startProcess(id, roleRelay, w.drawDuration(0, w.maxNodeDelay))}}
	r.stream = newStream(r.process, fanout.StreamHooks{
		OnKeyframeRequest: func(after protocol.FrameID, urgent bool) { r.upstream.RequestKeyframe(r.readClock(), after, urgent) },
		OnReport:          func(_ uint64, report *protocol.Report) { r.upstream.HandleReport(r.readClock(), report) },
	})
	r.afterEvent, w.relays[id] = r.stream.engine.RunSessions, r
	r.accept = func(connection *socket) {
		connection.onClose = func() {}
		connection.onMessage = func(data []byte) {
			r.stream.addSubscriber(connection, data, r.admitSubscriber)
			if child := connection.peer.owner; child.role == roleRelay && w.relays[child.id].stream.hasDescendant(r.id, len(w.relays)) {
				w.reportViolation(violationRelayLoop, "%s subscribed to its descendant %s", child.id, r.id)
			}
		}
	}
}

func (r *relay) admitSubscriber(request *protocol.Subscribe) {
	if r.upstream == nil {
		r.startUpstream()
	}
	r.upstream.OfferRoute(r.readClock(), r.view, r.applyDefect(r.world.parseRoute(request.Route)), request.Route)
}

func (r *relay) applyDefect(assignment cluster.Assignment) cluster.Assignment {
	if r.world.defect == defectDisagreeOnScores {
		assignment.Match += r.id
	}
	return assignment
}

func (r *relay) startUpstream() {
	w := r.world
	r.upstream = upstream.New(r.readClock(), r.id, w.random.Uint64(), &r.connector, r.stream)
	r.machine = r.upstream
	r.afterEvent = func() time.Duration {
		r.tickMachine()
		return min(r.stream.engine.RunSessions(), r.upstream.Deadline())
	}
	r.drawView()
	r.repeatAction(w.drawDuration(time.Second, 4*time.Second), r.drawView)
	r.repeatAction(maintenanceInterval, func() {
		if r.upstream.Maintain(r.readClock(), r.view) && w.partitions[r.id] != partitionFromAll {
			record := cluster.MatchRecord{Assignment: r.applyDefect(w.getAssignment()), State: protocol.MatchLive}
			r.upstream.HandleLookup(r.readClock(), &record, formatRoute(record.Assignment))
		}
	})
}

// drawView draws a view that agrees neither with the truth nor with other relays' views.
func (r *relay) drawView() {
	w := r.world
	r.view = &cluster.View{Nodes: map[string]cluster.Node{}, RelayFanout: w.relayFanout}
	for _, id := range slices.Concat(w.relayIDs, w.originIDs) {
		r.view.Nodes[id] = cluster.Node{
			ID: id, Role: cluster.Role(w.processes[id].role), InternalURL: "http://" + id, Site: w.sitesByID[id],
			Live: w.random.Float64() >= w.falseDeathProbability && (!w.reportsDeaths || !w.processes[id].dead),
		}
	}
}

// origin joins the real ingest to the real fan-out, as package origin does with sockets.
type origin struct {
	*stream
	match *ingest.Match
}

func (w *world) startOrigin(id string) {
	o := new(origin)
	o.stream = newStream(w.startProcess(id, roleOrigin, w.drawDuration(0, w.maxNodeDelay)), fanout.StreamHooks{
		OnKeyframeRequest: func(after protocol.FrameID, urgent bool) { o.match.RequestKeyframe(o.readClock(), after, urgent) },
		OnReport: func(subscriberID uint64, report *protocol.Report) {
			o.match.HandleReport(o.readClock(), subscriberID, report)
		},
	})
	o.match, o.afterEvent, w.origins[id] = ingest.NewMatch(id, o.stream), o.engine.RunSessions, o
	o.repeatAction(ingest.TickInterval, func() { o.match.Tick(o.readClock()) })
	o.accept = func(connection *socket) {
		connection.onClose = func() {}
		connection.onMessage = func(data []byte) {
			if request, ok := parseMessage(data).(*protocol.Publish); ok {
				o.admitEncoder(connection, request)
			} else if err := o.checkFeedLimit(parseMessage(data).(*protocol.Subscribe)); err != nil {
				connection.sendMessage(protocol.AsError(err))
				connection.closeSocket()
			} else {
				o.addSubscriber(connection, data, func(request *protocol.Subscribe) { o.match.ObserveEpoch(w.parseRoute(request.Route).Epoch) })
			}
		}
	}
}

func (o *origin) checkFeedLimit(request *protocol.Subscribe) error {
	if !o.world.limitsOriginFeeds {
		return nil
	}
	return topology.CheckFeedLimit(request, o.SubscriberCount())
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

func (p *encoderPeer) LastSendTime() time.Duration        { return p.sentAt }
func (p *encoderPeer) StartSaving(savedThrough, _ uint32) { p.Open(savedThrough, p.Send) }
func (p *encoderPeer) FinishMatch(protocol.End)           {}
func (p *encoderPeer) StopSaving()                        { p.unsaved = nil }

// formatRoute stands in for a signature. The simulation has one match, so the epoch identifies an assignment.
func formatRoute(assignment cluster.Assignment) string { return strconv.Itoa(int(assignment.Epoch)) }

func (w *world) parseRoute(route string) cluster.Assignment {
	return w.assignments[slices.IndexFunc(w.assignments, func(assignment cluster.Assignment) bool { return formatRoute(assignment) == route })]
}

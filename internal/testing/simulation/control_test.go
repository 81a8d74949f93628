package simulation

import (
	"slices"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/topology"
	"tuvalo.example/spectator/internal/coordinator/grant"
	"tuvalo.example/spectator/protocol"
)

// This file models the coordinators and the archive as one node that never fails.

func (w *world) getAssignment() cluster.Assignment { return w.assignments[len(w.assignments)-1] }

func (w *world) isReachable(id string) bool {
	return w.processes[id].isRunning() && w.partitions[id] != partitionFromAll
}

func listEndpoints(ids []string) (endpoints []protocol.Endpoint) {
	for _, id := range ids {
		endpoints = append(endpoints, protocol.Endpoint{Node: id})
	}
	return endpoints
}

// issueTicket never learns of a failure, which is the worst case of lagging reports.
func (w *world) issueTicket(site string) protocol.Ticket {
	request := topology.Request{Match: w.match, Site: site}
	for index, id := range w.getAssignment().Origins {
		request.OriginSites[index] = w.sitesByID[id]
		if id == w.encoders[w.getAssignment().Epoch].activeOrigin {
			slices.Reverse(request.OriginSites[:index+1])
		}
	}
	relays := listEndpoints(w.placer.Place(request).RelayIDs)
	for index, relay := range relays {
		relays[index].OtherSite = w.sitesByID[relay.Node] != site
	}
	return protocol.Ticket{Match: w.match, Route: formatRoute(w.getAssignment()), Relays: relays}
}

func (w *world) issueGrant() (protocol.Grant, error) {
	next := cluster.Assignment{Match: w.match, Epoch: 1, ReplicaSet: cluster.ReplicaSet{Archives: []string{"archive"}}}
	if len(w.assignments) > 0 {
		var err error
		if next, err = w.planNextEpoch(w.getAssignment()); err != nil {
			return protocol.Grant{}, err
		}
	}
	var origins []cluster.NodeStatus
	for _, id := range w.originIDs {
		origins = append(origins, cluster.NodeStatus{Node: cluster.Node{ID: id, Live: !w.processes[id].dead}, Ready: true})
	}
	next.Origins = grant.NewSelector().ChooseOrigins(origins, next.Origins)
	w.assignments, w.grantedAt = append(w.assignments, next), w.now
	for _, id := range next.Origins {
		if w.isReachable(id) {
			w.origins[id].match.ObserveEpoch(next.Epoch)
		}
	}
	w.logEvent("epoch %d is granted on %v", next.Epoch, next.Origins)
	return protocol.Grant{
		Match: w.match, Epoch: next.Epoch, TimestampBase: next.TimestampBase, Origins: listEndpoints(next.Origins), Signed: formatRoute(next),
	}, nil
}

func (w *world) planNextEpoch(current cluster.Assignment) (cluster.Assignment, error) {
	evidence := grant.Evidence{
		ArchivedTimestamp: max(w.lastSaved.Timestamp, w.lastSaved.Audio.Timestamp).Duration(),
		ArchivesAnswered:  true, GrantAge: w.now - w.grantedAt, GrantAgeKnown: true,
	}
	for _, id := range current.Origins {
		probe := grant.OriginEvidence{ID: id, Live: !w.processes[id].dead}
		if o := w.origins[id]; w.isReachable(id) {
			probe.Status = new(o.match.GetEncoderStatus(o.readClock()))
		}
		evidence.Origins = append(evidence.Origins, probe)
	}
	if err := grant.CheckEncoderAbsent(current, evidence); err != nil && w.defect != defectGrantEveryEncoder {
		return cluster.Assignment{}, err
	}
	if w.encoders[current.Epoch].isRunning() && !w.isNearFault() {
		w.reportViolation(violationDuplicateEncode, "the healthy encoder of epoch %d was replaced", current.Epoch)
	}
	w.sealedEpoch = current.Epoch
	return grant.PlanNextEpoch(current, evidence)
}

// saveFrames returns false if the epoch of ids is sealed.
func (w *world) saveFrames(ids []protocol.FrameID) bool {
	if ids[0].Epoch <= w.sealedEpoch {
		return false
	}
	for _, id := range ids {
		if id.Compare(w.lastSaved.GetNewest()) <= 0 {
			continue
		}
		frame := w.getEncodedFrame(id)
		lastEpoch, lastTimestamp := w.lastSaved.Epoch, w.lastSaved.Timestamp // not Cursor.Precedes, which is under test
		if frame.Kind == protocol.Audio {
			lastEpoch, lastTimestamp = w.lastSaved.Audio.Epoch, w.lastSaved.Audio.Timestamp
		}
		if lastEpoch != 0 && frame.Timestamp <= lastTimestamp.Duration() {
			w.reportViolation(violationDuplicateEncode, "saved frame %v does not follow the timestamp of %v", id, w.lastSaved)
		}
		w.lastSaved.Advance(&frame.FrameHeader)
	}
	return true
}

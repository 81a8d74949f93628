package checker

import (
	"slices"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/population"
)

// exemptionLookback is how long before a frame's capture a slowdown, a packet loss or a fault
// may have occurred and still excuse its late receipt.
const exemptionLookback = time.Second

// checkStaleArrival judges a frame that arrived after maxFrameAge. If only a fault can
// excuse it, it leaves the decision to Judge, which knows the faults.
func (r *Recorder) checkStaleArrival(receipt *Receipt) {
	start := receipt.CapturedAt - exemptionLookback
	switch {
	case receipt.Presented:
		r.counters.LateCount++
		r.addViolation(Late, receipt, "was presented late")
	case receipt.LeftServerAt-receipt.CapturedAt > maxFrameAge:
		r.counters.LateCount++
		r.addViolation(Late, receipt, "left the relay's kernel late")
	case receipt.BeforeFirstAck:
	case r.viewer.Link.HasSlowed(start, receipt.ArrivedAt):
	case receipt.PacketLostAt != 0 && receipt.PacketLostAt >= start:
	default:
		r.record.LateReceipts = append(r.record.LateReceipts, *receipt)
	}
}

func (j *judge) checkLateReceipts(viewer *population.Viewer, record *ViewerRecord) {
	for index := range record.LateReceipts {
		receipt := &record.LateReceipts[index]
		isExcuse := func(fault Fault) bool {
			return receipt.CapturedAt-exemptionLookback <= fault.BeganAt && fault.BeganAt <= receipt.ArrivedAt &&
				j.tree.isOnPath(&fault, viewer.Match, record.findRelay(fault.BeganAt))
		}
		if !slices.ContainsFunc(j.faults, isExcuse) {
			j.verdict.ViewerGroups[viewer.Group.Name].LateCount++
			j.merged.Findings.add(Late, 1, func() Example {
				return describeReceipt(viewer, record, receipt, "arrived late without a slowdown, a packet loss or a fault on its path")
			})
		}
	}
}

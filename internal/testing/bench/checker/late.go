package checker

import (
	"cmp"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/bench/population"
)

// exemptionLookback is how long before a frame's capture a slowdown or a fault may have
// begun and still excuse its late receipt.
const exemptionLookback = time.Second

// getUnexcusedLateness returns by how much receipt would be late if viewer's link had not slowed.
func getUnexcusedLateness(viewer *population.Viewer, receipt *Receipt) time.Duration {
	slowdownDelay := viewer.Link.GetSlowdownDelay(receipt.CapturedAt-exemptionLookback, receipt.ArrivedAt)
	return receipt.ArrivedAt - receipt.CapturedAt - maxFrameAge - slowdownDelay
}

// checkStaleArrival judges a frame that arrived after maxFrameAge. If only a fault can
// excuse it, it leaves the decision to Judge, which knows the faults.
func (r *Recorder) checkStaleArrival(receipt *Receipt) {
	switch {
	case receipt.Presented:
		r.counters.LateCount++
		r.addViolation(Late, receipt, "was presented late")
	case receipt.LeftServerAt-receipt.CapturedAt > maxFrameAge:
		r.counters.LateCount++
		r.addViolation(Late, receipt, "left the relay's kernel late")
	case getUnexcusedLateness(r.viewer, receipt) > 0:
		r.record.LateReceipts = append(r.record.LateReceipts, *receipt)
	}
}

// checkLateReceipts excuses as much lateness as a fault of the viewer's relay has lasted. A fault
// elsewhere excuses none, because the relay knows the age of each frame that reaches it.
func (j *judge) checkLateReceipts(viewer *population.Viewer, record *ViewerRecord) {
	for index := range record.LateReceipts {
		receipt := &record.LateReceipts[index]
		lateness := getUnexcusedLateness(viewer, receipt)
		for _, fault := range j.faults {
			isRecent := receipt.CapturedAt-exemptionLookback <= fault.BeganAt && fault.BeganAt <= receipt.ArrivedAt
			if isRecent && fault.Node != "" && fault.Node == record.findRelay(fault.BeganAt) {
				lateness -= min(cmp.Or(fault.EndedAt, link.Never), receipt.ArrivedAt) - fault.BeganAt
			}
		}
		if lateness > 0 {
			j.verdict.ViewerGroups[viewer.Group.Name].LateCount++
			j.merged.Findings.add(Late, 1, func() Example {
				return describeReceipt(viewer, record, receipt, "arrived later than a slowdown of its link or a fault of its relay explains")
			})
		}
	}
}

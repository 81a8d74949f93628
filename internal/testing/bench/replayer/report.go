package replayer

import "cmp"

// GroupReport is replay_groups.NAME.
type GroupReport struct {
	ViewerCount        int      `json:"viewer_count"`
	SegmentsReceived   int      `json:"segments_received"`
	BytesReceived      int64    `json:"bytes_received"`
	FailedRequestCount int      `json:"failed_request_count"`
	LastFailure        string   `json:"last_failure,omitempty"`
	StartP99Ms         *float64 `json:"start_p99_ms"`
	SeekP50Ms          *float64 `json:"seek_p50_ms"`
	SeekP99Ms          *float64 `json:"seek_p99_ms"`
	StallMaxMs         *float64 `json:"stall_max_ms"`
}

func (r *Result) addDigest(key string, digest uint64) {
	if earlier, isKnown := r.Digests[key]; isKnown && earlier != digest {
		r.Corruption = "two copies of segment " + key + " differ"
	}
	r.Digests[key] = digest
}

// MergeResults combines those of results that belong to group.
func MergeResults(group string, results []*Result) *Result {
	merged := &Result{Group: group, Digests: map[string]uint64{}}
	for _, result := range results {
		if result.Group != group {
			continue
		}
		merged.ViewerCount += result.ViewerCount
		merged.SegmentCount += result.SegmentCount
		merged.FailedRequestCount += result.FailedRequestCount
		merged.ByteCount += result.ByteCount
		merged.Early = append(merged.Early, result.Early...)
		merged.Starts.Merge(&result.Starts)
		merged.Seeks.Merge(&result.Seeks)
		merged.Stalls.Merge(&result.Stalls)
		merged.Corruption, merged.LastFailure = cmp.Or(merged.Corruption, result.Corruption), cmp.Or(merged.LastFailure, result.LastFailure)
		for key, digest := range result.Digests {
			merged.addDigest(key, digest)
		}
	}
	return merged
}

// Summarize returns the figures of r.
func (r *Result) Summarize() *GroupReport {
	return &GroupReport{
		ViewerCount: r.ViewerCount, SegmentsReceived: r.SegmentCount, BytesReceived: r.ByteCount,
		FailedRequestCount: r.FailedRequestCount, LastFailure: r.LastFailure, StartP99Ms: r.Starts.GetQuantileMs(0.99),
		SeekP50Ms: r.Seeks.GetQuantileMs(0.5), SeekP99Ms: r.Seeks.GetQuantileMs(0.99), StallMaxMs: r.Stalls.GetQuantileMs(1),
	}
}

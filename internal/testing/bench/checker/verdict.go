package checker

import "tuvalo.example/spectator/internal/testing/bench/scenario"

// Verdict holds the parts of the report that follow from the clients' records. A
// nil figure, null in JSON, had no sample.
type Verdict struct {
	// InvalidReasons is empty if the load generator kept up and no record is missing.
	InvalidReasons []string
	// Violations has all counters.
	Violations   map[Violation]int
	Examples     map[Violation][]Example
	ViewerGroups map[string]*ViewerGroupReport
	MatchGroups  map[string]*MatchGroupReport
	// Relays is keyed by node ID, and has the relays that served a viewer.
	Relays        map[string]*RelayReport
	LoadGenerator LoadGeneratorReport
}

// ViewerGroupReport is viewer_groups.NAME.
type ViewerGroupReport struct {
	// ViewerCount includes replacements.
	ViewerCount       int      `json:"viewer_count"`
	RefusedCount      int      `json:"refused_count"`
	NoFrameCount      int      `json:"no_frame_count"`
	FramesReceived    int      `json:"frames_received"`
	BytesReceived     int64    `json:"bytes_received"`
	FramesMissed      int      `json:"frames_missed"`
	MeanFPS           float64  `json:"mean_fps"`
	StaleArrivalRatio float64  `json:"stale_arrival_ratio"`
	FrameAgeP50Ms     *float64 `json:"frame_age_p50_ms"`
	FrameAgeP99Ms     *float64 `json:"frame_age_p99_ms"`
	FrameAgeP999Ms    *float64 `json:"frame_age_p999_ms"`
	FreezeP50Ms       *float64 `json:"freeze_p50_ms"` // the median viewer's longest freeze
	FreezeMaxMs       *float64 `json:"freeze_max_ms"`
	FirstFrameP50Ms   *float64 `json:"first_frame_p50_ms"`
	FirstFrameP99Ms   *float64 `json:"first_frame_p99_ms"`
	FirstFrameMaxMs   *float64 `json:"first_frame_max_ms"`
	AnswerMaxMs       float64  `json:"answer_max_ms"`
	BaseEfficiency    *float64 `json:"base_efficiency"`
	FrameEfficiency   *float64 `json:"frame_efficiency"`
	// ModelGap is set for a group with kernel_link: the larger absolute difference of
	// the two efficiencies from those of the same viewers on the simulated link.
	ModelGap *float64 `json:"model_gap"`
	// GapRatio is the share of the viewers' media time in gaps of over 500 ms between presented pictures.
	GapRatio float64 `json:"gap_ratio"`
	// AudioMissedRatio is AudioFramesMissed over AudioFramesExpected, or 0 without audio.
	AudioMissedRatio    float64 `json:"audio_missed_ratio"`
	AudioFramesExpected int     `json:"audio_frames_expected"`
	AudioFramesMissed   int     `json:"audio_frames_missed"`
	EventsExpected      int     `json:"events_expected"`
	EventsMissed        int     `json:"events_missed"`
	// OtherSiteFrameRatio is the share of FramesReceived that came from relays outside the viewer's site.
	OtherSiteFrameRatio float64 `json:"other_site_frame_ratio"`

	FirstFrame *Distribution `json:"first_frame"`
	// ReconnectionFreeze is the time from a viewer's last frame on one connection to its first on the next.
	ReconnectionFreeze *Distribution                      `json:"reconnection_freeze"`
	PhaseFrameAges     [scenario.PhaseCount]*Distribution `json:"-"`

	// LateCount and FastFrameLossCount are the group's shares of those violations.
	LateCount          int `json:"late_count"`
	FastFrameLossCount int `json:"fast_frame_loss_count"`

	ConnectionAttemptCount int            `json:"connection_attempt_count"`
	ReconnectCount         int            `json:"reconnect_count"`
	Errors                 map[string]int `json:"errors,omitempty"`
	LongestFreeze          Example        `json:"longest_freeze,omitzero"`
	ReconnectExamples      []Example      `json:"reconnect_examples,omitempty"`
	// MissedFrameExamples covers fast viewers, whether or not the loss is a violation.
	MissedFrameExamples []Example `json:"missed_frame_examples,omitempty"`
}

// MatchGroupReport is match_groups.NAME without relay_count_peak. Counts are sums
// over the group's matches, and targets are the lowest of any match.
type MatchGroupReport struct {
	FramesEncoded          int      `json:"frames_encoded"`
	FramesSaved            int      `json:"frames_saved"`
	FramesReplayed         int      `json:"frames_replayed"`
	SavedRatio             float64  `json:"saved_ratio"`
	SaveLatencyP99Ms       *float64 `json:"save_latency_p99_ms"`
	ExtraKeyframes         int      `json:"extra_keyframes"`
	MeanBitrateKbps        float64  `json:"mean_bitrate_kbps"`
	TargetBitrateMinKbps   int      `json:"target_bitrate_min_kbps"`
	TargetBitrateFinalKbps int      `json:"target_bitrate_final_kbps"`

	SaveLatencyOutsideFaultsP99Ms *float64      `json:"save_latency_outside_faults_p99_ms"`
	SaveLatency                   *Distribution `json:"save_latency"`
}

// RelayReport is what the viewers of one relay observed. Ages and losses cover the fast ones.
type RelayReport struct {
	FrameAgeP50Ms  *float64 `json:"frame_age_p50_ms"`
	FrameAgeP99Ms  *float64 `json:"frame_age_p99_ms"`
	FrameAgeP999Ms *float64 `json:"frame_age_p999_ms"`
	// FramesMissed counts each gap at the relay that was in use when it began.
	FramesMissed int `json:"frames_missed"`
	// ViewerCounts is RelayCounters.ViewerCounts.
	ViewerCounts   map[int]int                        `json:"-"`
	PhaseFrameAges [scenario.PhaseCount]*Distribution `json:"-"`
}

// LoadGeneratorReport bounds the delay that the load generator added to frame ages.
type LoadGeneratorReport struct {
	PollIntervalP99Ms *float64 `json:"poll_interval_p99_ms"`
	PollIntervalMaxMs *float64 `json:"poll_interval_max_ms"`
	DelayLineLagP99Ms *float64 `json:"delay_line_lag_p99_ms"`
}

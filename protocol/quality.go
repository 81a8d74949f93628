package protocol

// DeliveryLevels lists every DeliveryLevel, from the most frames to the fewest.
var DeliveryLevels = [...]DeliveryLevel{
	LevelFull, LevelSomeT1, LevelBaseLayer, LevelGOPStart, LevelKeyframes, LevelSomeKeyframes, LevelTooSlow,
}

// Quality describes what relays sent to a set of viewers in about the last ten seconds.
type Quality struct {
	// FrameRate is the mean number of frames per second of viewing time.
	FrameRate float64 `json:"frame_rate"`
	// FreezesPerMinute counts the gaps of over 500 ms between frames, per minute of viewing time.
	FreezesPerMinute float64 `json:"freezes_per_minute"`
	// FrozenRatio is the fraction of viewing time in such gaps.
	FrozenRatio float64 `json:"frozen_ratio"`
	// FirstFrameMillis is the mean time from a subscription to its first frame, or nil if no viewer joined.
	FirstFrameMillis *float64 `json:"first_frame_ms,omitempty"`
	// NoVideoRatio is the fraction of viewing time in which viewers were frozen although their links were
	// not known to be slow. That time counts at no level.
	NoVideoRatio float64 `json:"no_video_ratio"`
	// Levels holds the fraction of viewing time at each level that occurred.
	Levels map[DeliveryLevel]float64 `json:"levels"`
}

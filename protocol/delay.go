package protocol

import "time"

const (
	// MinDelay is the shortest spectator delay other than 0.
	MinDelay = time.Second
	// MaxDelay is the longest spectator delay.
	MaxDelay = 10 * time.Minute

	// DelayParameter is the least spectator delay in milliseconds, in a request for a grant.
	DelayParameter = "delay_ms"
	// UndelayedParameter with the value "true" asks for the MatchInfo that the match's publisher may know.
	UndelayedParameter = "undelayed"
)

// Milliseconds is the wire unit of a spectator delay.
type Milliseconds int64

// ToMilliseconds rounds a positive duration up and a negative one down, so that only 0 becomes 0.
func ToMilliseconds(duration time.Duration) Milliseconds {
	return Milliseconds(duration.Milliseconds() + int64(min(max(duration%time.Millisecond, -1), 1)))
}

// Duration converts m to a time.Duration.
func (m Milliseconds) Duration() time.Duration { return time.Duration(m) * time.Millisecond }

// ValidateDelay returns a CodeBadRequest error unless a match can have the spectator delay.
func ValidateDelay(delay Milliseconds) error {
	if delay != 0 && (delay < ToMilliseconds(MinDelay) || delay > ToMilliseconds(MaxDelay)) {
		return Errorf(CodeBadRequest, "the delay of %d ms must be 0, or between %d ms (%v) and %d ms (%v)",
			delay, MinDelay.Milliseconds(), MinDelay, MaxDelay.Milliseconds(), MaxDelay)
	}
	return nil
}

package scenario

import (
	"fmt"
	"time"
)

// ReplayGroup is Count viewers who replay a random match of a group at playback speed, from a random position.
type ReplayGroup struct {
	Name       string        `yaml:"name"`
	Count      int           `yaml:"count"`
	Matches    string        `yaml:"matches"`
	JoinAt     time.Duration `yaml:"join_at"`
	JoinSpread time.Duration `yaml:"join_spread"`
	// MeanSeekInterval is exponential. With 0, a viewer seeks only at the end of the recording.
	MeanSeekInterval time.Duration `yaml:"mean_seek_interval"`
}

func (v *validator) validateReplayViewers() {
	seen := map[string]bool{}
	for index, group := range v.ReplayViewers {
		path := fmt.Sprintf("replay_viewers[%d]", index)
		v.requireUniqueName(path+".name", group.Name, seen)
		requireBetween(v, path+".count", group.Count, 1, maxViewerCount)
		matches := v.FindMatchGroup(group.Matches)
		v.require(matches != nil, path+".matches", "no match group is called %q", group.Matches)
		v.require(matches == nil || matches.AudioKbps == 0 && !matches.Events, path+".matches",
			"replay viewers cannot check a match with audio_kbps or events")
		v.require(v.Cluster.Archives > 0, path, "needs archive nodes")
		v.requireInRun(path+".join_at", group.JoinAt, group.JoinSpread)
		requireBetween(v, path+".mean_seek_interval", group.MeanSeekInterval, 0, maxDuration)
	}
}

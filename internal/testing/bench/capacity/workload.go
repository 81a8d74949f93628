package capacity

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"go.yaml.in/yaml/v3"

	"tuvalo.example/spectator/internal/testing/bench/report"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
	"tuvalo.example/spectator/scenarios"
)

// The names of the embedded scenarios.
const (
	MainJob       = "main_job"
	LossyAudience = "lossy_audience"
	FastViewers   = "fast_viewers"
	Joins         = "joins"
)

// loadWorkload takes the name of an embedded scenario, or the path of a file with an extension.
func loadWorkload(name string) (source *scenario.Scenario, err error) {
	if filepath.Ext(name) != "" {
		source, err = scenario.Load(name)
	} else if text, readError := scenarios.Files.ReadFile(name + ".yaml"); errors.Is(readError, fs.ErrNotExist) {
		err = fmt.Errorf("--scenario is %q; expected %s, %s, %s, %s or a .yaml file", name, MainJob, LossyAudience, FastViewers, Joins)
	} else {
		source, err = scenario.Parse(text)
	}
	if err != nil {
		return nil, err
	}
	if source.CountViewers() == 0 {
		return nil, fmt.Errorf("scenario %s has no viewers to scale", name)
	}
	return source, report.CheckPaths(source)
}

// buildScenario returns the workload with viewerCount viewers, in the proportions of its groups.
// It edits the YAML text, because the run's other processes parse that.
func (b *benchmark) buildScenario(run, viewerCount int) (*scenario.Scenario, error) {
	var document struct {
		Cluster map[string]any
		Viewers []map[string]any
		Others  map[string]any `yaml:",inline"`
	}
	document.Cluster = map[string]any{}
	if err := yaml.Unmarshal(b.workload.Source, &document); err != nil {
		return nil, err
	}
	document.Others["name"], document.Others["seed"] = b.workload.Name, b.workload.Seed+int64(run-1)
	document.Cluster["relay_cores"] = len(b.Runner.RelayCores) / b.workload.Cluster.Relays
	remainingWeight := b.workload.CountViewers()
	for index, group := range b.workload.Viewers {
		count := max(viewerCount*group.Count/remainingWeight, 1)
		viewerCount, remainingWeight = viewerCount-count, remainingWeight-group.Count
		document.Viewers[index]["count"] = count
		document.Viewers[index]["kernel_link"] = group.KernelLink && b.Network == WAN
	}
	text, err := yaml.Marshal(&document)
	if err != nil {
		return nil, err
	}
	return scenario.Parse(text)
}

// getJoinRate returns the joins per second that one viewer of the workload causes by leaving and being replaced.
func getJoinRate(workload *scenario.Scenario) (rate float64) {
	for _, group := range workload.Viewers {
		if group.MeanSession > 0 {
			rate += float64(group.Count) / group.MeanSession.Seconds()
		}
	}
	return rate / float64(workload.CountViewers())
}

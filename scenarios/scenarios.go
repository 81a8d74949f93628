// Package scenarios embeds the scenario files that "tuvalo-bench capacity" searches by name.
package scenarios

import "embed"

// Files holds each scenario as NAME.yaml.
//
//go:embed main_job.yaml lossy_audience.yaml fast_viewers.yaml joins.yaml
var Files embed.FS

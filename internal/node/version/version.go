// Package version identifies the build.
package version

import (
	_ "embed"
	"runtime/debug"
	"strings"
)

// release is the only source of the version number. The scripts read the same file.
//
//go:embed release.txt
var release string

// String returns the version number of this source tree.
func String() string { return strings.TrimSpace(release) }

// GetCommit returns the abbreviated commit of the build, or "unknown" for one without version control.
func GetCommit() string {
	commit, suffix := "unknown", ""
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				commit = setting.Value[:min(len(setting.Value), 8)]
			} else if setting.Key == "vcs.modified" && setting.Value == "true" {
				suffix = "-dirty"
			}
		}
	}
	return commit + suffix
}

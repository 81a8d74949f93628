// Package version identifies the build.
package version

import "runtime/debug"

// release is set by scripts/release.sh through the linker.
var release string

// String returns the release name, or else the module version that the go command
// derived from version control.
func String() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}

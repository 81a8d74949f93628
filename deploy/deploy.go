// Package deploy gives programs the deployment files that they need to know.
package deploy

import (
	_ "embed"
	"strings"
)

//go:embed sysctl.conf
var sysctlFile string

// GetHostSettings returns the values of sysctl.conf by name.
func GetHostSettings() map[string]string {
	settings := map[string]string{}
	for line := range strings.Lines(sysctlFile) {
		if name, value, isSetting := strings.Cut(line, "="); isSetting && !strings.HasPrefix(line, "#") {
			settings[strings.TrimSpace(name)] = strings.TrimSpace(value)
		}
	}
	return settings
}

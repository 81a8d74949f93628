// Package deploy gives programs the deployment files that they need to know.
package deploy

import (
	_ "embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// ReceiveBatchInterval is the gro_flush_timeout of receive-batches.rules.
const ReceiveBatchInterval = 2 * time.Millisecond

//go:embed sysctl.conf
var sysctlFile string

// HostSetting is one entry of sysctl.conf.
type HostSetting struct {
	Name, Value string
	// Reason is the entry's comment, which says what a host loses without it.
	Reason string
}

func listHostSettings() (entries []HostSetting) {
	var words []string
	for line := range strings.Lines(sysctlFile) {
		if comment, isComment := strings.CutPrefix(line, "#"); isComment {
			words = append(words, strings.Fields(comment)...)
			continue
		}
		if name, value, isSetting := strings.Cut(line, "="); isSetting {
			entries = append(entries, HostSetting{strings.TrimSpace(name), strings.TrimSpace(value), strings.Join(words, " ")})
		}
		words = nil
	}
	return entries
}

// GetHostSettings returns the values of sysctl.conf by name.
func GetHostSettings() map[string]string {
	settings := map[string]string{}
	for _, setting := range listHostSettings() {
		settings[setting.Name] = setting.Value
	}
	return settings
}

// MissingSetting is a HostSetting for which the host has an insufficient value.
type MissingSetting struct {
	HostSetting
	ActualValue string
}

// FindMissingSettings compares sysctl.conf with sysctls, a tree like /proc/sys. It skips the
// settings that it cannot read, such as all on systems other than Linux.
func FindMissingSettings(sysctls fs.FS) (missing []MissingSetting) {
	for _, setting := range listHostSettings() {
		content, err := fs.ReadFile(sysctls, setting.getPath())
		if actual := strings.TrimSpace(string(content)); err == nil && !setting.isSatisfiedBy(actual) {
			missing = append(missing, MissingSetting{setting, actual})
		}
	}
	return missing
}

// ApplyMissingSettings writes the settings that FindMissingSettings reports for directory, and returns those that
// it has written. It lowers no limit, and removes no word from a list.
func ApplyMissingSettings(directory string) (applied []MissingSetting, err error) {
	for _, setting := range FindMissingSettings(os.DirFS(directory)) {
		if _, parseError := strconv.Atoi(setting.Value); parseError != nil {
			words := strings.Fields(setting.ActualValue + " " + setting.Value)
			setting.Value = strings.Join(slices.Compact(slices.Sorted(slices.Values(words))), " ")
		}
		if writeError := os.WriteFile(filepath.Join(directory, setting.getPath()), []byte(setting.Value), 0); writeError != nil {
			err = errors.Join(err, fmt.Errorf("set %s = %s: %w", setting.Name, setting.Value, writeError))
			continue
		}
		applied = append(applied, setting)
	}
	return applied, err
}

func (s HostSetting) getPath() string { return strings.ReplaceAll(s.Name, ".", "/") }

// isSatisfiedBy takes a positive number as a minimum, and any other value as a set of required words.
func (s HostSetting) isSatisfiedBy(actual string) bool {
	if minimum, err := strconv.Atoi(s.Value); err == nil && minimum > 0 {
		number, err := strconv.Atoi(actual)
		return err == nil && number >= minimum
	}
	return !slices.ContainsFunc(strings.Fields(s.Value), func(word string) bool { return !slices.Contains(strings.Fields(actual), word) })
}

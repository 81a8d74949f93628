package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"tuvalo.example/spectator/internal/testing/testenv"
)

func buildSysctls(values map[string]string) fstest.MapFS {
	files := fstest.MapFS{}
	for name, value := range values {
		files[strings.ReplaceAll(name, ".", "/")] = &fstest.MapFile{Data: []byte(value + "\n")}
	}
	return files
}

func TestReceiveBatchIntervalIsThatOfTheRule(t *testing.T) {
	rules, err := os.ReadFile("receive-batches.rules")
	if expected := fmt.Sprintf(`ATTR{gro_flush_timeout}="%d"`, ReceiveBatchInterval); !strings.Contains(string(rules), expected) {
		t.Errorf("receive-batches.rules lacks %s (error: %v)", expected, err)
	}
}

func TestOnlyInsufficientValuesAreMissing(t *testing.T) {
	const algorithms, backlog, idle = "net.ipv4.tcp_allowed_congestion_control", "net.core.somaxconn", "net.ipv4.tcp_slow_start_after_idle"
	for name, test := range map[string]struct {
		values   map[string]string
		expected []string
	}{
		"installed":  {values: GetHostSettings()},
		"unreadable": {},
		"larger":     {values: map[string]string{backlog: "65535", algorithms: "bbr dctcp reno cubic"}},
		"defaults":   {map[string]string{backlog: "4096", idle: "1", algorithms: "reno cubic"}, []string{backlog, idle, algorithms}},
	} {
		var names []string
		for _, setting := range FindMissingSettings(buildSysctls(test.values)) {
			names = append(names, setting.Name)
			if setting.ActualValue != test.values[setting.Name] {
				t.Errorf("%s: ActualValue of %s is %q; expected %q", name, setting.Name, setting.ActualValue, test.values[setting.Name])
			}
		}
		if !slices.Equal(names, test.expected) {
			t.Errorf("%s: missing settings are %v; expected %v", name, names, test.expected)
		}
	}
}

func TestEachSettingHasItsOwnReason(t *testing.T) {
	for _, setting := range listHostSettings() {
		if strings.LastIndex(setting.Reason, "Without it, ") != 0 {
			t.Errorf("Reason of %s is %q; expected one comment that starts with \"Without it\"", setting.Name, setting.Reason)
		}
	}
}

func TestApplyingSettingsKeepsLargerLimitsAndOtherAlgorithms(t *testing.T) {
	const algorithms, backlog, idle = "net.ipv4.tcp_allowed_congestion_control", "net.core.somaxconn", "net.ipv4.tcp_slow_start_after_idle"
	directory := t.TempDir()
	testenv.RequireNoError(t, os.CopyFS(directory, buildSysctls(map[string]string{backlog: "65535", idle: "1", algorithms: "reno dctcp"})))
	testenv.RequireEqual(t, "the number of applied settings", len(testenv.Must(ApplyMissingSettings(directory))(t)), 2)
	for name, expected := range map[string]string{backlog: "65535\n", idle: "0", algorithms: "bbr cubic dctcp reno"} {
		content := testenv.Must(os.ReadFile(filepath.Join(directory, HostSetting{Name: name}.getPath())))(t)
		testenv.RequireEqual(t, name, string(content), expected)
	}
}

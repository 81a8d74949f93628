package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

const prometheusDirectory = "../deploy/prometheus"

func readText(t *testing.T, pathElements ...string) string {
	t.Helper()
	return string(testenv.Must(os.ReadFile(filepath.Join(pathElements...)))(t))
}

func TestAlertRulesPassPromtool(t *testing.T) {
	promtool := testenv.RequireProgram(t, "promtool")
	for _, arguments := range []string{"check config --syntax-only prometheus.yml", "check rules alerts.yml", "test rules alerts_test.yml"} {
		command := exec.CommandContext(t.Context(), promtool, strings.Fields(arguments)...)
		command.Dir = prometheusDirectory
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("promtool %s: %v\n%s", arguments, err, output)
		}
	}
	unitTests := readText(t, prometheusDirectory, "alerts_test.yml")
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(readText(t, prometheusDirectory, "alerts.yml"), -1) {
		if !strings.Contains(unitTests, "alertname: "+alert[1]+"\n") {
			t.Errorf("alert %s has no unit test", alert[1])
		}
	}
}

func TestMetricShowsThatANodeReachesNoCoordinator(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{})
	waitForValue := func(expected float64) {
		testenv.WaitUntil(t, time.Minute, func() error {
			for _, id := range []string{"origin-0", "relay-0"} {
				if value := readUnlabeledMetric(t, c.FindNode(id), "tuvalo_node_reaches_coordinator"); value != expected {
					return fmt.Errorf("%s has the value %v, expected %v", id, value, expected)
				}
			}
			return nil
		})
	}
	waitForValue(1)
	c.FindNode("coordinator-0").Kill()
	waitForValue(0)
}

func TestNodesExportTheMetricsOfAlertsAndDocs(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	f := startSecureFixture(t, localcluster.Spec{Archives: 3, Ingests: 1})
	var exposition strings.Builder
	for _, node := range f.Nodes {
		exposition.WriteString(fetchExposition(t, node))
	}
	references := readText(t, prometheusDirectory, "alerts.yml") + readText(t, "../docs/operations.md")
	for _, name := range regexp.MustCompile(`tuvalo_[a-z_]+`).FindAllString(references, -1) {
		if !regexp.MustCompile(`(?m)^(# TYPE )?` + name + `[ {]`).MatchString(exposition.String()) {
			t.Errorf("no node exports %s", name)
		}
	}
	if strings.Contains(exposition.String(), `"final"`) {
		t.Error("a metric has a match ID as a label value, so its cardinality is unbounded")
	}
}

package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func fetchExposition(t *testing.T, node *localcluster.Node) string {
	t.Helper()
	response := testenv.Must(http.Get(node.AdminURL + "/metrics"))(t)
	defer response.Body.Close()
	return string(testenv.Must(io.ReadAll(response.Body))(t))
}

// promtool evaluates each query on the series that a cluster exports. The result must have
// a sample with the labels of the query's legend.
func TestDashboardQueriesSelectExportedSeries(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	type object = map[string]any
	var series, queries []object
	for _, node := range testcluster.Start(t, localcluster.Spec{Archives: 3}).Nodes {
		for _, sample := range regexp.MustCompile(`(?m)^(\w+)(?:\{(.*)\})? \S+$`).FindAllStringSubmatch(fetchExposition(t, node), -1) {
			series = append(series, object{"series": fmt.Sprintf("%s{instance=%q,%s}", sample[1], node.ID, sample[2]), "values": "1+1x5"})
		}
	}
	var dashboard struct {
		Panels []struct {
			Type, Title string
			Targets     []struct{ Expr, LegendFormat string }
		}
	}
	testenv.RequireNoError(t, json.Unmarshal([]byte(readText(t, "../deploy/grafana/tuvalo.json")), &dashboard))
	for _, panel := range dashboard.Panels {
		if panel.Type != "row" && len(panel.Targets) == 0 {
			t.Errorf("panel %q has no query", panel.Title)
		}
		for _, target := range panel.Targets {
			query := strings.ReplaceAll(target.Expr, "$__rate_interval", "5m")
			for _, label := range regexp.MustCompile(`\{\{(\w+)\}\}`).FindAllStringSubmatch(target.LegendFormat, -1) {
				query = fmt.Sprintf("(%s) unless on (%s) vector(1)", query, label[1])
			}
			queries = append(queries, object{"expr": "group(" + query + ")", "eval_time": "5m", "exp_samples": []object{{"labels": "{}", "value": 1}}})
		}
	}
	if len(queries) == 0 {
		t.Fatal("the dashboard has no query")
	}
	path, suite := filepath.Join(t.TempDir(), "queries.yml"), object{"tests": []object{{"interval": "1m", "input_series": series, "promql_expr_test": queries}}}
	testenv.RequireNoError(t, os.WriteFile(path, testenv.Must(json.Marshal(suite))(t), 0o600))
	if output, err := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "promtool"), "test", "rules", path).CombinedOutput(); err != nil {
		t.Errorf("promtool: %v\n%s", err, output)
	}
}

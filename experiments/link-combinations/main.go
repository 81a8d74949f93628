// Command link-combinations draws 20 combinations of bitrate, GOP, frame sizes, link shape,
// queue depth and packet loss from a seed. It runs them on kernel links with two builds, one
// after the other, and prints a Markdown table that compares the two. It needs root.
//
//	go run ./experiments/link-combinations --seed 7 OLD_DIRECTORY NEW_DIRECTORY
package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/report"
)

type commandLine struct {
	OldDirectory    string        `arg:"" type:"existingdir" help:"Directory with the old tuvalo and tuvalo-bench. The latter contains the client."`
	NewDirectory    string        `arg:"" type:"existingdir" help:"Directory with the new tuvalo and tuvalo-bench."`
	Seed            uint32        `required:"" help:"Seed of the combinations and of the runs."`
	Duration        time.Duration `default:"60s" help:"Duration of each of the two runs."`
	OutputDirectory string        `default:"reports/link-combinations" help:"Directory for the scenario and both reports."`
}

// column is one figure of a viewer group. getValue returns nil if it was not measured.
type column struct {
	title, format string
	// isCount selects a sum for the last row, instead of a mean.
	isCount  bool
	getValue func(*checker.ViewerGroupReport) *float64
}

var columns = []column{
	{"Frames/s", "%.1f", false, func(g *checker.ViewerGroupReport) *float64 { return &g.MeanFPS }},
	{"Frame efficiency", "%.2f", false, func(g *checker.ViewerGroupReport) *float64 { return g.FrameEfficiency }},
	{"Age p50, ms", "%.0f", false, func(g *checker.ViewerGroupReport) *float64 { return g.FrameAgeP50Ms }},
	{"Age p99, ms", "%.0f", false, func(g *checker.ViewerGroupReport) *float64 { return g.FrameAgeP99Ms }},
	{"Freeze p50, ms", "%.0f", false, func(g *checker.ViewerGroupReport) *float64 { return g.FreezeP50Ms }},
	{"Stale, %", "%.2f", false, func(g *checker.ViewerGroupReport) *float64 { return new(100 * g.StaleArrivalRatio) }},
	{"`late`", "%.0f", true, func(g *checker.ViewerGroupReport) *float64 { return new(float64(g.LateCount)) }},
	{"`fast_frame_loss`", "%.0f", true, func(g *checker.ViewerGroupReport) *float64 { return new(float64(g.FastFrameLossCount)) }},
	{"Reconnects", "%.0f", true, func(g *checker.ViewerGroupReport) *float64 { return new(float64(g.ReconnectCount)) }},
}

// formatCell combines the figures of combinations in one run.
func (c *column) formatCell(run *report.Report, combinations []combination) string {
	var total float64
	for _, entry := range combinations {
		value := c.getValue(run.ViewerGroups[entry.name])
		if value == nil {
			return "-"
		}
		total += *value
	}
	if !c.isCount {
		total /= float64(len(combinations))
	}
	return fmt.Sprintf(c.format, total)
}

func printRow(name, description string, formatCell func(*column) string) {
	cells := []string{name, description}
	for index := range columns {
		cells = append(cells, formatCell(&columns[index]))
	}
	fmt.Printf("| %s |\n", strings.Join(cells, " | "))
}

func printTable(oldRun, newRun *report.Report, combinations []combination) {
	printFigures := func(name, description string, rows ...combination) {
		printRow(name, description, func(c *column) string { return c.formatCell(oldRun, rows) + ", " + c.formatCell(newRun, rows) })
	}
	printRow("Link", "Parameters; figures are old, new", func(c *column) string { return c.title })
	printRow("---", "---", func(*column) string { return "---" })
	slices.SortFunc(combinations, func(a, b combination) int { return cmp.Compare(a.name, b.name) })
	for _, entry := range combinations {
		printFigures(entry.name, entry.description, entry)
	}
	printFigures("All", "Means, and sums of the counts", combinations...)
}

// runScenario returns the report of a valid run, which need not have passed.
func runScenario(binaryDirectory, scenarioPath, reportPath string) (*report.Report, error) {
	os.Remove(reportPath) // An earlier comparison may have left it.
	command := exec.Command(filepath.Join(binaryDirectory, "tuvalo-bench"), "run", scenarioPath, "--report", reportPath)
	command.Stdout, command.Stderr = os.Stderr, os.Stderr
	runError := command.Run()
	var result report.Report
	data, err := os.ReadFile(reportPath)
	if err = cmp.Or(err, json.Unmarshal(data, &result)); err != nil {
		return nil, errors.Join(runError, err)
	}
	if !result.Valid {
		return nil, fmt.Errorf("the run of %s is invalid: %s", binaryDirectory, result.InvalidReason)
	}
	return &result, nil
}

func (c *commandLine) Run() error {
	source, combinations := generateScenario(c.Seed, c.Duration)
	scenarioPath := filepath.Join(c.OutputDirectory, "scenario.yaml")
	if err := errors.Join(os.MkdirAll(c.OutputDirectory, 0o755), os.WriteFile(scenarioPath, []byte(source), 0o644)); err != nil {
		return err
	}
	oldRun, err := runScenario(c.OldDirectory, scenarioPath, filepath.Join(c.OutputDirectory, "old.json"))
	if err != nil {
		return err
	}
	newRun, err := runScenario(c.NewDirectory, scenarioPath, filepath.Join(c.OutputDirectory, "new.json"))
	if err != nil {
		return err
	}
	printTable(oldRun, newRun, combinations)
	return nil
}

func main() {
	invocation := kong.Parse(&commandLine{})
	invocation.FatalIfErrorf(invocation.Run())
}

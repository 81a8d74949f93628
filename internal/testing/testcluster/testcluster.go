// Package testcluster gives end-to-end tests a cluster of real processes, with
// publishers and viewers that stop when the test ends.
package testcluster

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// Timeout bounds each wait. It allows for two shared cores and the race detector.
const Timeout = time.Minute

// maxReportedLogSize is how much of each log a failed test prints.
const maxReportedLogSize = 4 << 10

// Cluster is a running cluster.
type Cluster struct {
	*localcluster.Cluster
	// Client has admin tokens.
	Client *client.Client
}

// Start returns a ready cluster. It sets Binary and Directory, and raises the counts
// of coordinators, origins and relays to one. The test fails if a node crashes or
// reports a data race.
func Start(t testing.TB, spec localcluster.Spec) *Cluster {
	t.Helper()
	return StartWithout(t, spec, "")
}

// StartWithout is Start, but leaves the nodes of role to a later call of Cluster.Start.
func StartWithout(t testing.TB, spec localcluster.Spec, role cluster.Role) *Cluster {
	t.Helper()
	spec.Binary, spec.Directory = testenv.BuildBinary(t, "tuvalo"), t.TempDir()
	spec.Coordinators, spec.Origins, spec.Relays = cmp.Or(spec.Coordinators, 1), cmp.Or(spec.Origins, 1), cmp.Or(spec.Relays, 1)
	c := &Cluster{Cluster: testenv.Must(localcluster.New(spec))(t)}
	t.Cleanup(func() {
		c.Close()
		c.reportFailures(t)
	})
	for _, node := range c.Nodes {
		if node.Role != role && !node.Remote {
			testenv.RequireNoError(t, node.Start())
		}
	}
	testenv.RequireNoError(t, c.WaitReady(NewContext(t)))
	c.Client = testenv.Must(c.NewClient())(t)
	t.Cleanup(c.Client.Close)
	return c
}

// NewContext returns a context that ends after Timeout or with the test.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// ReadLogs returns the content of every log file by its name.
func (c *Cluster) ReadLogs(t testing.TB) map[string]string {
	t.Helper()
	return readLogs(t, c.LogDirectory())
}

func readLogs(t testing.TB, directory string) map[string]string {
	t.Helper()
	logs := map[string]string{}
	for _, entry := range testenv.Must(os.ReadDir(directory))(t) {
		logs[entry.Name()] = string(testenv.Must(os.ReadFile(filepath.Join(directory, entry.Name())))(t))
	}
	return logs
}

func (c *Cluster) reportFailures(t testing.TB) {
	for len(c.Failures()) > 0 {
		t.Error(<-c.Failures())
	}
	for name, content := range c.ReadLogs(t) {
		if _, report, found := strings.Cut(content, "WARNING: DATA RACE"); found {
			t.Errorf("data race in %s:%.*s", name, maxReportedLogSize, report)
		}
	}
	PrintLogsOnFailure(t, c.LogDirectory())
}

// PrintLogsOnFailure prints the end of each file in directories if the test has failed.
func PrintLogsOnFailure(t testing.TB, directories ...string) {
	if !t.Failed() {
		return
	}
	for _, directory := range directories {
		for name, content := range readLogs(t, directory) {
			t.Logf("%s:\n%s", name, content[max(0, len(content)-maxReportedLogSize):])
		}
	}
}

// RunCommand runs a tuvalo client command against the cluster, like RunBinary.
func (c *Cluster) RunCommand(t testing.TB, arguments ...string) (string, error) {
	t.Helper()
	return RunBinary(t, testenv.Must(c.BuildClientEnvironment())(t), arguments...)
}

// RunBinary runs tuvalo in an empty directory with additional environment variables,
// and returns its standard output. The error includes its standard error.
func RunBinary(t testing.TB, environment []string, arguments ...string) (string, error) {
	t.Helper()
	binary := testenv.BuildBinary(t, "tuvalo")
	command := exec.CommandContext(NewContext(t), binary, arguments...)
	var standardError bytes.Buffer
	command.Dir, command.Env, command.Stderr = t.TempDir(), append(os.Environ(), environment...), &standardError
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, &standardError)
	}
	return string(output), err
}

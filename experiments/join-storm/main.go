// Command join-storm loads the coordinators or the relays of a local cluster with ticket requests, and
// reports their CPU and what still works. It needs Linux and taskset. See journal/decisions/coordinator-overload.md
// and journal/decisions/joins-on-relays.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/localcluster"
)

var (
	binary          = flag.String("binary", "bin/tuvalo", "the tuvalo program")
	cores           = flag.String("cores", "0/1/2", "the CPU list of each coordinator, separated by /")
	joinRate        = flag.Int("rate", 10000, "joins per second and node, each on a new TLS connection")
	askedRole       = flag.String("role", "coordinator", "the role of the nodes that viewers ask: coordinator or relay")
	pagePaths       = flag.String("pages", "", "the paths that a join gets before its ticket, separated by commas")
	connectionCount = flag.Int("connections", 0, "clients per node that keep their connection and join continuously")
	busyCount       = flag.Int("busy", 0, "busy processes on each coordinator's cores, which then has the lowest priority")
	joinedMatch     = flag.String("match", liveMatch, "the match to join; any other than the default does not exist")
	duration        = flag.Duration("duration", 10*time.Second, "duration of the load")
)

const (
	liveMatch  = "final"
	agentCount = 120
)

func main() {
	flag.Parse()
	run := runExperiment
	if os.Getenv(workerURLVariable) != "" {
		run = runWorker
	}
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runExperiment(ctx context.Context) error {
	directory, err := os.MkdirTemp("", "join-storm")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	coreLists := strings.Split(*cores, "/")
	c, err := localcluster.New(localcluster.Spec{
		Binary: *binary, Directory: directory, Coordinators: len(coreLists), Origins: 2, Relays: 2, Archives: 3, TLS: true,
		ConfigureNode: func(node *localcluster.NodeSpec) {
			if node.Role == cluster.RoleCoordinator {
				node.CommandPrefix = []string{"taskset", "-c", coreLists[node.Index]}
				if *busyCount > 0 {
					node.CommandPrefix = append(node.CommandPrefix, "nice", "-n19")
				}
			}
		},
	})
	if err != nil {
		return err
	}
	defer c.Close()
	if err := c.Start(ctx); err != nil {
		return err
	}
	publisher, err := c.StartClient("publish", "publish", "--match="+liveMatch)
	if err != nil {
		return err
	}
	defer publisher.Kill()
	agents, err := startAgents(ctx, c)
	if err != nil {
		return err
	}
	time.Sleep(membership.LivenessTimeout)
	return measureLoad(ctx, c, agents, coreLists)
}

// startAgents adds the heartbeats of a large cluster.
func startAgents(ctx context.Context, c *localcluster.Cluster) (agents []*membership.Agent, err error) {
	security, err := auth.Load(auth.Options{
		Directory: filepath.Join(c.Spec.CredentialsDirectory, "relay"), Role: cluster.RoleRelay, Logger: slog.Default(),
	})
	if err != nil {
		return nil, err
	}
	config := membership.Config{TLS: security.InternalClientTLS(cluster.RoleCoordinator)}
	for _, node := range c.ListNodes(cluster.RoleCoordinator) {
		config.Coordinators = append(config.Coordinators, "https://"+node.Internal.String())
	}
	for index := range agentCount {
		config.Self = cluster.Node{
			ID: fmt.Sprint("agent-", index), Role: cluster.RoleRelay, InternalURL: "https://" + c.FindNode("relay-0").Internal.String(),
		}
		agent := membership.New(config)
		agents = append(agents, agent)
		agent.SetReadiness(func() error { return errors.New("this relay only sends heartbeats") })
		go agent.Run(ctx)
	}
	return agents, nil
}

func measureLoad(ctx context.Context, c *localcluster.Cluster, agents []*membership.Agent, coreLists []string) error {
	environment, err := c.BuildClientEnvironment()
	if err != nil {
		return err
	}
	loaded, cancel := context.WithTimeout(ctx, *duration)
	defer cancel()
	var group sync.WaitGroup
	var joins, grants, replays, recovery outcomes
	cpuSecondsBefore, startedAt := readCPUSeconds(c), time.Now()
	for _, node := range c.ListNodes(cluster.Role(*askedRole)) {
		for range workerCount {
			group.Go(func() { joins.addWorkerResults(node.PublicURL, environment) })
		}
	}
	for index := range coreLists {
		for range *busyCount {
			group.Go(func() { _ = exec.CommandContext(loaded, "taskset", "-c", coreLists[index], "yes").Run() })
		}
	}
	callWithNewClient := func(results *outcomes, method, path string) {
		results.recordCall(func() error { return callCoordinators(ctx, c.NewClient, method, path) })
	}
	var peak resourcePeak
	for index := 0; loaded.Err() == nil; index++ {
		time.Sleep(250 * time.Millisecond)
		group.Go(func() {
			callWithNewClient(&grants, http.MethodPost, fmt.Sprintf("/v1/matches/new-%d/publish?request_id=1", index))
		})
		group.Go(func() { callWithNewClient(&replays, http.MethodGet, "/v1/matches/"+liveMatch+"/replay?to=100ms") })
		peak.addSample(c, agents)
	}
	for id, cpuSeconds := range readCPUSeconds(c) {
		fmt.Printf("%s used %.3f cores\n", id, (cpuSeconds-cpuSecondsBefore[id])/time.Since(startedAt).Seconds())
	}
	for range 10 {
		time.Sleep(100 * time.Millisecond)
		callWithNewClient(&recovery, http.MethodPost, "/v1/matches/"+liveMatch+"/watch")
		peak.addSample(c, agents)
	}
	group.Wait()
	fmt.Printf("joins: %v\ngrants: %v\nreplays: %v\njoins after the load: %v\n%+v\n", &joins, &grants, &replays, &recovery, peak)
	for _, node := range c.ListNodes(cluster.RoleCoordinator) {
		text, _ := os.ReadFile(filepath.Join(c.LogDirectory(), node.ID+".log"))
		fmt.Printf("%s logged %d quorum changes\n", node.ID, strings.Count(string(text), "etcd quorum changed"))
	}
	return nil
}

// readCPUSeconds returns the CPU time of each coordinator and relay, by ID.
func readCPUSeconds(c *localcluster.Cluster) map[string]float64 {
	cpuSeconds := map[string]float64{}
	for _, node := range append(c.ListNodes(cluster.RoleCoordinator), c.ListNodes(cluster.RoleRelay)...) {
		if process, err := procfs.NewProc(node.PID()); err == nil {
			stat, _ := process.Stat()
			cpuSeconds[node.ID] = stat.CPUTime()
		}
	}
	return cpuSeconds
}

func callCoordinators(ctx context.Context, newClient func() (*client.Client, error), method, path string) error {
	caller, err := newClient()
	if err != nil {
		return err
	}
	defer caller.Close()
	ctx, cancel := context.WithTimeout(ctx, clientTimeout)
	defer cancel()
	return caller.Call(ctx, method, path, auth.AnyMatch, nil)
}

// resourcePeak holds the highest values of any coordinator, and of any agent's view.
type resourcePeak struct{ memoryMiB, descriptorCount, deadNodeCount int }

func (p *resourcePeak) addSample(c *localcluster.Cluster, agents []*membership.Agent) {
	for _, node := range c.ListNodes(cluster.RoleCoordinator) {
		if process, err := procfs.NewProc(node.PID()); err == nil {
			stat, _ := process.Stat()
			descriptorCount, _ := process.FileDescriptorsLen()
			p.memoryMiB, p.descriptorCount = max(p.memoryMiB, stat.ResidentMemory()>>20), max(p.descriptorCount, descriptorCount)
		}
	}
	for _, agent := range agents {
		deadCount := 0
		for _, node := range agent.View().Nodes {
			if !node.Live && node.Role != cluster.RoleCoordinator {
				deadCount++
			}
		}
		p.deadNodeCount = max(p.deadNodeCount, deadCount)
	}
}

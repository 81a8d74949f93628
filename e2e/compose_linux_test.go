package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/network"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// composeService is a service in the output of docker compose config.
type composeService struct {
	Image, User     string
	Command         []string
	Environment     map[string]string
	Privileged      bool
	ReadOnly        bool           `json:"read_only"`
	NetworkMode     string         `json:"network_mode"`
	CapAdd          []string       `json:"cap_add"`
	CapDrop         []string       `json:"cap_drop"`
	StopGracePeriod string         `json:"stop_grace_period"`
	DependsOn       map[string]any `json:"depends_on"`
	Volumes         []struct {
		Type, Source, Target string
		ReadOnly             bool `json:"read_only"`
		Volume               struct{ Subpath string }
	}
}

// runRenderer returns the standard output of a program that sees none of the test's variables. The error has its standard error.
func runRenderer(t *testing.T, directory, program string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(t.Context(), testenv.RequireProgram(t, program), arguments...)
	var standardError strings.Builder
	command.Dir, command.Env, command.Stderr = directory, []string{"HOME=" + t.TempDir()}, &standardError
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, &standardError)
	}
	return output, err
}

func renderCompose(t *testing.T, settings string) (map[string]composeService, error) {
	directory := t.TempDir()
	testenv.RequireNoError(t, os.Mkdir(filepath.Join(directory, "public"), 0o755))
	for name, content := range map[string]string{".env": settings, "compose.yaml": readText(t, "../deploy/compose/compose.yaml")} {
		testenv.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o644))
	}
	var project struct{ Services map[string]composeService }
	output, err := runRenderer(t, directory, "docker-compose", "config", "--format=json")
	err = cmp.Or(err, json.Unmarshal(output, &project))
	return project.Services, err
}

// convertService creates the named volumes that volumePaths lacks.
func (r *containerRuntime) convertService(name string, service composeService, host *network.Namespace, volumePaths map[string]string) *container {
	if service.NetworkMode != "host" || !service.Privileged && !slices.Equal(service.CapDrop, []string{"ALL"}) {
		r.t.Fatalf("%s has network_mode %q and cap_drop %q; expected host and ALL", name, service.NetworkMode, service.CapDrop)
	}
	c := &container{
		name: name, image: service.Image, arguments: service.Command, user: service.User, capabilities: service.CapAdd, machine: host,
		isPrivileged: service.Privileged, isReadOnly: service.ReadOnly,
		gracePeriod: testenv.Must(time.ParseDuration(cmp.Or(service.StopGracePeriod, "10s")))(r.t),
	}
	for variable, value := range service.Environment {
		c.environment = append(c.environment, variable+"="+value)
	}
	for _, volume := range service.Volumes {
		source := volume.Source
		if volume.Type == "volume" {
			if volumePaths[source] == "" { // Docker gives a new volume the owner of the image's directory
				testenv.RequireEqual(r.t, "the first target of volume "+source, volume.Target, r.imageVolume)
				volumePaths[source] = r.createVolume(r.imageUser, 0o755)
			}
			source = filepath.Join(volumePaths[source], volume.Volume.Subpath)
		}
		c.mounts = append(c.mounts, containerMount{source, volume.Target, volume.ReadOnly})
	}
	return c
}

func TestComposeFileRunsAWholeCluster(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	services := testenv.Must(renderCompose(t, readText(t, "../deploy/compose/example.env")+"HTTPS_PROXY="+closedProxyURL+"\n"))(t)
	r := newContainerRuntime(t)
	host, volumePaths := r.addMachine(), map[string]string{}
	r.addHostName("watch.example.com", host)
	credentials := r.convertService("credentials", services["credentials"], host, volumePaths)
	runSetupServices := func() {
		r.runContainer(credentials)
		r.runContainer(r.convertService("host-settings", services["host-settings"], host, volumePaths))
	}
	runSetupServices()

	tokenCommand := *credentials
	tokenCommand.arguments = []string{"token", "--scope", "admin", "--match", "*"}
	c := r.newCluster("https://watch.example.com:8082,https://watch.example.com:8092",
		r.runContainer(&tokenCommand), []byte(readText(t, volumePaths["credentials"], "ca.crt")))
	for name, service := range services {
		if len(service.DependsOn) > 0 {
			c.addNode(r.convertService(name, service, host, volumePaths))
		}
	}
	c.startNodes()
	for _, port := range []string{":9502", ":9512"} {
		r.waitForProbe("http://" + host.Address.String() + port + "/readyz")
	}
	c.checkLifeCycle(host.Address.String()+":1935", runSetupServices)
}

func TestComposeFileRequiresThePublicName(t *testing.T) {
	_, err := renderCompose(t, "TUVALO_PUBLIC_DEVICE=eth0\n")
	testenv.RequireErrorContains(t, err, "TUVALO_PUBLIC_ADVERTISE")
}

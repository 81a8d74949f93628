package e2e

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/node/version"
	"tuvalo.example/spectator/internal/testing/bench/network"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// This file stands in for a container engine. A container is a process with the files of deploy/Dockerfile's image, and
// with the arguments, variables, user, capabilities and mounts of its manifest. Cgroups, ulimits and seccomp are not applied.

// hubAddress belongs to the namespace that bridges the machines and runs the clients. No route leaves this subnet.
const hubAddress = "192.0.2.1"

type containerMount struct {
	source, target string
	isReadOnly     bool
}

type container struct {
	name, image string
	arguments   []string
	// environment holds NAME=VALUE entries, which override the image's.
	environment []string
	// user is UID:GID, or empty for the image's.
	user string
	// capabilities are those that remain after all others were dropped.
	capabilities             []string
	isPrivileged, isReadOnly bool
	mounts                   []containerMount
	machine                  *network.Namespace
	// stopDelay precedes SIGTERM, and is part of the gracePeriod before SIGKILL.
	stopDelay, gracePeriod time.Duration
}

type containerRuntime struct {
	t         *testing.T
	processes *localcluster.Cluster
	hub       *network.Namespace
	// hostsPath is the containers' /etc/hosts.
	hostsPath    string
	machineCount int
	// These are from the last stage of deploy/Dockerfile.
	imageUser, imageVariable, imageVolume string
}

func newContainerRuntime(t *testing.T) *containerRuntime {
	testenv.RequireRoot(t)
	readInstruction := func(name string) string {
		matches := regexp.MustCompile(`(?m)^`+name+` (.*)$`).FindAllStringSubmatch(readText(t, "../deploy/Dockerfile"), -1)
		testenv.RequireEqual(t, "the number of "+name+" instructions", len(matches), 1)
		return matches[0][1]
	}
	testenv.RequireEqual(t, "ENTRYPOINT", readInstruction("ENTRYPOINT"), `["/tuvalo"]`)
	r := &containerRuntime{
		t: t, hub: testenv.Must(network.NewNamespace())(t), hostsPath: filepath.Join(t.TempDir(), "hosts"),
		processes: testenv.Must(localcluster.New(localcluster.Spec{Binary: testenv.BuildBinary(t, "tuvalo"), Directory: t.TempDir()}))(t),
		imageUser: readInstruction("USER"), imageVariable: readInstruction("ENV"), imageVolume: readInstruction("VOLUME"),
	}
	t.Cleanup(func() { testcluster.PrintLogsOnFailure(t, r.processes.LogDirectory()) })
	testenv.RequireNoError(t, os.WriteFile(r.hostsPath, nil, 0o644))
	testenv.RequireNoError(t, r.hub.Do(func() error {
		return errors.Join(netlink.LinkAdd(&netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: "bridge", TxQLen: -1}}), startDevice("bridge", hubAddress))
	}))
	return r
}

func startDevice(name, address string) error {
	device, err := netlink.LinkByName(name)
	if err != nil {
		return err
	}
	parsed, err := netlink.ParseAddr(address + "/24")
	if err != nil {
		return err
	}
	return errors.Join(netlink.AddrAdd(device, parsed), netlink.LinkSetUp(device))
}

// addMachine returns a new network namespace whose device eth0 leads to the hub.
func (r *containerRuntime) addMachine() *network.Namespace {
	r.machineCount++
	machine := testenv.Must(network.NewNamespace())(r.t)
	machine.Address = netip.MustParseAddr(fmt.Sprint("192.0.2.", 10+r.machineCount))
	var handle netns.NsHandle
	testenv.RequireNoError(r.t, machine.Do(func() (err error) {
		handle, err = netns.Get()
		return err
	}))
	defer handle.Close()
	testenv.RequireNoError(r.t, r.hub.Do(func() error {
		pair := netlink.NewVeth(netlink.NewLinkAttrs())
		pair.Name, pair.PeerName, pair.PeerNamespace = fmt.Sprint("machine", r.machineCount), "eth0", netlink.NsFd(handle)
		bridge, err := netlink.LinkByName("bridge")
		if err != nil {
			return err
		}
		return errors.Join(netlink.LinkAdd(pair), netlink.LinkSetMaster(pair, bridge), netlink.LinkSetUp(pair))
	}))
	testenv.RequireNoError(r.t, machine.Do(func() error { return startDevice("eth0", machine.Address.String()) }))
	return machine
}

// addHostName makes name resolve in containers. All calls must precede the first start.
func (r *containerRuntime) addHostName(name string, machine *network.Namespace) {
	content := fmt.Sprintln(readText(r.t, r.hostsPath)+machine.Address.String(), name)
	testenv.RequireNoError(r.t, os.WriteFile(r.hostsPath, []byte(content), 0o644))
}

// createVolume returns an empty directory with the owner and mode that an engine would give it.
func (r *containerRuntime) createVolume(owner string, mode os.FileMode) string {
	directory := r.t.TempDir()
	runInDirectory(r.t, directory, "chown", owner, ".")
	testenv.RequireNoError(r.t, os.Chmod(directory, mode))
	return directory
}

// buildEntryScript returns a script for a new mount namespace, which executes its arguments in the container's file system.
func (r *containerRuntime) buildEntryScript(c *container) string {
	quote := func(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }
	root := r.createVolume("0:0", 0o755)
	script := "set -e; mount --bind " + quote(root) + " " + quote(root) + "; cd " + quote(root) + `
		mkdir etc proc sys; touch tuvalo etc/hosts; ln -s usr/lib lib; ln -s usr/lib64 lib64
		mount -t proc -o ro proc proc; mount -t sysfs -o ro sysfs sys
	`
	// setpriv and a binary with the race detector need the libraries in /usr.
	mounts := append([]containerMount{{r.processes.Spec.Binary, "/tuvalo", true}, {"/usr", "/usr", true}}, c.mounts...)
	if c.machine != r.hub { // clients can resolve no name
		mounts = append(mounts, containerMount{r.hostsPath, "/etc/hosts", true})
	}
	if c.isPrivileged { // it may change the settings of its own network namespace, and no others
		mounts = append(mounts, containerMount{"/proc/sys/net", "/proc/sys/net", false})
	}
	for _, mount := range mounts {
		options := map[bool]string{true: "ro", false: "rw"}[mount.isReadOnly]
		script += fmt.Sprintf("[ -e %[1]s ] || mkdir %[1]s; mount --bind -o %s %s %[1]s\n", quote("."+mount.target), options, quote(mount.source))
	}
	if c.isReadOnly {
		script += "mount -o remount,bind,ro .\n"
	}
	return script + "exec " + quote(testenv.RequireProgram(r.t, "chroot")) + ` . "$@"`
}

func (r *containerRuntime) startContainer(c *container) *localcluster.Process {
	r.t.Helper()
	testenv.RequireEqual(r.t, "the image of "+c.name, c.image, "tuvalo:"+version.String())
	userID, groupID, _ := strings.Cut(cmp.Or(c.user, r.imageUser), ":")
	privileges := []string{"--reuid=" + userID, "--regid=" + groupID, "--clear-groups", "--no-new-privs", "--pdeathsig=KILL"}
	if !c.isPrivileged {
		privileges = append(privileges, "--bounding-set="+strings.ToLower(strings.Join(append([]string{"-all"}, c.capabilities...), ",+")))
	}
	unshare := testenv.RequireProgram(r.t, "unshare")
	commandLine := slices.Concat([]string{unshare, "--mount", "--propagation=private", "/bin/sh", "-c", r.buildEntryScript(c), "sh", "/usr/bin/setpriv"},
		privileges, []string{"/tuvalo"}, c.arguments)
	// The race detector would otherwise delay each exit by a second.
	environment := append([]string{"GORACE=atexit_sleep_ms=0", r.imageVariable}, c.environment...)
	process := r.processes.NewProcess(c.name)
	process.SetStartCommand(func(command *exec.Cmd) error {
		command.Path, command.Args, command.Env = unshare, commandLine, environment
		return c.machine.Do(command.Start)
	})
	testenv.RequireNoError(r.t, process.Start())
	r.t.Cleanup(process.Kill)
	return process
}

// runContainer returns the output of a container that must exit with status 0.
func (r *containerRuntime) runContainer(c *container) string {
	r.t.Helper()
	return testenv.Must(r.tryContainer(c))(r.t)
}

func (r *containerRuntime) tryContainer(c *container) (string, error) {
	_ = os.Remove(r.processes.NewProcess(c.name).LogPath) // the output of an earlier run
	process := r.startContainer(c)
	err := process.Wait(testcluster.NewContext(r.t))
	return readText(r.t, process.LogPath), err
}

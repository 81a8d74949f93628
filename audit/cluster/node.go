//go:build linux

package cluster

import (
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"syscall"
)

// Node is one process in its own network namespace. One goroutine at a time may call its methods.
type Node struct {
	ID, Role, Address string

	hostNumber             int
	dataDirectory          string
	arguments, environment []string
	namespaceCalls         chan func()
	reportExit             func(nodeID, status string)

	process        *os.Process
	exited         chan struct{}
	isExitExpected atomic.Bool
}

// PanicOnError is for failures that make a scenario void.
func PanicOnError(err error) {
	if err != nil {
		panic(err)
	}
}

// Start starts the process, which the kernel kills when the audit exits.
func (n *Node) Start() { n.StartWithFlags() }

// StartWithFlags is Start with additional flags for this process only.
func (n *Node) StartWithFlags(flags ...string) {
	logFile, err := os.OpenFile(n.dataDirectory+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	PanicOnError(err)
	defer logFile.Close()
	command := exec.Command(n.arguments[0], slices.Concat(n.arguments[1:], flags)...)
	command.Env = append([]string{"GOMAXPROCS=2"}, n.environment...)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	n.runInNamespace(func() { PanicOnError(command.Start()) })
	exited := make(chan struct{})
	n.process, n.exited = command.Process, exited
	n.isExitExpected.Store(false)
	go func() {
		_ = command.Wait() // ProcessState has the result.
		status := command.ProcessState.String()
		if !n.isExitExpected.Load() {
			status = "unexpected " + status
		}
		n.reportExit(n.ID, status)
		close(exited)
	}()
}

// SendSignal signals the process. An earlier exit has already been reported.
func (n *Node) SendSignal(signal syscall.Signal) { _ = n.process.Signal(signal) }

// Stop sends signal to all nodes, and then waits until they have exited.
func Stop(signal syscall.Signal, nodes ...*Node) {
	for _, node := range nodes {
		node.isExitExpected.Store(true)
		node.SendSignal(signal)
	}
	for _, node := range nodes {
		<-node.exited
	}
}

// Kill kills nodes, and returns the function that starts them again.
func Kill(nodes ...*Node) (restart func()) {
	Stop(syscall.SIGKILL, nodes...)
	return func() {
		for _, node := range nodes {
			node.Start()
		}
	}
}

// Pause suspends nodes until resume is called.
func Pause(nodes ...*Node) (resume func()) {
	for _, node := range nodes {
		node.SendSignal(syscall.SIGSTOP)
	}
	return func() {
		for _, node := range nodes {
			node.SendSignal(syscall.SIGCONT)
		}
	}
}

// AddFlags adds flags to every later start of the node.
func (n *Node) AddFlags(flags ...string) { n.arguments = append(n.arguments, flags...) }

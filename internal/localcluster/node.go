package localcluster

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
)

// logTailSize is how much of a log an exit error quotes.
const logTailSize = 2048

// Node controls one node's process. Its methods are safe for concurrent use.
type Node struct {
	NodeSpec
	// PublicURL is empty for an archive node.
	PublicURL, InternalURL, AdminURL string
	DataDirectory                    string
	// LogPath is appended to across restarts.
	LogPath string

	commandLine []string
	failures    chan<- error

	mutex   sync.Mutex
	process *process // the latest, or nil
}

// process is one run of a node.
type process struct {
	handle        *os.Process
	exitRequested atomic.Bool
	exited        chan struct{}
	exitError     error // set before exited is closed
}

func (p *process) isRunning() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (n *Node) getProcess() *process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.process
}

// PID returns the process ID, or 0 if the node is not running.
func (n *Node) PID() int {
	if p := n.getProcess(); p.isRunning() {
		return p.handle.Pid
	}
	return 0
}

// Start starts or restarts the node, always on the same ports. It does not wait for readiness.
func (n *Node) Start() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process.isRunning() {
		return fmt.Errorf("%s is already running", n.ID)
	}
	logFile, err := os.OpenFile(n.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(n.commandLine[0], n.commandLine[1:]...)
	command.Env = append(os.Environ(), n.Environment...)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = newProcessAttributes()
	// The kernel closes this pipe however this process ends; see --exit-on-stdin-close.
	if _, err := command.StdinPipe(); err != nil {
		return err
	}
	p := &process{exited: make(chan struct{})}
	started := make(chan error)
	go n.superviseProcess(p, command, started)
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", n.ID, err)
	}
	n.process = p
	return nil
}

// superviseProcess never unlocks its thread, so the thread lives exactly as long as the child.
func (n *Node) superviseProcess(p *process, command *exec.Cmd, started chan<- error) {
	runtime.LockOSThread()
	startCommand := n.StartCommand
	if startCommand == nil {
		startCommand = (*exec.Cmd).Start
	}
	err := startCommand(command)
	p.handle = command.Process
	started <- err
	if err != nil {
		return
	}
	defer close(p.exited)
	if err := command.Wait(); err != nil {
		p.exitError = fmt.Errorf("%s: %w; %s ends with:\n%s", n.ID, err, n.LogPath, readTail(n.LogPath))
		if !p.exitRequested.Load() {
			select {
			case n.failures <- p.exitError:
			default:
			}
		}
	}
}

func readTail(path string) []byte {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	_, seekError := file.Seek(-logTailSize, io.SeekEnd) // fails for a shorter file
	tail, _ := io.ReadAll(file)
	if _, wholeLines, found := bytes.Cut(bytes.TrimSpace(tail), []byte("\n")); seekError == nil && found {
		return wholeLines
	}
	return bytes.TrimSpace(tail)
}

// Signal sends signal to the running node.
func (n *Node) Signal(signal syscall.Signal) error {
	p := n.getProcess()
	if !p.isRunning() {
		return fmt.Errorf("%s is not running", n.ID)
	}
	return p.handle.Signal(signal)
}

// Pause sends SIGSTOP.
func (n *Node) Pause() error { return n.Signal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (n *Node) Resume() error { return n.Signal(syscall.SIGCONT) }

// requestExit returns the process that it signalled, or nil if none was running.
func (n *Node) requestExit(signals ...syscall.Signal) *process {
	p := n.getProcess()
	if !p.isRunning() {
		return nil
	}
	p.exitRequested.Store(true)
	for _, signal := range signals {
		_ = p.handle.Signal(signal) // fails only if the process has exited
	}
	return p
}

// Kill sends SIGKILL, if the node is running, and waits for the exit.
func (n *Node) Kill() {
	if p := n.requestExit(syscall.SIGKILL); p != nil {
		<-p.exited
	}
}

// Stop sends SIGTERM, if the node is running or paused, and waits for the drain.
// It kills the node when ctx ends.
func (n *Node) Stop(ctx context.Context) error {
	if n.requestExit(syscall.SIGTERM, syscall.SIGCONT) == nil {
		return nil
	}
	defer n.Kill()
	return n.Wait(ctx)
}

// Wait waits for the latest process to exit, and returns nil for exit status 0.
func (n *Node) Wait(ctx context.Context) error {
	p := n.getProcess()
	if p == nil {
		return fmt.Errorf("%s was never started", n.ID)
	}
	select {
	case <-p.exited:
		return p.exitError
	case <-ctx.Done():
		return fmt.Errorf("wait for %s to exit: %w", n.ID, ctx.Err())
	}
}

// Wipe kills the node and removes its data directory.
func (n *Node) Wipe() error {
	n.Kill()
	return os.RemoveAll(n.DataDirectory)
}

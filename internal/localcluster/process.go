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

// Process controls a tuvalo child process across restarts. Its methods are safe
// for concurrent use.
type Process struct {
	// LogPath receives standard output and standard error, across restarts.
	LogPath string

	name         string
	commandLine  []string
	environment  []string
	startCommand func(*exec.Cmd) error // may be nil
	failures     chan<- error          // may be nil

	mutex  sync.Mutex
	latest *execution // nil before the first Start
}

// execution is one run of a Process.
type execution struct {
	handle        *os.Process
	exitRequested atomic.Bool
	exited        chan struct{}
	exitError     error // set before exited is closed
}

func (run *execution) isRunning() bool {
	if run == nil {
		return false
	}
	select {
	case <-run.exited:
		return false
	default:
		return true
	}
}

func (p *Process) getLatest() *execution {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.latest
}

// PID returns the process ID, or 0 if the process is not running.
func (p *Process) PID() int {
	if run := p.getLatest(); run.isRunning() {
		return run.handle.Pid
	}
	return 0
}

// Start starts or restarts the process. It does not wait for readiness.
func (p *Process) Start() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.latest.isRunning() {
		return fmt.Errorf("%s is already running", p.name)
	}
	logFile, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(p.commandLine[0], p.commandLine[1:]...)
	command.Env = append(os.Environ(), p.environment...)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = newProcessAttributes()
	// The kernel closes this pipe however this process ends; see --exit-on-stdin-close.
	if _, err := command.StdinPipe(); err != nil {
		return err
	}
	run := &execution{exited: make(chan struct{})}
	started := make(chan error)
	go p.superviseProcess(run, command, started)
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", p.name, err)
	}
	p.latest = run
	return nil
}

// superviseProcess never unlocks its thread, so the thread lives exactly as long as the child.
func (p *Process) superviseProcess(run *execution, command *exec.Cmd, started chan<- error) {
	runtime.LockOSThread()
	startCommand := p.startCommand
	if startCommand == nil {
		startCommand = (*exec.Cmd).Start
	}
	err := startCommand(command)
	run.handle = command.Process
	started <- err
	if err != nil {
		return
	}
	defer close(run.exited)
	if err := command.Wait(); err != nil {
		run.exitError = fmt.Errorf("%s: %w; %s ends with:\n%s", p.name, err, p.LogPath, readTail(p.LogPath))
		if !run.exitRequested.Load() {
			select {
			case p.failures <- run.exitError:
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

// Signal sends signal to the running process.
func (p *Process) Signal(signal syscall.Signal) error {
	run := p.getLatest()
	if !run.isRunning() {
		return fmt.Errorf("%s is not running", p.name)
	}
	return run.handle.Signal(signal)
}

// Pause sends SIGSTOP.
func (p *Process) Pause() error { return p.Signal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (p *Process) Resume() error { return p.Signal(syscall.SIGCONT) }

// requestExit returns the execution that it signalled, or nil if none was running.
func (p *Process) requestExit(signals ...syscall.Signal) *execution {
	run := p.getLatest()
	if !run.isRunning() {
		return nil
	}
	run.exitRequested.Store(true)
	for _, signal := range signals {
		_ = run.handle.Signal(signal) // fails only if the process has exited
	}
	return run
}

// Kill sends SIGKILL, if the process is running, and waits for the exit.
func (p *Process) Kill() {
	if run := p.requestExit(syscall.SIGKILL); run != nil {
		<-run.exited
	}
}

// Stop sends SIGTERM, if the process is running or paused, and waits for the drain.
// It kills the process when ctx ends.
func (p *Process) Stop(ctx context.Context) error {
	if p.requestExit(syscall.SIGTERM, syscall.SIGCONT) == nil {
		return nil
	}
	defer p.Kill()
	return p.Wait(ctx)
}

// Wait waits for the latest execution to exit, and returns nil for exit status 0.
func (p *Process) Wait(ctx context.Context) error {
	run := p.getLatest()
	if run == nil {
		return fmt.Errorf("%s was never started", p.name)
	}
	select {
	case <-run.exited:
		return run.exitError
	case <-ctx.Done():
		return fmt.Errorf("wait for %s to exit: %w", p.name, ctx.Err())
	}
}

// SetStartCommand sets the equivalent of NodeSpec.StartCommand, before the first Start.
func (p *Process) SetStartCommand(start func(*exec.Cmd) error) { p.startCommand = start }

package capacity

import (
	"bytes"
	"context"
	"crypto/tls"
	_ "embed"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"text/template"
	"time"

	"github.com/prometheus/procfs"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/testing/bench/monitor"
	"tuvalo.example/spectator/internal/testing/bench/network"
)

const (
	// Where Debian's packages install the program and the module.
	debianNginxPath = "/usr/sbin/nginx"
	nchanModulePath = "/usr/lib/nginx/modules/ngx_nchan_module.so"
	// spareConnections covers publishers, listeners and pipes between workers.
	spareConnections  = 500
	nginxTimeout      = 10 * time.Second // to start or to stop
	nginxPollInterval = 20 * time.Millisecond
)

//go:embed nginx.conf.tmpl
var nginxTemplate string

// nginx is a running master process with its workers.
type nginx struct {
	namespace *network.Namespace
	cores     []int
	address   string
	clientTLS *tls.Config
	command   *exec.Cmd
	cancel    context.CancelFunc
	exited    chan struct{}
	log       bytes.Buffer // readable once exited is closed
}

func findNginx() (string, error) {
	_, moduleError := os.Stat(nchanModulePath)
	path, err := exec.LookPath(debianNginxPath)
	if err = errors.Join(err, moduleError); err != nil {
		return "", fmt.Errorf("--peer %s needs Debian's packages nginx and libnginx-mod-nchan: %w", Nchan, err)
	}
	return path, nil
}

// startNginx runs one worker on each of cores, and returns once it accepts connections.
func startNginx(ctx context.Context, namespace *network.Namespace, directory string, cores []int, viewerCount int) (*nginx, error) {
	server := &nginx{namespace: namespace, cores: cores, exited: make(chan struct{})}
	configPath := filepath.Join(directory, "nginx.conf")
	program, err := findNginx()
	if err = errors.Join(err, server.writeConfiguration(configPath, cores, viewerCount)); err != nil {
		return nil, err
	}
	ctx, server.cancel = context.WithCancel(ctx)
	command := exec.CommandContext(ctx, program, "-p", directory, "-c", configPath, "-e", "stderr")
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) } // the master then stops its workers
	server.command, command.Stderr, command.WaitDelay = command, &server.log, nginxTimeout
	if err := namespace.Do(command.Start); err != nil {
		server.cancel()
		return nil, err
	}
	go func() {
		_ = command.Wait() // its log has the cause
		server.cancel()
		close(server.exited)
	}()
	if err := server.waitUntilReady(ctx); err != nil {
		server.stop()
		return nil, fmt.Errorf("nginx did not start: %w\n%s", err, &server.log)
	}
	return server, nil
}

func (n *nginx) writeConfiguration(path string, cores []int, viewerCount int) error {
	credentials := filepath.Join(filepath.Dir(path), "credentials")
	if err := auth.CreateCredentials(credentials, nil); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	n.address = netip.AddrPortFrom(n.namespace.Address, listener.Addr().(*net.TCPAddr).AddrPort().Port()).String()
	if n.clientTLS, err = auth.LoadClientTLS(filepath.Join(credentials, auth.CAFile)); err != nil {
		return err
	}
	n.clientTLS.ServerName = auth.InternalServerName
	var masks []string
	for _, core := range cores {
		masks = append(masks, "1"+strings.Repeat("0", core))
	}
	var text bytes.Buffer
	err = template.Must(template.New("nginx").Parse(nginxTemplate)).Execute(&text, map[string]any{
		"ModulePath": nchanModulePath, "Address": n.address, "AffinityMasks": masks, "ConnectionLimit": viewerCount + spareConnections,
	})
	return errors.Join(err, os.WriteFile(path, text.Bytes(), 0o600))
}

func (n *nginx) waitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, nginxTimeout)
	defer cancel()
	for {
		connection, err := (&tls.Dialer{Config: n.clientTLS}).DialContext(ctx, "tcp", n.address)
		if err == nil {
			return connection.Close()
		} else if ctx.Err() != nil {
			return err
		}
		time.Sleep(nginxPollInterval)
	}
}

func (n *nginx) stop() {
	n.cancel()
	<-n.exited
}

// addWorkerUsage sums over the workers, so it counts shared pages once for each.
func (n *nginx) addWorkerUsage(usage *monitor.Usage) error {
	processes, err := procfs.AllProcs()
	for _, process := range processes {
		stat, statError := process.Stat()
		if statError != nil || stat.PPID != n.command.Process.Pid {
			continue // an unrelated process, which may have exited
		}
		status, statusError := process.NewStatus()
		usage.RSSPeakBytes += status.VmHWM
		usage.CPUSeconds += stat.CPUTime()
		err = errors.Join(err, statusError)
	}
	return err
}

package network

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"
)

// Config holds the kernel settings of a namespace. The zero value changes none.
type Config struct {
	// HostSettings maps sysctl names to values. Those that only a whole host has are skipped.
	HostSettings map[string]string
	// ReceiveCores, if set, process the packets that the namespace receives, as the cores of a
	// real host do. Otherwise the sender's core does.
	ReceiveCores []int
	// PollInterval, if not 0, makes each of ReceiveCores poll a queue of the device at this interval.
	PollInterval time.Duration
}

// applyConfig runs inside the namespace, before its devices exist.
func (n *Namespace) applyConfig(config Config) error {
	n.HostSettings = map[string]string{}
	for name, value := range config.HostSettings {
		switch err := writeSetting(name, value); {
		case err == nil:
			n.HostSettings[name] = value
		case !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission):
			return err
		}
	}
	if len(config.ReceiveCores) == 0 {
		return nil
	}
	return writeSetting("net.core.rps_default_mask", formatCoreMask(config.ReceiveCores))
}

func writeSetting(name, value string) error {
	if !strings.HasPrefix(name, "net.") { // Any other would change the whole host.
		return fs.ErrPermission
	}
	return os.WriteFile("/proc/sys/"+strings.ReplaceAll(name, ".", "/"), []byte(value), 0)
}

// formatCoreMask returns comma-separated 32-bit words in hexadecimal, the highest first.
func formatCoreMask(cores []int) string {
	const wordBits = 32
	words := make([]uint32, slices.Max(cores)/wordBits+1)
	for _, core := range cores {
		words[core/wordBits] |= 1 << (core % wordBits)
	}
	var texts []string
	for _, word := range slices.Backward(words) {
		texts = append(texts, fmt.Sprintf("%x", word))
	}
	return strings.Join(texts, ",")
}

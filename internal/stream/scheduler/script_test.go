package scheduler

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/protocol"
)

var updateScripts = flag.Bool("update", false, "rewrite the expected output in testdata/*.txt")

const outputSeparator = "----\n"

// TestScripts runs testdata/*.txt. testdata/README.md describes the format.
func TestScripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d scripts, error %v", len(paths), err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			text, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			cases := strings.Split(strings.TrimSpace(string(text)), "\n\n")
			for index, block := range cases {
				input, expected, _ := strings.Cut(block+"\n", outputSeparator)
				actual := parseScript(t, input).run(t)
				if cases[index] = input + outputSeparator + actual; actual != expected && !*updateScripts {
					t.Errorf("\n%sactual:\n%sexpected:\n%s", input, actual, expected)
				}
			}
			if *updateScripts {
				if err := os.WriteFile(path, []byte(strings.Join(cases, "\n")), 0o600); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

type script struct {
	stream streamOptions
	viewer conditions
}

// parseScript reads each line as flags, so that package flag reports mistakes.
func parseScript(t *testing.T, input string) *script {
	t.Helper()
	s := &script{}
	flags := flag.NewFlagSet("script", flag.ContinueOnError)
	flags.DurationVar(&s.stream.duration, "duration", 10*time.Second, "")
	flags.DurationVar(&s.stream.keyframeInterval, "gop", 2*time.Second, "")
	flags.IntVar(&s.stream.bitrateKbps, "bitrate", 2500, "")
	flags.DurationVar(&s.viewer.joinTime, "join", 0, "")
	flags.DurationVar(&s.viewer.link.RTT, "rtt", 100*millisecond, "")
	flags.DurationVar(&s.viewer.driverTick, "driver_tick", 0, "")
	flags.BoolVar(&s.viewer.options.Relay, "relay", false, "")
	flags.BoolVar(&s.viewer.options.BaseLayerOnly, "base_layer_only", false, "")
	flags.Func("link", "", func(value string) error {
		rate, duration, _ := strings.Cut(value, "/")
		step := link.Step{Duration: time.Hour}
		var err error
		if step.RateKbps, err = strconv.ParseFloat(rate, 64); err == nil && duration != "" {
			step.Duration, err = time.ParseDuration(duration)
		}
		s.viewer.link.Steps = append(s.viewer.link.Steps, step)
		return err
	})
	for name, intervals := range map[string]*[]interval{
		"hole": &s.stream.holes, "upstream_stall": &s.stream.stalls, "disconnect": &s.viewer.disconnections, "read_pause": &s.viewer.readPauses,
	} {
		flags.Func(name, "", func(value string) error {
			var start, end float64
			_, err := fmt.Sscanf(value, "%fs-%fs", &start, &end)
			*intervals = append(*intervals, interval{time.Duration(start * 1e9), time.Duration(end * 1e9)})
			return err
		})
	}
	for line := range strings.Lines(input) {
		settings, _, _ := strings.Cut(line, "#")
		for setting := range strings.FieldsSeq(settings) {
			if err := flags.Parse([]string{"-" + setting}); err != nil {
				t.Fatal(err)
			}
		}
	}
	return s
}

func (s *script) run(t *testing.T) string {
	t.Helper()
	const framesPerLine = 60
	stream := recordStream(s.stream)
	result := simulateViewer(stream, s.viewer)
	if result.err != nil {
		t.Fatal(result.err)
	}
	symbols := []byte(strings.Repeat(".", len(stream.frames)))
	for _, frame := range result.receipts {
		if symbols[frame.Sequence-1] = "K01"[frame.Kind]; frame.getAge() > protocol.MaxFrameAge {
			symbols[frame.Sequence-1] = '!'
		}
	}
	var output strings.Builder
	for start := 0; start < len(symbols); start += framesPerLine {
		fmt.Fprintf(&output, "%3v %s\n", stream.frames[start].CapturedAt, symbols[start:min(start+framesPerLine, len(symbols))])
	}
	status := result.status
	fmt.Fprintf(&output, "level=%s ack_interval=%dms struggling=%v stalled=%v keyframe_request=%v\ndrops:",
		status.Delivery.Level, status.Delivery.AckIntervalMillis, status.Struggling, status.Stalled, result.keyframeRequestTime > 0)
	for reason, count := range result.drops {
		if count > 0 {
			fmt.Fprintf(&output, " %v=%d", DropReason(reason), count)
		}
	}
	return output.String() + "\n"
}

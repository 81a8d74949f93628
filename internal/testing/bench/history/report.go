package history

import (
	"fmt"
	"io"
	"math"
	"slices"
)

// Report is the result of Run.
type Report struct {
	MatchCount   int           `json:"match_count"`
	ArchiveCount int           `json:"archive_count"`
	CoreCount    int           `json:"core_count"`
	Measurements []Measurement `json:"measurements"`
}

// Measurement is one figure, or the Error of a phase.
type Measurement struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	// Min and Max are 0 without such a limit.
	Min   float64 `json:"min,omitempty"`
	Max   float64 `json:"max,omitempty"`
	Error string  `json:"error,omitempty"`
}

// IsMissed reports whether m has an error or exceeds a limit.
func (m Measurement) IsMissed() bool {
	return m.Error != "" || m.Value < m.Min || m.Max > 0 && m.Value > m.Max
}

// HasPassed reports whether every measurement is within its limits.
func (r *Report) HasPassed() bool { return !slices.ContainsFunc(r.Measurements, Measurement.IsMissed) }

// AddMeasurement also prints m to output.
func (r *Report) AddMeasurement(output io.Writer, m Measurement) {
	if math.IsNaN(m.Value + m.Max) {
		m = Measurement{Name: m.Name, Error: "no sample"}
	}
	r.Measurements = append(r.Measurements, m)
	line := fmt.Sprintf("%-36s %10.2f", m.Name, m.Value)
	switch {
	case m.Error != "":
		line = fmt.Sprintf("%-36s %s", m.Name, m.Error)
	case m.Min > 0:
		line += fmt.Sprintf("  at least %.2f", m.Min)
	case m.Max > 0:
		line += fmt.Sprintf("  at most %.2f", m.Max)
	}
	if m.IsMissed() {
		line += "  MISSED"
	}
	fmt.Fprintln(output, line)
}

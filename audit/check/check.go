// Package check compares a record with the documented promises.
package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tuvalo.example/spectator/audit/record"
)

const (
	maxFrameAge     = 2 * time.Second
	maxExampleCount = 60
)

// result counts the subjects of one check. An invalid subject failed a timing check during a scheduling stall.
// An excused subject is within a documented limit of the promise.
type result struct {
	checkedCount                 int
	violations, excused, invalid []string
}

var checks = []struct {
	name, unit string
	evaluate   func(*checker)
}{
	{"exact_bytes", "frames", (*checker).checkBytes},
	{"decodable", "frames", (*checker).checkDecodability},
	{"ordered", "frames", (*checker).checkOrder},
	{"frame_age", "frames", (*checker).checkFastFrameAge},
	{"slow_frame_age", "frames", (*checker).checkSlowFrameAge},
	{"shaped_frame_age", "frames", (*checker).checkShapedFrameAge},
	{"fast_viewer", "windows", (*checker).checkFastViewers},
	{"sound", "windows", (*checker).checkSound},
	{"timed_events", "events", (*checker).checkTimedEvents},
	{"slow_progress", "viewers", (*checker).checkSlowProgress},
	{"base_layer", "frames", (*checker).checkBaseLayer},
	{"declared_tracks", "frames", (*checker).checkDeclaredTracks},
	{"spectator_delay", "subjects", (*checker).checkDelay},
	{"revocation", "subjects", (*checker).checkRevocations},
	{"match_end", "viewers", (*checker).checkMatchEnd},
	{"ended_match", "queries", (*checker).checkEndQueries},
	{"client_errors", "clients", (*checker).checkClientErrors},
	{"bitrate", "commands", (*checker).checkBitrate},
	{"keyframe_spacing", "requests", (*checker).checkKeyframeSpacing},
	{"keyframe_cause", "encoders", (*checker).checkKeyframeCause},
	{"keyframe_cost", "keyframes", (*checker).checkKeyframeCost},
	{"one_encode", "grant pairs", (*checker).checkEpochs},
	{"saved_ranges", "messages", (*checker).checkSavedRanges},
	{"saved_gaps", "encoders", (*checker).checkSavedGaps},
	{"saved_on_disks", "frames", (*checker).checkDisks},
	{"replay_complete", "replays", (*checker).checkReplayContents},
	{"replay_available", "replays", (*checker).checkReplayAvailability},
	{"stable_files", "downloads", (*checker).checkDownloads},
	{"deletion", "requests", (*checker).checkDeletions},
	{"lists", "lists", (*checker).checkListings},
	{"webhooks", "matches", (*checker).checkWebhooks},
	{"rtmp", "probes", func(c *checker) { c.checkProbes("rtmp") }},
	{"retention", "probes", func(c *checker) { c.checkProbes("retention") }},
	{"backup", "probes", func(c *checker) { c.checkProbes("backup") }},
	{"object_store", "probes", func(c *checker) { c.checkProbes("object_store") }},
	{"responses", "probes", func(c *checker) { c.checkProbes("") }},
}

type checker struct {
	*record.Record
	result
	encodersByMatch map[string][]*record.Encoder // In epoch order.
}

func evaluateCheck(history *record.Record, evaluate func(*checker)) result {
	c := checker{Record: history, encodersByMatch: map[string][]*record.Encoder{}}
	compareEpochs := func(a, b *record.Encoder) int { return int(a.Epoch) - int(b.Epoch) }
	for _, encoder := range slices.SortedFunc(slices.Values(history.Encoders), compareEpochs) {
		c.encodersByMatch[encoder.Match] = append(c.encodersByMatch[encoder.Match], encoder)
	}
	evaluate(&c)
	return c.result
}

// FormatReport runs all checks on the record of a finished scenario.
func FormatReport(history *record.Record) (report string, violationCount int) {
	var text strings.Builder
	connectionCount, gapCount, linkRateCount := 0, 0, 0
	for _, replay := range history.Replays {
		gapCount += len(replay.Gaps)
	}
	for _, viewer := range history.Viewers {
		connectionCount += len(viewer.Connections)
		linkRateCount += viewer.LinkRateCount
	}
	fmt.Fprintf(&text, "%d node faults, %d encoders, %d viewers on %d connections, %d replays with %d gaps, %d scheduling stalls\n",
		history.FaultCount, len(history.Encoders), len(history.Viewers), connectionCount, len(history.Replays), gapCount, len(history.Stalls))
	activationCounts := map[string]int{}
	for _, encoder := range history.Encoders {
		for _, activation := range encoder.Activations {
			activationCounts[activation.Reason]++
		}
	}
	fmt.Fprintf(&text, "%d requests with link_kbps; activations by reason: %v\n", linkRateCount, activationCounts)
	for _, check := range checks {
		r := evaluateCheck(history, check.evaluate)
		if r.checkedCount == 0 && len(r.violations) == 0 {
			continue
		}
		fmt.Fprintf(&text, "%-17s %8d %-11s %6d violations %6d excused %6d invalid\n",
			check.name, r.checkedCount, check.unit, len(r.violations), len(r.excused), len(r.invalid))
		writeExamples(&text, "violation", r.violations)
		writeExamples(&text, "excused", r.excused)
		writeExamples(&text, "invalid", r.invalid)
		violationCount += len(r.violations)
	}
	return text.String(), violationCount
}

func writeExamples(text *strings.Builder, label string, subjects []string) {
	exampleCount := min(len(subjects), maxExampleCount)
	for index := range exampleCount {
		fmt.Fprintf(text, "    %s %s\n", label, subjects[index*len(subjects)/exampleCount])
	}
}

func (c *checker) formatSubject(at time.Time, format string, arguments ...any) string {
	return fmt.Sprintf("%.2fs ", at.Sub(c.Started).Seconds()) + fmt.Sprintf(format, arguments...)
}

func (c *checker) addViolation(at time.Time, format string, arguments ...any) {
	c.violations = append(c.violations, c.formatSubject(at, format, arguments...))
}

func (c *checker) addExcused(at time.Time, format string, arguments ...any) {
	c.excused = append(c.excused, c.formatSubject(at, format, arguments...))
}

func (c *checker) addInvalid(at time.Time, format string, arguments ...any) {
	c.invalid = append(c.invalid, c.formatSubject(at, format, arguments...))
}

// addTimingViolation counts the subject as invalid instead if a stall could have caused it. A stall affects the frames
// in flight, and those up to the keyframe after the recovery.
func (c *checker) addTimingViolation(at time.Time, format string, arguments ...any) {
	if overlapsAny(c.Stalls, at.Add(-2*maxFrameAge), at.Add(maxFrameAge)) {
		c.addInvalid(at, format, arguments...)
		return
	}
	c.addViolation(at, format, arguments...)
}

func overlapsAny(intervals []record.Interval, start, end time.Time) bool {
	return slices.ContainsFunc(intervals, func(i record.Interval) bool { return !i.End.Before(start) && !i.Start.After(end) })
}

// findSourceFrame returns the frame that an encoder of match emitted with id, or nil.
func (c *checker) findSourceFrame(match string, id record.FrameID) *record.Frame {
	for _, encoder := range c.encodersByMatch[match] {
		if encoder.Epoch == id.Epoch && id.Sequence >= 1 && int(id.Sequence) <= len(encoder.Frames) {
			return &encoder.Frames[id.Sequence-1]
		}
	}
	return nil
}

func (c *checker) checkProbes(check string) {
	for _, probe := range c.Probes {
		if probe.Check != check {
			continue
		}
		c.checkedCount++
		add := c.addViolation
		if probe.IsTimed {
			add = c.addTimingViolation
		}
		if !slices.Contains(probe.Expected, probe.Actual) {
			add(probe.Time, "%s: got %q, expected one of %q", probe.Name, probe.Actual, probe.Expected)
		}
	}
}

// checkClientErrors requires that a client that follows the protocol gets no malformed message and no 4xx error.
func (c *checker) checkClientErrors() {
	checkErrors := func(at time.Time, client string, errors []string, permitted ...string) {
		c.checkedCount++
		permitted = append(permitted, "unavailable", "overloaded", "match_ended")
		for _, text := range errors {
			if !slices.Contains(permitted, record.GetErrorCode(text)) {
				c.addViolation(at, "%s got %s", client, text)
				return
			}
		}
	}
	for _, viewer := range c.Viewers {
		var permitted []string
		if !viewer.Revocation.Start.IsZero() {
			permitted = []string{"revoked"}
		}
		checkErrors(viewer.Stopped, fmt.Sprintf("%s viewer of %s", viewer.Class, viewer.Match), viewer.Errors, permitted...)
	}
	for match, encoders := range c.encodersByMatch {
		for index, encoder := range encoders {
			var permitted []string
			if index < len(encoders)-1 {
				permitted = []string{"encoder_replaced"}
			}
			checkErrors(encoder.Stopped, fmt.Sprintf("encoder of %s epoch %d", match, encoder.Epoch), encoder.Errors, permitted...)
		}
	}
}

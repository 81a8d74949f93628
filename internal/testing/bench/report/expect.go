package report

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

// maxListedKeys bounds the alternatives that an error about a path lists.
const maxListedKeys = 30

// Expectation is the outcome of one expect entry.
type Expectation struct {
	Path string `json:"path"`
	scenario.Bounds
	// Value is nil if the figure was not measured, and then Holds is false.
	Value *float64 `json:"value"`
	Holds bool     `json:"holds"`
}

// CheckPaths returns an error for each expect entry of source that names no
// number in its report.
func CheckPaths(source *scenario.Scenario) (err error) {
	document := newReport(source).convertToDocument()
	for _, path := range listExpectedPaths(source) {
		if _, pathErr := findValue(document, path); pathErr != nil {
			err = errors.Join(err, source.NewError("expect."+path, "%v", pathErr))
		}
	}
	return err
}

// listExpectedPaths returns the paths in the order of the scenario file.
func listExpectedPaths(source *scenario.Scenario) []string {
	return slices.SortedFunc(maps.Keys(source.Expect), func(a, b string) int {
		return cmp.Or(cmp.Compare(source.GetLine("expect."+a), source.GetLine("expect."+b)), cmp.Compare(a, b))
	})
}

func (r *Report) evaluateExpectations(source *scenario.Scenario) (expectations []Expectation) {
	document := r.convertToDocument()
	for _, path := range listExpectedPaths(source) {
		bounds := source.Expect[path]
		value, _ := findValue(document, path) // An unknown path has no value.
		holds := value != nil && (bounds.Min == nil || *value >= *bounds.Min) && (bounds.Max == nil || *value <= *bounds.Max)
		expectations = append(expectations, Expectation{Path: path, Bounds: bounds, Value: value, Holds: holds})
	}
	return expectations
}

// hasUnexpectedViolation reports whether a counter exceeds its limit of 0. Only that of
// fast_frame_loss can be replaced, by an expect entry with a max.
func (r *Report) hasUnexpectedViolation(source *scenario.Scenario) bool {
	count := r.countViolations()
	if source.Expect["violations."+string(checker.FastFrameLoss)].Max != nil {
		count -= r.Violations[checker.FastFrameLoss]
	}
	return count > 0
}

// listUnexpectedRefusals describes each group with refused viewers and no expect entry for them.
func (r *Report) listUnexpectedRefusals(source *scenario.Scenario) (messages []string) {
	for _, group := range source.Viewers {
		path, observed := "viewer_groups."+group.Name+".refused_count", r.ViewerGroups[group.Name]
		if _, isBounded := source.Expect[path]; observed.RefusedCount > 0 && !isBounded {
			messages = append(messages, fmt.Sprintf("%s is %d, and no expect entry allows it; errors: %v", path, observed.RefusedCount, observed.Errors))
		}
	}
	return messages
}

func (r *Report) countFailedExpectations() (count int) {
	for _, expectation := range r.Expectations {
		if !expectation.Holds {
			count++
		}
	}
	return count
}

// convertToDocument returns the report as other programs read it. If the report
// cannot be encoded, the document has no paths, and WriteFile reports the cause.
func (r *Report) convertToDocument() (document any) {
	data, _ := json.Marshal(r)
	_ = json.Unmarshal(data, &document)
	return document
}

// findValue returns the number at path, 0 or 1 for a boolean, and nil for null.
// A list's keys are its indexes. A key may contain dots; the longest one wins.
func findValue(document any, path string) (*float64, error) {
	if path == "" {
		return convertToNumber(document)
	}
	children, _ := document.(map[string]any)
	if list, isList := document.([]any); isList {
		children = map[string]any{}
		for index, child := range list {
			children[strconv.Itoa(index)] = child
		}
	}
	for end := len(path); end > 0; end = strings.LastIndexByte(path[:end], '.') {
		if child, found := children[path[:end]]; found {
			return findValue(child, strings.TrimPrefix(path[end:], "."))
		}
	}
	missingKey, _, _ := strings.Cut(path, ".")
	keys := slices.Sorted(maps.Keys(children))
	if len(keys) > maxListedKeys {
		keys = append(keys[:maxListedKeys], "...")
	}
	return nil, fmt.Errorf("the report has no field %q there; expected one of [%s]", missingKey, strings.Join(keys, ", "))
}

func convertToNumber(value any) (*float64, error) {
	switch value := value.(type) {
	case nil:
		return nil, nil
	case float64:
		return &value, nil
	case bool:
		return new(map[bool]float64{true: 1}[value]), nil
	}
	return nil, errors.New("the field is not a number")
}

package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"tuvalo.example/spectator/internal/cluster"
)

// maxValueCount bounds the expansion of YAML aliases.
const maxValueCount = 1_000_000

// Load parses the scenario file at path. The name defaults to the file's.
func Load(path string) (*Scenario, error) {
	source, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	parsed, err := Parse(source)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if parsed.Name == "" {
		parsed.Name = strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	}
	return parsed, nil
}

// Parse decodes and validates a scenario. Every error names its line.
func Parse(source []byte) (*Scenario, error) {
	decoder := yaml.NewDecoder(bytes.NewReader(source))
	var document, extra yaml.Node
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return nil, errors.New("the scenario is empty")
	} else if err != nil {
		return nil, fmt.Errorf("invalid YAML (tabs and non-breaking spaces are common causes): %w", err)
	}
	if err := decoder.Decode(&extra); err == nil && !isNull(extra.Content[0]) {
		return nil, fmt.Errorf("line %d: a scenario file holds one YAML document, found a second", extra.Line)
	} else if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	parsed := &Scenario{
		Source:  source,
		Seed:    1,
		Cluster: Cluster{Coordinators: 3, Origins: 2, Relays: 4, Archives: 3, RelayCores: 2},
		lines:   map[string]int{"": document.Content[0].Line},
	}
	if err := parsed.decodeValue(document.Content[0], reflect.ValueOf(parsed).Elem(), ""); err != nil {
		return nil, err
	}
	if err := parsed.validate(); err != nil {
		return nil, err
	}
	return parsed, nil
}

// GetLine returns the source line of the field at path, such as
// "viewers[2].link" or "expect.valid". An omitted field has its parent's line.
func (s *Scenario) GetLine(path string) int {
	for !s.hasField(path) && path != "" {
		path = path[:max(0, strings.LastIndexAny(path, ".["))]
	}
	return s.lines[path]
}

func (s *Scenario) hasField(path string) bool { return s.lines[path] != 0 }

// NewError returns an error about the field at path that names its line.
func (s *Scenario) NewError(path, format string, arguments ...any) error {
	location := fmt.Sprintf("line %d", s.GetLine(path))
	if path != "" {
		location += ": " + path
	}
	return fmt.Errorf("%s: %s", location, fmt.Sprintf(format, arguments...))
}

// defaulter is a list or map element whose omitted fields are not all zero.
type defaulter interface{ setDefaults() }

func (g *MatchGroup) setDefaults() {
	*g = MatchGroup{Count: 1, BitrateKbps: 2500, KeyframeInterval: 2 * time.Second, KeyframeSizeRatio: 8, FrameSizeCV: 0.3, TemporalLayers: 2}
}

func (g *ViewerGroup) setDefaults() {
	*g = ViewerGroup{Count: 1, ZipfExponent: 1, Behavior: BehaviorNormal}
}

func (l *Link) setDefaults() { *l = Link{QueueMs: Range{50, 50}} }

func (f *Fault) setDefaults() { *f = Fault{QueueMs: 200} }

func isNull(node *yaml.Node) bool { return node.Tag == "!!null" }

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

// decodeValue walks collections itself and leaves scalars to the YAML library,
// whose own strict mode neither records lines for validation nor applies
// defaults to list elements.
func (s *Scenario) decodeValue(node *yaml.Node, value reflect.Value, path string) error {
	if len(s.lines) > maxValueCount {
		return s.NewError(path, "the scenario has more than %d values", maxValueCount)
	}
	if element, ok := reflect.TypeAssert[defaulter](value.Addr()); ok {
		element.setDefaults()
	}
	node = resolveAlias(node)
	_, isScalar := reflect.TypeAssert[yaml.Unmarshaler](value.Addr())
	switch {
	case isNull(node):
		return nil
	case !isScalar && (value.Kind() == reflect.Struct || value.Kind() == reflect.Map):
		return s.decodeMapping(node, value, path)
	case value.Kind() == reflect.Slice:
		return s.decodeSequence(node, value, path)
	}
	if node.Decode(value.Addr().Interface()) != nil || !isExactNumber(node, reflect.Indirect(value)) {
		return s.NewError(path, "expected %s, found %s", describeType(value), describeNode(node))
	}
	return nil
}

// isExactNumber rejects what the YAML library accepts: infinity, NaN, and a
// fraction that it would truncate to an integer.
func isExactNumber(node *yaml.Node, value reflect.Value) bool {
	if node.Tag != "!!float" {
		return true
	}
	var number float64
	if node.Decode(&number) != nil || math.IsNaN(number) || math.IsInf(number, 0) {
		return false
	}
	return !value.CanInt() || float64(value.Int()) == number
}

func (s *Scenario) decodeSequence(node *yaml.Node, value reflect.Value, path string) error {
	if node.Kind != yaml.SequenceNode {
		return s.NewError(path, "expected a list, found %s", describeNode(node))
	}
	value.Set(reflect.MakeSlice(value.Type(), len(node.Content), len(node.Content)))
	for index, child := range node.Content {
		childPath := fmt.Sprintf("%s[%d]", path, index)
		s.lines[childPath] = child.Line
		if err := s.decodeValue(child, value.Index(index), childPath); err != nil {
			return err
		}
	}
	return nil
}

func (s *Scenario) decodeMapping(node *yaml.Node, value reflect.Value, path string) error {
	if node.Kind != yaml.MappingNode {
		return s.NewError(path, "expected a mapping, found %s", describeNode(node))
	}
	if value.Kind() == reflect.Map {
		value.Set(reflect.MakeMap(value.Type()))
	}
	for index := 0; index+1 < len(node.Content); index += 2 {
		key, child := resolveAlias(node.Content[index]), node.Content[index+1]
		childPath := strings.TrimPrefix(path+"."+key.Value, ".")
		if s.hasField(childPath) {
			return fmt.Errorf("line %d: field %q is already set on line %d", key.Line, key.Value, s.lines[childPath])
		}
		s.lines[childPath] = key.Line
		field, knownNames := findField(value, key.Value)
		if !field.IsValid() {
			return fmt.Errorf("line %d: unknown field %q; expected one of %s", key.Line, key.Value, strings.Join(knownNames, ", "))
		}
		if err := s.decodeValue(child, field, childPath); err != nil {
			return err
		}
		if value.Kind() == reflect.Map {
			value.SetMapIndex(reflect.ValueOf(key.Value), field)
		}
	}
	return nil
}

// findField returns the storage for key name of a struct or map. If the struct
// has no such field, it returns the names that it does have.
func findField(value reflect.Value, name string) (field reflect.Value, knownNames []string) {
	if value.Kind() == reflect.Map {
		return reflect.New(value.Type().Elem()).Elem(), nil
	}
	for index := range value.NumField() {
		switch tag := value.Type().Field(index).Tag.Get("yaml"); tag {
		case "":
		case name:
			return value.Field(index), nil
		default:
			knownNames = append(knownNames, tag)
		}
	}
	return reflect.Value{}, knownNames
}

func describeType(value reflect.Value) string {
	switch value.Interface().(type) {
	case time.Duration:
		return "a duration with a unit, such as 10s or 2500ms"
	case Range:
		return "a number or [low, high]"
	case Target:
		return "ROLE:INDEX, relay:busiest, origin:busiest, relay:interior or encoder:MATCH_GROUP"
	case InitialRelay:
		return "a zero-based relay index or all"
	case int, int64:
		return "an integer"
	case float64, *float64:
		return "a finite number"
	case bool:
		return "true or false"
	}
	return "a string"
}

func describeNode(node *yaml.Node) string {
	switch node.Kind {
	case yaml.SequenceNode:
		return fmt.Sprintf("a list of %d values", len(node.Content))
	case yaml.MappingNode:
		return "a mapping"
	}
	if node.Style&(yaml.SingleQuotedStyle|yaml.DoubleQuotedStyle) != 0 {
		return fmt.Sprintf("the quoted string %.60q", node.Value)
	}
	return fmt.Sprintf("%.60q", node.Value)
}

// errSyntax is replaced by decodeValue with the expected syntax and the line.
var errSyntax = errors.New("invalid syntax")

// UnmarshalYAML decodes a number or [low, high].
func (r *Range) UnmarshalYAML(node *yaml.Node) error {
	low, high := node, node
	if node.Kind == yaml.SequenceNode && len(node.Content) == 2 {
		low, high = node.Content[0], node.Content[1]
	}
	return errors.Join(low.Decode(&r.Low), high.Decode(&r.High))
}

// UnmarshalYAML decodes a relay index or "all".
func (r *InitialRelay) UnmarshalYAML(node *yaml.Node) (err error) {
	*r = InitialRelay{IsSet: true, All: node.Value == "all"}
	if !r.All {
		r.Index, err = strconv.Atoi(node.Value)
	}
	return err
}

// UnmarshalYAML decodes ROLE:INDEX or ROLE:SELECTOR.
func (t *Target) UnmarshalYAML(node *yaml.Node) error {
	role, selector, _ := strings.Cut(node.Value, ":")
	if selector == "" {
		return errSyntax
	}
	*t = Target{Role: cluster.Role(role), Selector: selector}
	if index, err := strconv.Atoi(selector); err == nil && t.Role != RoleEncoder {
		t.Selector, t.Index = "", index
	}
	return nil
}

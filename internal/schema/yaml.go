package schema

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/latelydb/lately/internal/wire/api"
)

// ParseError is a mistake in a schema file.
type ParseError struct {
	Line  int
	Path  string // of the setting, as in "entities.card.objects.spend.keep"
	Cause string
}

func (e *ParseError) Error() string {
	if e.Path == "" {
		return fmt.Sprintf("line %d: %s", e.Line, e.Cause)
	}
	return fmt.Sprintf("line %d: %s: %s", e.Line, e.Path, e.Cause)
}

// maxVisits bounds the work that aliases can multiply a small file into.
const maxVisits = 200_000

// maxTextBytes does the same for the text of its values. A schema travels whole, in one message, to every node and client.
const maxTextBytes = MaxFileBytes

// reader walks a YAML tree and keeps the first mistake. After one, every setting reads as missing, so the code that
// describes the format needs no error check at each step.
type reader struct {
	err       *ParseError
	visits    int
	textBytes int

	acceptsMisleading bool
}

// setting is one value in the file. node is nil if the file leaves it out.
type setting struct {
	r    *reader
	node *yaml.Node
	name string
	path string
	line int
}

func (s setting) failf(format string, args ...any) {
	if s.r.err == nil {
		s.r.err = &ParseError{Line: s.line, Path: s.path, Cause: fmt.Sprintf(format, args...)}
	}
}

// misleadsf refuses a setting that has a meaning, but not the one that its author intends.
func (s setting) misleadsf(format string, args ...any) {
	if !s.r.acceptsMisleading {
		s.failf(format, args...)
	}
}

func (s setting) given() bool { return s.node != nil && s.r.err == nil }

func (s setting) is(kind yaml.Kind) bool { return s.given() && s.node.Kind == kind }

func (s setting) isNull() bool { return s.is(yaml.ScalarNode) && s.node.ShortTag() == "!!null" }

// at returns node as a setting under s, following an alias.
func (s setting) at(node *yaml.Node, name string, line int) setting {
	if node != nil && node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	if node != nil {
		s.r.visits++
		s.r.textBytes += len(node.Value)
	}
	if s.r.visits > maxVisits || s.r.textBytes > maxTextBytes {
		s.failf("the schema is too large once its aliases are expanded")
	}
	path := strings.Trim(s.path+"."+name, ".")
	return setting{r: s.r, node: node, name: name, path: path, line: line}
}

// entries returns a mapping's settings in the file's order, with those that "<<" merges in last.
func (s setting) entries() []setting { return s.entriesAt(0) }

func (s setting) entriesAt(mergeDepth int) []setting {
	if !s.given() || s.isNull() {
		return nil
	}
	if s.node.Kind != yaml.MappingNode || mergeDepth > 8 {
		s.failf("must be a mapping of `name: value` pairs")
		return nil
	}
	var own, merged []setting
	lines := map[string]int{}
	for pair := range slices.Chunk(s.node.Content, 2) {
		key := pair[0]
		if key.ShortTag() == "!!merge" {
			for _, source := range s.at(pair[1], "", key.Line).list() {
				merged = append(merged, source.entriesAt(mergeDepth+1)...)
			}
			continue
		}
		entry := s.at(pair[1], key.Value, key.Line)
		if key.Kind != yaml.ScalarNode || !namePattern.MatchString(key.Value) {
			s.line = key.Line
			s.failf("%s", badName(key.Value))
		} else if first, repeated := lines[key.Value]; repeated {
			entry.failf("is given twice, first on line %d", first)
		}
		lines[key.Value] = key.Line
		own = append(own, entry)
	}
	for _, entry := range merged {
		if _, overridden := lines[entry.name]; !overridden {
			lines[entry.name] = entry.line
			own = append(own, entry)
		}
	}
	return own
}

var namePattern = regexp.MustCompile(`^[\pL_][\pL\pN_-]{0,63}$`)

func badName(name string) string {
	if strings.Contains(name, ":") {
		return fmt.Sprintf("%s needs a space after its colon", api.Quote(name))
	}
	return fmt.Sprintf("%s is not a name: use up to 64 letters, digits, _ and -, starting with a letter or _", api.Quote(name))
}

// options reads a mapping that may hold only the known names. Each of them is in the result, given or not.
func (s setting) options(known ...string) map[string]setting {
	if s.given() && !s.isNull() && !s.is(yaml.MappingNode) {
		s.failf("must be a mapping, as in {%s: ...}; its settings are %s", known[0], strings.Join(known, ", "))
	}
	options := make(map[string]setting, len(known))
	for _, name := range known {
		options[name] = s.at(nil, name, s.line)
	}
	for _, entry := range s.entries() {
		if !slices.Contains(known, entry.name) {
			entry.failf("is not a setting here; the choices are %s", strings.Join(known, ", "))
		}
		options[entry.name] = entry
	}
	return options
}

// list returns a list's elements. Anything else is a list of one.
func (s setting) list() []setting {
	if !s.is(yaml.SequenceNode) {
		return []setting{s}
	}
	if len(s.node.Content) == 0 {
		s.failf("is an empty list")
	}
	elements := make([]setting, len(s.node.Content))
	for i, node := range s.node.Content {
		elements[i] = s.at(node, "", node.Line)
	}
	return elements
}

// text returns a scalar as it is written, so that 007 and no stay "007" and "no".
func (s setting) text() string {
	switch {
	case !s.given():
		s.failf("is missing")
	case s.node.Kind != yaml.ScalarNode:
		s.failf("must be a single value")
	case s.isNull() || s.node.Value == "":
		s.failf("has no value")
	case s.node.Style == 0 && strings.ContainsAny(s.node.Value, "“”‘’\u00a0\u200b"):
		s.failf("%+q has a curly quote or an invisible space; retype it, or put it in straight quotes if that is meant", s.node.Value)
	default:
		return s.node.Value
	}
	return ""
}

func (s setting) value(t Type) api.Value {
	v, err := t.Convert(api.StringValue(s.text()))
	if err != nil {
		s.failf("%v", err)
	}
	return v
}

func (s setting) count(most int) int {
	n := s.value(Int).Int()
	if n < 1 || n > int64(most) {
		s.failf("must be from 1 to %d", most)
	}
	return int(n)
}

func (s setting) duration(most Millis) Millis {
	d, err := api.ParseDuration(s.text())
	if err != nil {
		s.failf("%v", err)
	} else if d.Milliseconds() > most {
		s.failf("must be at most %s", formatMillis(most))
	}
	return d.Milliseconds()
}

func formatMillis(ms Millis) string { return api.FormatDuration(time.Duration(ms) * time.Millisecond) }

// standardTags are those that YAML gives to values by itself.
var standardTags = []string{"", "!!map", "!!seq", "!!str", "!!int", "!!float", "!!bool", "!!null", "!!timestamp", "!!merge"}

// refuseTags finds a value such as `!= ok`, which YAML reads as "ok" with the tag "!=": the opposite of what was meant.
func refuseTags(node *yaml.Node) error {
	if node == nil {
		return nil
	}
	if !slices.Contains(standardTags, node.Tag) {
		return &ParseError{Line: node.Line, Cause: fmt.Sprintf(
			"YAML takes %s for a tag, and drops it; negate a condition with {not: VALUE}, and quote text that begins with !", api.Quote(node.Tag))}
	}
	for _, child := range node.Content {
		if err := refuseTags(child); err != nil {
			return err
		}
	}
	return nil
}

func syntaxError(err error, file []byte, kind string) error {
	var load *yaml.LoadError
	if !errors.As(err, &load) {
		return fmt.Errorf("the %s is not valid YAML: %w", kind, err)
	}
	if load.Mark.Line == 0 { // the file could not be read as text
		return fmt.Errorf("the %s is not UTF-8 text: %s at byte %d", kind, load.Message, load.Mark.Index)
	}
	// What a paste brings along is hard to see, and YAML notices it late and names it obscurely.
	for i, line := range bytes.SplitN(file, []byte("\n"), load.Mark.Line+1) {
		for _, mistake := range commonMistakes {
			if i < load.Mark.Line && mistake.pattern.Match(line) {
				return &ParseError{Line: i + 1, Cause: "not valid YAML: " + mistake.cause}
			}
		}
	}
	cause := load.Message
	if load.ContextMsg != "" {
		cause += fmt.Sprintf(" (%s that starts on line %d)", load.ContextMsg, load.ContextMark.Line)
	}
	return &ParseError{Line: load.Mark.Line, Cause: "not valid YAML: " + cause}
}

var commonMistakes = []struct {
	pattern *regexp.Regexp
	cause   string
}{
	{regexp.MustCompile(`^ *\t\s*[^\s#]`), "found a tab character; indent with spaces"},
	{regexp.MustCompile(`^[^#"']*\x{a0}`), "found a no-break space; retype the line's spaces"},
	{regexp.MustCompile(`^[^#"']*: +%`), "a value that begins with % needs quotes"},
	{regexp.MustCompile("^```"), "found a Markdown fence; remove it"},
}

package ingest

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"maps"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v4"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// Mapping says where an event's ID, time and fields come from, and how they are written. The zero Mapping takes
// each from the column of its own name. A column is a CSV column, or the path to a value in JSON or Parquet, as in
// actor.id. AddFlags describes the settings.
type Mapping struct {
	Rename   map[string]string `yaml:"rename"`
	Flatten  []string          `yaml:"flatten"`
	Set      map[string]string `yaml:"set"`
	Ignore   []string          `yaml:"ignore"`
	Absent   []string          `yaml:"absent"`
	Nullable []string          `yaml:"nullable"`

	// Changes are the kinds of change record that are events. The default is inserts alone.
	Changes []string `yaml:"changes"`

	IDFrom     []string `yaml:"id-from"`
	MakeIDs    bool     `yaml:"make-ids"`
	Parts      bool     `yaml:"parts"`
	Uncompared []string `yaml:"uncompared"`

	TimeFrom   []string `yaml:"time-from"`
	TimeFormat string   `yaml:"time-format"`
	TimeZone   string   `yaml:"time-zone"`
	// TimeFields are int fields that are written as the event's time is. Their values are Unix milliseconds.
	// One that is given as FIELD=FORMAT, which may also be of the type time, has that in place of TimeFormat.
	TimeFields []string `yaml:"time-fields"`

	Null         []string `yaml:"null-values"`
	ZeroIsNull   []string `yaml:"zero-is-null"`
	QuotedText   bool     `yaml:"quoted-text"`
	Verbatim     []string `yaml:"verbatim"`
	AsExported   bool     `yaml:"as-exported"`
	Numeric      []string `yaml:"numeric"`
	DecimalComma bool     `yaml:"decimal-comma"`
	DecimalPoint bool     `yaml:"decimal-point"`

	Encoding         string `yaml:"encoding"`
	BackslashEscapes bool   `yaml:"backslash-escapes"`

	// Objects, if not empty, are the only objects that the events will feed. Fields that they don't use aren't missed.
	Objects []schema.ObjectID `yaml:"-"`
	// AlsoNeeded, if not nil, lists the fields that the command itself reads from a file's row.
	AlsoNeeded func(schema.Row) []schema.FieldID `yaml:"-"`
	// Copies are fields that the command has declared for itself, to copy a column. Each leaves its column to the other fields that it fits.
	Copies []string `yaml:"-"`
	// UnreadableIsJunk says that a stream's occasional record with no readable key is no event.
	UnreadableIsJunk bool `yaml:"-"`
	// Tombstone is the JSON object that a stream's tombstone stands for, or SkipTombstones, or empty if nobody has said.
	Tombstone string `yaml:"-"`
	// Carries says which events a stream has. Any other is invalid.
	Carries schema.Declaration `yaml:"-"`
	// BesideStreams says that the events go to a cluster which consumes a stream, or may have done so.
	BesideStreams bool `yaml:"-"`
	// BesideOtherImports says that other commands may save the same rows' earlier or later changes.
	BesideOtherImports bool `yaml:"-"`

	// SnapshotAsOf, unless zero, says that the records are a table's rows as of that time. See snapshot.go.
	SnapshotAsOf time.Time `yaml:"-"`
	// WholeSchema, if not nil, is the one that a load's or a replay's schema is a part of. It says which fields are keys and members elsewhere.
	WholeSchema *schema.Schema `yaml:"-"`

	file *Mapping // what --mapping read
}

// AddFlags declares a flag for each setting, and --mapping for a file of them.
func (m *Mapping) AddFlags(flags *pflag.FlagSet) {
	flags.Func("mapping", "take the settings for reading events from this YAML `FILE`; flags add to it", m.ReadFile)
	flags.Func("rename", "read a column, or a path such as actor.id, as a field: `COLUMN=FIELD`", addPairs(&m.Rename))
	flags.StringSliceVar(&m.Flatten, "flatten", nil, "read the members of the object at this `PATH` as if they were at the top")
	flags.Func("set", "give every event this value: `FIELD=VALUE`", addPairs(&m.Set))
	flags.StringSliceVar(&m.Ignore, "ignore", nil, "this `COLUMN` means nothing, whatever it looks like")
	flags.StringSliceVar(&m.Absent, "absent", nil, "records may rightly lack this `FIELD`, part of the ID, __op or __before; card_id:type=login excuses only logins")
	flags.StringSliceVar(&m.Nullable, "nullable", nil, "a null in this `FIELD` or part of the ID means none, whatever other columns there are; card_id:type=login says so only of logins")
	flags.StringSliceVar(&m.Changes, "changes", nil, "the `KINDS` of change record that are events: insert (the default), update, delete, snapshot")
	flags.StringSliceVar(&m.IDFrom, "id-from", nil, "join these `COLUMNS` to make the event's ID")
	flags.StringSliceVar(&m.Uncompared, "uncompared", nil, "this `COLUMN` of the ID tells events apart, but makes no update an event")
	flags.BoolVar(&m.MakeIDs, "make-ids", false, "the file has no IDs: make them from each row's time and key")
	flags.BoolVar(&m.Parts, "parts", false, "with --make-ids: the files are parts of one export, so equal rows in two of them are two events")
	flags.StringSliceVar(&m.TimeFrom, "time-from", nil, "join these `COLUMNS` to make the time, as date,time,zone")
	flags.StringVar(&m.TimeFormat, "time-format", "", "the `FORMAT` of times: seconds, milliseconds, microseconds, nanoseconds, one of those after local-, or as '%d/%m/%Y %H:%M'")
	flags.StringSliceVar(&m.TimeFields, "time-fields", nil, "read these int `FIELDS` as the time is read, into Unix milliseconds; FIELD=FORMAT gives an int or a time field its own format")
	flags.StringVar(&m.TimeZone, "time-zone", "", "the `ZONE` of times without an offset (UTC, Europe/Paris)")
	flags.StringSliceVar(&m.Null, "null-values", nil, "this `TEXT`, such as NA, means that a value is missing")
	flags.StringSliceVar(&m.ZeroIsNull, "zero-is-null", nil, "a 0 in this `FIELD` means that it is missing, as Protobuf writes an unset number")
	flags.BoolVar(&m.QuotedText, "quoted-text", false, `a CSV cell in quotes is never a missing value, as R writes "NA" beside NA`)
	flags.StringSliceVar(&m.Verbatim, "verbatim", nil, "take this `FIELD`'s text as it is, even NA or 2.0")
	flags.BoolVar(&m.AsExported, "as-exported", false, "spell a connector's char(n), numeric, bytea and dates in string fields as the database's export does")
	flags.StringSliceVar(&m.Numeric, "numeric", nil, "this string `FIELD` holds numbers, so 4021.0 is 4021")
	flags.BoolVar(&m.DecimalComma, "decimal-comma", false, "numbers are written as 1.234,50")
	flags.BoolVar(&m.DecimalPoint, "decimal-point", false, "numbers are written as 1,234.50")
	flags.StringVar(&m.Encoding, "encoding", "", "the `NAME` of the text's encoding, such as windows-1252 (default UTF-8)")
	flags.BoolVar(&m.BackslashEscapes, "backslash-escapes", false, `\" is a quote and \\ a backslash, as in Spark's CSV and PostgreSQL's tab-separated text`)
}

// addPairs reads a flag as pflag's StringToString does, but refuses a second value for a name, which that would let win.
func addPairs(pairs *map[string]string) func(string) error {
	return func(text string) (err error) {
		list := []string{strings.Trim(text, `"`)}
		if strings.Count(text, "=") > 1 {
			if list, err = csv.NewReader(strings.NewReader(text)).Read(); err != nil {
				return err
			}
		}
		for _, pair := range list {
			name, value, found := strings.Cut(pair, "=")
			if !found {
				return fmt.Errorf("%s has no =", api.Quote(pair))
			}
			if earlier, given := (*pairs)[name]; given && earlier != value {
				return fmt.Errorf("%s is given as %s already: name it once, and export a column twice if two fields need it", api.Quote(name), api.Quote(earlier))
			}
			*pairs = overlay(*pairs, map[string]string{name: value})
		}
		return nil
	}
}

// noBreakSpaceAtKey matches one in a line's indentation, or at the colon of its first key. YAML takes it for a letter.
var noBreakSpaceAtKey = regexp.MustCompile(`(?m)^( *\x{a0}|[\w .-]*(\x{a0}:|:\x{a0}))`)

// ReadFile takes settings from a YAML file.
func (m *Mapping) ReadFile(path string) error {
	if m.file != nil {
		return errors.New("only one mapping file can be given")
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	m.file = new(Mapping)
	if at := noBreakSpaceAtKey.FindIndex(text); at != nil {
		return fmt.Errorf("line %d: not valid YAML: found a no-break space; retype the line's spaces", 1+bytes.Count(text[:at[0]], []byte("\n")))
	}
	root, err := schema.ParseYAML(text, "mapping")
	if err != nil || root == nil {
		return err
	}
	if err := checkSwitches(root); err != nil {
		return err
	}
	// YAML would drop the NULL of "null-values: [NULL]".
	for _, setting := range root.Content {
		for _, element := range setting.Content {
			if setting.Kind == yaml.SequenceNode && element.Kind == yaml.ScalarNode {
				element.Tag = "!!str"
			}
		}
	}
	return root.Load(m.file, yaml.WithKnownFields())
}

// checkSwitches refuses a boolean with no value. YAML would leave it false, though the flag with no value is true.
func checkSwitches(root *yaml.Node) error {
	for i := 1; i < len(root.Content); i += 2 {
		name := root.Content[i-1]
		for field := range reflect.TypeFor[Mapping]().Fields() {
			if field.Type.Kind() == reflect.Bool && field.Tag.Get("yaml") == name.Value && root.Content[i].ShortTag() == "!!null" {
				return fmt.Errorf("line %d: %s needs true or false", name.Line, name.Value)
			}
		}
	}
	return nil
}

// Merged returns a mapping with the file's settings, and those of the flags on top.
func (m Mapping) Merged() *Mapping {
	f := m.file
	if f == nil {
		return &m
	}
	m.file = nil
	m.Rename, m.Set = overlay(f.Rename, m.Rename), overlay(f.Set, m.Set)
	m.Flatten = slices.Concat(f.Flatten, m.Flatten)
	m.Ignore = slices.Concat(f.Ignore, m.Ignore)
	m.Absent = slices.Concat(f.Absent, m.Absent)
	m.Nullable = slices.Concat(f.Nullable, m.Nullable)
	m.Null = slices.Concat(f.Null, m.Null)
	m.Verbatim = slices.Concat(f.Verbatim, m.Verbatim)
	m.Numeric = slices.Concat(f.Numeric, m.Numeric)
	m.ZeroIsNull = slices.Concat(f.ZeroIsNull, m.ZeroIsNull)
	m.Uncompared = slices.Concat(f.Uncompared, m.Uncompared)
	m.Parts = m.Parts || f.Parts
	m.QuotedText, m.AsExported = m.QuotedText || f.QuotedText, m.AsExported || f.AsExported
	if len(m.IDFrom) == 0 && !m.MakeIDs {
		m.IDFrom, m.MakeIDs = f.IDFrom, f.MakeIDs
	}
	if len(m.Changes) == 0 {
		m.Changes = f.Changes
	}
	if len(m.TimeFrom) == 0 {
		m.TimeFrom = f.TimeFrom
	}
	if !m.DecimalComma && !m.DecimalPoint {
		m.DecimalComma, m.DecimalPoint = f.DecimalComma, f.DecimalPoint
	}
	m.TimeFields = slices.Concat(f.TimeFields, m.TimeFields)
	m.TimeFormat = cmp.Or(m.TimeFormat, f.TimeFormat)
	m.TimeZone = cmp.Or(m.TimeZone, f.TimeZone)
	m.Encoding = cmp.Or(m.Encoding, f.Encoding)
	m.BackslashEscapes = m.BackslashEscapes || f.BackslashEscapes
	return &m
}

func overlay(below, above map[string]string) map[string]string {
	both := map[string]string{}
	maps.Copy(both, below)
	maps.Copy(both, above)
	return both
}

// leavesChangesOut reports whether Changes lists some kinds of change record, and not all.
func (m *Mapping) leavesChangesOut() bool {
	return len(m.Changes) > 0 && slices.ContainsFunc(rowKinds, func(kind Change) bool { return !slices.Contains(m.Changes, string(kind)) })
}

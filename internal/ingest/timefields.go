package ingest

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// A number field takes a timestamp as Unix milliseconds. If the timestamp has no zone, builder.meaning places it in the mapping's zone,
// as it does the event's time. This file finds the columns that hold such timestamps.

// localLayout writes a timestamp that has no zone.
const localLayout = "2006-01-02T15:04:05.999"

// fieldFormats has an entry for each of TimeFields, which is empty if the field has no format of its own.
func (m *Mapping) fieldFormats() map[string]string {
	formats := map[string]string{}
	for _, setting := range m.TimeFields {
		name, format, _ := strings.Cut(setting, "=")
		formats[name] = cmp.Or(format, formats[name])
	}
	return formats
}

// addFieldTimes says how a field's times are written, if it has any.
func (p *plan) addFieldTimes(s *slot) (err error) {
	format, isListed := p.fieldFormats()[s.name]
	if s.isTime = s.isTime || isListed; !s.isTime {
		return nil
	}
	if s.kind != schema.Int {
		return fmt.Errorf("--time-fields: %s is a %s, and only an int holds Unix milliseconds", s.name, s.field.Type)
	}
	s.times, err = newTimeRules(s.name, cmp.Or(format, p.TimeFormat), p.TimeZone, p.effects)
	return err
}

// parserOf returns the builder's own parser of a field's times.
func (b *builder) parserOf(s *slot) *timeParser {
	for i := range b.fieldTimes {
		if b.fieldTimes[i].timeRules == s.times {
			return &b.fieldTimes[i]
		}
	}
	b.fieldTimes = append(b.fieldTimes, timeParser{timeRules: s.times})
	return &b.fieldTimes[len(b.fieldTimes)-1]
}

// noteLocalColumns finds the number fields whose Parquet columns count a local clock's time. A column's type shows that the zone is
// needed, even if all its values are null. If the mapping says that the event's timestamp is wrongly labelled as UTC, so are the others.
func (p *plan) noteLocalColumns(columnOfSlot []int, types []parquet.Type) {
	timestampOf := func(slot int) (timestamp *format.TimestampType, isInt96 bool) {
		if columnOfSlot[slot] == noColumn {
			return nil, false
		}
		t := types[columnOfSlot[slot]]
		timestamp, _ = logicalTypeOf(t).(*format.TimestampType)
		return timestamp, t.Kind() == parquet.Int96
	}
	isMislabelled := p.times.isLocal && slices.ContainsFunc(p.timeSlots, func(slot int) bool {
		timestamp, _ := timestampOf(slot)
		return timestamp != nil && timestamp.IsAdjustedToUTC
	})
	for i := range columnOfSlot {
		s := &p.slots[i]
		timestamp, isInt96 := timestampOf(i)
		s.hasLocalClock = s.kind.IsNumber() && (timestamp != nil && (!timestamp.IsAdjustedToUTC || isMislabelled) || isInt96 && p.times.isLocal)
		if s.hasLocalClock {
			p.effects.timeZone.mark()
		}
	}
}

// timestampMarks has the mark of each logical type that is a timestamp. Debezium names its own types in connect.name.
var timestampMarks = map[string]markKind{
	"timestamp-millis": utcText, "timestamp-micros": utcText, "timestamp-nanos": utcText,
	"local-timestamp-millis": localText, "local-timestamp-micros": localText, "local-timestamp-nanos": localText,
	"io.debezium.time.Timestamp": debeziumMillis, "io.debezium.time.MicroTimestamp": debeziumMicros, "io.debezium.time.NanoTimestamp": debeziumNanos,
}

// markTimestamp marks the current value, which may be null, if one of its types is a timestamp.
func (r *avroReader) markTimestamp(types ...*avroType) {
	for _, t := range types {
		if t.timestamp != noMark {
			r.mark(t.timestamp)
		}
	}
}

// restoreTimestamps gives each number field its timestamp as Parquet would. Debezium's are plain numbers, unless the mapping says that
// the database's clock is a local one.
func (d *Decoder) restoreTimestamps(marks []mark) {
	j := d.json
	for _, m := range marks {
		if m.kind < utcText || m.kind > debeziumNanos || m.kind >= debeziumMillis && !j.times.isLocal {
			continue
		}
		for i := range j.slots {
			if !j.slots[i].kind.IsNumber() || j.columnOf(i) != m.path || slices.Contains(j.timeSlots, i) {
				continue
			}
			if j.slots[i].isTime && (m.kind == utcText || m.kind >= debeziumMillis && !j.slots[i].times.isLocal) { // no setting moves it
				continue
			}
			from := utcTimestamp
			if m.kind != utcText {
				from = localTimestamp
				j.effects.timeZone.mark()
			}
			if at, ok := readTimestamp(m.kind, j.inputs[i].Value); ok {
				j.inputs[i].Value, j.inputs[i].origin = api.IntValue(at.UnixMilli()), from
			}
		}
	}
}

func readTimestamp(kind markKind, v api.Value) (at time.Time, ok bool) {
	layout := localLayout
	count, _, isCount := api.ParseDecimal(v.String())
	switch kind {
	case debeziumMillis:
		return time.UnixMilli(count), isCount
	case debeziumMicros:
		return time.UnixMicro(count), isCount
	case debeziumNanos:
		return time.Unix(0, count), isCount
	case utcText:
		layout = time.RFC3339
	}
	at, err := time.Parse(layout, v.Text())
	return at, err == nil
}

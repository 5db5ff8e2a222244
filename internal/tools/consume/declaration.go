package consume

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A stream may declare which events it carries, so that its lag and its unreadable records flag only the objects that take those. This
// file tries a new declaration on the topic before any shard hears of it, and proposes one in a dry run.

// checkDeclaration returns a *Stop if the stream can't have its declaration. One that the shards have already is not tried again, since
// neither a stray record nor a change of the schema may halt the stream.
func (s *session) checkDeclaration(ctx context.Context) error {
	if len(s.Mapping.Carries) == 0 {
		return nil
	}
	if s.cluster.Map().Rules < codec.RulesV7 {
		return stop(`--carries needs every node to be upgraded; "lately status" names those that the cluster waits for`)
	}
	held, err := inspect(ctx, s.shards, 0)
	if err != nil {
		return err
	}
	stream := held.Named(s.Name)
	if stream != nil && stream.Carries.Equal(s.Mapping.Carries) {
		return nil
	}
	if err := s.Mapping.Carries.Check(s.shards.Codec().Schema()); err != nil {
		return stop("--carries: %v", err)
	}
	if len(s.Mapping.Carries.FedObjects(s.shards.Codec().Schema())) == 0 {
		return stop("--carries: no object of the schema takes such events")
	}
	var refusal error
	err = s.sampleTopic(ctx, stream, func(record *kgo.Record, _ *api.Event, err error) (more bool) {
		if _, isStray := errors.AsType[ingest.NotCarriedError](err); isStray {
			refusal = stop("--carries doesn't fit offset %d of partition %d: %v\nNothing was changed. Without --carries, --dry-run proposes a declaration.",
				record.Offset, record.Partition, ingest.WithoutValues(err.Error()))
		}
		return refusal == nil
	})
	return errors.Join(refusal, err)
}

// sampleTopic shows the next records that a stream would read of each partition, and the newest. stream is nil for a new one.
func (s *session) sampleTopic(ctx context.Context, stream *codec.Stream, look func(*kgo.Record, *api.Event, error) (more bool)) error {
	topic, err := s.findStart(ctx)
	if err != nil {
		return err
	}
	reader, err := s.readers[0].forSearch()
	if err != nil {
		return err
	}
	share := int64(max(trialRecords/2/len(topic.Partitions), 10))
	next, newest := map[int32]offsetRange{}, map[int32]offsetRange{}
	for number, p := range topic.Partitions {
		start, oldest := p.First, p.First
		if number < len(s.StartOffsets) {
			start, oldest = max(start, s.StartOffsets[number]), max(start, s.StartOffsets[number])
		}
		if stream != nil && stream.ID == streamID(s.Name, topic) && number < len(stream.Partitions) {
			start = max(p.First, kafkaOffset(stream.Partitions[number].Offset))
		}
		next[int32(number)], newest[int32(number)] = offsetRange{start, min(start+share, p.End-share)}, offsetRange{max(oldest, p.End-share), p.End}
	}
	more := true
	show := func(record *kgo.Record) bool {
		if !record.Attrs.IsControl() {
			event, err := reader.event(ctx, record)
			more = look(record, &event, err)
		}
		return more
	}
	if err := s.readAgain(ctx, next, kgo.ReadUncommitted(), show); err != nil || !more {
		return err
	}
	return s.readAgain(ctx, newest, kgo.ReadUncommitted(), show)
}

// previewDeclaration says what the stream's declaration gains, or proposes one that fits a sample and spares some object.
func (s *session) previewDeclaration(ctx context.Context, note func(line string)) error {
	current := s.shards.Codec().Schema()
	if len(s.Mapping.Carries) > 0 {
		err := s.checkDeclaration(ctx)
		if err == nil {
			note("with " + describeDeclaration(current, s.Mapping.Carries))
		}
		return err
	}
	p := newProposal(current)
	err := s.sampleTopic(ctx, nil, func(_ *kgo.Record, event *api.Event, err error) bool {
		if err == nil {
			p.add(event)
		}
		return true
	})
	if d := p.declaration(); len(d) > 0 {
		note("if all records are like these, declare that: with " + describeDeclaration(current, d))
	}
	return err
}

func describeDeclaration(s *schema.Schema, d schema.Declaration) string {
	var flags []string
	for _, allowed := range d {
		flags = append(flags, "--carries "+allowed.String())
	}
	return strings.Join(flags, " ") + ", the stream's lag and its unreadable records flag only " + strings.Join(d.FedObjects(s), ", ")
}

// proposal gathers the values of the field that tells kinds of events apart, and the keys that no event has.
type proposal struct {
	schema *schema.Schema
	kind   string // the string field that the most objects test, or ""
	kinds  map[string]bool
	fields map[string]bool // that some event has
}

func newProposal(s *schema.Schema) *proposal {
	p, tests := &proposal{schema: s, kinds: map[string]bool{}, fields: map[string]bool{}}, map[schema.FieldID]int{}
	for _, entity := range s.Entities {
		for _, object := range entity.Objects {
			for _, condition := range object.Where {
				tests[condition.Field]++
			}
		}
	}
	most := 0
	for _, field := range s.Fields {
		if field.Type == schema.String && tests[field.ID] > most {
			p.kind, most = field.Name, tests[field.ID]
		}
	}
	return p
}

func (p *proposal) add(event *api.Event) {
	kind := ""
	for _, field := range event.Fields {
		if p.fields[field.Name] = true; field.Name == p.kind {
			kind = field.Value.Text()
		}
	}
	p.kinds[kind] = true
}

// declaration has only the settings that spare some further object. It is empty if none does.
func (p *proposal) declaration() (d schema.Declaration) {
	var kept []string
	try := func(setting string) {
		if narrower, err := schema.ParseDeclaration(append(kept, setting)); err == nil && len(narrower.FedObjects(p.schema)) < len(d.FedObjects(p.schema)) {
			d, kept = narrower, append(kept, setting)
		}
	}
	if len(p.kinds) == 0 {
		return nil
	}
	needsQuotes := func(kind string) bool { return strings.ContainsAny(kind, ", \t\n\"'`$\\;&|<>(){}*?!#") }
	if kinds := slices.Sorted(maps.Keys(p.kinds)); p.kind != "" && !slices.ContainsFunc(kinds, needsQuotes) {
		try(p.kind + "=" + strings.Join(kinds, ","))
	}
	for _, field := range p.schema.Fields {
		if isKey := slices.ContainsFunc(p.schema.Entities, func(e schema.Entity) bool { return slices.Contains(e.Key, field.ID) }); isKey && !p.fields[field.Name] {
			try(field.Name + "=")
		}
	}
	if len(d.FedObjects(p.schema)) == 0 {
		return nil
	}
	return d
}

package ingest

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/schema"
)

func TestASkippedChangeFlagsOnlyTheTablesThatMayNeedIt(t *testing.T) {
	s := parseSchema(t, []byte(`
fields: {type: string, card: string, reason: string, amount: int}
entities:
  card:
    key: card
    objects:
      spend:   {counter: {sum: amount}, keep: 1h, bucket: 1m}
      blocked: {table: {fields: [reason]}, where: {type: block}}
      profile: {table: {fields: [reason]}}`))
	const block = `{"id":1,"time":1799100000000,"type":"block","card":"c1","reason":"lost"}`
	payment := strings.Replace(block, "block", "payment", 1)
	for _, c := range []struct {
		record, args string
		isFlagged    bool
	}{
		{`{"op":"u","after":` + block + `}`, "", true},
		{`{"op":"r","after":` + block + `}`, "", true},
		{`{"op":"d","before":` + block + `,"after":null}`, "", true},
		{`{"op":"d","before":` + block + `,"after":null}`, "--set type=payment", false},
		{`{"op":"u","after":` + payment + `}`, "", false},
		{`{"op":"u","after":` + block + `}`, "--changes insert", false},
	} {
		sample, err := NewSample(s, new(flags(t, strings.Fields("--flatten after "+c.args)...)))
		if err != nil {
			t.Fatal(err)
		}
		record := Record{JSON: []byte(c.record)}
		if sample.Add(record); (sample.Check() != nil) != c.isFlagged {
			t.Errorf("%s %s: a new stream gets %v", c.record, c.args, sample.Check())
		}
		_, err = sample.decoder.DecodeRecord(record, nil)
		if noEvent, isSkipped := errors.AsType[NoEventError](err); !isSkipped || noEvent.InDoubt != c.isFlagged {
			t.Fatalf("%s %s: got %#v", c.record, c.args, err)
		}
		if !c.isFlagged {
			continue
		}
		lacks := sample.decoder.Lacks()
		if len(lacks) != 1 || s.Entities[0].ObjectByID(lacks[0].Object).Name != "blocked" {
			t.Fatalf("%s: the lacks are %+v", c.record, lacks)
		}
		for changes, endsFlag := range map[string]bool{"insert": true, "insert,update,delete": false} {
			later, _ := NewDecoder(s, new(flags(t, "--flatten", "after", "--changes", changes)))
			if slices.Contains(later.Explained(), lacks[0].Value) != endsFlag {
				t.Errorf("--changes %s ends the flag: %v", changes, !endsFlag)
			}
		}
	}
}

const blocklistWithMark = `
fields: {type: string, card: string, deleted: bool, amount: int}
entities:
  card:
    key: card
    objects:
      spend:   {counter: {sum: amount}, where: {type: payment}, keep: 1h, bucket: 1m}
      blocked: {table: {delete: {deleted: true}}, where: {type: block}}`

func TestATombstoneFlagsOnlyTheTablesThatMayNeedIt(t *testing.T) {
	s := parseSchema(t, []byte(blocklistWithMark))
	for name, c := range map[string]struct {
		mapping           Mapping
		flags, isSettling bool
	}{
		"no setting":       {Mapping{}, true, false},
		"counted deletes":  {Mapping{Changes: []string{"insert", "delete"}}, true, false},
		"a topic of rows":  {Mapping{Set: map[string]string{"type": "block"}}, true, false},
		"--set":            {Mapping{Set: map[string]string{"type": "payment"}}, false, false},
		"--carries":        {Mapping{Carries: schema.Declaration{{Field: "type", Values: []string{"payment"}}}}, false, false},
		"--changes insert": {Mapping{Changes: []string{"insert"}}, false, true},
		"--tombstone skip": {Mapping{Tombstone: SkipTombstones}, false, true},
	} {
		d, err := NewDecoder(s, &c.mapping)
		if err != nil {
			t.Fatal(err)
		}
		lacks := d.TombstoneLacks()
		if c.flags != (len(lacks) > 0) || c.flags && (len(lacks) != 1 || s.Entities[0].ObjectByID(lacks[0].Object).Name != "blocked") {
			t.Errorf("with %s, the lacks are %+v", name, lacks)
		}
		if slices.Contains(d.Explained(), Value{Name: ambiguousPrefix + "tombstone"}) != c.isSettling {
			t.Errorf("%s ends the flag: %v", name, !c.isSettling)
		}
	}
}

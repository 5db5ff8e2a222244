package ingest

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/schema"
)

const listsSchema = `
fields: {type: string, card: string, list: string, reason: string, deleted: bool, amount: int}
entities:
  card:
    key: card
    objects:
      spend:   {counter: {sum: amount}, where: {type: payment}, keep: 1h, bucket: 1m}
      blocked: {table: {fields: [reason], delete: {deleted: true}}, where: {type: listing, list: fraud}}`

// listing is a row of a database's table.
type listing struct {
	ID     int    `json:"id"`
	Card   int    `json:"card"`
	List   string `json:"list"`
	Reason string `json:"reason"`
}

// connector writes a table's changes as one configuration of a real connector does.
type connector struct {
	isKeyedByCard, logsWholeRows, unwraps, isMaxwell bool
	args                                             string
	defaultList                                      string // the column's default
	isCounted                                        bool   // a counter takes the changes too
	isAlwaysSure                                     bool   // it must flag nothing

	records []Record
	lsn     int
}

func (c *connector) keyOf(row *listing) string {
	if c.isKeyedByCard {
		return fmt.Sprintf(`{"card":%d}`, row.Card)
	}
	return fmt.Sprintf(`{"id":%d}`, row.ID)
}

// change takes nil for the row before an insert, and for the one after a delete. All changes share a millisecond.
func (c *connector) change(before, after *listing) {
	c.lsn++
	switch {
	case before == nil:
		c.write("c", nil, after, Headers{})
	case after == nil:
		c.write("d", before, nil, Headers{})
	case !c.isMaxwell && c.keyOf(before) != c.keyOf(after):
		c.write("d", before, nil, Headers{})
		c.write("c", nil, after, Headers{NewKey: true, OldKey: c.keyOf(before)})
	default:
		c.write("u", before, after, Headers{})
	}
}

func membersOf(row *listing) (members map[string]any) {
	text, _ := json.Marshal(row)
	_ = json.Unmarshal(text, &members) // it has just been written
	return members
}

func (c *connector) write(op string, before, after *listing, headers Headers) {
	const at = 1799100000000
	row := after
	if op == "d" {
		row = before
	}
	key := c.keyOf(row)
	switch {
	case c.logsWholeRows || before == nil:
	case op == "u":
		before = nil
	case c.isKeyedByCard:
		before = &listing{Card: before.Card, List: c.defaultList}
	default:
		before = &listing{ID: before.ID, List: c.defaultList}
	}
	value := map[string]any{"op": op, "before": before, "after": after, "source": map[string]any{"ts_ms": at, "lsn": c.lsn}}
	switch {
	case c.isMaxwell:
		old := membersOf(before)
		maps.DeleteFunc(old, func(name string, v any) bool { return op != "u" || v == membersOf(after)[name] })
		value = map[string]any{"database": "d", "table": "t", "type": string(debeziumChange(op)), "ts": at, "data": row, "old": old}
	case c.unwraps:
		if value = membersOf(after); op == "d" {
			value = membersOf(before)
		}
		maps.Copy(value, map[string]any{"__op": op, "__deleted": fmt.Sprint(op == "d"), "__source_ts_ms": at, "__source_lsn": c.lsn})
	}
	text, _ := json.Marshal(value)
	c.records = append(c.records, Record{JSON: text, Headers: headers, Delivery: Delivery{Offset: int64(len(c.records)), Key: key}})
}

// followedTable is a plain model of a cluster's table, which takes each ID once for each key.
type followedTable struct {
	rows    map[string]string
	ids     map[[2]string]bool
	inDoubt map[string]bool // "" stands for all keys
}

func (m *followedTable) apply(t *testing.T, d *Decoder, record Record) {
	s := d.json.schema
	table, card := &s.Entities[0].Objects[slices.IndexFunc(s.Entities[0].Objects, func(o schema.Object) bool { return o.Table != nil })], s.Field("card").ID
	save := func(row schema.Row, deletes bool) {
		if id := [2]string{row[card].Text(), row[schema.EventID].Text()}; !m.ids[id] {
			if m.ids[id], m.rows[id[0]] = true, row[s.Field("reason").ID].Text(); deletes {
				delete(m.rows, id[0])
			}
		}
	}
	event, err := d.DecodeRecord(record, nil)
	if _, isNoEvent := errors.AsType[NoEventError](err); err != nil && !isNoEvent {
		t.Fatalf("%s is rejected: %v", record.JSON, err)
	}
	if err == nil && table.Takes(d.Values()) {
		save(d.Values(), table.Table.Deletes(d.Values()))
	}
	for _, removal := range d.Removals() {
		save(removal.Row, true)
	}
	for _, lack := range d.Lacks() {
		if lack.Object != table.ID {
			t.Fatalf("%s flags another object: %+v", record.JSON, lack)
		}
		if d.Readings(event, lack) == nil {
			m.inDoubt[""] = true
		}
		m.inDoubt[d.Values()[card].Text()] = true
	}
}

func TestATableHasItsDatabasesRowsOrIsFlagged(t *testing.T) {
	const (
		envelope  = "--flatten after --rename source.ts_ms=time --absent deleted "
		unwrapped = "--rename __source_ts_ms=time,__deleted=deleted --id-from card,__source_lsn"
	)
	alone := parseSchema(t, []byte(listsSchema))
	withCounter := parseSchema(t, []byte(listsSchema+"\n      changes: {counter: {}, where: {type: listing}, keep: 1h, bucket: 1m}"))
	for name, form := range map[string]connector{
		"the card is the primary key":  {isKeyedByCard: true, args: envelope + "--id-from after.card"},
		"that, and whole rows":         {isKeyedByCard: true, logsWholeRows: true, args: envelope + "--id-from after.card --verbatim __before", isAlwaysSure: true},
		"that, and a default":          {isKeyedByCard: true, defaultList: "watch", args: envelope + "--id-from after.card"},
		"whole rows":                   {logsWholeRows: true, args: envelope + "--id-from after.id --verbatim __before", isAlwaysSure: true},
		"whole rows, by their place":   {logsWholeRows: true, args: envelope + "--id-from after.card,source.lsn --verbatim __before", isAlwaysSure: true},
		"whole rows, and a counter":    {logsWholeRows: true, isCounted: true, args: envelope + "--id-from after.card,source.lsn --verbatim __before", isAlwaysSure: true},
		"whole rows, both flattened":   {logsWholeRows: true, args: envelope + "--flatten before --verbatim __before", isAlwaysSure: true},
		"whole rows, unconfirmed":      {logsWholeRows: true, args: envelope + "--id-from after.id"},
		"only a serial key":            {defaultList: "watch", args: envelope + "--id-from after.id"},
		"unwrapped, keyed by the card": {isKeyedByCard: true, unwraps: true, args: unwrapped},
		"unwrapped, whole rows":        {logsWholeRows: true, unwraps: true, args: unwrapped},
		"unwrapped, only a serial key": {unwraps: true, args: unwrapped},
		"Maxwell":                      {logsWholeRows: true, isMaxwell: true, args: "--flatten data --rename ts=time --absent deleted --id-from data.id", isAlwaysSure: true},
	} {
		s := alone
		if form.isCounted {
			s = withCounter
		}
		for seed := range uint64(200) {
			random, c, rows := rand.New(rand.NewPCG(seed, 1)), form, map[int]*listing{}
			d, err := NewDecoder(s, new(flags(t, strings.Fields("--changes insert,update,delete --set type=listing --nullable reason "+c.args)...)))
			if err != nil {
				t.Fatal(err)
			}
			table := followedTable{map[string]string{}, map[[2]string]bool{}, map[string]bool{}}
			for step := range 12 {
				card, other := 1+random.IntN(4), 1+random.IntN(4)
				before, after := rows[card], &listing{step + 1, card, []string{"fraud", "fraud", "watch"}[random.IntN(3)], []string{"", "lost", "stolen"}[random.IntN(3)]}
				switch delete(rows, card); {
				case before == nil, random.IntN(5) == 0: // with a new serial key
				case random.IntN(3) == 0:
					after = nil
				case rows[other] == nil && random.IntN(2) == 0:
					after.ID, after.Card = before.ID, other
				default:
					after.ID = before.ID
				}
				if after != nil {
					rows[after.Card] = after
				}
				first := len(c.records)
				c.change(before, after)
				for _, record := range c.records[first:] {
					table.apply(t, d, record)
				}
				for card := range 5 {
					key, row := fmt.Sprint(card), rows[card]
					reason, isBlocked := table.rows[key]
					isRight, isFlagged := isBlocked == (row != nil && row.List == "fraud") && (!isBlocked || reason == row.Reason), table.inDoubt[""] || table.inDoubt[key]
					if isFlagged && c.isAlwaysSure || !isFlagged && !isRight {
						t.Fatalf("%s, seed %d: after %s the database has %+v for card %d; the table has %q, flagged: %v", name, seed, c.records[first].JSON, row, card, table.rows, isFlagged)
					}
				}
			}
		}
	}
}

func TestWhatATableNeedsOfARecord(t *testing.T) {
	const (
		row      = `{"id":1,"card":"c1","list":"fraud","reason":"lost","updated_at":1799100000000}`
		unlisted = `{"id":1,"card":"c1","list":null,"reason":null}`
		source   = `"source":{"ts_ms":1799100000000,"lsn":5}`
		insert   = `{"op":"c","after":` + row + `,` + source + `}`
		canal    = `{"database":"d","table":"t","isDdl":true,"data":null,"es":1799100000000,`
		logTime  = "--rename source.ts_ms=time "
		byCard   = `{"schema":{"type":"struct"},"payload":{"card":"c1"}}`
	)
	s := parseSchema(t, []byte(listsSchema))
	for _, c := range []struct {
		record, args string
		delivery     Delivery
		want         string // the name of the doubt
		isRefused    bool
	}{
		{insert, logTime, Delivery{}, "", false},
		{insert, "--rename after.updated_at=time", Delivery{}, "time of a change", true},
		{insert, "--rename after.updated_at=time --verbatim __op", Delivery{}, "", false},
		{insert, logTime, Delivery{Partition: 2, Key: byCard}, "", false},
		{insert, logTime, Delivery{Partition: 2, Key: `"c1"`}, "", false},
		{insert, logTime, Delivery{Partition: 2, Key: `{"card":"c1","list":"fraud"}`}, "", false},
		{insert, logTime, Delivery{Partition: 2, Key: `"Struct{card=c1}"`}, "", false},
		{insert, logTime, Delivery{Partition: 2, Key: `"Struct{card=c1,id=1}"`}, "partition", true},
		{`{"op":"u","before":null,"after":` + row + `,` + source + `}`, logTime + "--verbatim kafka:key", Delivery{Key: `"Struct{card=c1}"`}, "", false},
		// The card may have another row, which is on the list.
		{`{"op":"d","before":` + unlisted + `,"after":null,` + source + `}`, logTime, Delivery{Key: byCard}, "row before", true},
		{`{"op":"d","before":` + unlisted + `,"after":null,` + source + `}`, logTime + "--id-from after.card", Delivery{Key: byCard}, "row before", true},
		{`{"op":"u","before":` + unlisted + `,"after":` + unlisted + `,` + source + `}`, logTime + "--id-from after.id,source.lsn", Delivery{Key: byCard}, "row before", true},
		{`{"op":"d","before":` + unlisted + `,"after":null,` + source + `}`, logTime + "--verbatim __before --nullable list", Delivery{Key: byCard}, "", false},
		{insert, logTime, Delivery{Partition: 2, Key: `{"id":1}`}, "partition", true},
		{insert, logTime, Delivery{Partition: 2}, "partition", true},
		{insert, logTime + "--verbatim kafka:key", Delivery{Partition: 2}, "", false},
		{`{"op":"d","before":{"card":0},"after":null,` + source + `}`, logTime, Delivery{Key: `{"card":0}`}, "row before", true},
		{`{"op":"d","before":null,"after":null,` + source + `}`, logTime + "--absent card", Delivery{}, "row before", true},
		{`{"op":"t","before":null,"after":null,` + source + `}`, logTime, Delivery{}, "truncate", false},
		{canal + `"type":"TRUNCATE","sql":"TRUNCATE TABLE t"}`, "", Delivery{}, "truncate", false},
		{canal + `"type":"ALTER","sql":"alter table t drop partition p1"}`, "", Delivery{}, "truncate", false},
		{canal + `"type":"ALTER","sql":"alter table t add column truncated int"}`, "", Delivery{}, "", false},
		{`{"database":"d","table":"t","type":"table-drop","sql":"DROP TABLE t"}`, "", Delivery{}, "truncate", false},
		{`{"op":"r","after":` + row + `,"source":{"snapshot":"true"}}`, logTime, Delivery{}, "snapshot", false},
		{`{"op":"r","after":` + row + `,"source":{"snapshot":"incremental"}}`, logTime, Delivery{}, "", false},
	} {
		sample, err := NewSample(s, new(flags(t, strings.Fields("--changes insert,update,delete --set type=listing --absent deleted --flatten after "+c.args)...)))
		if err != nil {
			t.Fatal(err)
		}
		sample.Add(Record{JSON: []byte(c.record), Delivery: c.delivery})
		var got string
		for _, lack := range sample.decoder.RowLacks() {
			got += strings.TrimPrefix(lack.Name, ambiguousPrefix)
		}
		if refusal := sample.Check(); got != c.want || (refusal != nil) != c.isRefused {
			t.Errorf("%s with %s and %+v: the doubt is %q, want %q; a new stream gets %v", c.record, c.args, c.delivery, got, c.want, refusal)
		}
	}
}

func TestTheRowBeforeOutweighsAKeyThatEqualsAColumnByChance(t *testing.T) {
	d := decoderWith(t, listsSchema, "--changes insert,update,delete --set type=listing --absent deleted --flatten after --rename source.ts_ms=time")
	const update = `{"op":"u","before":{"id":5,"card":7,"list":"fraud"},"after":{"id":5,"card":5,"list":"fraud"},"source":{"ts_ms":1799100000000,"lsn":5}}`
	_, err := d.DecodeRecord(Record{JSON: []byte(update), Delivery: Delivery{Key: "5"}}, nil)
	if removals := d.Removals(); err != nil || len(removals) != 1 || removals[0].Row[d.json.schema.Field("card").ID].Text() != "7" {
		t.Errorf("got %+v and %v", removals, err)
	}
}

func TestAFileCannotLeaveARowThatItsDatabaseHasRemoved(t *testing.T) {
	change := func(op, before, after string) string {
		return fmt.Sprintf(`{"op":%q,"before":%s,"after":%s,"source":{"ts_ms":1799100000000,"lsn":5}}`+"\n", op, before, after)
	}
	const first, second = `{"id":1,"card":"c1","list":"fraud","reason":"lost"}`, `{"id":1,"card":"c2","list":"fraud","reason":"lost"}`
	s := parseSchema(t, []byte(listsSchema))
	m := flags(t, strings.Fields("--changes insert,update,delete --set type=listing --absent deleted --flatten after --rename source.ts_ms=time --id-from after.id,source.lsn")...)
	for _, file := range []string{change("u", first, second), change("d", first, "null"), change("t", "null", "null")} {
		loadFor(t, s, file, m).wantRefusal(t, "Load a snapshot with --replace")
	}
	if o := loadFor(t, s, change("c", "null", first)+change("u", "null", second), m); len(o.events) != 2 || o.err != nil {
		t.Errorf("an insert and an update give %+v", o)
	}
}

func TestAMappingThatMergesOrMovesEventsIsRefused(t *testing.T) {
	const row = `{"id":7,"card_id":"c","amount":1,"at":1799100000000}`
	change := func(op string) string {
		return `{"op":"` + op + `","after":` + row + `,"source":{"ts_ms":1799100000000,"lsn":5,"txId":3,"table":"t","pos":4,"row":0}}`
	}
	const cloudEvent = `{"id":"name:db;lsn:5;txId:3;sequence:[]","time":1799100000000,"iodebeziumop":"c","data":{"after":{"key":7,"card_id":"c","amount":1}}}`
	for _, c := range []struct {
		record, args string
		want         error
	}{
		{change("c"), "--flatten after --rename source.ts_ms=time --id-from source.lsn", ErrUnfitMapping},
		{change("c"), "--flatten after --rename source.ts_ms=time --id-from source.table,source.txId,source.lsn", ErrUnfitMapping},
		{change("c"), "--flatten after --rename source.ts_ms=time --id-from after.id,source.lsn", nil},
		{change("c"), "--flatten after --rename source.ts_ms=time --id-from source.pos,source.row", nil},
		{cloudEvent, "--flatten data.after", ErrUnfitMapping},
		{cloudEvent, "--flatten data.after --id-from data.after.key", nil},
		{change("r"), "--flatten after --rename source.ts_ms=time --changes insert,snapshot", ErrUnfitMapping},
		{change("r"), "--flatten after --rename after.at=time --changes insert,snapshot", nil},
	} {
		if _, err := decoderWith(t, shopSchema, c.args).Decode(c.record, nil); !errors.Is(err, c.want) {
			t.Errorf("%s with %s: got %v, want %v", c.record, c.args, err, c.want)
		}
	}
}

func TestARemovalThatItsRecordDoesNotProveFlagsTheTable(t *testing.T) {
	const (
		args   = "--changes insert,update,delete --set type=listing --absent deleted --nullable list,reason --flatten after --rename source.ts_ms=time --id-from after.card,source.lsn "
		blank  = `"op":"d","before":{"card":"c1","list":null,"reason":null},"after":null`
		leaves = `"op":"u","before":{"card":"c1  ","list":"fraud","reason":"lost"},"after":{"card":"c1  ","list":"watch","reason":"lost"}`
	)
	for name, c := range map[string]struct {
		change, key, cure string
		cured             string // the change as it comes after the cure
		removals          int    // after the cure
	}{
		"a delete whose blank meets the where": {`"op":"d","before":{"card":"c1","list":"0"},"after":null`, "c1", "--verbatim __before", `"op":"d","before":{"card":"c1","list":"0"},"after":null`, 1},
		"a delete of a blank row":              {blank, "c1", "--verbatim __before", blank, 0},
		"an update with no row before": {`"op":"u","before":null,"after":{"card":"c1","list":"watch","reason":"found"}`, "c1", "--verbatim __before",
			`"op":"u","before":{"card":"c1","list":"watch","reason":"lost"},"after":{"card":"c1","list":"watch","reason":"found"}`, 0},
		"a padded key that leaves the where": {leaves, "c1  ", "--as-exported", leaves, 1},
	} {
		t.Run(name, func(t *testing.T) {
			decode := func(change, cure string) *Decoder {
				d := decoderWith(t, strings.Replace(listsSchema, "list: fraud", `list: [fraud, "0"]`, 1), args+cure)
				record := Record{JSON: []byte(`{` + change + `,"source":{"ts_ms":1799100000000,"lsn":5}}`), Delivery: Delivery{Key: fmt.Sprintf(`{"card":%q}`, c.key)}}
				if _, err := d.DecodeRecord(record, nil); err != nil && !errors.As(err, new(NoEventError)) {
					t.Fatal(err)
				}
				return d
			}
			d := decode(c.change, "")
			if lacks := d.RowLacks(); len(lacks) == 0 || !strings.Contains(lacks[0].ambiguity, c.cure) || len(d.Removals()) > c.removals {
				t.Errorf("got the flags %+v and %d removals", lacks, len(d.Removals()))
			}
			d = decode(c.cured, c.cure)
			if len(d.Lacks()) > 0 || len(d.Removals()) != c.removals {
				t.Errorf("with %s, got the flags %+v and %d removals", c.cure, d.Lacks(), len(d.Removals()))
			}
		})
	}
}

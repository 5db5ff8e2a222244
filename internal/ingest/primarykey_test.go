package ingest

import (
	"errors"
	"strings"
	"testing"
)

func TestARecordsKeyProvesNothingIfTheRowShowsAnotherPrimaryKey(t *testing.T) {
	const (
		args   = "--changes insert,update,delete --set type=listing --absent deleted --nullable list,reason --flatten after --rename source.ts_ms=time "
		byCard = "--id-from after.card,source.lsn"
		source = `,"source":{"ts_ms":1799100000000,"lsn":9}}`
	)
	change := func(key, members string) Record {
		return Record{JSON: []byte("{" + members + source), Delivery: Delivery{Key: key}}
	}
	written := func(op, key, columns string) Record {
		return change(key, `"op":"`+op+`","before":null,"after":{`+columns+`,"list":"fraud","reason":"lost"}`)
	}
	deleted := func(key, columns string) Record {
		return change(key, `"op":"d","after":null,"before":{`+columns+`,"list":"fraud","reason":null}`)
	}
	whole := change(`{"card":5}`, `"op":"u","before":{"id":1,"card":5,"list":"fraud","reason":"old"},"after":{"id":1,"card":5,"list":"fraud","reason":"lost"}`)
	for name, c := range map[string]struct {
		args      string
		records   []Record
		isFlagged bool
		removals  int
	}{
		"a bare key that only the card equals":  {byCard, []Record{written("u", "5", `"card":5,"level":1`)}, false, 0},
		"that the serial key equals too":        {byCard, []Record{written("u", "5", `"id":5,"card":5`)}, true, 0},
		"that an undeclared column equals too":  {byCard, []Record{written("u", "5", `"serial":5,"card":5`)}, true, 0},
		"and that column has differed before":   {byCard, []Record{written("c", "4", `"card":4,"level":5`), written("u", "5", `"card":5,"level":5`)}, false, 0},
		"and the card has differed before":      {byCard, []Record{written("c", "5", `"serial":5,"card":7`), written("u", "5", `"serial":5,"card":5`)}, true, 0},
		"a key of the card alone":               {byCard, []Record{written("u", `{"card":5}`, `"card":5,"bank_id":3`)}, false, 0},
		"beside an id":                          {byCard, []Record{written("u", `{"card":5}`, `"id":1,"card":5`)}, true, 0},
		"a bare one beside an id":               {byCard, []Record{written("u", "5", `"id":1,"card":5`)}, true, 0},
		"that is said to be the primary key":    {byCard + " --verbatim kafka:key", []Record{written("u", `{"card":5}`, `"id":1,"card":5`)}, false, 0},
		"beside an id, with whole rows":         {byCard, []Record{whole}, false, 0},
		"beside the column that names the row":  {"--id-from after.no,source.lsn", []Record{written("u", `{"card":5}`, `"no":1,"card":5`)}, true, 0},
		"beside one that names each change":     {"--id-from after.no", []Record{written("u", `{"card":5}`, `"no":1,"card":5`)}, false, 0},
		"a delete by the card":                  {byCard, []Record{deleted(`{"card":5}`, `"card":5`)}, false, 1},
		"a delete by a serial key":              {byCard, []Record{deleted(`{"id":1}`, `"id":1,"card":5`)}, false, 1},
		"a delete of one of the card's rows":    {byCard, []Record{deleted(`{"card":5}`, `"id":1,"card":5`)}, true, 0},
		"the same, by its whole primary key":    {byCard, []Record{deleted(`{"card":5,"no":2}`, `"no":2,"card":5`)}, true, 0},
		"the same, and rows are said to be all": {byCard + " --verbatim __before", []Record{deleted(`{"card":5}`, `"id":1,"card":5`)}, false, 1},
	} {
		d := decoderWith(t, listsSchema, args+c.args)
		for _, record := range c.records {
			if _, err := d.DecodeRecord(record, nil); err != nil && !errors.As(err, new(NoEventError)) {
				t.Fatalf("%s: %v", name, err)
			}
		}
		lacks := d.RowLacks()
		if isFlagged := len(lacks) > 0; isFlagged != c.isFlagged || isFlagged && !strings.HasSuffix(lacks[0].Name, "row before") || len(d.Removals()) != c.removals {
			t.Errorf("%s: got the flags %+v and %d removals", name, lacks, len(d.Removals()))
		}
	}
}

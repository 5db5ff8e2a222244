package ingest

import (
	"errors"
	"testing"

	"github.com/latelydb/lately/internal/proof/knownbug"
)

// The record's bare key is the row's id. The update sets its card from 7 to that same number, and has no row before.
func TestKnownAnUpdateToTheValueOfItsBareKeyLeavesTheOldRow(t *testing.T) {
	isFlagged := func(key string) bool {
		d := decoderWith(t, listsSchema, "--changes insert,update,delete --set type=listing --absent deleted --flatten after --rename source.ts_ms=time --id-from after.id,source.lsn")
		update := `{"op":"u","before":null,"after":{"id":` + key + `,"card":5,"list":"fraud","reason":"lost"},"source":{"ts_ms":1799100000000,"lsn":9}}`
		if _, err := d.DecodeRecord(Record{JSON: []byte(update), Delivery: Delivery{Key: key}}, nil); err != nil {
			t.Fatal(err)
		}
		return len(d.Lacks()) > 0
	}
	if !isFlagged("6") {
		t.Fatal("an update with another key flags nothing")
	}
	knownbug.Expect(t, "journal/bugs/records-that-are-misread-with-no-flag.md", !isFlagged("5"), "the card 7 keeps its row, with no flag")
}

// The database logs whole rows, and the record's key is not its primary key. The card also has a row that is on the list.
func TestKnownADeleteOfABlankUnlistedRowRemovesTheListedOne(t *testing.T) {
	d := decoderWith(t, listsSchema, "--changes insert,update,delete --set type=listing --absent deleted --flatten after --rename source.ts_ms=time --id-from after.card,source.lsn")
	const change = `{"op":"d","before":{"card":"c1","list":null,"reason":null},"after":null,"source":{"ts_ms":1799100000000,"lsn":9}}`
	_, err := d.DecodeRecord(Record{JSON: []byte(change), Delivery: Delivery{Key: `{"card":"c1"}`}}, nil)
	if _, isNoEvent := errors.AsType[NoEventError](err); err != nil && !isNoEvent {
		t.Fatal(err)
	}
	knownbug.Expect(t, "journal/bugs/records-that-are-misread-with-no-flag.md", len(d.Removals()) > 0 && len(d.Lacks()) == 0, "the card's listed row is removed, with no flag")
}

func TestKnownAnUpdateThatLeavesTheWhereKeepsARowUnderAPaddedKey(t *testing.T) {
	isFlagged := func(list string) bool {
		d := decoderWith(t, listsSchema, "--changes insert,update,delete --set type=listing --absent deleted --flatten after --rename source.ts_ms=time --id-from after.id,source.lsn")
		update := `{"op":"u","before":{"id":1,"card":"c1  ","list":"fraud","reason":"lost"},"after":{"id":1,"card":"c1  ","list":"` + list + `","reason":"stolen"},"source":{"connector":"postgresql","ts_ms":1799100000000,"lsn":9}}`
		if _, err := d.DecodeRecord(Record{JSON: []byte(update), Delivery: Delivery{Key: `{"card":"c1  "}`}}, nil); err != nil {
			t.Fatal(err)
		}
		return len(d.Lacks()) > 0
	}
	if !isFlagged("fraud") {
		t.Fatal("an update that stays on the list flags nothing")
	}
	knownbug.Expect(t, "journal/bugs/records-that-are-misread-with-no-flag.md", !isFlagged("watch"), "a row that was loaded without the padding stays, with no flag")
}

// The record's key is not its primary key, and the database logs no row before an update. The card also has a row that is on the list.
func TestKnownAnUpdateOfAnUnlistedRowRemovesTheListedOne(t *testing.T) {
	d := decoderWith(t, listsSchema, "--changes insert,update,delete --set type=listing --absent deleted --flatten after --rename source.ts_ms=time --id-from after.id,source.lsn")
	const change = `{"op":"u","before":null,"after":{"id":2,"card":"c1","list":"watch","reason":"lost"},"source":{"ts_ms":1799100000000,"lsn":9}}`
	if _, err := d.DecodeRecord(Record{JSON: []byte(change), Delivery: Delivery{Key: `{"card":"c1"}`}}, nil); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "journal/bugs/records-that-are-misread-with-no-flag.md", len(d.Removals()) > 0 && len(d.Lacks()) == 0, "the card's listed row is removed, with no flag")
}

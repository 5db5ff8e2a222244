package main

import (
	"reflect"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/ingest"
)

func TestSavedErasuresAreReadExactlyOrRefused(t *testing.T) {
	const asOf = " as of 2001-09-09T01:46:40.000Z\n"
	want := []erasure.Key{{Parts: []string{"Müller"}, AsOf: 1e12}}
	printed := erasure.Line("card", erasure.Result{Parts: want[0].Parts, Time: 1e12}) + "\n"
	utf16 := strings.Join(strings.Split(printed, ""), "\x00") + "\x00"
	for name, file := range map[string]struct{ text, encoding, refusal string }{
		"as printed":             {text: printed},
		"no-break spaces":        {text: strings.ReplaceAll(printed, " ", "\u00a0")},
		"UTF-16":                 {text: "\xff\xfe" + utf16},
		"a mark inside":          {text: "found and erased 1 of 2 keys of shop\r\n\ufeff" + printed},
		"a key that wasn't seen": {text: printed + "1 not found: \"n as of m\"\n"},
		"a derived key's error":  {text: printed + "lately: a key matched nothing, and the key of card is derived: that value is erased" + asOf},
		"Windows-1252, named":    {text: "erased card M\xfcller" + asOf, encoding: "windows-1252"},
		"Windows-1252":           {text: "erased card M\xfcller" + asOf, refusal: "line 1 is in another encoding"},
		"UTF-16 appended":        {text: printed + utf16, refusal: "line 2 is in another encoding"},
	} {
		got, err := readErasures(ingest.Source{Data: strings.NewReader(file.text), Size: int64(len(file.text))}, file.encoding)
		if file.refusal == "" && !reflect.DeepEqual(got["card"], want) || file.refusal != "" && (err == nil || !strings.Contains(err.Error(), file.refusal)) {
			t.Errorf("%s: got %v and %v", name, got, err)
		}
	}
}

func TestASavedErasureKeepsItsReach(t *testing.T) {
	want := []erasure.Key{{Parts: []string{"c1"}, AsOf: 1e12, Reach: 1e12 + 20_000}}
	line := erasure.Line("card", erasure.Result{Parts: want[0].Parts, Time: want[0].AsOf, Reach: want[0].Reach})
	if got, err := readErasures(ingest.Source{Data: strings.NewReader(line), Size: int64(len(line))}, ""); !reflect.DeepEqual(got["card"], want) {
		t.Errorf("got %v and %v", got, err)
	}
}

func TestASavedErasureKeepsItsPlaces(t *testing.T) {
	for _, reach := range []int64{0, 1e12 + 20_000} {
		want := []erasure.Key{{Parts: []string{"b", "a, in c"}, AsOf: 1e12, Reach: reach, In: erasure.Places{{"bank", "account"}, {"to-bank", "empfänger"}}}}
		line := erasure.Line("account", erasure.Result{Parts: want[0].Parts, Time: want[0].AsOf, Reach: reach, In: want[0].In})
		if got, err := readErasures(ingest.Source{Data: strings.NewReader(line), Size: int64(len(line))}, ""); !reflect.DeepEqual(got["account"], want) {
			t.Errorf("got %v and %v", got, err)
		}
	}
}

package ingest

import (
	"fmt"
	"strings"
	"testing"
)

func TestKeyLists(t *testing.T) {
	card, pair := KeyList{Fields: []string{"card_id"}}, KeyList{Fields: []string{"card_id", "shop"}}
	for _, c := range []struct {
		list       KeyList
		file, want string // the keys, or a part of the error
	}{
		{card, "\uFEFFCard ID\r\n0042\r\n \r\n\"a,b\"\r\n", "[[0042] [a,b]]"},
		{pair, "c1,s1\n", "[[c1 s1]]"},
		{pair, "shop,cardId\ns1,c1\n", "[[c1 s1]]"},
		{pair, "c1\n", "(card_id, shop), and nothing else"},
		{pair, "c1,s1\n,\nc2,\n", "line 3 must have one key"},
		{card, "card_id\n", "no keys"},
		{card, "4711\n\ncard_id\nc1\n", "line 3 is a header"},
		{pair, "c1;s1\n", "only commas"},
		{card, "Caf\xe9\n", "--encoding"},
		{KeyList{Fields: card.Fields, Encoding: "windows-1252"}, "Caf\xe9\n", "[[Café]]"},
		{card, "c1\n4021.0\n", `line 2: card_id: "4021.0" looks like a number`},
		{KeyList{Fields: card.Fields, Verbatim: true}, "4021.0\n c1\n", "[[4021.0] [ c1]]"},
		{card, "4.00012E+15\n", "rounded"},
		{card, "'0042\n", "quotes"},
		{card, "'c1'\n", "quotes"},
		{card, `"=""0042"""`, "quotes"},
		{card, "c1 \n\u00A0c2\n", "[[c1] [c2]] padded [[c1 ] [\u00A0c2]]"},
		{card, `"c1 "`, "spaces"},
		{card, "sep=,\ncard_id\nc1\n", "[[c1]]"},
		{card, "c1\n\uFEFFc2\n", "byte-order mark"},
		{card, "c1;2026-12-01\n", "several values"},
		{card, "card_id,reason\nc1;c2,request\n", "has a semicolon"},
		{card, "c1,\nc2,,\n", "[[c1] [c2]]"},
		{card, "c1,\nc2,c3\n", "line 2 must have one key"},
		{pair, "c1,,\n", "shop is empty"},
		{card, "c1\rc2\r", "[[c1] [c2]]"},
		{card, "auth0|1\n{4F2A}\n", "[[auth0|1] [{4F2A}]]"},
		{card, "card_id,requested\nc1,2026-12-01\nc2,\n", "[[c1] [c2]]"},
		{card, "card_id|reason\nc1|request\n", "[[c1]]"},
		{card, "Requests\r\rwhen;Card ID\r1,5;c1\r;\r", "[[c1]]"},
		{card, "note\tcard_id\r\n\"two\nlines\"\tc1\r\n", "[[c1]]"},
		{card, "reason, card_id\nrequest, c1\n", "[[c1]] padded [[ c1]]"},
		{card, "c0,request\ncard_id,reason\nc1,request\n", "line 2 is a header"},
		{card, "reason,card_id\nmoved, left,c1\n", "line 2: the header has 2 cells, and this row has 3"},
		{card, "reason,card_id\nrequest,\n", "card_id is empty"},
		{card, "number,reason\nc1,request\n", "unless a header names"},
		{pair, "shop;when;card_id\ns1;today;c1\n", "[[c1 s1]]"},
		{card, `["c1","c2"]`, "this is JSON"},
		{card, `{"card_id":"c1"}` + "\n" + `{"card_id":"c2"}`, "this is JSON"},
		{card, "PK\x03\x04\x14\"", "this is a spreadsheet"},
		{card, "PAR1\x15", "this is a Parquet file"},
	} {
		keys, padded, err := c.list.Read(Source{Data: strings.NewReader(c.file), Size: int64(len(c.file))})
		got := fmt.Sprint(keys)
		if len(padded) > 0 {
			got += fmt.Sprint(" padded ", padded)
		}
		if err != nil && !strings.Contains(err.Error(), c.want) || err == nil && got != c.want {
			t.Errorf("%q gave %q and %v, want %s", c.file, got, err, c.want)
		}
	}
}

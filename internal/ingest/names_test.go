package ingest

import (
	"fmt"
	"testing"
)

const visitsSchema = `
fields: {card_id: string, amount: int, ip: string, device: string}
entities:
  card:
    key: card_id
    objects:
      spend: {counter: {sum: amount}, keep: 1d, bucket: 1h}
      ips: {distinct: {of: ip}, keep: 1d, bucket: 1h}
  device:
    key: device
    seen: {keep: 2d}
`

func visit(i int, members string) string {
	return fmt.Sprintf(`{"id":"e%d","time":%d,"card_id":"c",%s}`, i, 1799100000000+i, members)
}

func TestARenameIsNoticedWhateverTheFieldIsCalledOrUsedFor(t *testing.T) {
	const change = 1000
	for name, c := range map[string]struct {
		rename, before, after string
		lost                  string // the field, if the change is a rename
	}{
		"a mapped column":       {"gross=amount", `"gross":1`, `"gross_cents":100`, "amount"},
		"a mapped path":         {"total.gross=amount", `"total":{"gross":1}`, `"total":{"gross_cents":100}`, "amount"},
		"a name of two letters": {"", `"ip":"a"`, `"ipAddress":"a"`, "ip"},
		"such a name, nested":   {"", `"ip":"a"`, `"peer":{"ip":"a"}`, "ip"},
		"the key of a sighting": {"", `"device":"a"`, `"device_id":"a"`, "device"},
		"such a key, nested":    {"", `"device":"a"`, `"peer":{"device":"a"}`, "device"},

		"a mapped ID's sibling":    {"user.id=ip", `"user":{"id":"a"}`, `"user":{"anonymous_id":"a"}`, ""},
		"a mapped column's prefix": {"txn_gross=amount", `"txn_gross":1`, `"txn_step":1`, ""},
		"a mapped path's sibling":  {"total.gross=amount", `"total":{"gross":1}`, `"total":{"items":1}`, ""},
		"two letters in a word":    {"", `"ip":"a"`, `"zip":"a"`, ""},
	} {
		var m Mapping
		if c.rename != "" {
			m = flags(t, "--rename", c.rename)
		}
		decoder, err := NewDecoder(parseSchema(t, []byte(visitsSchema)), &m)
		if err != nil {
			t.Fatal(err)
		}
		lost := ""
		for i := 0; i < 2*change && lost == ""; i++ {
			members := c.before
			if i >= change {
				members = c.after
			}
			if _, err := decoder.Decode(visit(i, members), nil); err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			for _, renamed := range decoder.WatchForRenames(int64(1799100000000 + i)) {
				lost = renamed.Field
			}
		}
		if lost != c.lost {
			t.Errorf("%s: the field %q was taken for renamed, want %q", name, lost, c.lost)
		}
	}
}

func TestAFileIsRefusedWhateverItsMisnamedFieldIsCalledOrUsedFor(t *testing.T) {
	s := parseSchema(t, []byte(visitsSchema))
	for column, field := range map[string]string{"ip_address": "ip", "device_id": "device"} {
		file, cure := visit(0, `"`+column+`":"a"`)+"\n", column+"="+field
		loadFor(t, s, file, Mapping{}).wantRefusal(t, "--rename "+cure)
		loadFor(t, s, file, flags(t, "--rename", cure)).want(t, loadFor(t, s, visit(0, `"`+field+`":"a"`)+"\n", Mapping{}).events...)
	}
}

func TestABareIDResemblesNoOtherID(t *testing.T) {
	if holdsName("order_id", "id") || holdsName("v2", "v1") || resembles("order_id", "card_id") {
		t.Error("names that share only id, or one letter, resemble each other")
	}
}

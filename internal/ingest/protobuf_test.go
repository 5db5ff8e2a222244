package ingest

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/sr"
	"github.com/twmb/franz-go/pkg/sr/srfake"
)

const protobufMessages = `syntax = "proto3";
	import "shop/card.proto"; import "confluent/meta.proto"; import "confluent/type/decimal.proto"; import "google/type/money.proto";
	import "google/type/date.proto"; import "google/type/timeofday.proto";
	import "google/protobuf/timestamp.proto"; import "google/protobuf/wrappers.proto"; import "google/protobuf/struct.proto";
	enum Outcome { OK = 0; DECLINED = 1; }
	message Payment {
		sint64 amount = 1 [(confluent.field_meta).doc = "cents"]; optional int32 tries = 2; Outcome outcome = 3; Card card = 4;
		message Key { fixed64 card_id = 1; }
	}
	message WellKnown { google.protobuf.Timestamp time = 1; confluent.type.Decimal amount = 2; google.protobuf.Int32Value tries = 3; google.protobuf.Struct more = 4; }
	message Tree { repeated Tree branches = 1; map<string, bool> flags = 2; }`

func protobufRegistry(t testing.TB) *Registry {
	server := srfake.New()
	t.Cleanup(server.Close)
	seed := func(subject string, id int, s sr.Schema) {
		s.Type = sr.TypeProtobuf
		server.SeedSchema(subject, 1, id, s)
	}
	seed("card", 1, sr.Schema{Schema: `syntax = "proto2"; message Card { optional bytes id = 1; optional string brand = 2 [default = "none"]; }`})
	seed("payments-value", 2, sr.Schema{Schema: protobufMessages, References: []sr.SchemaReference{{Name: "shop/card.proto", Subject: "card", Version: 1}}})
	seed("broken", 3, sr.Schema{Schema: `syntax = "proto3"; import "registry.go";`})
	seed("namesake", 4, sr.Schema{Schema: `syntax = "proto3"; package google.protobuf; message Timestamp { string day = 1; }`})
	seed("map", 6, sr.Schema{Schema: `syntax = "proto3"; message M { map<string, bool> flags = 1; message Refund { bool back = 1; } message Sale { bool out = 1; } }`})
	seed("entries", 7, sr.Schema{Schema: `syntax = "proto3"; import "confluent/meta.proto"; message M {
		repeated .M.FlagsEntry flags = 1 [(confluent.field_meta) = { params: [{ key: "a", value: "b" }] }]; optional int32 tries = 2;
		message FlagsEntry { option map_entry = true; string key = 1; bool value = 2; } message Sale { bool out = 1; } }`})
	seed("encrypted", 5, sr.Schema{Schema: `syntax = "proto3"; message M { string card_id = 1; }`, SchemaRuleSet: &sr.SchemaRuleSet{
		DomainRules: []sr.SchemaRule{{Name: "hide", Kind: sr.SchemaRuleKindTransform, Mode: sr.SchemaRuleModeWriteRead, Type: "ENCRYPT", Tags: []string{"PII"}}},
	}})
	client, err := sr.NewClient(sr.URLs(server.URL()))
	if err != nil {
		t.Fatal(err)
	}
	return NewRegistry(client, "")
}

// nested encodes a length-delimited field. The tests encode by hand, so that they don't rest on the library.
func nested(field byte, content string) string {
	return string(binary.AppendUvarint([]byte{field<<3 | 2}, uint64(len(content)))) + content
}

// The framing of each of protobufMessages.
const (
	protobufID                     = "\x00\x00\x00\x00\x02"
	asPayment, asWellKnown, asTree = protobufID + "\x00", protobufID + "\x02\x02", protobufID + "\x02\x04"
)

var protobufCases = map[string]struct{ value, header, want string }{
	"zero and unset":     {asPayment, "", `{"amount":0,"tries":null,"outcome":"OK","card":null}`},
	"set":                {asPayment + "\x08\x09\x10\x00\x18\x01" + nested(4, nested(1, "\xca\xfe")), "", `{"amount":-5,"tries":0,"outcome":"DECLINED","card":{"id":"cafe","brand":"none"}}`},
	"a nested message":   {protobufID + "\x04\x00\x00\x09" + strings.Repeat("\xff", 8), "", `{"card_id":18446744073709551615}`},
	"the ID in a header": {"\x08\x02", asPayment, `{"amount":1,`},
	"an unknown field":   {asPayment + "\x08\x02\x78\x01", "", `{"amount":1,`},
	"well-known types": {
		asWellKnown + nested(1, "\x08\x3c\x10\xe8\x07") + nested(2, nested(1, "\xfa\xed")+"\x18\x02") + nested(3, "") +
			nested(4, nested(1, nested(1, "b")+nested(2, "\x08\x00"))+nested(1, nested(1, "a")+nested(2, nested(3, "x")))),
		"", `{"time":"1970-01-01T00:01:00.000001Z","amount":-12.99,"tries":0,"more":{"a":"x","b":null}}`,
	},
	"lists and maps":     {asTree + nested(1, "") + nested(2, nested(1, "new")+"\x10\x01"), "", `{"branches":[{"branches":[],"flags":{}}],"flags":{"new":true}}`},
	"a map's own entry":  {"\x00\x00\x00\x00\x07\x00" + nested(1, nested(1, "new")+"\x10\x01"), "", `{"flags":{"new":true},"tries":null}`},
	"after a map":        {"\x00\x00\x00\x00\x06\x04\x00\x02\x08\x01", "", `{"out":true}`},
	"after its entry":    {"\x00\x00\x00\x00\x07\x04\x00\x02\x08\x01", "", `{"out":true}`},
	"a namesake":         {"\x00\x00\x00\x00\x04\x00", "", `{"day":""}`},
	"another type":       {asPayment + nested(1, "12"), "", "Payment.amount was written with another type"},
	"an unknown symbol":  {asPayment + "\x18\x07", "", "Outcome has no value 7"},
	"a key of two types": {asTree + nested(2, nested(1, "new")+"\x08\x01"), "", "doesn't fit its Protobuf schema"},
	"cut short":          {asPayment + "\x22\x05a", "", "doesn't fit its Protobuf schema"},
	"an unknown message": {protobufID + "\x02\x06", "", "message 3 of 3"},
	"a negative index":   {protobufID + "\x02\x01", "", "message -1 of 3"},
	"no index":           {"\x08\x02", protobufID, "no message's index"},
	"a missing import":   {"\x00\x00\x00\x00\x03\x00", "", "can't be used: it doesn't compile"},
	"encrypted fields":   {"\x00\x00\x00\x00\x05\x00", "", "can't be used: its readers must run"},
}

func TestProtobufThroughARegistry(t *testing.T) {
	registry := protobufRegistry(t)
	check := func(name, value, header, want string) {
		record, err := registry.Read(t.Context(), "payments-value", []byte(value), []byte(header))
		got := string(record.JSON)
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, want) || errors.Is(err, ErrUnusableSchema) != strings.HasPrefix(want, "can't be used") {
			t.Errorf("%s: got %.200s, want %s", name, got, want)
		}
	}
	for name, c := range protobufCases {
		check(name, c.value, c.header, c.want)
	}
	deep := ""
	for range maxRecordDepth + 1 {
		deep = nested(1, deep)
	}
	check("too deep", asTree+deep, "", "recursion")
	check("too long as JSON", asTree+strings.Repeat(nested(1, ""), 200_000), "", "over 4 MiB as JSON")
	check("too long", asTree+nested(9, strings.Repeat("a", maxProtobufBytes)), "", "over 1 MiB")
}

func FuzzProtobuf(f *testing.F) {
	registry := protobufRegistry(f)
	for _, c := range protobufCases {
		f.Add(strings.TrimPrefix(c.value, protobufID))
	}
	f.Fuzz(func(t *testing.T, body string) {
		if record, err := registry.Read(t.Context(), "payments-value", []byte(protobufID+body), nil); err == nil && !json.Valid(record.JSON) {
			t.Errorf("%s is not JSON", record.JSON)
		}
	})
}

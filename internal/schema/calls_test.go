package schema

import (
	"strings"
	"testing"
)

func TestACallIsFoundInEveryKindOfExpression(t *testing.T) {
	const file = `
fields: {user: string, ip: string, ip_prefix: string, derived: {derive: "DERIVE"}}
entities: {user: {key: user, objects: {
  logins: {sequence: {fields: [ip, user], limit: 9}, keep: 1d}, tries: {counter: {}, keep: 1h, bucket: 1m}}}}
checks: {login: {
  value: {expr: "EXPR"}, rows: {ask: user.logins},
  reduced: {ask: user.logins, reduce: distinct, of: "OF", if: "IF", until: "UNTIL"},
  hop: {ask: user.tries, window: 1h, over: rows, reduce: sum, if: "HOP"}}}`
	places := []string{"DERIVE", "EXPR", "OF", "IF", "UNTIL", "HOP"}
	for _, calling := range append(places, "nowhere") {
		text := strings.Replace(file, calling, "ip_prefix (event.ip, 24, 64) == '10.0.0.0/24'", 1)
		for _, place := range places {
			text = strings.Replace(text, place, "event.ip_prefix == 'ip_prefix('", 1)
		}
		s, err := Parse([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		if got := s.Calls("ip_prefix"); got != (calling != "nowhere") {
			t.Errorf("with a call in %s, Calls gives %v", calling, got)
		}
	}
}

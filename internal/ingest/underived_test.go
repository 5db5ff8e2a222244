package ingest

import (
	"strings"
	"testing"
)

const networkSchema = `
fields: {card: string, ip: string, subnet: {derive: "ip_prefix(ip, 24, 64)"}}
entities:
  card: {key: card, objects: {n: {counter: {}, keep: 1d, bucket: 1h}}}
  network: {key: subnet, objects: {n: {counter: {}, keep: 1d, bucket: 1h}}}
`

func TestDataThatNeverGivesADerivedKeyIsRefused(t *testing.T) {
	s := parseSchema(t, []byte(networkSchema))
	const numbers = `{"id":"e","time":1799100000000,"card":"c","ip":3405803777}` + "\n"
	address, none := strings.Replace(numbers, "3405803777", `"203.0.113.1"`, 1), strings.Replace(numbers, "3405803777", "null", 1)
	loadFor(t, s, numbers+none, Mapping{}).wantRefusal(t, `line 1: ip is "3405803777"`, "--nullable subnet")
	loadFor(t, s, address+numbers+numbers, Mapping{}).wantNote(t, "there are 2")

	deliberate := parseSchema(t, []byte(strings.Replace(networkSchema, "ip_prefix(ip, 24, 64)", "ip == 'x' ? ip : null", 1)))
	for name, o := range map[string]outcome{
		"--nullable":        loadFor(t, s, numbers, flags(t, "--nullable", "subnet")),
		"no address":        loadFor(t, s, none, Mapping{}),
		"a deliberate null": loadFor(t, deliberate, numbers, Mapping{}),
	} {
		if o.err != nil || len(o.events) != 1 {
			t.Errorf("with %s, got %+v", name, o)
		}
	}

	sample, err := NewSample(s, &Mapping{})
	if err != nil {
		t.Fatal(err)
	}
	sample.Add(Record{JSON: []byte(numbers)})
	if err := sample.Check(); err == nil || !strings.Contains(err.Error(), "--nullable subnet") {
		t.Errorf("a new stream gives %v", err)
	}
}

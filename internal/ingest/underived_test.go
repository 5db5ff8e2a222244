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
	withIP := func(ip string) string { return `{"id":"e","time":1799100000000,"card":"c","ip":` + ip + "}\n" }
	hex, address, none := withIP(`"cb007101"`), withIP(`"203.0.113.1"`), withIP("null")
	loadFor(t, s, hex+none, Mapping{}).wantRefusal(t, `line 1: ip is "cb007101"`, "--nullable subnet")
	loadFor(t, s, hex+withIP(`"51234567"`), Mapping{}).wantRefusal(t, "--nullable subnet")
	loadFor(t, s, withIP("3405803777")+hex, Mapping{}).wantNote(t, "there are 1")
	loadFor(t, s, address+hex+hex, Mapping{}).wantNote(t, "there are 2")

	deliberate := parseSchema(t, []byte(strings.Replace(networkSchema, "ip_prefix(ip, 24, 64)", "ip == 'x' ? ip : null", 1)))
	for name, o := range map[string]outcome{
		"--nullable":        loadFor(t, s, hex, flags(t, "--nullable", "subnet")),
		"no address":        loadFor(t, s, none, Mapping{}),
		"a deliberate null": loadFor(t, deliberate, hex, Mapping{}),
	} {
		if o.err != nil || len(o.events) != 1 {
			t.Errorf("with %s, got %+v", name, o)
		}
	}

	sample, err := NewSample(s, &Mapping{})
	if err != nil {
		t.Fatal(err)
	}
	sample.Add(Record{JSON: []byte(hex)})
	if err := sample.Check(); err == nil || !strings.Contains(err.Error(), "--nullable subnet") {
		t.Errorf("a new stream gives %v", err)
	}
}

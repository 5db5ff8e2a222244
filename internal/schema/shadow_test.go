package schema

import (
	"errors"
	"strings"
	"testing"
)

func shadowed(values ...string) (*Schema, error) {
	return Parse([]byte(`fields: {card: string, payee: string}
entities: {card: {key: card, objects: {n: {counter: {}, keep: 1h, bucket: 1m}, payees: {distinct: {of: payee, list: 5}, keep: 1h, bucket: 1m}}}}
checks:
  pay:
    ` + strings.Join(values, "\n    ")))
}

const (
	servedCount = "n: {ask: card.n, window: 1h}"
	shadowCount = "m: {ask: card.n, window: 1h, shadow: true}"
)

func TestOnlyAShadowValueMayReadOne(t *testing.T) {
	const list = "payees: {ask: card.payees, window: 1h, last: 5, shadow: true}"
	for want, values := range map[string][]string{
		"line 6: checks.pay.e.expr: reads m, which is a shadow value":      {shadowCount, `e: {expr: "m > 1"}`},
		"line 6: checks.pay.o.over: reads payees, which is a shadow value": {list, "o: {ask: card.n, window: 1h, key: payee, over: payees, reduce: sum}"},
		"line 5: checks.pay.m.shadow: leaves the check no value":           {shadowCount},
		"line 5: checks.pay.m.shadow: ":                                    {"m: {ask: card.n, window: 1h, shadow: perhaps}"},
	} {
		if _, err := shadowed(values...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives the error %v, want %q", values, err, want)
		}
	}
}

func TestOnlyTheLossOfAServedValueBreaksCallers(t *testing.T) {
	withShadow, _ := shadowed(servedCount, shadowCount, `e: {expr: "m > n", shadow: true}`)
	printed, err := Parse(withShadow.YAML())
	if err != nil {
		t.Fatal(err)
	}
	if _, changes, _ := Evolve(withShadow, printed, false); changes != nil {
		t.Errorf("the printed schema differs by %v", changes)
	}
	promoted, _ := shadowed(servedCount, strings.Replace(shadowCount, ", shadow: true", "", 1))
	if _, _, err := Evolve(withShadow, promoted, false); err != nil {
		t.Errorf("promoting one shadow value and removing another gives %v", err)
	}
	if _, _, err := Evolve(promoted, withShadow, false); !errors.Is(err, ErrBreaksCallers) {
		t.Errorf("turning a value into a shadow gives %v", err)
	}
}

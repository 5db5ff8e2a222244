package schema

import (
	"slices"
	"strings"
	"testing"
)

const beforeExtending = `
fields: {account: string, merchant: string, payee: string, parent: string}
entities:
  merchant: {key: merchant, objects: {payments: {counter: {}, keep: 1d, bucket: 1h}}}
  account:
    key: account
    objects:
      payments: {counter: {}, keep: 1d, bucket: 1h}
checks:
  pay:
    own: {ask: account.payments, window: 1d}
    parents: {ask: account.payments, window: 1d, key: parent}
`

const (
	addedObject = "    objects:\n=>    objects:\n      fresh: {counter: {}, keep: 1d, bucket: 1h}\n"
	afterValues = "key: parent}\n=>key: parent}\n"
	readsFresh  = afterValues + "    f: {ask: account.fresh, window: 1d"
)

// edit applies replacements of the form OLD=>NEW.
func edit(text string, edits ...string) string {
	for _, e := range edits {
		old, replacement, _ := strings.Cut(e, "=>")
		text = strings.Replace(text, old, replacement, 1)
	}
	return text
}

func evolved(t *testing.T, old *Schema, text string) (*Schema, []Change) {
	t.Helper()
	wanted, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	if old == nil {
		return wanted, nil
	}
	next, changes, err := Evolve(old, wanted, true)
	if err != nil || len(changes) == 0 {
		t.Fatalf("%v, with the changes %v, for\n%s", err, changes, text)
	}
	return next, changes
}

func TestWhichChangesTheExtendRightAllows(t *testing.T) {
	first, _ := evolved(t, nil, beforeExtending)
	const own, parents = "    own: {ask: account.payments, window: 1d}\n", "    parents: {ask: account.payments, window: 1d, key: parent}\n"
	for change, want := range map[string]string{
		addedObject: "extend",
		"key: account\n=>key: account\n    seen: {keep: 1d}\n":                                "extend",
		afterValues + "    v: {ask: account.payments, window: 2h, shadow: true}\n":            "extend",
		afterValues + "    v: {ask: account.payments, window: 2h, key: parent, shadow: true}": "extend",
		afterValues + "  other: {v: {ask: account.payments, window: 2h, key: account}}\n":     "extend",

		afterValues + "    v: {ask: account.payments, window: 2h}\n":                            "admin",
		afterValues + "    v: {ask: account.payments, window: 2h, key: payee, shadow: true}":    "admin",
		afterValues + "  other: {v: {ask: merchant.payments, window: 2h, key: parent}}\n":       "admin",
		afterValues + "    v: {ask: account.payments, window: 2h, key: merchant, shadow: true}": "admin, and drops",
		own + parents + "=>" + parents + own + "    v: {expr: '1', shadow: true}\n":             "admin",
		"window: 1d}=>window: 2h}":                                      "admin",
		parents + "=>":                                                  "admin",
		"keep: 1d=>keep: 2d":                                            "admin",
		"keep: 1d=>keep: 1d, store: disk":                               "admin",
		"fields: {=>fields: {city: string, ":                            "admin",
		"entities:\n=>require: [account]\nentities:\n":                  "admin",
		"entities:\n=>remember_ids: 1h\nentities:\n":                    "admin",
		"key: account\n=>key: account\n    checks_per_key: 5\n":         "admin",
		"entities:\n=>entities:\n  p: {key: payee, seen: {keep: 1d}}\n": "admin",
	} {
		_, changes := evolved(t, first, edit(beforeExtending, change))
		got := "extend"
		if slices.ContainsFunc(changes, func(c Change) bool { return !c.OnlyExtends }) {
			got = "admin"
		}
		if slices.ContainsFunc(changes, func(c Change) bool { return c.Drops }) {
			got += ", and drops"
		}
		if got != want {
			t.Errorf("%v needs %s", changes, got)
		}
	}
}

func TestATrialEndsOnceAnAdminReliesOnItsObject(t *testing.T) {
	type step struct {
		isAdmin bool
		edits   []string
	}
	byAnalyst, unrelated := step{false, []string{addedObject}}, "fields: {=>fields: {city: string, "
	for _, c := range []struct {
		steps []step
		want  bool
	}{
		{[]step{byAnalyst}, true},
		{[]step{byAnalyst, {false, []string{afterValues + "  mine: {f: {ask: account.fresh, window: 1d}}\n"}}}, true},
		{[]step{byAnalyst, {true, []string{unrelated}}}, true},
		{[]step{byAnalyst, {true, []string{readsFresh + "}\n"}}}, false},
		{[]step{byAnalyst, {true, []string{"fresh: {counter: {}, keep: 1d=>fresh: {counter: {}, keep: 2d"}}}, false},
		{[]step{{true, []string{addedObject}}}, false},
		{[]step{{true, []string{addedObject}}, {false, []string{readsFresh + ", shadow: true}\n"}}}, false},
		{[]step{{true, []string{addedObject, readsFresh + ", shadow: true}\n"}}}, true},
		{[]step{{true, []string{addedObject, readsFresh + ", shadow: true}\n"}}, {true, []string{", shadow: true=>"}}}, false},
	} {
		text := beforeExtending
		s, _ := evolved(t, nil, text)
		for _, step := range c.steps {
			text = edit(text, step.edits...)
			next, _ := evolved(t, s, text)
			next.NoteTrials(s, step.isAdmin)
			s = next
		}
		if account := s.Entity("account"); s.IsOnTrial(account.ID, account.Object("fresh").ID) != c.want || len(s.OnTrial) > 1 {
			t.Errorf("after %+v, these are on trial: %v", c.steps, s.OnTrial)
		}
	}
}

func TestAMemberThatErasuresWillSearchForNeedsAnAdmin(t *testing.T) {
	const payees = "    objects:\n=>    objects:\n      payees: {distinct: {of: payee}, keep: 1d, bucket: 1h}\n"
	first, _ := evolved(t, nil, edit(beforeExtending, payees))
	for member, needsAdmin := range map[string]bool{"payee": false, "account": true, "parent": true} {
		_, changes := evolved(t, first, edit(beforeExtending, payees, afterValues+"    v: {ask: account.payees, window: 1d, shadow: true, member: "+member+"}\n"))
		if slices.ContainsFunc(changes, func(c Change) bool { return !c.OnlyExtends }) != needsAdmin {
			t.Errorf("with the member %s, the changes are %+v", member, changes)
		}
	}
}

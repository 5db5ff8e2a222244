package replay

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

const accountSchema = `
fields: {type: string, account: string, segment: string}
entities:
  account:
    key: account
    objects:
      payments: {counter: {}, where: {type: payment}, keep: 30d, bucket: 1d}
      recent:   {sequence: {fields: [type], limit: 9}, where: {type: payment}, keep: 30d}
      actions:  {counter: {}, keep: 30d, bucket: 1d}
      disputes: {counter: {}, where: {type: dispute}, keep: 30d, bucket: 1d}
      profile:  {sequence: {fields: [segment], limit: 1}, where: {type: profile}, keep: 3650d}
checks:
  score:
    payments: {ask: account.payments, window: 7d}
    recent:   {ask: account.recent, window: 7d, reduce: count}
    actions:  {ask: account.actions, window: 7d}
    profile:  {ask: account.profile, reduce: latest}
  risk:
    disputes: {ask: account.disputes, window: 7d}
`

const (
	accountHeader = "id,time,type,account,segment\n"
	oldProfile    = "u,2019-03-01T10:00:00Z,profile,a,retail\n"
	marchPayments = "p1,2020-03-01T10:00:00Z,payment,a,\np2,2020-03-05T10:00:00Z,payment,a,\np3,2020-03-09T10:00:00Z,payment,a,\n"
)

func TestAnOldEventOfAnotherKindMakesNoWindowComplete(t *testing.T) {
	for _, files := range [][]string{{accountHeader + marchPayments, accountHeader + oldProfile}, {accountHeader + oldProfile + marchPayments}} {
		got := incompleteOf(t, run(t, accountSchema, Options{Check: "score", On: []string{"type=payment"}}, files...))
		if want := []string{"payments recent actions", "payments recent actions", ""}; !slices.Equal(got, want) {
			t.Errorf("%d files: incomplete are %q, want %q", len(files), got, want)
		}
	}
}

func TestARareKindAmongAnExportsOtherRowsBeginsWithThem(t *testing.T) {
	rows := func(kind string, days ...int) (text string) {
		for n, day := range days {
			text += fmt.Sprintf("%s%d-%d,2020-03-%02dT10:00:00Z,%[1]s,a,\n", kind, day, n, day)
		}
		return text
	}
	early, late := rows("payment", 1, 3, 5, 7, 9, 11, 13, 15), rows("payment", 17, 19, 21, 23, 25, 27, 29, 31)
	for name, c := range map[string]struct {
		files  []string
		listed int // of the payments
	}{
		"in one file":              {[]string{early + late + rows("dispute", 20)}, 4},
		"in a later part":          {[]string{early, late + rows("dispute", 20)}, 4},
		"beside an old profile":    {[]string{oldProfile + early + late + rows("dispute", 20)}, 4},
		"in a file of its own":     {[]string{early + late, rows("dispute", 20)}, 14},
		"too many to be by chance": {[]string{early + late + rows("dispute", 20, 22, 24, 26, 28, 30)}, 14},
	} {
		for i := range c.files {
			c.files[i] = accountHeader + c.files[i]
		}
		for _, v := range []struct{ check, value string }{{"risk", "disputes"}, {"score", "actions"}} {
			got := incompleteOf(t, run(t, accountSchema, Options{Check: v.check, On: []string{"type=payment"}}, c.files...))
			if listed := strings.Count(strings.Join(got, " "), v.value); listed != c.listed {
				t.Errorf("%s: %d rows list %s, want %d", name, listed, v.value, c.listed)
			}
		}
	}
}

func TestTheUserCanStateWhereTheFilesBegin(t *testing.T) {
	options := Options{Check: "risk", On: []string{"type=payment"}}
	unstated := run(t, accountSchema, options, accountHeader+marchPayments)
	if got := incompleteOf(t, unstated); slices.Contains(got, "") || !strings.Contains(unstated.LateStart, "no event for account.disputes") {
		t.Errorf("without a file of disputes, incomplete are %q, and the summary says %q", got, unstated.LateStart)
	}
	options.Since = time.Date(2020, 2, 26, 0, 0, 0, 0, time.UTC)
	if got := incompleteOf(t, run(t, accountSchema, options, accountHeader+marchPayments)); !slices.Equal(got, []string{"disputes", "", ""}) {
		t.Errorf("with --since, incomplete are %q", got)
	}
}

func TestAnUnsavedEventOfThePastIsListed(t *testing.T) {
	options := Options{Check: "week", Arrival: "arrived", AskFirst: true, Since: longAgo}
	got := incompleteOf(t, run(t, recentPayments, options, `id,time,arrived,card,amount
late,2020-03-09T09:56:00Z,2020-03-09T10:00:00Z,c1,1
yesterday,2020-03-08T10:00:00Z,2020-03-09T10:00:00Z,c1,1
past,2020-03-01T10:00:00Z,2020-03-09T10:00:00Z,c1,1
`))
	if !slices.Equal(got, []string{"", "total", "total"}) {
		t.Errorf("incomplete are %q", got)
	}
}

package replay

import (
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

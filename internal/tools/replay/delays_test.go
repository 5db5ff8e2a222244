package replay

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

const spendSchema = `
fields: {card: string, amount: int}
entities:
  card: {key: card, objects: {spend: {counter: {sum: amount}, keep: 1d, bucket: 1m}}}
checks:
  pay: {spend: {ask: card.spend, window: 1h}}
  before: {spend: {ask: card.spend, window: 1m, exclude_event: true}}
`

// cellsAfterTime joins the cells of each row that follow its ID and its time. It leaves out the first row, with which history begins.
func cellsAfterTime(t *testing.T, o outcome) string {
	t.Helper()
	var rows []string
	for _, row := range o.rows(t)[1:] {
		rows = append(rows, strings.Join(row[2:], ","))
	}
	return strings.Join(rows, " ")
}

func TestAnIDIsForgottenInAnIdleShardToo(t *testing.T) {
	const file = "id,time,card,amount\nstart,2020-01-01T00:00:00Z,other,1\ne,2020-01-01T10:00:00Z,c,10\ne,2020-01-01T%s:00Z,c,10\n"
	for _, c := range []struct {
		again   string
		options Options
		want    string
	}{
		{"10:05", Options{Check: "pay"}, "10,saved, 10,duplicate,"},
		{"10:14", Options{Check: "pay"}, "10,saved, 20,saved,"},
		{"10:14", Options{Check: "before"}, "0,saved, 0,saved,"},
	} {
		if got := cellsAfterTime(t, run(t, spendSchema, c.options, fmt.Sprintf(file, c.again))); got != c.want {
			t.Errorf("%s again at %s: got %s, want %s", c.options.Check, c.again, got, c.want)
		}
	}
}

func TestAStreamsDeadLetterCountsForNothingAndFlagsItsEntity(t *testing.T) {
	sent := time.Date(2020, 1, 1, 10, 0, 0, 0, time.UTC)
	row := func(id string, at, sentAt, read time.Duration, card string, amount int) string {
		return fmt.Sprintf("%s,%d,%d,%d,%s,%d\n", id, sent.Add(at).UnixMilli(), sent.Add(sentAt).UnixMilli(), sent.Add(read).UnixMilli(), card, amount)
	}
	const minute, long = time.Minute, -10 * time.Hour
	for ahead, want := range map[time.Duration]string{
		minute / 2:  "70,saved, 75,saved, 5,saved, 5,saved,",
		2 * minute:  ",too_early, 5,saved,spend 5,saved, 5,saved,",
		-6 * minute: ",too_late, 5,saved,spend 5,saved, 5,saved,",
	} {
		file := "id,time,sent,read,card,amount\n" + row("start", long, long, long, "other", 1) + row("odd", ahead, 0, 3*minute, "c", 70) +
			row("next", 3*minute, 3*minute, 3*minute, "c", 5) + row("elsewhere", 3*minute, 3*minute, 3*minute, "d", 5) + row("later", 2*time.Hour, 2*time.Hour, 2*time.Hour, "c", 5)
		if got := cellsAfterTime(t, run(t, spendSchema, Options{Check: "pay", Arrival: "read", Sent: "sent"}, file)); got != want {
			t.Errorf("%v ahead: got %s, want %s", ahead, got, want)
		}
	}
}

func TestALabelLeavesItsColumnToAField(t *testing.T) {
	const file = "id,time,card,Amount\nstart,2020-01-01T00:00:00Z,other,1\ne,2020-01-01T10:00:00Z,c,10\n"
	if got := cellsAfterTime(t, run(t, spendSchema, Options{Check: "pay", Labels: []string{"Amount"}}, file)); got != "10,10,saved," {
		t.Errorf("got %s", got)
	}
}

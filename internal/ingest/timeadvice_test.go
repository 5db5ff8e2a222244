package ingest

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

var lastTimeFlag = regexp.MustCompile(`(--time-fields|--null-values) ('[^']*'|[^\s'\]]+)\]`)

func TestTheAdviceForATimeFieldLeavesTheTimeAsItIs(t *testing.T) {
	s := parseSchema(t, []byte(strings.Replace(noticeSchema, "paid_at: int", "paid_at: time", 1)))
	const midnight = `,"paid_at":1799107200000`
	for _, c := range []struct{ time, paidAt, args, want string }{
		{"1799114400000", "1799146800000000", "", "," + paidInUTC},
		{"1799114400", "1799146800000", "--time-format=seconds", "," + paidInUTC},
		{"1799146800000", "1799146800000000", "--time-format=local-milliseconds|--time-zone=Asia/Tokyo", "," + paidInTokyo},
		{"05/01/2027 02:00", "2027-01-05", "--time-format=%d/%m/%Y %H:%M|--time-zone=UTC", midnight},
		{"1799114400000", "05.01.2027, 11:00", "--time-zone=UTC", "," + paidInUTC},
		{"1799114400000", "9999-12-31T23:59:59Z", "", ""},
		{"1799114400000", "253402300799000", "", ""},
		{"1799114400000", "253402300799000000", "--time-fields=paid_at=microseconds", ""},
	} {
		file := fmt.Sprintf("id;time;card;paid_at\nn;%s;c;%s\n", c.time, c.paidAt)
		args := strings.FieldsFunc(c.args, func(r rune) bool { return r == '|' })
		refusal := fmt.Sprint(loadFor(t, s, file, flags(t, args...)).bad)
		advice := lastTimeFlag.FindStringSubmatch(refusal)
		if advice == nil {
			t.Errorf("%+v: got %s", c, refusal)
			continue
		}
		loadFor(t, s, file, flags(t, append(args, advice[1], strings.Trim(advice[2], "'"))...)).want(t, `{"id":"n","time":"2027-01-05T02:00:00Z","card":"c"`+c.want+"}")
	}
}

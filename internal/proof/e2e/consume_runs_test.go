package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestSkippedRecordsDoNotBreakUpARun(t *testing.T) {
	const updates = 15 // of each row
	withAmount := func(record, amount string) string {
		return strings.Replace(record, `"amount":1`, `"amount":`+amount, 1)
	}
	for name, c := range map[string]struct {
		insert   func(id int) string
		complete bool
	}{
		"invalid":    {func(id int) string { return withAmount(insertAt(id, time.Now(), ""), `"1 USD"`) }, false},
		"late":       {func(id int) string { return insertAt(id, time.Now().Add(-45*time.Minute), "") }, false},
		"reused IDs": {func(id int) string { return withAmount(insertAt(0, time.Now(), ""), fmt.Sprint(1+id)) }, false},
		"one in twenty is late": {func(id int) string {
			if id%20 == 0 {
				return insertAt(id, time.Now().Add(-45*time.Minute), "")
			}
			return insertAt(id, time.Now(), "")
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := startStreamed(t)
			s.sendValues(insertAt(0, time.Now(), ""))
			s.consume(debeziumArgs...)
			s.onceCurrent(lastHourSpend)
			inserts := 20
			if c.complete {
				inserts = 300
			}
			s.sendMany(inserts*(1+updates), func(i int) string {
				id := 1 + i/(1+updates)
				if i%(1+updates) == 0 {
					return c.insert(id)
				}
				return strings.Replace(insertAt(id, time.Now(), ""), `"op":"c"`, `"op":"u"`, 1)
			})
			if got := s.onceCurrent(lastHourSpend); got.Complete != c.complete {
				t.Errorf("the sum is %d, and complete is %t", got.Value, got.Complete)
			}
		})
	}
}

package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestDeadLettersAmongSkippedRecordsAreFlagged(t *testing.T) {
	const updates = 15 // of each row
	withAmount := func(record, amount string) string {
		return strings.Replace(record, `"amount":1`, `"amount":`+amount, 1)
	}
	for name, insert := range map[string]func(id int) string{
		"invalid":    func(id int) string { return withAmount(insertAt(id, time.Now(), ""), `"1 USD"`) },
		"late":       func(id int) string { return insertAt(id, time.Now().Add(-45*time.Minute), "") },
		"reused IDs": func(id int) string { return withAmount(insertAt(0, time.Now(), ""), fmt.Sprint(1+id)) },
		"one in twenty is late": func(id int) string {
			if id%20 == 0 {
				return insertAt(id, time.Now().Add(-45*time.Minute), "")
			}
			return insertAt(id, time.Now(), "")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startStreamed(t)
			s.sendValues(insertAt(0, time.Now(), ""))
			s.consume(debeziumArgs...)
			s.onceCurrent(lastHourSpend)
			const inserts = 20
			s.sendMany(inserts*(1+updates), func(i int) string {
				id := 1 + i/(1+updates)
				if i%(1+updates) == 0 {
					return insert(id)
				}
				return strings.Replace(insertAt(id, time.Now(), ""), `"op":"c"`, `"op":"u"`, 1)
			})
			if got := s.onceCurrent(lastHourSpend); got.Complete {
				t.Errorf("the sum is %d, and complete is %t", got.Value, got.Complete)
			}
		})
	}
}

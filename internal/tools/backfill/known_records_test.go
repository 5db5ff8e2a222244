package backfill

import (
	"fmt"
	"testing"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestKnownAStreamMissesARenameWhoseOldColumnStaysNull(t *testing.T) {
	bug := knownbug.Open(t, "a-rename-that-leaves-a-null-is-unnoticed")
	s := streamOfCards(t, codec.NewestRules)
	for i, columns := range []string{`"amount":5`, `"amount":null,"total":7`} {
		s.appendRecord(0, fmt.Sprintf(`{"id":"p%d","time":%d,"card":"c1",%s}`, i, s.now, columns), s.now)
		s.passAndCatchUp(second)
	}
	s.wantOrFlag(bug, "card", "c1", "spend", 12)
}

func TestKnownAnImportMissesARenameWhoseOldColumnStaysEmpty(t *testing.T) {
	bug := knownbug.Open(t, "a-rename-that-leaves-a-null-is-unnoticed")
	c := start(t)
	file := fmt.Sprintf("id,time,card,amount,total\np1,%d,c1,5,\np2,%d,c1,,7\n", noon-2*hour, noon-hour)
	if _, err := c.jobOn(file, Options{}).Import(t.Context(), Import{}); err == nil {
		c.wantOrFlag(bug, "card", "c1", "spend", 12)
	}
}

func TestKnownAnImportSavesARowThatLacksANeededValueUnflagged(t *testing.T) {
	bug := knownbug.Open(t, "a-files-row-lacks-a-value-unflagged")
	const whole, lacking = `{"id":"p1","time":%d,"card":"c1","amount":5}`, `{"id":"p2","time":%d,"card":"c1"}` // a payment of 7
	s := streamOfCards(t, codec.NewestRules)
	for _, row := range []string{whole, lacking} {
		s.appendRecord(0, fmt.Sprintf(row, s.now), s.now)
		s.passAndCatchUp(second)
	}
	s.want("c1", "spend", day, "5?")

	c := start(t)
	if _, err := c.jobOn(fmt.Sprintf(whole+"\n"+lacking+"\n", noon-2*hour, noon-hour), Options{}).Import(t.Context(), Import{}); err == nil {
		c.wantOrFlag(bug, "card", "c1", "spend", 12)
	}
}

func TestKnownARunningMirrorsLagIsUnflagged(t *testing.T) {
	bug := knownbug.Open(t, "a-running-mirrors-lag-is-unflagged")
	s := streamOfCards(t, codec.NewestRules)
	s.settings.Mirror = true
	s.appendPayments(0, 3)
	s.passAndCatchUp(second)
	s.switchToMirror()
	s.catchUp()

	s.passAndCatchUp(hour)
	delayed := payment{id: "delayed", time: s.now, card: "c1"} // the first topic has it, and the mirroring stalls
	s.passAndCatchUp(3 * minute)
	s.wantOrFlag(bug, "card", "c1", "n", 4)

	s.appendRecord(0, jsonOf(delayed), delayed.time)
	s.passAndCatchUp(second)
	s.want("c1", "n", day, 4)
}

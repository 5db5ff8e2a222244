package e2e

import (
	"fmt"
	"testing"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/tools/dev"
)

func TestKnownAnOutcomeThatReturnsIsDroppedUnflagged(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "an-outcome-that-returns-is-dropped")
	const schema = "{fields: {card_id: string, outcome: string}, entities: {card: {key: card_id, objects: {attempts: {counter: {}, keep: 1h, bucket: 1s}}}}}"
	s := streamTo(start(t, dev.Options{Nodes: 1, Shards: 1, Schema: []byte(schema)}))
	op, before := "c", "null"
	for _, outcome := range []string{"failed", "pending", "failed"} {
		after := fmt.Sprintf(`{"id":1,"card_id":"c1","outcome":%q}`, outcome)
		s.sendValues(fmt.Sprintf(`{"op":%q,"before":%s,"source":{"ts_ms":NOW},"after":%s}`, op, before, after))
		op, before = "u", after
	}
	s.consume("--dead-letter", "rejected", "--flatten", "after", "--rename", "source.ts_ms=time", "--changes", "insert,update", "--id-from", "after.id,after.outcome")
	if got := s.onceCurrent(attemptsOfC1()); got.Complete && got.Value != 3 {
		bug.Errorf("%d of 3 outcomes count, and the answer is complete", got.Value)
	}
}

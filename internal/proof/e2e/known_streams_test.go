package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/tools/dev"
)

func TestKnownABulkUpdateOfAnUnusedColumnFlagsNothing(t *testing.T) {
	bug := knownbug.Open(t, "a-bulk-update-flags-a-change-stream")
	t.Parallel()
	const schema = "fields: {card_id: string, outcome: string, note: string}\nentities: {card: {key: card_id, objects: {attempts: {counter: {}, keep: 1h, bucket: 1s}}}}\n"
	s := streamTo(start(t, dev.Options{Nodes: 1, Schema: []byte(schema)}))
	s.consume("--dead-letter", "rejected", "--flatten", "after", "--rename", "source.ts_ms=time", "--changes", "insert,update", "--id-from", "after.id,after.outcome")
	const rows = 20
	for _, change := range []struct{ op, note string }{{"c", "new"}, {"u", "reviewed"}} {
		for row := range rows {
			s.sendValues(fmt.Sprintf(`{"op":%q,"source":{"ts_ms":NOW},"after":{"id":%d,"card_id":"c1","outcome":"ok","note":%q}}`, change.op, row, change.note))
		}
	}
	produced := time.Now()
	eventually(t, "the stream to catch up", streamTimeout, func() bool {
		asked := time.Now()
		lag := ask(t, s.client, attemptsOfC1()).Served.StreamLag
		return lag > 0 && asked.Add(-lag).After(produced)
	})
	if got := ask(t, s.client, attemptsOfC1()); got.Value != rows {
		t.Errorf("%d of %d rows count", got.Value, rows)
	} else if !got.Complete {
		bug.Errorf("the count is right, but incomplete: %s", got.Reason)
	}
}

package history

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/knownbug"
)

func TestKnownAnotherPartOfAnEarlierReleasesExportLoadsOrIsToldHow(t *testing.T) {
	bug := knownbug.Open(t, "a-disjoint-file-of-the-same-size-is-refused")
	c, part := interleaved(t, cards())
	job := c.job(changed(part, func(p *payment) { p.id, p.amount = "other "+p.id, p.amount+1 }))
	book, err := job.prepare(t.Context(), selection{period: periodBefore(time.Time{})})
	c.must(err)
	c.must(job.survey(t.Context(), book, func() {}, func(context.Context, *shard, []update) error { return nil }))
	c.must(job.sendImport(t.Context(), book.finish(noteUnverifiedImport), 0, false)) // its note has no plan, as that release's hadn't
	c.pass(11 * minute)
	if _, err := c.job(part).Import(t.Context(), Import{Disjoint: true}); err != nil && !strings.Contains(err.Error(), "--force") {
		bug.Error(err)
	}
}

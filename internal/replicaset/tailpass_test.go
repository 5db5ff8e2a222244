package replicaset

import (
	"testing"

	"github.com/latelydb/lately/internal/tail"
)

func TestAnAnswerThatHasMissedItsBatchIsPassedWithTheNext(t *testing.T) {
	for name, c := range map[string]struct {
		progress TailProgress
		isPassed bool
	}{
		"nothing else has happened":  {TailProgress{epoch: 3, failed: 4}, true},
		"its own entry has failed":   {TailProgress{epoch: 3, failed: 5}, false},
		"the epoch has ended":        {TailProgress{epoch: 3, isOver: true}, false},
		"a later epoch has its tail": {TailProgress{epoch: 4}, false},
	} {
		rp, own := NewReadPath(1), Confirmation{batch: tail.Place{Epoch: 3, Index: 5}, needsMajority: true, NeedsHolders: true}
		open, awaits, want := &rp.pending[0].tail, own, own
		if open.TailProgress, open.number = c.progress, 6; c.isPassed {
			want.batch.Index = 6
		}
		isPassed := rp.Pass(0, &awaits, tail.Pass{Packet: []byte("answer")})
		if isPassed != c.isPassed || awaits != want || rp.WantsStep() != c.isPassed {
			t.Errorf("%s: passed is %v, it awaits %+v, and a step is wanted: %v", name, isPassed, awaits, rp.WantsStep())
		}
	}
}

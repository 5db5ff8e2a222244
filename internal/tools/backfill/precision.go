package backfill

import "github.com/latelydb/lately/internal/wire/codec"

// precision is how finely the files give their times. An export often drops the milliseconds that a live event had.
// The row then lies just outside its span of the ledger, and would be taken for a new event.
type precision uint8

const (
	toMinutes precision = iota
	toSeconds
	toMillis
)

func precisionOf(time int64) precision {
	switch {
	case time%toSeconds.unit() != 0:
		return toMillis
	case time%toMinutes.unit() != 0:
		return toSeconds
	}
	return toMinutes
}

func (p precision) unit() int64 {
	return [...]int64{toMinutes: 60_000, toSeconds: 1000, toMillis: 1}[p]
}

// rounded returns the times that the events of a span can have in the files, cut off or rounded to the nearest.
func (p precision) rounded(s codec.Span) codec.Period {
	unit := p.unit()
	return codec.Period{From: s.First / unit * unit, To: max(s.Last, (s.Last+unit/2)/unit*unit) + 1}
}

// unrounded returns the times that the event of a row can have had.
func (p precision) unrounded(time int64) codec.Period {
	return codec.Period{From: max(time-p.unit()/2, 0), To: time + p.unit()}
}

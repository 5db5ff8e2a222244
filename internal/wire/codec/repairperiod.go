package codec

import (
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// This file chooses the period of a repair that a tool or the status proposes. A repair can only replace whole buckets.

// RepairPeriod widens a period to whole buckets of every object. If the last is still open, it ends on a whole minute.
func (l *Layout) RepairPeriod(p Period, now int64) Period {
	whole := l.WholeBuckets(p, now)
	if StaysOpen(whole.To, now) {
		whole.To = NextSplitPoint(p.To)
	}
	return whole
}

// StaysOpen reports whether a bucket's end is too far ahead for an operator to wait for.
func StaysOpen(end, now int64) bool { return end > now+api.MaxLateness.Milliseconds() }

// WholeBuckets widens a period until it cuts no bucket that an object still keeps, or until its end is in an open one.
func (l *Layout) WholeBuckets(p Period, now int64) Period {
	for narrower := (Period{}); narrower != p; {
		narrower = p
		for _, entity := range l.Entities {
			for _, slot := range entity.Slots {
				whole, kept := p.Widen(max(slot.Bucket, 1)), Horizon(&slot.Object, now)
				if kept < p.From {
					p.From = whole.From
				}
				if kept < p.To && !StaysOpen(p.To, now) {
					p.To = whole.To
				}
			}
		}
	}
	return p
}

// Widen moves the period's ends outwards, to multiples of step.
func (p Period) Widen(step int64) Period {
	return Period{From: p.From - p.From%step, To: p.To + (step-p.To%step)%step}
}

// Horizon returns the start of an object's longest window.
func Horizon(o *schema.Object, now int64) int64 {
	start := max(now-o.Keep, 0)
	return start - start%max(o.Bucket, 1)
}

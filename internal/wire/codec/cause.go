package codec

import (
	"cmp"
	"fmt"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

// An answer's first byte has room only for its Gap. If the question has Ask.WantsCause, a Cause may follow an incomplete answer:
//
//	formCause | why u8 | from | to | source
//
// Clients of RulesV6 don't ask for it, and their nodes ignore the request.

// Cause says why an answer is incomplete, more exactly than its Gap.
type Cause struct {
	Why    api.Why
	Stream string // empty unless the cause lies in one
	Period
}

// whyOfGap is what an answer without a Cause means.
var whyOfGap = [Gaps]api.Why{
	GapAdded:      api.WhyObjectAdded,
	GapKeepRaised: api.WhyKeepRaised,
	GapMaxMembers: api.WhyMaxMembers,
	GapLoss:       api.WhyRecovery,
	GapRewind:     api.WhyClockRewind,
	GapRestore:    api.WhyRestore,
	GapLimit:      api.WhySequenceLimit,
	GapRepairing:  api.WhyRepairUnfinished,
	GapInexact:    api.WhyRepairInexact,
	GapFirstSeen:  api.WhyFirstSeen,
	GapStream:     api.WhyStream,
	GapOwnEvent:   api.WhyOwnEvent,
	GapPending:    api.WhyEventUnsaved,
	GapUndone:     api.WhyNotVouched,
	GapDisk:       api.WhyDiskLate,
}

// Why returns the gap's broadest cause.
func (g Gap) Why() api.Why { return whyOfGap[g] }

// GapOf returns the gap by which an answer reports a cause.
func GapOf(why api.Why) Gap {
	switch why {
	case api.WhyNotLoaded:
		return GapAdded
	case api.WhyImportUnfinished:
		return GapRepairing
	case api.WhyStreamBehind, api.WhyStreamLoss, api.WhyUnreadableRecord, api.WhyAmbiguousRecord, api.WhyValueLacking:
		return GapStream
	case api.WhyBadField, api.WhyDeadLetter, api.WhyLateRecord, api.WhyPendingLost, api.WhyEventsWaiting:
		return GapPending
	}
	for gap, broadest := range whyOfGap {
		if broadest == why {
			return Gap(gap)
		}
	}
	return GapNone
}

// streamReasons take a stream's name, and replace the reason of the gap.
var streamReasons = map[api.Why]string{
	api.WhyStreamBehind:     "the stream %s has been unread for over a minute",
	api.WhyStreamLoss:       "records of the stream %s inside the window were deleted before they were read, could not be read, or could not be told from ones that count already",
	api.WhyUnreadableRecord: "a record of the stream %s could not be read, so any entity may lack its event",
	api.WhyAmbiguousRecord:  "a record of the stream %s has two readings",
	api.WhyValueLacking:     "a record of the stream %s lacked a value that the object needs",
	api.WhyDeadLetter:       "the stream %s has rejected one of the entity's records",
	api.WhyLateRecord:       "one of the entity's records reached the stream %s too late",
}

// IsOfObject reports whether the source of a cause is the object that was asked.
func IsOfObject(why api.Why) bool {
	return why == api.WhyObjectAdded || why == api.WhyKeepRaised || why == api.WhyMaxMembers || why == api.WhySequenceLimit || why == api.WhyBadField ||
		why == api.WhyNotLoaded
}

// AppendTo appends the cause to its answer.
func (c *Cause) AppendTo(dst []byte) []byte {
	dst = AppendTime(AppendTime(append(dst, byte(formCause), byte(c.Why)), max(c.From, 0)), min(c.To, api.MaxTimeMillis))
	return append(append(dst, byte(len(c.Stream))), c.Stream...)
}

// GapOfAnswer returns the gap of the answer in data, and reports false if that has at most the end of its window.
func GapOfAnswer(data []byte) (Gap, bool) {
	if len(data) > 0 && Form(data[0]) == formUntil {
		data = data[1+TimeBytes:]
	}
	if len(data) == 0 {
		return GapNone, false
	}
	return Gap(data[0] >> 4), true
}

// cause follows an incomplete answer. Without a cause of the same gap, such as one that a later release has added, it gives the gap's own.
func (r *Reader) cause(gap Gap) (c Cause, isExact bool) {
	if rest := r.Rest(); len(rest) > 0 && Form(rest[0]) == formCause {
		r.Byte()
		c.Why, c.From, c.To = api.Why(r.Byte()), r.Time(), r.Time()
		if c.Stream = string(r.Take(uint64(r.Byte()))); GapOf(c.Why) == gap {
			return c, true
		}
	}
	return Cause{Why: gap.Why()}, false
}

// flag follows the answer to the query's nth question, if that has a gap.
func (q *Query) flag(r *Reader, n int, gap Gap, answer *api.Answer) {
	c, isExact := r.cause(gap)
	if answer.Err != nil || answer.Reason != "" {
		return
	}
	reason, cause := gapReasons[gap], &api.Cause{Code: c.Why.Code(), From: answer.From, Until: answer.Until}
	if isExact {
		cause.From, cause.Until = TimeOrOpen(c.From), TimeOrOpen(c.To)
	}
	if format, isOfStream := streamReasons[c.Why]; isOfStream && c.Stream != "" {
		reason = fmt.Sprintf(format, c.Stream)
	}
	if c.Why == api.WhyNotLoaded {
		reason = "the table awaits a load that completes it, or its last load was interrupted"
	}
	if IsOfObject(c.Why) {
		cause.Source = q.slots[n].FullName
	} else {
		cause.Source = cmp.Or(c.Stream, api.ShardSource(q.Shard))
	}
	answer.Flag(reason, cause)
}

// TimeOrOpen converts an end of a period. It returns the zero time for one that is open.
func TimeOrOpen(ms int64) time.Time {
	if ms <= 0 || ms >= api.MaxTimeMillis {
		return time.Time{}
	}
	return time.UnixMilli(ms).UTC()
}

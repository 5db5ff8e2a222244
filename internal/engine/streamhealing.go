package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// From RulesV7 on, streams that carry all events end the marks of the events that were lost while pending, or given up. A mark that
// names its event ends when a stream brings that, and in no other way. This file ends the others, once every stream has passed them.

// streamHealing says which marks the streams may end.
type streamHealing struct {
	// areAllThere is the operator's word that the shard has all streams. It lasts until one is retired, or the shard loses part of its log.
	areAllThere bool
	// kept has the periods in which a mark may be of a rejected record, of a single object or of an event that counts twice, and
	// doesn't show that. Reading on mends none of those.
	kept codec.MissingSpans
}

func (m *missingEvents) keepFromStreams(p codec.Period) {
	m.healing.kept.Add(codec.MissingSpan{Period: p})
}

// markPossibleRepeat marks an entity that may count an event of a period twice. Only a repair ends that.
func (st *gapState) markPossibleRepeat(key []byte, p codec.Period) {
	st.addMissingSpans(codec.MissingSpan{Entity: st.hasher.Sum64(key), Period: p})
	if st.rules >= codec.RulesV7 {
		st.missing.keepFromStreams(p)
	}
}

// keepEarlierMarksFromStreams follows whatever may have marked rejected records as if they were given up: the earlier rules, or a consumer that knows only those.
func (st *gapState) keepEarlierMarksFromStreams() {
	if st.rules >= codec.RulesV7 {
		st.missing.keepFromStreams(codec.Period{To: st.stamp + maxEarliness + 1})
	}
}

// streamsCarryAllSince returns the time from which the streams have every event.
func (st *onceState) streamsCarryAllSince() (since int64, carryAll bool) {
	for i := range st.streams.list {
		s := &st.streams.list[i]
		if !s.CarriesAll {
			return 0, false
		}
		since = max(since, s.Since+maxEarliness)
	}
	return since, st.streaming
}

// mayStreamsEnd reports whether streams that have every event from some time on can end a span.
func (m *missingEvents) mayStreamsEnd(span codec.MissingSpan, since int64) bool {
	return span.From >= since && span.Object == codec.AllObjects && !m.healing.kept.Has(codec.AllEntities, codec.AllObjects, span.Period)
}

// streamsPassed returns the time before which the streams have brought all events. One that reaches its stream any later is late, and gets
// a mark of its own.
func (st *onceState) streamsPassed() int64 { return st.provedReached() - maxLateness }

// healByStreams ends the marks that the streams have passed.
// Going through the spans takes long, so the caller asks for that only now and then.
func (st *onceState) healByStreams(withSpans bool) {
	m := &st.missing
	since, carryAll := st.streamsCarryAllSince()
	if !carryAll || !m.healing.areAllThere || len(m.silent) == 0 && !withSpans {
		return
	}
	passed := st.streamsPassed()
	for i := range m.silent {
		if mark := &m.silent[i]; mark.To <= passed {
			mark.To = min(mark.To, since)
		}
	}
	m.silent.dropEnded()
	if withSpans {
		hasEnded := func(span codec.MissingSpan) bool { return span.To <= passed && m.mayStreamsEnd(span, since) }
		// A span of all entities is a fill's, and stands for rejected records.
		m.spans.MissingSpans = slices.DeleteFunc(m.spans.MissingSpans, func(span codec.MissingSpan) bool { return span.Entity != codec.AllEntities && hasEnded(span) })
		if hasEnded(codec.MissingSpan{Period: m.unlistedIn}) {
			m.unlisted, m.unlistedIn = nil, codec.Period{}
		}
	}
	st.hasMissing = !m.isEmpty()
}

// tidyMissing does the work for the marks that is due every few seconds, whenever the stamp has moved from before into another such step.
func (st *onceState) tidyMissing(before int64) {
	const stepMs = 5000
	if st.rules >= codec.RulesV7 && st.stamp/stepMs != before/stepMs {
		st.dropSettledMarks()
		st.healByStreams(true)
	}
}

func (h *streamHealing) appendTo(dst []byte) []byte {
	if !h.areAllThere && len(h.kept) == 0 {
		return dst
	}
	return h.kept.AppendTo(append(dst, byte(oneIf(h.areAllThere))))
}

func (h *streamHealing) read(r *codec.Reader) {
	h.areAllThere, h.kept = r.Int(1) == 1, r.MissingSpans()
}

package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Gap sums up what a shard may lack for one cause and source, in the times that some window still reaches.
type Gap struct {
	Why    api.Why
	Source string // a stream or an object, or "" if the gap is the shard's own
	codec.Period
	Objects      []string // that it can touch; nil for all
	AllEntities  bool     // it can touch any entity, and not only some that the shard knows
	Values       []string // that records have lacked, or that are ambiguous
	NeedsCure    bool     // streams won't end all of it, even if they carry all events
	AwaitsNaming bool     // they would, but the operator hasn't stated that all are there
	TopUpBy      int64    // until when a top-up can end it; 0 if only a repair can
	Table        string   // unless empty, only a load of this whole table ends it
}

// Gaps lists the open gaps. It leaves out the doubts that repairs have left of single entities, since only a walk of all notes would find those.
func (s *Shard) Gaps(now int64) []Gap {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if !s.serving() {
		return nil
	}
	list := s.store.listGaps(now)
	for i, gap := range list.gaps {
		list.gaps[i].TopUpBy = s.store.topUpDeadline(gap.Why)
		slices.Sort(gap.Objects)
		if objects := slices.Compact(gap.Objects); len(objects) < list.visibleObjects() {
			list.gaps[i].Objects = objects
		} else {
			list.gaps[i].Objects = nil
		}
	}
	return list.gaps
}

func (st *store) listGaps(now int64) *gapList {
	list := &gapList{st: st, now: max(now, st.stamp)}
	list.addLags()
	list.addTables()
	if st.allCompleteFrom > 0 {
		list.addHistories()
		list.addLosses()
		list.addMissing()
	}
	return list
}

// describeStreamsOf adds to a table's state what a load needs to know of its streams.
func (st *store) describeStreamsOf(table *object, state *codec.TableState) {
	mayFeed := func(s codec.Stream) bool { return table.TakesEvents() && st.mayFeed(s.Carries, table) }
	if state.IsStreamed = st.rules >= codec.RulesV8 && slices.ContainsFunc(st.streams.list, mayFeed); !state.IsStreamed {
		return
	}
	for _, gap := range st.listGaps(state.Now).gaps {
		if slices.Contains(gap.Objects, table.FullName) {
			state.GapEnds = append(state.GapEnds, min(gap.To, api.MaxTimeMillis))
		}
	}
}

type gapList struct {
	st   *store
	now  int64
	gaps []Gap
}

func (l *gapList) visibleObjects() (n int) {
	for i := range l.st.entities {
		n += l.st.entities[i].slots
	}
	return n
}

// add enters a cause for each object that it touches, and whose windows still reach it. like has the rest of the gap.
func (l *gapList) add(cause codec.Cause, like Gap, touches func(*object) bool) {
	for _, o := range l.st.objects {
		if o.hidden || !touches(o) {
			continue
		}
		p := cause.Period
		if !o.FirstSeen {
			p.From = max(p.From, l.st.eventsMatterFrom(o, l.now))
		}
		if p.Empty() {
			continue
		}
		source := sourceName(&cause, o)
		i := slices.IndexFunc(l.gaps, func(g Gap) bool { return g.Why == cause.Why && g.Source == source && g.Table == like.Table })
		if i < 0 {
			i, l.gaps = len(l.gaps), append(l.gaps, Gap{Why: cause.Why, Source: source, Table: like.Table})
		}
		g := &l.gaps[i]
		g.Period, g.AllEntities = g.Hull(p), g.AllEntities || like.AllEntities
		g.NeedsCure, g.AwaitsNaming = g.NeedsCure || like.NeedsCure, g.AwaitsNaming || like.AwaitsNaming
		g.Objects = appendNew(g.Objects, o.FullName)
		for _, value := range like.Values {
			g.Values = appendNew(g.Values, value)
		}
	}
}

func appendNew(list []string, text string) []string {
	if slices.Contains(list, text) {
		return list
	}
	return append(list, text)
}

func anyObject(*object) bool { return true }

func (l *gapList) addLags() {
	for i := range l.st.streams.list {
		if isBehind(l.st.reachedBy(i), l.now, api.MaxTimeMillis) {
			l.add(l.st.lagOf(i), Gap{AllEntities: true, NeedsCure: true}, func(o *object) bool { return l.st.mayFeed(l.st.streams.list[i].Carries, o) })
		}
	}
}

func (l *gapList) addHistories() {
	for _, o := range l.st.objects {
		if h := l.st.history(o); h.completeFrom > l.st.eventsMatterFrom(o, l.now) && (!o.isTable || h.gap != codec.GapAdded && l.st.mayEventsComplete(o)) {
			cause := h.cause()
			cause.To = max(cause.To, h.repairUpTo)
			l.add(cause, Gap{AllEntities: true, NeedsCure: true}, func(other *object) bool { return other == o })
		}
	}
}

func (l *gapList) addLosses() {
	st := l.st
	for i := range st.losses {
		lost := &st.losses[i]
		l.add(lost.cause(), Gap{AllEntities: lost.entity == 0, NeedsCure: true}, func(o *object) bool {
			return (o.FirstSeen || lost.Gap != codec.GapFirstSeen) && st.mayFeed(lost.carries, o)
		})
	}
	for i := range st.lacks {
		lacked := &st.lacks[i]
		like := Gap{AllEntities: len(lacked.Entities) == 0, NeedsCure: true}
		if why := lacked.cause().Why; why == api.WhyValueLacking || why == api.WhyAmbiguousRecord {
			like.Values = []string{lacked.valueName()}
		}
		if table := st.tableAwaitingLoad(lacked); table != nil {
			like.Table = table.FullName
		}
		l.add(lacked.cause(), like, func(o *object) bool { return st.lackConcerns(lacked, o) })
	}
	for i := range st.imports {
		u := &st.imports[i]
		l.add(u.cause(), Gap{AllEntities: len(u.entities) == 0, NeedsCure: true}, func(o *object) bool { return slices.Contains(u.objects, o.ref()) })
	}
}

func (l *gapList) addMissing() {
	m := &l.st.missing
	since, carryAll := l.st.streamsCarryAllSince()
	like := func(allEntities, mayStreamsEnd bool) Gap {
		return Gap{AllEntities: allEntities, NeedsCure: !carryAll || !mayStreamsEnd, AwaitsNaming: carryAll && !m.healing.areAllThere}
	}
	for _, mark := range m.records.joined() {
		l.add(mark.cause(), Gap{NeedsCure: true}, mark.concerns)
	}
	for _, mark := range m.silent {
		l.add(codec.Cause{Why: api.WhyPendingLost, Period: mark.Period}, like(true, mark.From >= since), anyObject)
	}
	// There may be tens of thousands of spans, so those that differ only in their entities and times are joined first.
	var joined []codec.MissingSpan
	join := func(span codec.MissingSpan) {
		span.Entity = min(span.Entity, 1)
		i := slices.IndexFunc(joined, func(j codec.MissingSpan) bool { return j.Entity == span.Entity && j.Object == span.Object })
		if i < 0 {
			joined = append(joined, span)
		} else {
			joined[i].Period = joined[i].Hull(span.Period)
		}
	}
	join(m.unlistedSpan())
	var unbrought codec.Period // the streams have passed these events, and lack them
	for _, mark := range m.marks {
		if join(mark.span()); carryAll && mark.time < l.st.streamsPassed() {
			unbrought = unbrought.Hull(mark.span().Period)
		}
	}
	l.add(codec.Cause{Why: api.WhyEventUnsaved, Period: unbrought}, Gap{NeedsCure: true}, anyObject)
	for _, span := range m.spans.MissingSpans {
		join(span)
	}
	for _, span := range joined {
		ofAll := span.Entity == codec.AllEntities
		l.add(codec.Cause{Why: api.WhyEventUnsaved, Period: span.Period}, like(ofAll, !ofAll && m.mayStreamsEnd(span, since)), func(o *object) bool {
			return span.Object == codec.AllObjects || span.Object == codec.OnlyObject(o.ID) || span.Object == codec.ObjectOfAll(o.ref())
		})
	}
}

// joined returns one mark for all that differ only in their entities, events and times, so that listing thousands holds the shard only briefly.
func (all recordMarks) joined() (joined []recordMark) {
	for _, m := range all {
		i := slices.IndexFunc(joined, func(j recordMark) bool {
			return j.why == m.why && j.entityType == m.entityType && j.stream == m.stream && slices.Equal(j.objects, m.objects)
		})
		if i < 0 {
			joined = append(joined, *m)
		} else {
			joined[i].Period = joined[i].Hull(m.Period)
		}
	}
	return joined
}

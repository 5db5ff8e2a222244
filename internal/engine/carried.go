package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// From RulesV7 on, a stream may declare which events it carries. Its lag, its losses and the lacks of its records then flag only the
// objects that may take those. A gap keeps the declaration under which it arose, and is compared with each object when that is asked.
// So a later change of the declaration leaves it alone, and it also flags a fitting object that is added afterwards.

// streamSource names the stream in which a gap lies. The zero value is for a gap of no stream.
type streamSource struct {
	stream  string
	carries schema.Declaration
}

func (st *recordState) sourceOf(s *codec.Stream) streamSource {
	if st.rules < codec.RulesV7 {
		return streamSource{}
	}
	return streamSource{s.Name, s.Carries}
}

func (s *streamSource) equal(other *streamSource) bool {
	return s.stream == other.stream && s.carries.Equal(other.carries)
}

func (s *streamSource) appendTo(dst []byte) []byte {
	return codec.AppendDeclaration(codec.AppendBytes(dst, []byte(s.stream)), s.carries)
}

func readStreamSource(r *codec.Reader) streamSource {
	return streamSource{r.StreamNameOrNone(), r.Declaration()}
}

// mayFeed reports whether an object may take some of the events that a stream has declared.
func (p *parsedSchema) mayFeed(carries schema.Declaration, o *object) bool {
	if len(carries) == 0 {
		return true
	}
	e := p.entity(o.entity)
	for o.hidden {
		o = e.object(o.ID - 1) // a part's ID follows its owner's
	}
	return carries.MayFeed(p.schema, e.Entity, &o.Object)
}

// maxCompleteLag is how far behind a stream may be, in milliseconds, before answers are incomplete.
const maxCompleteLag = 60_000

// isBehind reports whether a stream that has reached a time is too far behind for a window with this end. Its unread records may hold
// events from before that time.
func isBehind(reached, now, until int64) bool {
	return now-reached > maxCompleteLag && until > reached-maxStreamLateness
}

// reachedBy returns a time up to which the shard has certainly taken one stream.
func (st *onceState) reachedBy(i int) int64 {
	if s := &st.streams; st.rules < codec.RulesV7 && i != s.slowest { // nothing is proved of single streams
		return api.MaxTimeMillis
	}
	return max(st.streams.list[i].Proved, st.provedReached())
}

// lagOf describes the gap of a stream that is behind.
func (st *onceState) lagOf(i int) codec.Cause {
	return codec.Cause{Why: api.WhyStreamBehind, Stream: st.streams.list[i].Name, Period: codec.Period{From: st.reachedBy(i), To: api.MaxTimeMillis}}
}

// lagGap blames the stream that is furthest behind among those that may feed a view's object, if that is too far.
func (st *onceState) lagGap(v *view) codec.Gap {
	worst := -1
	for i := range st.streams.list {
		if reached := st.reachedBy(i); isBehind(reached, v.now, v.until) && (worst < 0 || reached < st.reachedBy(worst)) && st.mayFeed(st.streams.list[i].Carries, v.object) {
			worst = i
		}
	}
	if worst < 0 {
		return codec.GapNone
	}
	return v.blame(st.lagOf(worst))
}

// listUnfed follows open, and notes which objects the stream has declared not to feed.
func (c *streamCommand) listUnfed(st *store) {
	if c.isUnfed = c.isUnfed[:0]; len(c.stream.Carries) > 0 {
		for _, o := range st.objects {
			c.isUnfed = append(c.isUnfed, !st.mayFeed(c.stream.Carries, o))
		}
	}
}

// testDeclaration drops a stream's declaration if an update disproves it. A consumer that has the declaration rejects such a
// record, but the stream may also have a consumer without it.
func (c *streamCommand) testDeclaration(u *update) {
	if len(c.isUnfed) > 0 && slices.ContainsFunc(u.inputs, func(in input) bool { return c.isUnfed[in.object.ordinal] }) {
		c.stream.Carries, c.isUnfed = nil, c.isUnfed[:0]
	}
}

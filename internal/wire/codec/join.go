package codec

import (
	"bytes"
	"slices"
)

// includeMark may stand between the questions of a query that excludes its check's event. Those after it don't exclude it.
// Only a cluster with RulesV4 takes such a query.
const includeMark = 0xfd

// IncludesEvent reads the mark after which a query's questions don't leave out the event, if that is next.
func (r *Reader) IncludesEvent() bool { return r.mark(includeMark) }

// IsJoined reports whether the questions that are left have that mark among them. It reads none.
func (r *Reader) IsJoined() bool {
	var ask Ask
	for ahead := *r; ahead.More() && !ahead.Failed(); ahead.Ask(&ask) {
		if ahead.IncludesEvent() {
			return true
		}
	}
	return false
}

// Join moves an entity's other questions into the query that excludes the event, so that one read answers both kinds from
// one moment. It leaves the two apart if some of their questions are open and some are not. Call it before the queries get
// their event.
func (p *Plan) Join(isOpen func(question int) bool) {
	for i := len(p.Queries) - 1; i >= 0; i-- {
		other := p.Queries[i]
		at := slices.IndexFunc(p.Queries, func(q Query) bool { return q.ExcludesEvent && bytes.Equal(q.Key(), other.Key()) })
		if other.ExcludesEvent || at < 0 {
			continue
		}
		q := &p.Queries[at]
		differs := func(question int) bool { return isOpen(question) != isOpen(q.Questions[0]) }
		if slices.ContainsFunc(q.Questions, differs) || slices.ContainsFunc(other.Questions, differs) {
			continue
		}
		asks := other.Data[other.keyEnd:]
		if other.pinned {
			q.pin()
			asks = asks[1:]
		}
		q.Data = append(append(q.Data, includeMark), asks...)
		q.Questions, q.slots = append(q.Questions, other.Questions...), append(q.slots, other.slots...)
		// The query's buffers stay in the spare capacity, for the plan's next use.
		last := len(p.Queries) - 1
		copy(p.Queries[i:], p.Queries[i+1:])
		p.Queries[last] = other
		p.Queries = p.Queries[:last]
	}
}

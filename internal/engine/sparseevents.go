package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// sparseEvents names the latest live and streamed updates that were among the first of their span, from RulesV6 on, in order of saving.
//
// A row whose time was corrected looks new to an import if that time lies in no span. Dense traffic leaves few such times, and sparse
// traffic has few events, so the shard can afford to name them for long after their IDs are forgotten.
type sparseEvents struct{ codec.NamedEvents }

func (e *sparseEvents) appendTo(dst []byte) []byte { return e.AppendTo(dst) }

func (e *sparseEvents) read(r *codec.Reader) { e.NamedEvents = r.NamedEvents() }

// noteSparse follows the addition of a live or streamed update to a span that has at most codec.SparseSpanEvents.
func (st *onceState) noteSparse(u *update) {
	if st.rules < codec.RulesV6 {
		return
	}
	all := &st.sparseEvents.NamedEvents
	if len(*all) == codec.MaxNamedEvents {
		*all = slices.Delete(*all, 0, codec.MaxNamedEvents/8)
	}
	*all = append(*all, codec.NamedEvent{Name: codec.EventName(u.event, u.id.Fingerprint), Time: u.time})
}

// forget is for a repair, which may remove or move the events of its period.
func (e *sparseEvents) forget(p codec.Period) {
	e.NamedEvents = slices.DeleteFunc(e.NamedEvents, func(named codec.NamedEvent) bool { return p.Contains(named.Time) })
}

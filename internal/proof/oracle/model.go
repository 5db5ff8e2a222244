package oracle

import (
	"time"

	"github.com/latelydb/lately/internal/proof/workload"
)

// objectID names one object of one entity.
type objectID struct {
	Object int
	Key    uint64
}

// Model holds the Objects of a workload's followed entities. It is not safe for concurrent use; a Judge is.
type Model struct {
	workload *workload.Workload
	objects  map[objectID]*Object
}

// New returns the model of a store that holds nothing of w's population.
func New(w *workload.Workload) *Model {
	return &Model{workload: w, objects: map[objectID]*Object{}}
}

// Saved adds an event that is known to be in the store. Objects that stopped
// keeping it before now are skipped.
func (m *Model) Saved(e *workload.Event, now time.Time) {
	m.add(Sent, e, now.UnixMilli())
	m.add(Acknowledged, e, now.UnixMilli())
}

// MaybeSaved adds an event that may be in the store.
func (m *Model) MaybeSaved(e *workload.Event) { m.add(Sent, e, 0) }

func (m *Model) add(to Bound, e *workload.Event, nowMs int64) {
	for i := range m.workload.Objects {
		spec := &m.workload.Objects[i]
		if !e.Followed.Has(spec.Key) || !spec.Takes(e) || e.Time < horizon(spec, nowMs) {
			continue
		}
		id := objectID{i, e.Values[spec.Key]}
		if m.objects[id] == nil {
			m.objects[id] = new(Object)
		}
		m.objects[id].Add(to, spec, e)
	}
}

// notePending marks the objects that a check that saves after has sent e to.
func (m *Model) notePending(e *workload.Event) {
	for i := range m.workload.Objects {
		spec := &m.workload.Objects[i]
		if o := m.objects[objectID{i, e.Values[spec.Key]}]; o != nil && e.Followed.Has(spec.Key) && spec.Takes(e) {
			o.HadPending = true
		}
	}
}

// horizon returns a time before which nothing matters to a question at about nowMs.
func horizon(spec *workload.Object, nowMs int64) int64 {
	const margin = 10 * time.Minute
	return nowMs - (spec.Keep + spec.Bucket + margin).Milliseconds()
}

// untouched stands for every object that no event has reached.
var untouched Object

// lookUp returns one of the workload's questions as it is asked about an event, and the object that it is for.
func (m *Model) lookUp(q workload.Question, e *workload.Event) (Question, *Object) {
	spec := &m.workload.Objects[q.Object]
	asked := Question{Spec: spec, Window: q.Window, AboutMember: q.Member, Member: e.Values[spec.Input]}
	if o := m.objects[objectID{q.Object, e.Values[spec.Key]}]; o != nil {
		return asked, o
	}
	return asked, &untouched
}

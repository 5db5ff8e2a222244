package replay

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// The files may begin at another time for each kind of event, as when a table of profiles is years older than an export of payments.
// So each object's history starts once every kind that it takes has begun. A value that reaches back further is listed as incomplete.

// kinds tells events apart by the string field that the most objects filter on, such as type. An event's kind is the index of
// its value among those that the filters name, or len(names) for any other.
type kinds struct {
	field *schema.Field // nil if no filter names a string
	names []string
}

func kindsOf(s *schema.Schema) (k kinds) {
	names, filters := map[schema.FieldID][]string{}, map[schema.FieldID]int{}
	for _, entity := range s.Entities {
		for _, object := range entity.AllObjects() {
			for _, c := range object.Where {
				if len(c.Strings) == 0 {
					continue
				}
				names[c.Field] = append(names[c.Field], c.Strings...)
				if filters[c.Field]++; k.field == nil || filters[c.Field] > filters[k.field.ID] {
					k.field = s.FieldByID(c.Field)
				}
			}
		}
	}
	if k.field != nil {
		k.names = slices.Compact(slices.Sorted(slices.Values(names[k.field.ID])))
	}
	return k
}

func (k *kinds) of(row schema.Row) int {
	if k.field != nil {
		if i, found := slices.BinarySearch(k.names, row[k.field.ID].Text()); found {
			return i
		}
	}
	return len(k.names)
}

// never is the first arrival of events that the files lack.
const never = math.MaxInt64

// series sums up the arrivals of one kind of event, or of the events that one object takes.
type series struct {
	first, last int64
	count       int
	host        int // the commonest kind in the file of its first arrival
}

func (s *series) merge(other series) {
	if other.first < s.first {
		s.first, s.host = other.first, other.host
	}
	s.last, s.count = max(s.last, other.last), s.count+other.count
}

// firstArrivals describes a part of the input. It goes by arrivals, since an old event that arrived late
// doesn't show that the files have the others of its time.
type firstArrivals struct {
	ofKind   []series
	ofObject []series // as in definition.objects
	takes    []bool   // by object and then by kind: whether the object has had an event of that kind
}

// askedObject is an object that the check asks about.
type askedObject struct {
	entity *schema.Entity
	schema.Object
}

func (d *definition) listObjects() {
	for _, entity := range d.codec.Layout().Entities {
		for _, slot := range entity.Slots {
			if slices.ContainsFunc(d.check.Values, func(v schema.CheckValue) bool { return v.Entity == entity.Name && v.AskedObject() == slot.Name }) {
				d.objects = append(d.objects, askedObject{entity.Entity, slot.Object})
			}
		}
	}
}

func (d *definition) newFirstArrivals() firstArrivals {
	kinds, none := len(d.kinds.names)+1, []series{{first: never}}
	return firstArrivals{slices.Repeat(none, kinds), slices.Repeat(none, len(d.objects)), make([]bool, kinds*len(d.objects))}
}

func (f *firstArrivals) add(d *definition, row schema.Row, arrival int64) {
	kind, one := d.kinds.of(row), series{first: arrival, last: arrival, count: 1}
	f.ofKind[kind].merge(one)
	for i := range d.objects {
		if o := &d.objects[i]; o.entity.HasKey(row) && o.Takes(row) {
			f.takes[i*len(f.ofKind)+kind] = true
			f.ofObject[i].merge(one)
		}
	}
}

func (f *firstArrivals) merge(other firstArrivals) {
	for i := range other.ofKind {
		f.ofKind[i].merge(other.ofKind[i])
	}
	for i := range other.ofObject {
		f.ofObject[i].merge(other.ofObject[i])
	}
	for i, takes := range other.takes {
		f.takes[i] = f.takes[i] || takes
	}
}

// mergeFile takes all of one file.
func (f *firstArrivals) mergeFile(file firstArrivals) {
	host := slices.Index(file.ofKind, slices.MaxFunc(file.ofKind, func(a, b series) int { return cmp.Compare(a.count, b.count) }))
	for _, all := range [][]series{file.ofKind, file.ofObject} {
		for i := range all {
			all[i].host = host
		}
	}
	f.merge(file)
}

// leastChance is how likely a late first arrival must be, for events that are spread evenly over their host's period.
const leastChance = 0.01

// beginning returns a series' first arrival. If it is so rare that chance explains the wait for that, it returns its host's.
func (f *firstArrivals) beginning(s series) int64 {
	host := f.ofKind[s.host]
	if s.first > host.first && s.first < host.last && math.Pow(float64(host.last-s.first)/float64(host.last-host.first), float64(s.count)) >= leastChance {
		return host.first
	}
	return s.first
}

// startOf returns the time from which the files have all of an object's events.
func (f *firstArrivals) startOf(object int) int64 {
	start := f.beginning(f.ofObject[object])
	for kind, events := range f.ofKind {
		if f.takes[object*len(f.ofKind)+kind] {
			start = max(start, f.beginning(events))
		}
	}
	return start
}

// findHistoryStarts follows the reading of the files. It sets the start of each object and each value, and the summary's LateStart.
func (r *Replay) findHistoryStarts() {
	r.objectStarts, r.valueStarts = map[codec.ObjectRef]int64{}, make([]int64, len(r.check.Values))
	r.asksTable = make([]bool, len(r.check.Values))
	latest := slices.MinFunc(r.first.ofKind, func(a, b series) int { return cmp.Compare(a.first, b.first) }).first
	for i, o := range r.objects {
		start := r.first.startOf(i)
		if !r.Since.IsZero() {
			start = r.Since.UnixMilli()
		} else if start > latest && o.TakesEvents() {
			latest, r.summary.LateStart = start, o.describeStart(start)
		}
		r.objectStarts[codec.ObjectRef{Entity: o.entity.ID, Object: o.ID}] = start
		for n, v := range r.check.Values {
			if v.Entity == o.entity.Name && v.AskedObject() == o.Name {
				r.valueStarts[n], r.asksTable[n] = start, o.Table != nil
			}
		}
	}
}

func (o *askedObject) describeStart(start int64) string {
	name := o.entity.Name + "." + o.Name
	if o.Name == "" {
		name = "the seen of " + o.entity.Name
	}
	if start == never {
		return "The files have no event for " + name
	}
	return fmt.Sprintf("Some of the events for %s begin only at %s", name, time.UnixMilli(start).UTC().Format(time.RFC3339))
}

package schema

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

// SeenObjectID is the ID under which an entity's own first and last times travel and are kept.
const SeenObjectID ObjectID = 0

// SeenObject describes the entity's own first and last times, which behave as a set with one member. It has no name.
func (e *Entity) SeenObject() Object {
	return Object{ID: SeenObjectID, Kind: Distinct, Where: e.SeenWhere, Keep: e.SeenKeep, Bucket: 1, AddedIn: e.SeenAddedIn, MaxMembers: 1, FirstSeen: true, OnDisk: e.SeenOnDisk}
}

// AllObjects returns the entity's Objects, and then its SeenObject if it has one.
func (e *Entity) AllObjects() []Object {
	if e.SeenKeep == 0 {
		return e.Objects
	}
	return append(slices.Clip(e.Objects), e.SeenObject())
}

// CheckOptions says why the object can't answer a question with these options, or returns nil.
func (o *Object) CheckOptions(q *api.Question) error {
	if err := cmp.Or(o.checkTableOptions(q), o.checkGroupOptions(q)); err != nil {
		return err
	}
	switch hasMember := !q.Member.IsAbsent(); {
	case q.Seen != "" && q.Seen != api.SeenFirst && q.Seen != api.SeenLast:
		return errors.New(`seen: must be "first" or "last"`)
	case q.Member == api.EmptyValue():
		return errors.New("member: is empty")
	case o.ID == SeenObjectID && (q.Seen == "" || hasMember):
		return errors.New("object: is missing")
	case hasMember && o.Kind != Distinct:
		return fmt.Errorf("member: goes only with a distinct set, and %s is none", o.Name)
	case q.Last != 0 && o.Kind != Sequence && o.List == 0:
		return errors.New("last: goes only with a sequence, or with a set that has list in the schema")
	case q.Last != 0 && hasMember:
		return errors.New("last: can't go with member")
	case q.Seen != "" && o.ID != SeenObjectID && !hasMember:
		return errors.New("seen: needs a member of a distinct set, or no object at all to ask about the entity")
	case q.Seen == api.SeenFirst && !o.FirstSeen:
		return fmt.Errorf("seen: %s doesn't keep when its members were first seen; that takes first_seen in the schema", o.Name)
	case q.Last < 0 || q.Last > max(o.Limit, o.List):
		return fmt.Errorf("last: must be from 1 to %d, the limit of %s", max(o.Limit, o.List), o.Name)
	case q.Skip != 0 && o.Kind != Sequence:
		return errors.New("skip: goes only with a sequence")
	case q.Skip < 0 || q.Skip > o.Limit:
		return fmt.Errorf("skip: must be from 0 to %d, the limit of %s", o.Limit, o.Name)
	}
	if err := o.checkWindow(q); err != nil {
		return err
	}
	return o.checkEnd(q)
}

func (o *Object) checkEnd(q *api.Question) error {
	option := "until"
	if q.Ago != 0 {
		option = "ago"
	}
	switch bucket := max(o.Bucket, 1); {
	case q.Until.IsZero() && q.Ago == 0:
	case o.Kind == Distinct:
		return fmt.Errorf("%s: goes only with a counter or a sequence, since a set knows only when each member was last seen", option)
	case !q.Until.IsZero() && q.Ago != 0:
		return errors.New("ago: can't go with until")
	case q.Window != 0 && q.Window.Milliseconds() < bucket:
		return fmt.Errorf("window: must be at least one bucket, %s, to go with %s", formatMillis(bucket), option)
	case q.Ago < 0 || q.Ago%time.Millisecond != 0:
		return fmt.Errorf("ago: must be a positive, whole number of milliseconds, and is %v", q.Ago)
	case q.Ago.Milliseconds()+max(q.Window.Milliseconds(), 1) > o.Keep:
		return fmt.Errorf("ago: puts the window further back than the object's keep, %s", formatMillis(o.Keep))
	case q.Ago != 0:
	case api.CheckTime(q.Until) != nil:
		return fmt.Errorf("until: %w", api.CheckTime(q.Until))
	case !q.Since.IsZero() && q.Until.UnixMilli()/bucket <= q.Since.UnixMilli()/bucket:
		return fmt.Errorf("until: must be later than since, once both are rounded down to a multiple of %s", formatMillis(bucket))
	}
	return nil
}

func (o *Object) checkWindow(q *api.Question) error {
	switch {
	case !q.Since.IsZero() && q.Window != 0:
		return errors.New("since: can't go with window")
	case !q.Since.IsZero():
		if err := api.CheckTime(q.Since); err != nil {
			return fmt.Errorf("since: %w", err)
		}
	case q.Window < 0 || q.Window%time.Millisecond != 0:
		return fmt.Errorf("window: must be a positive, whole number of milliseconds, and is %v", q.Window)
	case q.Window.Milliseconds() > o.Keep:
		return fmt.Errorf("window: %s is longer than the object's keep, %s", api.FormatDuration(q.Window), formatMillis(o.Keep))
	case q.Window == 0 && q.Seen == "" && q.Last == 0 && o.Kind != Sequence:
		return fmt.Errorf("window: is missing; a question to %s needs window or since", o.Name)
	}
	return nil
}

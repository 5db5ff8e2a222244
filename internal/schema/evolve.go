package schema

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// Action is what a Change does.
type Action string

// The actions, with the sign that each has in a diff.
const (
	Add    Action = "add"    // +
	Alter  Action = "alter"  // ~
	Remove Action = "remove" // -
	Refuse Action = "refuse" // ! it would change the meaning of saved data
)

// Change is one difference between two versions.
type Change struct {
	Action Action `json:"action"`
	What   string `json:"what"` // as in "object card.spend"
	Detail string `json:"detail,omitempty"`
	Drops  bool   `json:"drops,omitempty"`  // it discards saved data
	Breaks bool   `json:"breaks,omitempty"` // it removes a check or a value, which callers may still use
	// OnlyExtends says that the extend right allows it, since no served value and no erasure can notice it. It is not sent.
	OnlyExtends bool `json:"-"`
}

// String returns the change as a line of a diff.
func (c Change) String() string {
	line := map[Action]string{Add: "+ ", Alter: "~ ", Remove: "- ", Refuse: "! "}[c.Action] + c.What
	if c.Detail != "" {
		line += ": " + c.Detail
	}
	if c.Drops {
		line += " (drops data)"
	}
	if c.Breaks {
		line += " (breaks its callers)"
	}
	return line
}

// Errors of Evolve.
var (
	ErrChangesMeaning = errors.New("saved data can't change its meaning: add the new definition under a new name, and drop the old one once the new one is filled")
	ErrDropsData      = errors.New("the change drops saved data, which needs --allow-drop")
	ErrBreaksCallers  = errors.New("the change removes what callers may still use, which needs --allow-drop. If someone else has added that, start from the output of lately schema")
)

// Evolve returns the version after old that means what wanted does, and the differences. Things are matched by name
// and keep their IDs. If nothing differs, it returns old itself and no changes. It returns the differences also with
// one of the errors above, so that they can be shown.
func Evolve(old, wanted *Schema, allowDrop bool) (*Schema, []Change, error) {
	if int(max(old.LastField, FieldID(old.LastEntity), FieldID(old.LastObject)))+MaxEntities*MaxObjects > math.MaxUint16 {
		return nil, nil, errors.New("the cluster has used up its field or object IDs")
	}
	e := evolution{old: old, wanted: wanted, next: &Schema{
		Version: old.Version + 1, RememberIDs: wanted.RememberIDs,
		LastField: old.LastField, LastEntity: old.LastEntity, LastObject: old.LastObject,
	}}
	e.resize("remember_ids", "", old.RememberIDs, wanted.RememberIDs, formatMillis)
	e.evolveZones()
	e.evolveFields()
	e.evolveRequirements()
	e.evolveEntities()
	e.evolveChecks()
	e.noteErasures()

	if refused := listChanges(e.changes, func(c Change) bool { return c.Action == Refuse }); refused != "" {
		return nil, e.changes, fmt.Errorf("%w%s", ErrChangesMeaning, refused)
	}
	if dropped := listChanges(e.changes, func(c Change) bool { return c.Drops }); dropped != "" && !allowDrop {
		return nil, e.changes, fmt.Errorf("%w%s", ErrDropsData, dropped)
	}
	if removed := listChanges(e.changes, func(c Change) bool { return c.Breaks }); removed != "" && !allowDrop {
		return nil, e.changes, fmt.Errorf("%w%s", ErrBreaksCallers, removed)
	}
	if len(e.changes) == 0 {
		return old, nil, nil
	}
	if err := e.next.checkSize(); err != nil {
		return nil, e.changes, err
	}
	return e.next, e.changes, nil
}

type evolution struct {
	old, wanted, next *Schema
	changes           []Change
}

func (e *evolution) note(c Change) { e.changes = append(e.changes, c) }

// listChanges writes each change that keep accepts on a new line.
func listChanges(changes []Change, keep func(Change) bool) string {
	var text strings.Builder
	for _, c := range changes {
		if keep(c) {
			text.WriteString("\n" + c.String())
		}
	}
	return text.String()
}

// resize notes a change in how much is kept. Keeping less drops data.
func (e *evolution) resize(what, setting string, from, to int64, format func(int64) string) {
	if from != to {
		detail := strings.TrimSpace(fmt.Sprintf("%s %s -> %s", setting, format(from), format(to)))
		e.note(Change{Action: Alter, What: what, Detail: detail, Drops: to < from})
	}
}

// move notes a change of `store`.
func (e *evolution) move(what string, wasOnDisk, onDisk bool) {
	switch {
	case onDisk && !wasOnDisk:
		e.note(Change{Action: Alter, What: what, Detail: "store memory -> disk"})
	case wasOnDisk && !onDisk:
		e.note(Change{Action: Alter, What: what, Detail: "store disk -> memory"})
	}
}

func (e *evolution) refuseUnlessEqual(what, from, to string) {
	if from != to {
		e.note(Change{Action: Refuse, What: what, Detail: from + " -> " + to})
	}
}

func (e *evolution) evolveFields() {
	for _, field := range e.wanted.Fields {
		e.next.Fields = append(e.next.Fields, e.evolveField(field))
	}
	e.evolveDerived()
	for _, field := range e.old.AllFields() {
		if e.wanted.AnyField(field.Name) == nil {
			e.note(Change{Action: Remove, What: "field " + field.Name})
		}
	}
}

func (e *evolution) evolveField(field Field) Field {
	what, definition := "field "+field.Name, e.wanted.formatField(field.Name)
	if was := e.old.AnyField(field.Name); was != nil {
		if e.isRespelled(field.Name) {
			e.note(Change{Action: Alter, What: what, Detail: definition})
		} else {
			e.refuseUnlessEqual(what, e.old.formatField(field.Name), definition)
		}
		field.ID, field.AddedIn = was.ID, was.AddedIn
	} else {
		e.next.LastField++
		field.ID, field.AddedIn = e.next.LastField, e.next.Version
		e.note(Change{Action: Add, What: what, Detail: definition})
	}
	return field
}

func (e *evolution) evolveRequirements() {
	for _, rule := range e.wanted.Require {
		e.next.Require = append(e.next.Require, Requirement{Where: e.where(rule.Where), Fields: e.fields(rule.Fields)})
	}
	before, after := e.old.requirements(), e.next.requirements()
	for _, rule := range after {
		if !slices.Contains(before, rule) {
			e.note(Change{Action: Add, What: "require", Detail: rule})
		}
	}
	for _, rule := range before {
		if !slices.Contains(after, rule) {
			e.note(Change{Action: Remove, What: "require", Detail: rule})
		}
	}
}

func (e *evolution) evolveEntities() {
	e.next.DroppedTypes, e.next.DroppedEntities = slices.Clone(e.old.DroppedTypes), map[string]EntityID{}
	maps.Copy(e.next.DroppedEntities, e.old.DroppedEntities)
	for _, entity := range e.wanted.Entities {
		e.next.Entities = append(e.next.Entities, e.evolveEntity(entity))
	}
	for _, entity := range e.old.Entities {
		if e.wanted.Entity(entity.Name) == nil {
			e.note(Change{Action: Remove, What: "entity " + entity.Name, Drops: true})
			e.next.DroppedEntities[entity.Name] = entity.ID
		}
	}
	if len(e.next.DroppedEntities) == 0 {
		e.next.DroppedEntities = nil
	}
}

func (e *evolution) evolveEntity(entity Entity) Entity {
	what := "entity " + entity.Name
	entity.Key, entity.SeenWhere = e.fields(entity.Key), e.where(entity.SeenWhere)
	key := "key " + e.next.formatKey(&entity)
	was := e.old.Entity(entity.Name)
	if was == nil {
		was = &Entity{ID: e.next.takeEntityID(&entity), AddedIn: e.next.Version}
		e.note(Change{Action: Add, What: what, Detail: key})
	} else {
		e.refuseUnlessEqual(what, "key "+e.old.formatKey(was), key)
	}
	entity.ID, entity.AddedIn, entity.SeenAddedIn = was.ID, was.AddedIn, was.SeenAddedIn
	if was.ChecksPerKey != entity.ChecksPerKey {
		e.note(Change{Action: Alter, What: what, Detail: "checks_per_key " + formatRate(was.ChecksPerKey) + " -> " + formatRate(entity.ChecksPerKey)})
	}

	switch seen := "seen of " + entity.Name; {
	case was.SeenKeep == 0 && entity.SeenKeep != 0:
		entity.SeenAddedIn = e.next.Version
		e.note(Change{Action: Add, What: seen, Detail: "keep " + formatMillis(entity.SeenKeep), OnlyExtends: true})
	case was.SeenKeep != 0 && entity.SeenKeep == 0:
		entity.SeenAddedIn = 0
		e.note(Change{Action: Remove, What: seen, Drops: true})
	case e.old.formatWhere(was.SeenWhere) != e.next.formatWhere(entity.SeenWhere):
		e.refuseUnlessEqual(seen, e.old.formatSeen(was), e.next.formatSeen(&entity))
	default:
		e.resize(seen, "keep", was.SeenKeep, entity.SeenKeep, formatMillis)
		e.move(seen, was.SeenOnDisk, entity.SeenOnDisk)
	}

	entity.Objects = slices.Clone(entity.Objects)
	for i := range entity.Objects {
		object := &entity.Objects[i]
		e.evolveObject("object "+entity.Name+"."+object.Name, was.Object(object.Name), object)
	}
	for _, object := range was.Objects {
		if entity.Object(object.Name) == nil {
			e.note(Change{Action: Remove, What: "object " + entity.Name + "." + object.Name, Drops: true})
		}
	}
	return entity
}

func (e *evolution) evolveObject(what string, was, object *Object) {
	object.Input, object.Fields, object.Where = e.field(object.Input), e.fields(object.Fields), e.where(object.Where)
	if object.Table != nil {
		object.Table = &Table{Delete: e.where(object.Table.Delete)}
	}
	if was == nil {
		e.next.LastObject++
		object.ID, object.AddedIn = e.next.LastObject, e.next.Version
		e.next.LastObject += ObjectID(object.Parts())
		e.note(Change{Action: Add, What: what, Detail: e.next.formatObject(object), OnlyExtends: true})
		return
	}
	object.ID, object.AddedIn, object.Words = was.ID, was.AddedIn, was.Words
	if slices.Equal(slices.Sorted(slices.Values(object.Fields)), slices.Sorted(slices.Values(was.Fields))) {
		object.Fields = was.Fields // saved items are laid out in this order
	}

	if was.Grouping == GroupedAt && object.Grouping == GroupedAt {
		object.Limit = was.Limit // the groups of a longer keep stay until their events have expired
		if object.Keep > was.Keep {
			e.note(Change{Action: Refuse, What: what, Detail: "keep can't be raised, since a counter with at has left out the recent events that count before its present keep"})
		}
	}

	resized := *was
	resized.Keep, resized.MaxMembers, resized.Limit = object.Keep, object.MaxMembers, max(was.Limit, object.Limit)
	resized.OnDisk = object.OnDisk
	object.LimitRaised = object.Kind == Sequence && (was.LimitRaised || object.Limit > was.Limit)
	if e.old.formatObject(&resized) != e.next.formatObject(object) {
		e.refuseUnlessEqual(what, e.old.formatObject(was), e.next.formatObject(object))
		return
	}
	e.resize(what, "keep", was.Keep, object.Keep, formatMillis)
	e.move(what, was.OnDisk, object.OnDisk)
	formatCount := func(n int64) string { return fmt.Sprint(n) }
	e.resize(what, "max_members", int64(was.MaxMembers), int64(object.MaxMembers), formatCount)
	if object.Kind == Sequence {
		e.resize(what, "limit", int64(was.Limit), int64(object.Limit), formatCount)
	} else if object.Grouping == GroupedBy {
		e.resize(what, "max_members", int64(was.Limit), int64(object.Limit), formatCount)
	}
}

// field, fields and where translate from wanted's field IDs to next's.

func (e *evolution) field(id FieldID) FieldID {
	if id == EventID {
		return id
	}
	return e.next.AnyField(e.wanted.FieldByID(id).Name).ID
}

func (e *evolution) fields(ids []FieldID) []FieldID {
	ids = slices.Clone(ids)
	for i, id := range ids {
		ids[i] = e.field(id)
	}
	return ids
}

func (e *evolution) where(where Where) Where {
	where = slices.Clone(where)
	for i := range where {
		where[i].Field = e.field(where[i].Field)
	}
	return where
}

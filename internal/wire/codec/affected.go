package codec

import "github.com/latelydb/lately/internal/schema"

// AffectedObjects gathers the objects that some updates feed or make incomplete. It reads only their masks, so the updates must be
// an Encoder's own.
type AffectedObjects struct {
	layout *Layout
	masks  [][]byte // by the ID of the entity type
}

// NewAffectedObjects returns an empty set.
func NewAffectedObjects(layout *Layout) *AffectedObjects {
	a := &AffectedObjects{layout: layout}
	for _, e := range layout.Entities {
		for len(a.masks) <= int(e.ID) {
			a.masks = append(a.masks, nil)
		}
		a.masks[e.ID] = make([]byte, e.MaskBytes())
	}
	return a
}

// Add takes the body of an update.
func (a *AffectedObjects) Add(entity schema.EntityID, body []byte) {
	body, _ = CutEarlier(body)
	body, omitted := CutOmitted(body)
	mask := a.masks[entity]
	for i := range mask {
		if mask[i] |= body[IDBytes+i]; i < len(omitted) {
			mask[i] |= omitted[i]
		}
	}
}

// List returns the objects, in the layout's order.
func (a *AffectedObjects) List() (objects []ObjectRef) {
	for _, e := range a.layout.Entities {
		for slot := range e.Slots {
			if a.masks[e.ID][slot/8]&(1<<(slot%8)) != 0 {
				objects = append(objects, ObjectRef{Entity: e.ID, Object: e.Slots[slot].ID})
			}
		}
	}
	return objects
}

package client

import (
	"bytes"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// encode plans the check's queries with a view's schema, and encodes its event.
func (k *Check) encode(view *View) {
	defer failOnPanic(&k.err)
	k.stale, k.needsMap = false, false
	var unplanned *api.Error
	if k.check.Name != "" {
		unplanned = k.planNamed(view)
	} else {
		view.Codec.Plan(k.plan, k.check.Questions)
	}
	if unplanned == nil {
		k.plan.Join()
	}
	if unplanned == nil && k.check.Saves() {
		k.planNotes(view)
		unplanned = k.planEvent(view)
	} else if unplanned == nil {
		k.planUnsavedEvent(view.Codec, k.plan)
	}
	if k.hasUnsentEvent() {
		k.refusePastKeep(view)
	}
	// The schema that this client knows may be old, so it looks before it says "invalid".
	k.needsMap = !k.confirmed && (unplanned != nil || slices.ContainsFunc(k.plan.Refused, func(r codec.Refusal) bool { return r.Stale }))
	switch {
	case k.needsMap:
	case unplanned != nil:
		k.err = unplanned
		k.planLookup(view)
	default:
		for _, refusal := range k.plan.Refused {
			k.refuse(refusal.Question, refusal.Err, k.hasUnsentEvent())
		}
	}
	// A check that fails for its name or a question may be the retry of one that an earlier schema answered.
	if k.err != nil && k.lookup == nil && k.hasUnsentEvent() && view.Schema.Version > 1 {
		k.mayCount = mayHaveBeenAccepted(view.Schema, k.check.Event)
	}
}

// planNotes has the nodes remember what the check may need later, if it excludes its event.
func (k *Check) planNotes(view *View) {
	k.plan.KeepExcludingAnswers(uint64(k.Began) ^ uint64(k.Wall.UnixNano())<<20)
	if k.check.Name != "" {
		k.named.PlanVisits(k.plan, k.check.Event)
	}
}

func excludesEvent(q codec.Query) bool { return q.ExcludesEvent }

// planUnsavedEvent puts the event's ID into the queries that exclude it, since another call may have saved it.
func (k *Check) planUnsavedEvent(current *codec.Codec, plan *codec.Plan) {
	event := k.check.Event
	if event == nil || event.ID == "" || !slices.ContainsFunc(plan.Queries, excludesEvent) {
		return
	}
	var at int64
	if api.CheckTime(event.Time) == nil {
		at = event.Time.UnixMilli()
	}
	e := newEncoding()
	defer e.recycle()
	e.liveEncoder(current).SaveNo(plan, event.ID, at)
}

// planEvent puts the event into the queries that need it, and prepares its write unless that has been sent.
func (k *Check) planEvent(view *View) *api.Error {
	excludes := slices.ContainsFunc(k.plan.Queries, excludesEvent)
	if !k.savesAfter() && k.hasUnsentEvent() {
		k.saveFirst = &Write{events: []api.Event{*k.check.Event}, ofCheck: true, check: k}
		k.saveFirst.begin(view, k.Options)
	}
	if !k.savesAfter() && !excludes {
		return nil
	}
	e := newEncoding()
	defer e.recycle()
	var (
		undeclared int
		invalid    *api.Error
	)
	e.updates, e.bytes, undeclared, invalid = e.liveEncoder(view.Codec).AppendCheckEvent(e.updates, e.bytes, k.check.Event)
	switch {
	case invalid != nil:
		return invalid
	case !k.savesAfter():
		view.Codec.SaveFirst(k.plan, e.updates)
		return nil
	}
	view.Codec.SaveAfter(k.plan, e.updates)
	if k.hasUnsentEvent() {
		k.saveAfter = newEventSave(k, view.Codec, e.updates, undeclared)
	}
	return nil
}

// refusePastKeep finds questions that only the shard's clock could refuse exactly, but that plainly will be, before
// the event is saved. This process's clock may be ahead, so the event's time must say the same: a shard that saves the event has
// a clock of at least that time, less api.MaxEarliness.
func (k *Check) refusePastKeep(view *View) {
	now := k.Wall
	if k.check.Event.Time.Before(now) {
		now = k.check.Event.Time
	}
	for i := range k.check.Questions {
		q := &k.check.Questions[i]
		problem, earliest := "since: is", q.Since
		if earliest.IsZero() && !q.Until.IsZero() {
			problem, earliest = "until: puts the window", q.Until.Add(-q.Window)
		}
		if earliest.IsZero() {
			continue
		}
		if entity := view.Schema.Entity(q.Entity); entity != nil {
			o := entity.Object(q.Object)
			if o != nil && (now.Sub(earliest)-api.MaxEarliness).Milliseconds() > o.Keep+o.Bucket {
				err := api.Errorf(api.CodeInvalid, "%s further back than the object's keep, %s", problem,
					api.FormatDuration(time.Duration(o.Keep)*time.Millisecond))
				k.plan.Refused = append(k.plan.Refused, codec.Refusal{Question: i, Err: err, Stale: true})
			}
		}
	}
}

// planNamed plans a named check as a version of the schema defines it. It drops the answers of any earlier plan, so
// that all of a result's values come from one definition. But see keepExcluding.
func (k *Check) planNamed(view *View) *api.Error {
	current := view.Codec
	k.dropMembers()
	earlier := slices.Clone(k.result.Answers)
	k.result, k.version = api.CheckResult{Result: k.result.Result}, versionProof{}
	current.Plan(k.plan, nil) // if planning fails, no query may be left to refer to the dropped answers, or to another call's
	named, err := current.Check(k.check.Name)
	if err != nil {
		return err
	}
	answers := k.newAnswers(len(named.Names))
	k.plan.SetDelay(k.delay(), view.Rules)
	if err := named.Plan(k.plan, k.check.Event, k.Wall, answers); err != nil {
		return err
	}
	if len(k.plan.Queries) == 0 && !k.savesAfter() { // else the queries that carry the event name the version
		named.AskVersion(k.plan)
	}
	if named.HasShadows() && !k.ShadowBudget.IsSpent(k.Began) {
		named.PlanRiders(k.plan, k.check.Saves(), view.Rules >= codec.RulesV8 && !k.FromEvent, answers) // an alert's condition may be a shadow value
	}
	if len(earlier) > 0 {
		k.keepExcluding(named, answers, earlier)
	}
	k.named = named
	k.result.Answers, k.result.Names, k.result.SchemaVersion = answers, named.Names, current.Schema().Version
	return nil
}

// keepExcluding carries over the earlier answers that exclude the event and are defined as before, since the event may be saved
// by now. It keeps all of an entity's served answers or none, so that they have one moment.
func (k *Check) keepExcluding(named *codec.NamedCheck, answers, earlier []api.Answer) {
	earlierOf := func(value int) int {
		for i := range earlier {
			if named.AsksAlike(value, k.named, i) && earlier[i].Served.Role != "" {
				return i
			}
		}
		return -1
	}
	for _, excluding := range k.plan.Queries {
		var together []int
		for _, query := range k.plan.Queries {
			if excluding.ExcludesEvent && bytes.Equal(query.Key(), excluding.Key()) {
				together = append(together, query.Questions...)
			}
		}
		isServed := func(value int) bool { return !named.Values[value].Shadow }
		needed := slices.DeleteFunc(slices.Clone(together), func(value int) bool { return !isServed(value) && slices.ContainsFunc(together, isServed) })
		if slices.ContainsFunc(needed, func(value int) bool { return earlierOf(value) < 0 }) {
			continue
		}
		for _, value := range together {
			if i := earlierOf(value); i >= 0 {
				answers[value] = earlier[i]
			} else {
				answers[value] = api.Answer{Err: errShadowUnsure}
			}
		}
	}
}

// stampNamed gives a named check's result its moment: the latest by the clock of a shard that answered, so that every
// value covers at least its window before that. If no shard answered, it is the client's own.
func (k *Check) stampNamed() {
	var latest int64
	for i := range k.plan.Queries {
		latest = max(latest, k.plan.Queries[i].Now)
	}
	if latest == 0 {
		latest = k.Wall.UnixMilli()
	}
	k.result.At = time.UnixMilli(latest).UTC()
}

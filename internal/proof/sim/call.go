package sim

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// payment is an event as a caller gives it to a client. The oracle has a part of it for each of its entities.
type payment struct {
	api.Event
	parts []*event
	// sent counts its calls. Of those, settled have a result, and so many were told saved or unknown.
	sent, settled, toldSaved, toldUnknown int
	// confirmedAt is when a call was first told saved or duplicate.
	confirmedAt time.Duration
	giveUps     int
}

// newPayment returns an event of the shard's newest card, and perhaps of a device in any shard.
func (s *callers) newPayment(shard shardID, age time.Duration, withDevice bool) *payment {
	c, timeMs := s.c, s.c.trueMs()-age.Milliseconds()
	p := &payment{parts: []*event{c.oracle.keyWithRoom(shard, 1).newEvent(timeMs)}, confirmedAt: never}
	if withDevice {
		p.parts = append(p.parts, c.oracle.deviceWithRoom(shardID(c.rand.IntN(c.shards)), 1).newEvent(timeMs))
	}
	p.ID, p.Time = p.parts[0].String(), time.UnixMilli(timeMs)
	for _, e := range p.parts {
		p.Fields = append(p.Fields, e.fields()...)
		e.lateFromTheStart = age > lateness+5*time.Second
		c.oracle.offered(e)
	}
	updates, _, _, _ := c.probes.encoder.Append(nil, nil, &p.Event)
	for i, u := range updates {
		c.oracle.expect(u.Data, p.parts[i])
	}
	if s.payments == nil {
		s.payments = map[string]*payment{}
	}
	s.payments[p.ID] = p
	return p
}

// logged reports whether the event is committed for all of its entities.
func (p *payment) logged() bool {
	return !slices.ContainsFunc(p.parts, func(e *event) bool { return e.logged == 0 })
}

func (p *payment) givenUp(c *cluster, savedFor []schema.EntityID) {
	c.stats["events given up"]++
	p.giveUps++
	for _, e := range p.parts {
		if slices.Contains(savedFor, eventSchema.Entity(e.key.entity.name).ID) && e.ackedAt == never {
			c.fail("durable", "%v was given up as saved, so its windows won't be marked", e)
		}
	}
}

// call is one Record or Check of a real client.
type call struct {
	caller           *caller
	kind             string
	beganAt, endedAt time.Duration
	timeout          time.Duration
	// newestEpochs are those that had a primary when it began, by shard.
	newestEpochs []replica.Epoch
	payments     []*payment
	// retries is its client's count of those when it began.
	retries uint64

	err *api.Error
	// results are the final ones of its payments, and settledAt is when they came. pending says that the check returned that.
	results   []api.Result
	settledAt time.Duration
	pending   bool
	answers   []answer
}

func (k *call) String() string {
	var ids []string
	for _, p := range k.payments {
		ids = append(ids, p.ID)
	}
	return fmt.Sprintf("%v's %s%v of %v", k.caller, k.kind, ids, k.beganAt)
}

func (k *call) ended() bool { return k.endedAt != never }

func (k *call) unfinished() bool {
	return !k.caller.dead && (!k.ended() || len(k.results) < len(k.payments))
}

func (l *caller) newCall(kind string, timeout time.Duration, payments ...*payment) *call {
	c := l.c
	k := &call{caller: l, kind: kind, beganAt: c.now, endedAt: never, timeout: timeout, payments: payments}
	k.retries = l.core.Stats().Retries
	for shard := range shardID(c.shards) {
		k.newestEpochs = append(k.newestEpochs, c.audit.newestEpoch[shard])
	}
	for _, p := range payments {
		p.sent++
	}
	c.callers.calls = append(c.callers.calls, k)
	if c.trace != nil {
		c.logf("%v begins, with a timeout of %v", k, timeout)
	}
	return k
}

// start cancels a call without a timeout after a random while.
func (k *call) start(core client.Call, operations int) *call {
	l, c := k.caller, k.caller.c
	released := l.start(core, operations)
	cancel := func() {
		if !*released {
			l.core.Cancel(core, errCanceled)
		}
	}
	if k.timeout == 0 {
		c.after(c.between(0, pick(c.rand, 5*time.Millisecond, looseTimeout)), func() { l.step(cancel) })
	}
	return k
}

func (k *call) end(err *api.Error) {
	l, c := k.caller, k.caller.c
	if k.ended() {
		c.fail("once", "%v ended twice", k)
	}
	k.endedAt, k.err = c.now, err
	if c.trace != nil {
		c.logf("%v ends: %v", k, err)
	}
	if limit := k.timeout + k.timeout/16 + time.Millisecond; k.timeout > 0 && c.now-k.beganAt > limit && l.troubledUntil < k.beganAt {
		c.fail("deadline", "%v ended after %v, with a timeout of %v", k, c.now-k.beganAt, k.timeout)
	}
	if err == nil {
		c.stats["calls: "+k.kind]++
	} else {
		c.stats["calls that failed: "+string(err.Code)]++
	}
}

func (l *caller) record(timeout time.Duration, payments ...*payment) *call {
	k := l.newCall("record", timeout, payments...)
	var events []api.Event
	operations := 0
	for _, p := range payments {
		events, operations = append(events, p.Event), operations+len(p.parts)
	}
	return k.start(client.NewRecord(l.view, l.options(timeout), events, receiver[[]api.Result](func(results []api.Result, err *api.Error) {
		k.end(err)
		for _, result := range results {
			k.settle(result)
		}
	})), operations)
}

// ask makes a check without an event.
func (l *caller) ask(timeout time.Duration, check api.Check, keys ...*key) *call {
	k := l.newCall("check without an event", timeout)
	for _, key := range keys {
		check.Questions = append(check.Questions, key.questions(false)...)
		k.answers = append(k.answers, answer{key: key})
	}
	return k.startCheck(check)
}

const savesFirst = "check that saves first"

// checkOptions says how a check treats its event.
type checkOptions struct {
	save    api.SaveMode
	read    api.ReadMode
	partial bool
	// excludes adds questions that leave the event out, and omitsIncluding drops those that count it.
	excludes, omitsIncluding bool
}

// check asks about each of a payment's entities.
func (l *caller) check(timeout time.Duration, how checkOptions, p *payment) *call {
	kind := savesFirst
	if how.save == api.SaveAfter {
		kind = "check that saves after"
	}
	k := l.newCall(kind, timeout, p)
	check := api.Check{Event: &p.Event, Save: how.save, Read: how.read, Partial: how.partial}
	if how.save == api.SaveAfter {
		check.OnResult = k.settle
	}
	for _, e := range p.parts {
		if !how.omitsIncluding {
			check.Questions = append(check.Questions, e.key.questions(false)...)
			k.answers = append(k.answers, answer{key: e.key, countsPending: how.save == api.SaveAfter})
		}
		if how.excludes {
			check.Questions = append(check.Questions, e.key.questions(true)...)
			k.answers = append(k.answers, answer{key: e.key, countsPending: how.save == api.SaveAfter, leftOut: e})
		}
	}
	return k.startCheck(check)
}

func (k *call) startCheck(check api.Check) *call {
	l := k.caller
	return k.start(client.NewCheck(l.view, l.options(k.timeout), check, nil, receiver[api.CheckResult](func(result api.CheckResult, err *api.Error) {
		k.end(err)
		switch {
		case check.Event == nil:
		case check.Save == api.SaveFirst:
			k.settle(*result.Result)
		default:
			k.foresee(result.Result)
		}
		for i := 0; err == nil && i < len(k.answers); i++ {
			if count, sum := &result.Answers[2*i], &result.Answers[2*i+1]; sum.Err == nil {
				k.judge(&k.answers[i], check.Read, count, sum)
			}
		}
		k.judgeMoments()
	})), len(k.answers)+2*len(k.payments))
}

// judgeMoments holds that an answer which leaves the event out differs by just that from the one which counts it.
func (k *call) judgeMoments() {
	c := k.caller.c
	for i, without := range k.answers {
		if without.leftOut == nil || !without.complete {
			continue
		}
		own := without.leftOut.bit
		if with := k.answers[max(i-1, 0)]; with.key == without.key && with.complete && with.shown|own != without.shown|own {
			c.fail("fresh", "%v has %b with its event, and %b without it", k, with.shown, without.shown)
		}
	}
}

// foresee judges what a check that saves after says of its event, before that is saved.
func (k *call) foresee(result *api.Result) {
	c, late := k.caller.c, k.payments[0].parts[0].lateFromTheStart
	k.pending = result.Status == api.Pending
	if k.pending {
		c.stats["pending events"]++
	}
	if k.pending && late || result.Status == api.Rejected && !late {
		c.fail("late", "%v foresaw that its event is %v: %v", k, result.Status, result.Err)
	}
}

// settle judges the final result of the call's next payment.
func (k *call) settle(result api.Result) {
	c := k.caller.c
	if len(k.results) == len(k.payments) {
		c.fail("once", "%v got a second result for its event", k)
	}
	p := k.payments[len(k.results)]
	k.results, k.settledAt = append(k.results, result), c.now
	p.settled++
	c.stats["results: "+result.Status.String()]++
	if c.trace != nil {
		c.logf("%v: %s is %v: %v", k, p.ID, result.Status, result.Err)
	}
	switch result.Status {
	case api.Saved, api.Duplicate:
		k.judgeSaved(p, result.Status)
	case api.Rejected:
		if !p.parts[0].lateFromTheStart || result.Err.Code != api.CodeTooLate {
			c.fail("late", "%v was rejected: %v", k, result.Err)
		}
	default:
		p.toldUnknown++
		gaveUpEarly := k.pending && !k.caller.closed && c.now-k.beganAt < flow.PendingTimeout*9/10
		if !p.logged() && (gaveUpEarly || k.pending && p.giveUps == 0) {
			c.fail("durable", "the event of %v was pending, and was dropped early or silently: %v", k, result.Err)
		}
	}
}

// mayBeUnattributed reports whether a check that saves first may say saved where Record would say unknown. It must have tried again,
// and a shard must have forgotten the earlier try.
func (k *call) mayBeUnattributed(p *payment) bool {
	wasForgotten := slices.ContainsFunc(p.parts, func(e *event) bool { return e.unattributedAt > k.beganAt })
	return k.kind == savesFirst && k.caller.core.Stats().Retries > k.retries && wasForgotten
}

func (k *call) judgeSaved(p *payment, status api.Status) {
	c := k.caller.c
	for _, e := range p.parts {
		if e.ackedAt == never {
			c.fail("durable", "%v was told %v, but no primary has saved %v", k, status, e)
		}
	}
	mayBeUnattributed := status == api.Saved && k.mayBeUnattributed(p)
	if mayBeUnattributed {
		p.toldUnknown++
	} else if status == api.Saved {
		p.toldSaved++
	}
	switch {
	case slices.ContainsFunc(p.parts, func(e *event) bool { return c.oracle.recovered[e.key.shard] }):
	case mayBeUnattributed:
	case status == api.Saved && p.confirmedAt < k.beganAt:
		c.fail("once", "%v was told saved, though an earlier call had saved the event by %v", k, p.confirmedAt)
	case p.toldSaved > len(p.parts):
		c.fail("once", "%d calls were told that they saved %s", p.toldSaved, p.ID)
	case p.settled == p.sent && p.toldSaved+p.toldUnknown == 0:
		c.fail("once", "%v was told duplicate, though no other call can have saved the event", k)
	}
	p.confirmedAt = min(p.confirmedAt, c.now)
}

// judge holds the answer about one key to the promises, as of the call's start.
func (k *call) judge(a *answer, mode api.ReadMode, count, sum *api.Answer) {
	c := k.caller.c
	a.askedAt, a.newestEpoch, a.served = k.beganAt, k.newestEpochs[a.key.shard], sum.Served
	c.oracle.judge(a, count, sum)
	role := a.served.Role
	c.stats["answers to clients: "+role]++
	if c.trace != nil {
		c.logf("%v: %s has %b, leaving out %v, as served by %+v", k, a.key.name, a.shown, a.leftOut, a.served)
	}
	if mode == api.ReadPrimaryOnly && role != api.RolePrimary || mode != api.ReadSecondary && role == api.RoleSecondary {
		c.fail("fresh", "%v, of read mode %d, was answered as %v", k, mode, role)
	}
	if len(k.payments) == 0 || !a.complete {
		return
	}
	parts := k.payments[0].parts
	own := parts[slices.IndexFunc(parts, func(e *event) bool { return e.key == a.key })]
	if counted := a.shown&own.bit != 0; counted == (a.leftOut != nil) && !own.lateFromTheStart {
		c.fail("fresh", "%v counts its own event %v: %t", k, own, counted)
	}
	switch {
	case own.lateFromTheStart:
	case a.served.MayMissConcurrent:
		c.stats["answers to clients that may miss concurrent attempts"]++
	case role != api.RolePrimary:
		c.fail("fresh", "%v was answered as %v, and wasn't told that it may miss concurrent attempts", k, role)
	default:
		c.oracle.raced(racer{k, own, a.shown | own.bit, a.served.Epoch})
	}
}

// racer is a check that counts pending events, and whose answer claims to miss no concurrent attempt.
type racer struct {
	call  *call
	own   *event
	seen  uint64
	epoch uint64
}

// raced checks that of racing checks the k-th sees at least k. That needs one of any two to see the other. Across
// epochs that holds whatever has become of the earlier one's client, for as long as a sender tries.
func (l *oracle) raced(r racer) {
	c, key := l.c, r.own.key
	if l.recovered[key.shard] || slices.ContainsFunc(key.racers, func(other racer) bool { return other.own == r.own }) {
		return
	}
	c.stats["racing checks judged"]++
	sameEpoch, members := []racer{r}, r.own.bit
	for _, other := range key.racers {
		if other.epoch == r.epoch {
			sameEpoch, members = append(sameEpoch, other), members|other.own.bit
		} else if r.seen&other.own.bit == 0 && other.seen&r.own.bit == 0 && c.now-min(r.call.beganAt, other.call.beganAt) < stillCountedFor {
			c.fail("fresh", "%v in epoch %d and %v in epoch %d missed each other, and neither says that it may", other.call, other.epoch, r.call, r.epoch)
		}
	}
	key.racers = append(key.racers, r)
	var counts []int
	for _, member := range sameEpoch {
		counts = append(counts, bits.OnesCount64(member.seen&members))
	}
	slices.Sort(counts)
	for i, count := range counts {
		if count <= i {
			c.fail("fresh", "with %v, the racing checks of epoch %d saw %v of one another", r.call, r.epoch, counts)
		}
	}
}

package sim

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	eventsPerKey = 60
	lateness     = 5 * time.Minute
	maxStaleness = 2 * time.Second
	// clockErrorMs is how far from true time a node may act: its guard's tolerance, against a peer that is off too.
	clockErrorMs = 2500
	never        = time.Duration(math.MaxInt64)
)

// oracle is the plain list of events against which every reply is judged. It takes the times of outcomes and of
// probes at the server, which is stricter than any client could be.
type oracle struct {
	c *cluster
	// keys holds the cards, and devices the keys of a second entity, which only real clients write. Both are by shard.
	keys, devices [][]*key
	byUpdate      map[updateID]*event
	// recovered shards were recovered by an operator, and may answer that they are incomplete.
	recovered map[shardID]bool
	// marked shards may have lost pending events. The machines of lostMemory have booted again.
	marked     map[shardID]bool
	lostMemory map[nodeID]bool
	// doubts has, for each copy, until when it last said that its shard may lack pending events.
	doubts map[copyID]time.Duration
	// refusesForLong is set by a story that keeps events unsaved until their senders give them up.
	refusesForLong bool
	// schemas has the version of each shard's committed schema.
	schemas map[shardID]uint32
	// onCommitted, if set, gets each entry of a log once.
	onCommitted func(entry []byte)
	// shiftMs is how far all clocks are wrong together.
	shiftMs int64
}

// entity names an entity type of the schema, and the fields that hold its key and its amount.
type entity struct{ name, keyField, amountField string }

var card, device = &entity{"card", "key", "amount"}, &entity{"device", "device", "weight"}

// updateID is an update's key, as it is encoded, and the hash of its event's ID.
type updateID struct {
	key   string
	event [codec.IDHashBytes]byte
}

type key struct {
	// hasMarkedEvent is set by a story in which the cluster must mark an event that it can't save.
	hasMarkedEvent bool

	entity *entity
	name   string
	shard  shardID
	query  codec.Query
	events []*event
	// racers are the real clients' checks of it that claimed to miss no concurrent attempt.
	racers []racer
}

type event struct {
	// countedByItsCheck says that some copy has counted the event ahead of the log, which it first did at firstCountedAt.
	countedByItsCheck bool
	firstCountedAt    time.Duration
	// loggedLate says that its first entry was stamped too late for it.
	loggedLate bool
	// rescuedLate says that a tail with it reached a primary only after a change of the schema, and after a machine had lost its memory.
	rescuedLate bool

	counted countedEvent
	key     *key
	bit     uint64
	timeMs  int64
	// schemaVersion is the newest that a probe has encoded it with, and firstSchemaVersion the oldest.
	schemaVersion, firstSchemaVersion uint32
	// logged counts its updates in the committed log, and saved the times that it was called new.
	logged, saved int
	// firstOfferedMs is when a primary first admitted a probe with it, or a client was first given it.
	firstOfferedMs int64
	// ackedAt is when it was first called saved or a duplicate, and shownAt when a primary first counted it.
	ackedAt, shownAt time.Duration
	// unattributedAt is when a primary last couldn't tell which try had saved it, or zero.
	unattributedAt time.Duration
	// seen is set once any copy has counted it.
	seen, rejected   bool
	lateFromTheStart bool
}

func (e *event) String() string { return fmt.Sprintf("%s/%d", e.key.name, bits.TrailingZeros64(e.bit)) }

func (e *event) hasOnlySchema(version uint32) bool {
	return e.firstSchemaVersion == version && e.schemaVersion == version
}

func (e *event) fields() []api.Field {
	return []api.Field{api.String(e.key.entity.keyField, e.key.name), api.Int(e.key.entity.amountField, int64(e.bit))}
}

func (l *oracle) init(c *cluster) {
	l.c, l.keys, l.recovered = c, make([][]*key, c.shards), map[shardID]bool{}
	l.marked, l.lostMemory, l.schemas = map[shardID]bool{}, map[nodeID]bool{}, map[shardID]uint32{}
	l.doubts = map[copyID]time.Duration{}
	l.devices, l.byUpdate = make([][]*key, c.shards), map[updateID]*event{}
}

// nameIn returns a key that starts with the prefix and belongs to the shard.
func (l *oracle) nameIn(shard shardID, of *entity, prefix string) string {
	for name := prefix; ; name += "+" {
		if owner, _ := l.c.codec.ShardOf(of.name, name); shardID(owner) == shard {
			return name
		}
	}
}

// keyWithRoom returns a shard's newest card, or a new one if that can't take so many more events.
func (l *oracle) keyWithRoom(shard shardID, events int) *key {
	return l.newestWithRoom(&l.keys[shard], card, shard, events)
}

func (l *oracle) deviceWithRoom(shard shardID, events int) *key {
	return l.newestWithRoom(&l.devices[shard], device, shard, events)
}

func (l *oracle) newestWithRoom(keys *[]*key, of *entity, shard shardID, events int) *key {
	if n := len(*keys); n > 0 && len((*keys)[n-1].events)+events <= eventsPerKey {
		return (*keys)[n-1]
	}
	k := &key{entity: of, name: l.nameIn(shard, of, fmt.Sprintf("%c%d.%d", of.keyField[0], shard, len(*keys))), shard: shard}
	k.query = l.plan(k).Queries[0]
	*keys = append(*keys, k)
	return k
}

// questions asks for the key's count and sum.
func (k *key) questions(excludeEvent bool) []api.Question {
	return []api.Question{
		{Entity: k.entity.name, Key: k.name, Object: "count", Window: window, ExcludeEvent: excludeEvent},
		{Entity: k.entity.name, Key: k.name, Object: "sum", Window: window, ExcludeEvent: excludeEvent},
	}
}

func (l *oracle) plan(k *key) *codec.Plan {
	plan := new(codec.Plan)
	l.c.codec.Plan(plan, k.questions(false))
	return plan
}

// anyKey is mostly the key that is being written.
func (l *oracle) anyKey(shard shardID) *key {
	newest := l.keyWithRoom(shard, 0)
	if l.c.chance(0.8) {
		return newest
	}
	return pick(l.c.rand, l.keys[shard]...)
}

func (k *key) newEvent(timeMs int64) *event {
	e := &event{key: k, bit: 1 << len(k.events), timeMs: timeMs, ackedAt: never, shownAt: never}
	k.events = append(k.events, e)
	return e
}

func (l *oracle) nowMs() int64 { return l.c.trueMs() + l.shiftMs }

// expect lets the oracle recognise an event's update in the log.
func (l *oracle) expect(update []byte, e *event) {
	key, body, _ := codec.SplitUpdate(update)
	l.byUpdate[updateID{string(key), [codec.IDHashBytes]byte(body)}] = e
}

// eventsIn yields the event behind each of an entry's outcomes, or nil if the oracle doesn't know it.
func (l *oracle) eventsIn(entry []byte) iter.Seq[*event] {
	return func(yield func(*event) bool) {
		for command := range codec.Commands(entry) {
			var batch codec.Batch
			isBatch := batch.Open(command)
			for range codec.Count(command) {
				var e *event
				if isBatch {
					key, body, _ := batch.Next()
					e = l.byUpdate[updateID{string(key), [codec.IDHashBytes]byte(body)}]
				}
				if !yield(e) {
					return
				}
			}
		}
	}
}

func (l *oracle) offered(e *event) { e.firstOfferedMs = cmp.Or(e.firstOfferedMs, l.nowMs()) }

// committed takes each entry of a shard's log once, when the first copy applies it.
func (l *oracle) committed(shard shardID, entry []byte, stampMs int64) {
	for command := range codec.Commands(entry) {
		if note, _ := codec.ParseControl(command); len(note.Pending.Silent) > 0 {
			l.judgeShardsMark(shard)
		} else if note.Kind == codec.KindNotePending && !note.Pending.Settled && len(note.Pending.Answered) == 0 {
			l.c.stats[marksAwaited]++
		}
	}
	if l.noteLateRescues(shard, entry); l.onCommitted != nil {
		l.onCommitted(entry)
	}
	for e := range l.eventsIn(entry) {
		if e != nil {
			if e.logged++; e.logged == 1 {
				e.loggedLate = stampMs-e.timeMs > lateness.Milliseconds()
			}
		}
	}
}

const (
	shardsMarked = "shards marked for lost tails"
	marksAwaited = "shards that kept their IDs for a mark"
)

// judgeShardsMark allows a mark of all entities only if a majority of its copies has lost its memory or is away, and one has lost it.
func (l *oracle) judgeShardsMark(shard shardID) {
	c := l.c
	c.stats[shardsMarked]++
	l.marked[shard] = true
	failed := maps.Clone(l.lostMemory)
	for _, m := range c.machines {
		if m.process == nil && len(l.lostMemory) > 0 || m.clone || m.rolledBack {
			failed[m.id] = true
		}
	}
	if len(failed) < min(2, c.copies) && !l.recovered[shard] {
		c.fail("durable", "%v was marked as a whole, though only these nodes have failed: %v", shard, failed)
	}
}

// decided judges the outcome that a primary is about to report.
func (l *oracle) decided(e *event, outcome codec.Outcome) {
	c := l.c
	// An operator's recovery doesn't wait for the old primary, whose history it voids.
	forfeited := l.recovered[e.key.shard]
	c.stats["events: "+outcome.String()]++
	switch outcome {
	case codec.Saved, codec.Duplicate, codec.Repeated, codec.Unattributed:
		if outcome == codec.Saved {
			e.saved++
		}
		if outcome == codec.Unattributed {
			e.unattributedAt = c.now
		}
		switch {
		case e.saved > 1 && !forfeited:
			c.fail("once", "%v was saved twice: it was either lost or doubled", e)
		case outcome != codec.Saved && e.logged == 1:
			c.fail("once", "%v was logged once and called %v", e, outcome)
		case e.rejected && !forfeited:
			c.fail("late", "%v was rejected, and then %v", e, outcome)
		case e.firstOfferedMs-e.timeMs > lateness.Milliseconds()+clockErrorMs:
			c.fail("late", "%v was taken when it was %d ms old", e, e.firstOfferedMs-e.timeMs)
		}
		e.ackedAt = min(e.ackedAt, c.now)
	case codec.TooLate, codec.TooLateForgotten, codec.PredatesType:
		if age := l.nowMs() - e.timeMs; age < lateness.Milliseconds()-clockErrorMs {
			c.fail("late", "%v was rejected when it was %d ms old", e, age)
		}
		if (e.ackedAt != never || e.seen) && !forfeited {
			c.fail("late", "%v was saved, and then rejected", e)
		}
		e.rejected = true
	case codec.Unavailable, codec.WrongSchema: // the shard has no schema yet, or another
	default:
		c.fail("late", "%v got the outcome %v", e, outcome)
	}
}

// acknowledged judges the reply to a probe's write.
func (l *oracle) acknowledged(a *attempt, epoch replica.Epoch, outcomes []codec.Outcome) {
	if epoch < a.newestEpoch && epoch.Branch() == a.newestEpoch.Branch() {
		l.c.fail("fenced", "epoch %d committed %v, which arrived after epoch %d began", epoch, a.events, a.newestEpoch)
	}
	for i, e := range a.events {
		if outcomes[i].OK() && e.ackedAt == never || !outcomes[i].OK() && !e.rejected {
			l.c.fail("durable", "%v was called %v, which no primary has decided", e, outcomes[i])
		}
	}
}

// answer is what a probe or a client was told of one key.
type answer struct {
	key *key
	// askedAt is when the question was asked, and newestEpoch the highest that had a primary then.
	askedAt     time.Duration
	newestEpoch replica.Epoch
	served      api.Served
	// countsPending says that it may count events which aren't committed, and leftOut is an event that it need not count.
	countsPending bool
	leftOut       *event

	// shown has the bits of the events that it counts.
	shown    uint64
	complete bool
	// lacksDisk says that the sum is flagged for that reason. Only the count is then judged.
	lacksDisk bool
}

// shown judges the answer to a probe.
func (l *oracle) shown(p *process, r *read) {
	c, role := l.c, r.reply.Role
	c.stats["reads: "+role.String()]++
	var values [2]api.Answer
	if err := r.encoded().Decode(r.reply.Body, values[:]); err != nil {
		c.fail("crash", "decoding an answer: %v", err)
	}
	a := answer{
		key: r.key, askedAt: r.arrivedAt, newestEpoch: r.newestEpoch, countsPending: r.saves != nil,
		served: api.Served{Role: role.String(), Epoch: r.reply.Epoch, Staleness: time.Duration(r.reply.StalenessMs) * time.Millisecond},
	}
	l.judge(&a, &values[0], &values[1])
	r.shown, r.lacksDisk = a.shown, a.lacksDisk
	if r.mode == wire.PrimaryOnly && role != wire.RolePrimary || r.mode != wire.Secondary && role == wire.RoleSecondary {
		c.fail("fresh", "a read of mode %v was answered as %v", r.mode, role)
	}
	if r.saves != nil {
		l.shownPending(p, r, a.complete)
	}
}

// judge decodes a count and a sum into an answer, and holds that to the promises.
func (l *oracle) judge(a *answer, count, sum *api.Answer) {
	c, role, epoch := l.c, a.served.Role, replica.Epoch(a.served.Epoch)
	l.decode(a, count, sum)
	if epoch.Branch() < a.newestEpoch.Branch() {
		a.complete = false // see decided
	} else if role == api.RolePrimary && epoch < a.newestEpoch {
		c.fail("fenced", "the primary of epoch %d answered after epoch %d began", epoch, a.newestEpoch)
	}
	since := a.askedAt
	if role == api.RoleSecondary {
		since -= a.served.Staleness
		if a.served.Staleness > maxStaleness {
			c.fail("fresh", "a secondary that was %v behind answered", a.served.Staleness)
		}
	}
	if a.lacksDisk {
		l.judgeCountAlone(a, count, since)
	}
	for _, e := range a.key.events {
		switch shown := a.shown&e.bit != 0; {
		case shown && a.countsPending:
		case shown && e.logged == 0:
			c.fail("durable", "%v was counted, though it isn't committed", e)
		case shown && e.rejected && a.complete:
			c.fail("late", "%v was rejected, and is counted", e)
		case shown:
			e.seen = true
			if role == api.RolePrimary {
				e.shownAt = min(e.shownAt, c.now)
			}
		case !a.complete && (a.lacksDisk || l.recovered[a.key.shard]) || e == a.leftOut: // no other flag excuses a lack of saved events
		case e.ackedAt < since:
			c.fail("fresh", "a %v read that was asked at %v lacks %v, acknowledged at %v", role, a.askedAt, e, e.ackedAt)
		case e.shownAt < since && role != api.RoleSecondary:
			c.fail("fresh", "a %v read that was asked at %v lacks %v, which a primary showed at %v", role, a.askedAt, e, e.shownAt)
		}
	}
}

// judgeCountAlone holds the count of an answer from memory between the events that were acknowledged by a time, and all of them.
func (l *oracle) judgeCountAlone(a *answer, count *api.Answer, since time.Duration) {
	c, least := l.c, int64(0)
	c.stats["answers that lack the disk"]++
	for _, e := range a.key.events {
		if e.ackedAt < since && e != a.leftOut && !l.recovered[a.key.shard] {
			least++
		}
	}
	if count.Reason == codec.GapDisk.Reason() || count.Value < least || count.Value > int64(len(a.key.events)) {
		c.fail("fresh", "without the disk, %s has a count of %d where %d were acknowledged: %s", a.key.name, count.Value, least, count.Reason)
	}
}

// wasCountedAndCameTooLate reports whether a check has counted an event that the log then rejected. Its shard rightly marks it as missing.
func wasCountedAndCameTooLate(e *event) bool { return e.countedByItsCheck && e.loggedLate }

// lacksOverdueEvent reports whether a check has counted an event of the answer's key that is still unsaved, though its sender's time is up.
func (l *oracle) lacksOverdueEvent(a *answer) bool {
	return slices.ContainsFunc(a.key.events, func(e *event) bool {
		return e.countedByItsCheck && l.c.now-e.firstCountedAt > flow.SaveAfterTimeout && (e.logged == 0 || a.shown&e.bit == 0)
	})
}

func (l *oracle) decode(a *answer, count, sum *api.Answer) {
	c := l.c
	if a.lacksDisk = c.onDisk && sum.Reason == codec.GapDisk.Reason(); a.lacksDisk {
		return
	}
	a.shown, a.complete = uint64(sum.Value), sum.Complete
	if int64(bits.OnesCount64(a.shown)) != count.Value || a.shown>>len(a.key.events) != 0 {
		c.fail("once", "%s has %d events with the sum %b", a.key.name, count.Value, a.shown)
	}
	nowMs := sum.From.Add(window).UnixMilli()
	if askedMs := l.nowMs() - (c.now - a.askedAt).Milliseconds(); nowMs > l.nowMs()+clockErrorMs || nowMs < askedMs-1000-clockErrorMs {
		c.fail("clock", "the window of an answer is off by %d ms", nowMs-l.nowMs())
	}
	switch {
	case sum.Complete || l.recovered[a.key.shard]:
	case sum.Reason == codec.GapPending.Reason() && (a.key.hasMarkedEvent || l.marked[a.key.shard] || slices.ContainsFunc(a.key.events, wasCountedAndCameTooLate)):
	case sum.Reason == codec.GapPending.Reason() && (slices.ContainsFunc(a.key.events, a.lacksLateRescue) || l.wasInDoubt(a)):
	case sum.Reason == codec.GapPending.Reason() && l.refusesForLong && l.lacksOverdueEvent(a):
	case a.leftOut != nil && a.leftOut.logged > 0: // an event that is committed can no longer be left out
	default:
		c.fail("durable", "%s is incomplete for no cause: %s", a.key.name, sum.Reason)
	}
}

// seenEvents returns the events that any copy has counted.
func (k *key) seenEvents() (seen uint64) {
	for _, e := range k.events {
		if e.seen {
			seen |= e.bit
		}
	}
	return seen
}

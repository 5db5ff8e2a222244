package sim

import (
	"fmt"
	"math"
	"math/bits"
	"time"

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

// oracle is the plain list of events against which every reply is judged. It
// takes its times at the server, which is stricter than any client could be.
type oracle struct {
	c    *cluster
	keys [][]*key // by shard
	// recovered shards were recovered by an operator, and may answer that they are incomplete.
	recovered map[shardID]bool
	// shiftMs is how far all clocks are wrong together.
	shiftMs int64
}

type key struct {
	name   string
	shard  shardID
	query  codec.Query
	events []*event
}

type event struct {
	counted countedEvent
	key     *key
	bit     uint64
	timeMs  int64
	// logged counts the times that a primary took it, and saved those that it was called new.
	logged, saved int
	firstLoggedMs int64
	// ackedAt is when it was first called saved or a duplicate, and shownAt when a primary first counted it.
	ackedAt, shownAt time.Duration
	// seen is set once any copy has counted it.
	seen, rejected   bool
	lateFromTheStart bool
}

func (e *event) String() string { return fmt.Sprintf("%s/%d", e.key.name, bits.TrailingZeros64(e.bit)) }

func (l *oracle) init(c *cluster) {
	l.c, l.keys, l.recovered = c, make([][]*key, c.shards), map[shardID]bool{}
}

// nameIn returns a key that starts with the prefix and belongs to the shard.
func (l *oracle) nameIn(shard shardID, prefix string) string {
	for name := prefix; ; name += "+" {
		if owner, _ := l.c.codec.ShardOf("card", name); shardID(owner) == shard {
			return name
		}
	}
}

func (l *oracle) keyWithRoom(shard shardID, events int) *key {
	keys := l.keys[shard]
	if n := len(keys); n > 0 && len(keys[n-1].events)+events <= eventsPerKey {
		return keys[n-1]
	}
	k := &key{name: l.nameIn(shard, fmt.Sprintf("k%d.%d", shard, len(keys))), shard: shard}
	k.query, l.keys[shard] = l.plan(k.name).Queries[0], append(keys, k)
	return k
}

func (l *oracle) plan(key string) *codec.Plan {
	plan := new(codec.Plan)
	l.c.codec.Plan(plan, []api.Question{
		{Entity: "card", Key: key, Object: "count", Window: window},
		{Entity: "card", Key: key, Object: "sum", Window: window},
	})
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

func (l *oracle) logged(w *write) {
	for _, e := range w.events {
		e.logged++
		if e.logged == 1 {
			e.firstLoggedMs = l.nowMs()
		}
	}
}

// answered judges the reply to a write.
func (l *oracle) answered(a *attempt, at replica.Position, outcomes []codec.Outcome) {
	c := l.c
	// An operator's recovery doesn't wait for the old primary, whose history it voids.
	forfeited := l.recovered[a.key.shard]
	if at.Epoch < a.newestEpoch && at.Epoch.Lineage() == a.newestEpoch.Lineage() {
		c.fail("fenced", "epoch %d committed %v, which arrived after epoch %d began", at.Epoch, a.events, a.newestEpoch)
	}
	for i, e := range a.events {
		c.stats["events: "+outcomes[i].String()]++
		switch outcomes[i] {
		case codec.Saved, codec.Duplicate:
			if outcomes[i] == codec.Saved {
				e.saved++
			}
			switch {
			case e.saved > 1 && !forfeited:
				c.fail("once", "%v was saved twice: it was either lost or doubled", e)
			case outcomes[i] == codec.Duplicate && e.logged == 1:
				c.fail("once", "%v was sent once and called a duplicate", e)
			case e.rejected && !forfeited:
				c.fail("late", "%v was rejected, and then %v", e, outcomes[i])
			case e.firstLoggedMs-e.timeMs > lateness.Milliseconds()+clockErrorMs:
				c.fail("late", "%v was taken when it was %d ms old", e, e.firstLoggedMs-e.timeMs)
			}
			e.ackedAt = min(e.ackedAt, c.now)
		case codec.TooLate, codec.TooLateForgotten:
			if age := l.nowMs() - e.timeMs; age < lateness.Milliseconds()-clockErrorMs {
				c.fail("late", "%v was rejected when it was %d ms old", e, age)
			}
			if (e.ackedAt != never || e.seen) && !forfeited {
				c.fail("late", "%v was saved, and then rejected", e)
			}
			e.rejected = true
		case codec.Unavailable: // the shard has no schema yet
		default:
			c.fail("late", "%v got the outcome %v", e, outcomes[i])
		}
	}
}

// shown judges an answer. newestEpoch is the highest that had a primary when the node began to read.
func (l *oracle) shown(p *process, r *read, newestEpoch replica.Epoch) {
	c, role, epoch := l.c, r.reply.Role, replica.Epoch(r.reply.Epoch)
	c.stats[fmt.Sprint("reads: ", role)]++
	complete := l.decode(r)
	if epoch.Lineage() < newestEpoch.Lineage() {
		complete = false // see answered
	} else if role == wire.RolePrimary && epoch < newestEpoch {
		c.fail("fenced", "the primary of epoch %d answered after epoch %d began", epoch, newestEpoch)
	}

	if r.mode == wire.PrimaryOnly && role != wire.RolePrimary {
		c.fail("fresh", "a read for the primary alone was answered as %v", role)
	}
	if r.saves != nil {
		l.shownPending(p, r, complete)
	}

	since := r.arrivedAt
	if role == wire.RoleSecondary {
		staleness := time.Duration(r.reply.StalenessMs) * time.Millisecond
		since -= staleness
		if staleness > maxStaleness || r.mode != wire.Secondary {
			c.fail("fresh", "a secondary that was %v behind answered a read of mode %v", staleness, r.mode)
		}
	}
	for _, e := range r.key.events {
		switch shown := r.shown&e.bit != 0; {
		case shown && r.saves != nil:
		case shown && e.logged == 0:
			c.fail("durable", "%v was counted, though no primary took it", e)
		case shown && e.rejected && complete:
			c.fail("late", "%v was rejected, and is counted", e)
		case shown:
			e.seen = true
			if role == wire.RolePrimary {
				e.shownAt = min(e.shownAt, c.now)
			}
		case !complete:
		case e.ackedAt < since:
			c.fail("fresh", "a %v read that arrived at %v lacks %v, acknowledged at %v", role, r.arrivedAt, e, e.ackedAt)
		case e.shownAt < since && role != wire.RoleSecondary:
			c.fail("fresh", "a %v read that arrived at %v lacks %v, which a primary showed at %v", role, r.arrivedAt, e, e.shownAt)
		}
	}
}

// decode sets r.shown to the events that the answer counts, and reports whether it claims to be complete.
func (l *oracle) decode(r *read) (complete bool) {
	c := l.c
	var answers [2]api.Answer
	if err := r.encoded().Decode(r.reply.Body, answers[:]); err != nil {
		c.fail("crash", "decoding an answer: %v", err)
	}
	count, sum := answers[0], answers[1]
	r.shown = uint64(sum.Value)
	if int64(bits.OnesCount64(r.shown)) != count.Value || r.shown>>len(r.key.events) != 0 {
		c.fail("once", "%s has %d events with the sum %b", r.key.name, count.Value, r.shown)
	}
	nowMs := sum.From.Add(window).UnixMilli()
	if arrivedMs := l.nowMs() - (c.now - r.arrivedAt).Milliseconds(); nowMs > l.nowMs()+clockErrorMs || nowMs < arrivedMs-1000-clockErrorMs {
		c.fail("clock", "the window of an answer is off by %d ms", nowMs-l.nowMs())
	}
	if !sum.Complete && !l.recovered[r.key.shard] {
		c.fail("durable", "%s is incomplete for no cause: %s", r.key.name, sum.Reason)
	}
	return sum.Complete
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

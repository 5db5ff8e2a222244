package consume

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

// A consumer with alerts checks each record as a live caller would, with a check that saves the event first, but only for the entity types
// that it reads. The stream's own updates follow, and the shards find those of these types to be duplicates. It takes a partition in
// waves. A wave is a run of records of which no two share an entity that the check reads, so they can be checked at once:
//
//  1. Wait until the shards have taken all of the partition's earlier records, and know of all that it has lost.
//  2. If the check goes over lists, read those, and end the wave where one record reads a member that another updates.
//  3. Mark the entities whose IDs return (returns.go).
//  4. Check the wave's records.
//  5. Write their alerts, and wait for the brokers.
//  6. Queue their updates, which move the shards' offsets past them.
//
// So each entity gets a partition's records in their order, as it does with no alerts.
// A record that any shard has passed has had its alert, and needs no second check. One that no shard has passed has no successor
// in the cluster, so its check counts the same records of its partition however often it is repeated.
//
// A key's records take a wave each. So that no bot can hold the stream up, or use up its neighbours' turns, a key gets only so many in
// one fetch, and a consumer that is short of time gives none. A record without a turn is saved unchecked and reported as undecided,
// unless it is its key's first in a wave. The last record of a key that has too many always gets a turn, so that a bot is seen whole.
const (
	maxWaveRecords = 1024
	maxTurnsOfKey  = 64
	// maxOrderedWaves bounds the time for one fetch of a partition, for which the consumer's other partitions and its group wait.
	maxOrderedWaves = 256
	// maxOrderedLag, in milliseconds, is half the lag at which answers become incomplete.
	maxOrderedLag = 30_000
)

// checker is what a feed needs for its alerts.
type checker interface {
	findMembers(context.Context, []*candidate) error
	// alert must have kept a wave's alerts for good when it returns nil.
	alert(context.Context, *partition, []*candidate) error
}

// candidate is a record that may cause an alert.
type candidate struct {
	*event
	decoded api.Event
	keys    []string // of the entities that its check reads, or that it updates and another's check may read
	// shadowKeys are like keys, but only shadow values read them. They end no wave.
	shadowKeys []string
	// members are the keys that its hops go over. Until hasMembers, they are only those that the event itself adds to the lists.
	members    []string
	hasMembers bool
	shards     []int             // of its updates
	types      []schema.EntityID // likewise
	// removedBefore are the keys whose rows were removed since the last candidate, by records that are no events.
	removedBefore []string
	// isSurplus says that one of its keys has had all its turns, and endsSurplus that it is the last record of such a key.
	isSurplus, endsSurplus bool
	lacked                 []schema.FieldID // of its condition; see ingest.Decoder.FieldsInDoubt

	checked api.CheckResult
	err     *api.Error // why it has no values
}

func (c *candidate) isChecked() bool { return c.err == nil }

// addCandidate follows encode, for a record that is on time. rule may be nil.
func (r *Reader) addCandidate(e *event, rule *rule, lacks []ingest.Lack) {
	if !r.isEvent {
		for _, u := range r.updates {
			key, _, _ := codec.SplitUpdate(u.Data)
			r.removedKeys = append(r.removedKeys, string(key))
		}
		return
	}
	c := &candidate{event: e, decoded: r.last, removedBefore: r.removedKeys}
	r.removedKeys = nil
	c.decoded.Fields = slices.Clone(c.decoded.Fields)
	r.candidates = append(r.candidates, c)
	if rule == nil {
		c.err = errNoCondition
		return
	}
	c.lacked = r.decoder.FieldsInDoubt(rule.fields, lacks)
	for _, u := range r.updates {
		c.shards, c.types = append(c.shards, u.Shard), append(c.types, u.Entity)
		if key, _, _ := codec.SplitUpdate(u.Data); slices.Contains(rule.types, u.Entity) {
			c.addKey(key, slices.Contains(rule.servedTypes, u.Entity))
		}
	}
	r.answers = slices.Grow(r.answers[:0], len(rule.Values))[:len(rule.Values)]
	if c.err = rule.Plan(&r.plan, &c.decoded, c.decoded.Time, r.answers); c.err != nil {
		return
	}
	for i := range r.plan.Queries {
		c.addKey(r.plan.Queries[i].Key(), slices.ContainsFunc(r.plan.Queries[i].Questions, rule.isServed))
	}
	for i, hop := range rule.Hops {
		if rule.isServed(hop.Value) {
			c.members = rule.AppendListedKey(c.members, i, &r.plan)
		}
	}
}

func (c *candidate) addKey(key []byte, isServed bool) {
	switch key := string(key); {
	case slices.Contains(c.keys, key):
	case isServed:
		c.keys = append(c.keys, key)
	case !slices.Contains(c.shadowKeys, key):
		c.shadowKeys = append(c.shadowKeys, key)
	}
}

// countUsers returns how many of a wave's records have each key.
func countUsers(wave []*candidate) map[string]int {
	users := make(map[string]int, len(wave))
	for _, c := range wave {
		for _, key := range slices.Concat(c.keys, c.shadowKeys) {
			users[key]++
		}
	}
	return users
}

// advance queues the updates that a reader holds, up to a position, once their records have had their alerts.
func (f *Feed) advance(ctx context.Context, r *Reader, p *partition, to codec.Position) error {
	rest := slices.DeleteFunc(r.candidates, func(c *candidate) bool { return c.Offset < p.furthest || c.Offset >= to.Offset })
	findSurplus(rest)
	for waves := 0; len(rest) > 0; waves++ {
		if f.enqueue(p, rest[0].before, r.byShard); ctx.Err() != nil {
			return ctx.Err()
		}
		now := f.now.Load()
		shortOfTime := waves >= maxOrderedWaves || p.position().Clock < now-maxOrderedLag
		wave := cutWave(rest, now, shortOfTime)
		if slices.ContainsFunc(wave, (*candidate).isChecked) {
			if !f.awaitTaken(ctx, p) {
				return ctx.Err()
			}
			if len(wave) > 1 && len(f.rule.Hops) > 0 {
				if err := f.checker.findMembers(ctx, wave); err != nil {
					return err
				}
				wave = cutWave(wave, now, shortOfTime)
			}
			if err := errors.Join(f.tellLosses(ctx, p), f.markReturnsAhead(ctx, p, wave, r.byShard)); err != nil {
				return err
			}
		}
		if err := f.checker.alert(ctx, p, wave); err != nil {
			return err
		}
		rest = rest[len(wave):]
	}
	f.enqueue(p, to, r.byShard)
	return nil
}

// tellLosses doesn't leave a partition's losses to the shards' next commands, which follow the checks that should be in doubt.
func (f *Feed) tellLosses(ctx context.Context, p *partition) error {
	for shard := range p.queues {
		q := &p.queues[shard]
		p.mu.Lock()
		lost := q.lost
		p.mu.Unlock()
		if !lost.Empty() && lost != q.toldLost {
			if err := f.shards.advance(ctx, shard, f.stream, codec.OnlyLoss(p.number, lost)); err != nil {
				return err
			}
		}
		q.toldLost = lost
	}
	return nil
}

func findSurplus(records []*candidate) {
	type run struct {
		length int
		last   *candidate
	}
	runs := make(map[string]run, len(records))
	for _, c := range records {
		for _, key := range c.keys {
			r := runs[key]
			runs[key], c.isSurplus = run{r.length + 1, c}, c.isSurplus || r.length >= maxTurnsOfKey
		}
	}
	for _, r := range runs {
		r.last.endsSurplus = r.last.endsSurplus || r.length > maxTurnsOfKey
	}
}

// cutWave returns the next wave, and gives an error to each of its records that can't be checked.
func cutWave(rest []*candidate, now int64, shortOfTime bool) []*candidate {
	keys, members := map[string]bool{}, map[string]bool{}
	isKey := func(key string) bool { return keys[key] }
	isUsed := func(key string) bool { return keys[key] || members[key] }
	rest = rest[:min(len(rest), maxWaveRecords)]
	for i, c := range rest {
		for _, key := range c.removedBefore {
			keys[key] = keys[key] || i > 0 // what precedes the first is queued before the wave
		}
		switch {
		case c.err != nil:
		case c.decoded.Time.UnixMilli() < now-tooOldToCheck.Milliseconds():
			c.err = errTooOldToCheck
		case !slices.ContainsFunc(c.keys, isUsed) && !slices.ContainsFunc(c.members, isKey):
			for _, key := range c.members {
				members[key] = true
			}
		case (shortOfTime || c.isSurplus) && !c.endsSurplus:
			c.err = errNotInTurn
		default:
			return rest[:i]
		}
		for _, key := range c.keys {
			keys[key] = true
		}
	}
	return rest
}

// awaitTaken waits until the shards have all that is queued of a partition. It reports false if the context ends, or the partition is
// no longer this consumer's.
func (f *Feed) awaitTaken(ctx context.Context, p *partition) bool {
	for {
		p.mu.Lock()
		revoked, queued := p.revoked, slices.ContainsFunc(p.queues, func(q queue) bool { return len(q.updates) > 0 })
		p.mu.Unlock()
		if revoked || !queued {
			return !revoked
		}
		select {
		case f.hurry <- struct{}{}:
		default:
		}
		if !retry.Sleep(ctx, time.Millisecond) {
			return false
		}
	}
}

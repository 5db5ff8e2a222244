package consume

import (
	"context"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

// A consumer with alerts checks each record as a live caller would, with a check that saves the event first. The stream's own
// updates follow, and the shards find them to be duplicates. It takes a partition in waves. A wave is a run of records of which no
// two share an entity that the check reads, so they can be checked at once:
//
//  1. Wait until the shards have taken all of the partition's earlier records.
//  2. Check the wave's records.
//  3. Write their alerts, and wait for the brokers.
//  4. Queue their updates, which move the shards' offsets past them.
//
// So a record that any shard has passed has had its alert, and needs no second check. One that no shard has passed has no successor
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

// candidate is a record that may cause an alert.
type candidate struct {
	*event
	decoded api.Event
	keys    []string // of the entities that its check reads, or that it updates and another's check may read
	shards  []int    // of its updates
	// isSurplus says that one of its keys has had all its turns, and endsSurplus that it is the last record of such a key.
	isSurplus, endsSurplus bool

	checked api.CheckResult
	err     *api.Error // why it has no values
}

// addCandidate follows encode, for an event that is on time. check may be nil.
func (r *Reader) addCandidate(e *event, check *codec.NamedCheck) {
	c := &candidate{event: e, decoded: r.last}
	c.decoded.Fields = slices.Clone(c.decoded.Fields)
	r.candidates = append(r.candidates, c)
	if check == nil {
		c.err = errNoCondition
		return
	}
	for _, u := range r.updates {
		c.shards = append(c.shards, u.Shard)
		key, _, _ := codec.SplitUpdate(u.Data)
		entity := r.codec.Schema().EntityByID(codec.EntityOf(key)).Name
		if slices.ContainsFunc(check.Values, func(v schema.CheckValue) bool { return v.Entity == entity }) {
			c.keys = append(c.keys, string(key))
		}
	}
	r.answers = slices.Grow(r.answers[:0], len(check.Values))[:len(check.Values)]
	if c.err = check.Plan(&r.plan, &c.decoded, c.decoded.Time, r.answers); c.err == nil {
		for i := range r.plan.Queries {
			c.keys = append(c.keys, string(r.plan.Queries[i].Key()))
		}
	}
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
		wave := cutWave(rest, now, waves >= maxOrderedWaves || p.position().Clock < now-maxOrderedLag)
		if slices.ContainsFunc(wave, func(c *candidate) bool { return c.err == nil }) && !f.awaitTaken(ctx, p) {
			return ctx.Err()
		}
		if err := f.alert(ctx, p, wave); err != nil {
			return err
		}
		rest = rest[len(wave):]
	}
	f.enqueue(p, to, r.byShard)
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
			if r := runs[key]; r.last != c { // a record may have a key twice
				runs[key], c.isSurplus = run{r.length + 1, c}, c.isSurplus || r.length >= maxTurnsOfKey
			}
		}
	}
	for _, r := range runs {
		r.last.endsSurplus = r.last.endsSurplus || r.length > maxTurnsOfKey
	}
}

// cutWave returns the next wave, and gives an error to each of its records that can't be checked.
func cutWave(rest []*candidate, now int64, shortOfTime bool) []*candidate {
	keys := map[string]bool{}
	rest = rest[:min(len(rest), maxWaveRecords)]
	for i, c := range rest {
		switch {
		case c.err != nil:
		case c.decoded.Time.UnixMilli() < now-tooOldToCheck.Milliseconds():
			c.err = errTooOldToCheck
		case !slices.ContainsFunc(c.keys, func(key string) bool { return keys[key] }):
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

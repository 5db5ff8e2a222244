package erasure

import (
	"context"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// leads are how far each try puts a cutoff past the newest event, in milliseconds. The events that a shard saves while the
// proposal is on its way must not pass it.
var leads = []int64{100, 300, 1000, 3000, maxLead, maxLead, maxLead}

const maxLead = 10_000

// roomPause is the time between two tries at a full blocklist. Each try is an entry in every shard's log.
const roomPause = 5 * time.Second

var errTooSlow = api.Errorf(api.CodeUnavailable, "the shards were too slow to agree on the erasure's time")

// agreeOnCutoff gives new erasures a cutoff that every shard has accepted as past all its events.
func (r *run) agreeOnCutoff(ctx context.Context, targets []*target) error {
	if len(targets) == 0 {
		return nil
	}
	var earliest int64
	for _, t := range targets {
		earliest = max(earliest, t.earliest)
	}
	for _, lead := range leads {
		// Some shards may have an interrupted call's proposal, or may yet get it. With an earlier cutoff, only the others would count the events in between.
		if slices.ContainsFunc(targets, func(t *target) bool { return t.wasBegun }) {
			lead = maxLead
		}
		err := r.onceThereIsRoom(ctx, func() error {
			states, err := r.shardStates(ctx)
			if err != nil {
				return err
			}
			cutoff := earliest
			for _, s := range states {
				cutoff = max(cutoff, s.Now+lead, s.Newest+lead)
			}
			for _, t := range targets {
				t.cutoff = cutoff
			}
			return r.sendCutoffs(ctx, codec.ProposeCutoff, targets, states)
		})
		if !isExactly(err, errOvertaken) {
			return err
		}
	}
	return errTooSlow
}

// findPending asks the shards for the cutoffs that other calls have left unfinished.
func (r *run) findPending(ctx context.Context, targets []*target, states []codec.ErasureState) error {
	for _, reference := range r.references {
		for targets := range slices.Chunk(targets, codec.MaxMentions) {
			blocking, asked := r.blockingOf(reference, targets)
			blocking.Times = nil
			question := codec.Inspection{Kind: codec.InspectPending, Batch: blocking.Command()}
			err := r.eachShard(ctx, Finding, func(ctx context.Context, shard int) error {
				if !states[shard].HasPending || len(asked) == 0 {
					return nil
				}
				answer, err := r.inspect(ctx, shard, question)
				if err != nil {
					return err
				}
				return r.notePending(asked, answer)
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *run) notePending(asked []*target, answer []byte) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	cutoffs := codec.NewReader(answer)
	for _, t := range asked {
		t.pending = max(t.pending, cutoffs.Time())
	}
	if !cutoffs.Done() {
		return codec.ErrMalformed
	}
	return nil
}

// blockingOf returns the cutoffs of the targets whose keys a reference's fields can hold, and each entry's target.
func (r *run) blockingOf(reference Reference, targets []*target) (blocking codec.Blocking, held []*target) {
	blocking = codec.Blocking{Version: r.codec.Schema().Version, Reference: reference.Reference}
	for _, t := range targets {
		for _, hash := range r.codec.BlockedHashes(reference.Reference, t.key) {
			blocking.Add(codec.AllEvents, hash, t.cutoff)
			held = append(held, t)
		}
	}
	return blocking, held
}

// entriesPerKey returns how much of a blocklist's room each target takes.
func (r *run) entriesPerKey() (entries int) {
	for _, reference := range r.references {
		entries += reference.HashesPerKey()
	}
	return entries
}

// imposeCutoffs blocks the keys of erasures that have their cutoffs already.
func (r *run) imposeCutoffs(ctx context.Context, targets []*target, states []codec.ErasureState) error {
	if err := r.onceThereIsRoom(ctx, func() error { return r.sendCutoffs(ctx, codec.ImposeCutoff, targets, states) }); err != nil {
		return err
	}
	reaches := map[string]Extent{}
	for _, t := range targets {
		if t.Reach > t.cutoff && slices.ContainsFunc(states, t.mayBeUndoneOn) {
			reaches[string(t.key)] = Extent{DoubtfulBefore: t.Reach + 1}
		}
	}
	return r.onceThereIsRoom(ctx, func() error { return r.block(ctx, r.blockingsOf(r.references, reaches)) })
}

// sendCutoffs tells every shard of the targets' cutoffs, also if nothing can hold the keys yet: the schema may gain a sequence of them.
func (r *run) sendCutoffs(ctx context.Context, action codec.CutoffAction, targets []*target, states []codec.ErasureState) error {
	var commands []codec.Cutoff
	for _, reference := range r.references {
		if blocking, held := r.blockingOf(reference, targets); len(held) > 0 {
			commands = append(commands, codec.Cutoff{Action: action, Blocking: blocking})
		}
	}
	return r.eachShard(ctx, Blocking, func(ctx context.Context, shard int) error {
		for _, command := range commands {
			command.RecoveredAt = states[shard].RecoveredAt
			if err := r.submit(ctx, shard, command.Command()); err != nil {
				return err
			}
		}
		return nil
	})
}

// onceThereIsRoom calls block again while a blocklist is full, if the eraser may wait.
func (e *Eraser) onceThereIsRoom(ctx context.Context, block func() error) error {
	for {
		if err := block(); !isExactly(err, errBlocklistFull) || !e.WaitsForRoom {
			return err
		}
		if err := e.wait(ctx, WaitingForRoom, roomPause); err != nil {
			return err
		}
	}
}

// blockingsOf returns the blocklists' entries for encoded keys that were erased earlier.
func (e *Eraser) blockingsOf(references []Reference, erased map[string]Extent) (blockings []codec.Blocking) {
	for _, r := range references {
		blocking := codec.Blocking{Version: e.codec.Schema().Version, Reference: r.Reference}
		for _, key := range r.keysOf(erased) {
			for _, hash := range e.codec.BlockedHashes(r.Reference, []byte(key)) {
				erased[key].In(r).AddTo(&blocking, hash)
			}
		}
		blockings = append(blockings, blocking.Split()...)
	}
	return blockings
}

// block puts entries on every shard's blocklist.
func (e *Eraser) block(ctx context.Context, blockings []codec.Blocking) error {
	for _, blocking := range blockings {
		command := blocking.Command()
		if err := e.eachShard(ctx, Blocking, func(ctx context.Context, shard int) error { return e.submit(ctx, shard, command) }); err != nil {
			return err
		}
	}
	return nil
}

// awaitCutoffs returns once every shard's clock has passed the cutoffs, so that an event which happens afterwards counts.
func (r *run) awaitCutoffs(ctx context.Context) ([]codec.ErasureState, error) {
	var latest int64
	for _, t := range r.targets {
		latest = max(latest, t.Time)
	}
	for {
		states, err := r.shardStates(ctx) // which also shows that no shard has a schema with more places to search
		if err != nil {
			return nil, err
		}
		slowest := slices.MinFunc(states, func(a, b codec.ErasureState) int { return int(a.Now - b.Now) })
		if slowest.Now > latest {
			return states, nil
		}
		if r.wait(ctx, WaitingForCutoff, time.Duration(latest+1-slowest.Now)*time.Millisecond) != nil {
			return nil, api.Errorf(api.CodeUnavailable, "the erasure is done, as of %s, but the call ended before that time. "+
				"It lies past every saved event, so a sender's clock may be fast", FormatTime(latest))
		}
	}
}

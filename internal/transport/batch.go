package transport

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// batchWindow is how many checks of a batch are unanswered at once. They are enough to share their frames, and so few that another
// caller's check never queues behind a whole batch at a node.
const batchWindow = 64

// batchMembers bounds the window of a check with `over`, by the members that its unanswered checks may ask about.
const batchMembers = 256

// windowFor returns how many checks of this name may be unanswered at once.
func windowFor(current *codec.Codec, name string, withShadows bool) int {
	members := 0
	if named, err := current.Check(name); err == nil { // or else the first check gets the error, or a newer schema
		for _, hop := range named.Hops {
			if withShadows || !named.Values[hop.Value].Shadow {
				members += cmp.Or(named.Values[hop.List].Last, schema.MaxMembers)
			}
		}
	}
	return min(max(batchMembers/max(members, 1), 1), batchWindow)
}

// batchCheck is the Receiver of one check of a batch.
type batchCheck struct {
	index  int
	result *api.CheckResult
	err    *api.Error
	ended  chan<- *batchCheck // it has room
}

func (k *batchCheck) Receive(result api.CheckResult, err *api.Error) {
	*k.result, k.err = result, err
	k.ended <- k
}

// CheckBatch runs a named check for each of some events, and saves none. holdAnswer may be nil, and is as for CheckWithin.
func (c *Client) CheckBatch(ctx context.Context, batch api.Batch, holdAnswer func(bytes int) *api.Error) ([]api.CheckResult, error) {
	switch {
	case batch.Name == "":
		return nil, api.Errorf(api.CodeInvalid, "name: is missing")
	case len(batch.Events) > api.MaxBatch:
		return nil, api.Errorf(api.CodeTooLarge, "events: a batch holds at most %d", api.MaxBatch)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ctx, release := c.withTimeout(ctx)
	defer release()
	var (
		results = make([]api.CheckResult, len(batch.Events))
		ended   = make(chan *batchCheck, batchWindow)
		failure *api.Error
		shadows = client.NewShadowBudget(c.optionsOf(ctx))
	)
	hold := func(bytes int) *api.Error {
		if shadows.NoteAnswer(bytes); holdAnswer == nil {
			return nil
		}
		return holdAnswer(bytes)
	}
	for next, open := 0, 0; open > 0 || next < len(results) && failure == nil; open-- {
		for window := windowFor(c.directory.view().Codec, batch.Name, !shadows.IsSpent(now())); open < window && next < len(results) && failure == nil; open, next = open+1, next+1 {
			check := api.Check{Name: batch.Name, Event: &batch.Events[next], Save: api.SaveNo, Read: batch.Read, Partial: batch.Partial}
			options, done := c.optionsOf(ctx), &batchCheck{index: next, result: &results[next], ended: ended}
			options.ShadowBudget = shadows
			c.start(newCall{call: client.NewCheck(c.directory.view(), options, check, hold, done), ctx: ctx}, flusher)
		}
		if k := <-ended; k.err != nil && failure == nil {
			if failure = c.failInBatch(&batch, k); failure != nil {
				cancel()
			}
		}
	}
	if failure != nil {
		return nil, failure
	}
	return results, nil
}

// failInBatch returns the error with which one check fails its batch. In a partial batch, a check that ran out of time or was refused
// for the moment gets that error for each of its values instead.
func (c *Client) failInBatch(batch *api.Batch, k *batchCheck) *api.Error {
	current := c.directory.view().Codec
	switch named, _ := current.Check(batch.Name); {
	case batch.Partial && k.err.Retryable && named != nil:
		*k.result = api.CheckResult{
			Answers: slices.Repeat([]api.Answer{{Err: k.err}}, len(named.Names)), Names: named.Names, SchemaVersion: current.Schema().Version, At: time.Now(),
		}
		named.SplitShadow(k.result)
		return nil
	case k.err.Code == api.CodeInvalid || k.err.Code == api.CodeOverflow:
		return api.Errorf(k.err.Code, "events[%d]: %s", k.index, k.err.Message)
	}
	return k.err
}

// Package target connects the benchmark to Lately: the load generator through the Go client or through HTTP and JSON,
// and the probes through the nodes' metrics.
package target

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/proof/bench/load"
	"github.com/latelydb/lately/internal/proof/oracle"
	"github.com/latelydb/lately/internal/proof/workload"
	"github.com/latelydb/lately/internal/wire/retry"
)

// Client is a load.Store on the Go client.
type Client struct {
	// ByName makes it ask for the check of NamedSchema.
	ByName bool

	client   *lately.Client
	workload *workload.Workload
	calls    load.Calls
	watched  []int // shards

	checkBy, recordBy deadlines
	importers         sync.Pool
}

// Dial connects to a cluster.
func Dial(ctx context.Context, config lately.Config, w *workload.Workload, calls load.Calls) (*Client, error) {
	client, err := lately.Dial(ctx, config)
	if err != nil {
		return nil, err
	}
	c := &Client{client: client, workload: w, calls: calls}
	c.checkBy.after, c.recordBy.after = calls.CheckTimeout, calls.RecordTimeout
	c.importers.New = func() any { return new(renderer) }
	return c, nil
}

// Watch marks as Neighbour the checks that touch a shard which holds an entity that attack keeps asking about.
func (c *Client) Watch(ctx context.Context, attack *workload.Workload) error {
	samples := attack.AppendChunk(nil, workload.History{Events: 2}, 0)
	e := samples[0]
	for _, q := range attack.Questions {
		o := &attack.Objects[q.Object]
		if e.Values[o.Key] != samples[1].Values[o.Key] {
			continue
		}
		location, err := c.client.Locate(ctx, o.Entity, string(attack.Fields[o.Key].AppendText(nil, e.Values[o.Key])))
		if err != nil {
			return err
		}
		c.watched = append(c.watched, location.Shard)
	}
	return nil
}

// Datagrams returns how many the client has sent.
func (c *Client) Datagrams() uint64 { return c.client.Stats().Datagrams }

// Close closes the connections.
func (c *Client) Close() error { return c.client.Close() }

// deadlines shares one context among the calls of a twentieth of their timeout, since a
// context for each would cost more than the call.
type deadlines struct {
	after time.Duration

	mu      sync.Mutex // a bot may share the client
	ctx     context.Context
	renewAt time.Time
}

func (d *deadlines) next() context.Context {
	d.mu.Lock()
	defer d.mu.Unlock()
	shared := min(d.after/20, 100*time.Millisecond)
	if time.Until(d.renewAt) <= 0 {
		ctx, cancel := context.WithTimeout(context.Background(), d.after+shared)
		context.AfterFunc(ctx, cancel)
		d.ctx, d.renewAt = ctx, time.Now().Add(shared)
	}
	return d.ctx
}

// recordCall is reused with its batch.
type recordCall struct {
	renderer
	done func([]lately.Result, error)
}

// Record implements load.Store.
func (c *Client) Record(b *load.Batch) {
	call, reused := b.Scratch.(*recordCall)
	if !reused {
		call = &recordCall{done: func(results []lately.Result, err error) {
			if results == nil {
				b.Fail(cause(err))
				return
			}
			for i := range results {
				if !results[i].Status.OK() {
					b.Failures[i] = string(results[i].Err.Code)
				}
			}
			b.Done()
		}}
		b.Scratch = call
	}
	if !c.calls.Blocking {
		c.client.RecordAsync(c.recordBy.next(), call.render(c.workload, b.Events...), call.done)
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), c.calls.RecordTimeout)
		defer cancel()
		call.done(c.client.Record(ctx, call.render(c.workload, b.Events...)...))
	}()
}

// checkCall is reused as soon as its check is answered, as a handler's memory would be. The check itself lasts until its event is
// acknowledged, which in a fleet is long enough to leave the processor's cache.
type checkCall struct {
	renderer
	workload  *workload.Workload // of the questions
	questions []lately.Question
	answers   []lately.Answer
	done      func(lately.CheckResult, error)

	from    *Client
	check   *load.Check
	request lately.Check
}

var checkCalls sync.Pool

func newCheckCall(w *workload.Workload) *checkCall {
	if call, reused := checkCalls.Get().(*checkCall); reused && call.workload == w {
		return call
	}
	call := &checkCall{workload: w, answers: make([]lately.Answer, len(w.Questions))}
	call.done = call.end
	for _, q := range w.Questions {
		o := &w.Objects[q.Object]
		call.questions = append(call.questions, lately.Question{Entity: o.Entity, Object: o.Name, Window: q.Window, Last: o.Last()})
	}
	return call
}

func (call *checkCall) end(result lately.CheckResult, err error) {
	check := call.check
	if err != nil {
		check.Failure = cause(err)
	} else {
		call.answers = result.Answers // a named check may have more values than the workload has questions
		call.from.readAnswers(check, result.Answers[:len(call.questions)])
	}
	checkCalls.Put(call)
	check.Done()
}

// onResultOf returns the check's OnResult, which is reused with the check.
func onResultOf(check *load.Check) func(lately.Result) {
	if check.Scratch == nil {
		check.Scratch = func(result lately.Result) {
			if result.Status.OK() {
				check.Saved("")
			} else {
				check.Saved(string(result.Err.Code))
			}
		}
	}
	return check.Scratch.(func(lately.Result))
}

// Check implements load.Store.
func (c *Client) Check(check *load.Check) {
	w := c.workload
	call := newCheckCall(w)
	call.from, call.check = c, check
	event := &call.render(w, check.Event)[0]
	for i, q := range w.Questions {
		o := &w.Objects[q.Object]
		call.questions[i].Key = valueOf(event, check.Event.Carries, o.Key).String()
		if q.Member {
			call.questions[i].Member = valueOf(event, check.Event.Carries, o.Input)
		}
	}
	request := lately.Check{Questions: call.questions, Into: call.answers}
	if c.ByName {
		request = lately.Check{Name: "bench", Event: event, Save: lately.SaveNo, Into: call.answers}
	}
	if check.SaveFirst {
		request.Event, request.Save = event, lately.SaveFirst
	}
	if check.SaveAfter {
		request.Event, request.Save, request.OnResult = event, lately.SaveAfter, onResultOf(check)
	}
	if c.calls.AnyFresh {
		request.Read = lately.ReadAnyFresh
	}
	if !c.calls.Blocking {
		c.client.CheckAsync(c.checkBy.next(), request, call.done)
		return
	}
	call.from, call.request = c, request
	handlers.start(call)
}

// run makes the blocking call.
func (call *checkCall) run() {
	ctx, cancel := context.WithTimeout(context.Background(), call.from.calls.CheckTimeout)
	defer cancel()
	call.done(call.from.client.Check(ctx, call.request))
}

func (c *Client) readAnswers(check *load.Check, answers []lately.Answer) {
	w := c.workload
	for i := range answers {
		a, o := &answers[i], &w.Objects[w.Questions[i].Object]
		lowerBound := !a.Complete && isLowerBound(w.Questions[i], check, a.Reason)
		check.Incomplete = check.Incomplete || lowerBound
		check.MayMissConcurrent = check.MayMissConcurrent || a.Served.MayMissConcurrent
		check.RefusingWrites = check.RefusingWrites || a.Served.RefusingWrites
		check.Neighbour = check.Neighbour || slices.Contains(c.watched, a.Served.Shard)
		if check.Answers == nil || !check.Event.Followed.Has(o.Key) {
			continue
		}
		items := make([]oracle.Item, 0, a.Items.Len())
		a.Items.Scan(func(item lately.Item) bool {
			var e workload.Event
			for _, f := range item.Fields {
				w.SetText(&e, f.Name, f.Value.String())
			}
			items = append(items, oracle.Item{Time: item.Time.UnixMilli(), Digest: e.Digest(workload.AllFields)})
			return true
		})
		check.Answers[i] = oracle.Answer{Value: a.Value, Items: items, From: a.From.UnixMilli(), LowerBound: lowerBound, Reason: a.Reason}
	}
}

// importRetry sends a chunk again unless it is refused for good: nodes push large chunks back.
var importRetry = retry.Policy{MinPause: 10 * time.Millisecond, MaxPause: 500 * time.Millisecond, Share: 0.25, IsFinal: func(err error) bool {
	refusal, ok := errors.AsType[*lately.Error](err)
	return ok && !refusal.Retryable
}}

// Import implements load.Store.
func (c *Client) Import(ctx context.Context, h workload.History, chunk uint64, events []workload.Event) error {
	r := c.importers.Get().(*renderer)
	defer c.importers.Put(r)
	request := lately.Import{
		Job: fmt.Sprintf("bench-%x-%d", h.Seed, h.End.UnixMilli()), Chunk: chunk, Before: h.End,
		Disjoint:  true, // they are new, whatever else the cluster has from their period
		UniqueIDs: !h.RememberIDs, Events: r.render(c.workload, events...),
	}
	return importRetry.Within(ctx, 2*time.Minute, func(ctx context.Context) error {
		_, err := c.client.Import(ctx, request)
		return err
	})
}

// cause names an error in a way that many failures share.
func cause(err error) string {
	if refusal, ok := errors.AsType[*lately.Error](err); ok {
		return string(refusal.Code)
	}
	return err.Error()
}

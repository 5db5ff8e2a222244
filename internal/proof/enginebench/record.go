package main

import (
	"bufio"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/proof/workload"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// roundsAtOnce are drawn in parallel, and then applied in parallel.
const roundsAtOnce = 20

// The recording does not depend on the number of workers.
var workers = min(runtime.GOMAXPROCS(0), roundsAtOnce)

// recorder builds the state of a node.
type recorder struct {
	workload *workload.Workload
	codec    *codec.Codec
	pool     *engine.Pool
	shards   []*engine.Shard
	appliers [roundsAtOnce]engine.Applier
	now      int64
}

func record(args []string) error {
	flags := flag.NewFlagSet("record PREFIX", flag.ExitOnError)
	name := flags.String("workload", "tallowmere", "tallowmere, api or game")
	accounts := flags.Uint64("accounts", 1_875_000, "the population")
	history := flags.Uint64("history", 100, "imported events for each account")
	rate := flags.Int("rate", 66_667, "live events a second")
	live := flags.Duration("live", 11*time.Minute, "live traffic before the state is saved")
	traced := flags.Duration("trace", 40*time.Second, "live traffic in the trace")
	rules := flags.Uint("rules", uint(codec.NewestRules), "the format version, which every contender must know")
	_ = flags.Parse(args) // it exits on an error
	newWorkload := map[string]func(accounts, seed uint64) *workload.Workload{
		"tallowmere": workload.Tallowmere, "api": workload.APIGateway, "game": workload.Game,
	}[*name]
	if newWorkload == nil || flags.NArg() != 1 {
		return errors.New("record needs a known workload, and the prefix of its files")
	}
	debug.SetGCPercent(800)
	r, err := newRecorder(newWorkload(*accounts, 1), codec.Rules(*rules))
	if err != nil {
		return err
	}
	r.importHistory(*history)
	r.sweep()
	r.printBytes("after the import")
	r.drawLive(*live, *rate, false, r.apply)
	r.sweep()
	r.printBytes("after live traffic")
	if err := saveState(flags.Arg(0), r.shards); err != nil {
		return err
	}
	return writeFile(flags.Arg(0)+".trace", func(out *bufio.Writer) {
		r.drawLive(*traced, *rate, true, func(rounds []round) {
			for i := range rounds {
				_, _ = out.Write(rounds[i].appendTo(nil))
			}
		})
	})
}

func newRecorder(w *workload.Workload, rules codec.Rules) (*recorder, error) {
	parsed, err := schema.Parse(w.Schema)
	if err != nil {
		return nil, err
	}
	r := &recorder{
		workload: w, codec: codec.New(parsed, secret, shardCount), pool: engine.NewPool(),
		now: time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC).UnixMilli(),
	}
	setUp := round{now: r.now}
	entry := codec.AppendCommand(codec.AppendCommand(nil, codec.SetRules(rules)), codec.SetSchema(parsed))
	for i := range shardCount {
		r.shards = append(r.shards, engine.NewShard(r.pool, secret, i, shardCount))
		setUp.entries = append(setUp.entries, message{i, entry})
	}
	r.apply([]round{setUp})
	return r, nil
}

// inParallel calls work for each number below count. One worker gets all the numbers that are equal modulo workers.
func inParallel(count int, work func(i int)) {
	var group sync.WaitGroup
	for worker := range workers {
		group.Go(func() {
			for i := worker; i < count; i += workers {
				work(i)
			}
		})
	}
	group.Wait()
}

func (r *recorder) apply(rounds []round) {
	inParallel(workers, func(worker int) {
		var jobs []engine.Job
		for _, round := range rounds {
			for _, entry := range round.entries {
				if entry.shard%workers == worker {
					jobs = append(jobs, engine.Job{Shard: r.shards[entry.shard], Stamp: round.now, Data: entry.data})
				}
			}
		}
		r.appliers[worker].Apply(jobs)
	})
}

// sweep makes the three passes that it takes to trim, to pack each size of block, and to move slabs down.
func (r *recorder) sweep() {
	for range 3 {
		inParallel(shardCount, func(i int) {
			for more := true; more; {
				more = r.shards[i].Sweep()
			}
		})
	}
}

func (r *recorder) printBytes(when string) {
	var idBytes, ids int64
	for _, shard := range r.shards {
		stats := shard.Stats()
		idBytes += stats.IDBytes
		ids += stats.IDs
	}
	perAccount := (r.pool.Resident() - idBytes) / int64(r.workload.Accounts)
	fmt.Printf("%s: %d bytes an account, and %d MB for %d IDs\n", when, perAccount, idBytes/1e6, ids)
}

func (r *recorder) importHistory(perAccount uint64) {
	w := r.workload
	history := workload.History{Seed: 1, Events: w.Accounts * perAccount, End: time.UnixMilli(r.now), Span: w.HistorySpan}
	for first := uint64(0); first < history.Chunks(); first += roundsAtOnce {
		rounds := make([]round, min(roundsAtOnce, history.Chunks()-first))
		inParallel(len(rounds), func(i int) {
			imported := api.Import{Job: "history", Chunk: first + uint64(i), UniqueIDs: true, Disjoint: true}
			for _, e := range w.AppendChunk(nil, history, imported.Chunk) {
				imported.Events = append(imported.Events, r.render(&e))
			}
			chunk, err := r.codec.NewChunk(&imported)
			mustEncode(err)
			rounds[i] = round{now: r.now, entries: encode(chunk.NewEncoder(), imported.Events)}
		})
		r.apply(rounds)
	}
}

// drawLive passes a stretch of live traffic to use, a few rounds at a time.
func (r *recorder) drawLive(length time.Duration, rate int, withChecks bool, use func([]round)) {
	for end := r.now + length.Milliseconds(); r.now < end; r.now += roundsAtOnce * roundMillis {
		rounds := make([]round, roundsAtOnce)
		inParallel(len(rounds), func(i int) {
			rounds[i] = r.drawRound(r.now+int64(i+1)*roundMillis, rate*roundMillis/1000, withChecks)
		})
		use(rounds)
	}
}

func (r *recorder) drawRound(now int64, count int, withChecks bool) round {
	const maxLateMillis = 290_000
	drawn := round{now: now}
	random := rand.New(rand.NewPCG(uint64(now), 1))
	events := make([]api.Event, count)
	for i := range events {
		if i > 0 && random.Float64() < r.workload.ResentShare {
			events[i] = events[random.IntN(i)]
			continue
		}
		e := workload.Event{ID: [2]uint64{random.Uint64(), random.Uint64()}, Time: now}
		r.workload.Draw(random, &e)
		if random.Float64() < r.workload.LateShare {
			e.Time -= random.Int64N(maxLateMillis)
		}
		events[i] = r.render(&e)
		if e.Checked && withChecks {
			r.addCheck(&drawn, r.questions(&e), &events[i])
		}
	}
	drawn.entries = encode(r.codec.NewEncoder(), events)
	return drawn
}

func (r *recorder) addCheck(to *round, questions []api.Question, event *api.Event) {
	var plain, withEvent codec.Plan
	r.codec.Plan(&plain, questions)
	r.codec.Plan(&withEvent, questions)
	updates, _, _, err := r.codec.NewEncoder().Append(nil, nil, event)
	mustEncode(err)
	r.codec.SaveAfter(&withEvent, updates)
	for _, q := range plain.Queries {
		to.plain = append(to.plain, message{q.Shard, q.Data})
	}
	for _, q := range withEvent.Queries {
		to.withEvent = append(to.withEvent, message{q.Shard, q.Data})
	}
	to.checks++
}

func (r *recorder) text(e *workload.Event, field int) string {
	return string(r.workload.Fields[field].AppendText(nil, e.Values[field]))
}

func (r *recorder) render(e *workload.Event) api.Event {
	fields := make([]api.Field, 0, len(r.workload.Fields))
	for i, field := range r.workload.Fields {
		switch {
		case !e.Carries.Has(i):
		case field.Type == workload.Int:
			fields = append(fields, api.Int(field.Name, int64(e.Values[i])))
		default:
			fields = append(fields, api.String(field.Name, r.text(e, i)))
		}
	}
	return api.Event{ID: string(e.AppendID(nil)), Time: time.UnixMilli(e.Time), Fields: fields}
}

func (r *recorder) questions(e *workload.Event) []api.Question {
	questions := make([]api.Question, len(r.workload.Questions))
	for i, q := range r.workload.Questions {
		o := &r.workload.Objects[q.Object]
		questions[i] = api.Question{Entity: o.Entity, Key: r.text(e, o.Key), Object: o.Name, Window: q.Window}
		if q.Member {
			questions[i].Member = api.StringValue(r.text(e, o.Input))
		}
	}
	return questions
}

// encode returns an entry for each shard that the events reach.
func encode(encoder *codec.Encoder, events []api.Event) (entries []message) {
	var (
		builders [shardCount]codec.Builder
		updates  []codec.Update
		buffer   []byte
		err      *api.Error
	)
	for i := range builders {
		builders[i].Reset(encoder)
	}
	for i := range events {
		updates, buffer, _, err = encoder.Append(updates[:0], buffer[:0], &events[i])
		mustEncode(err)
		for _, u := range updates {
			builders[u.Shard].Add(u.Data)
		}
	}
	for i := range builders {
		if builders[i].Len() > 0 {
			buffer = builders[i].AppendTo(buffer[:0])
			entries = append(entries, message{i, codec.AppendCommand(nil, buffer)})
		}
	}
	return entries
}

// mustEncode panics, since only a bug makes a workload produce an event that its own schema refuses.
func mustEncode(err *api.Error) {
	if err != nil {
		panic(err)
	}
}

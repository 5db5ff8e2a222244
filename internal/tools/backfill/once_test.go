package backfill

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A way of counting once brings some events, perhaps only in part, and returns the function that brings them again.
var waysOfCountingOnce = map[string]func(*world) (again func()){
	"IDs":           (*world).countByIDs,
	"backlog IDs":   (*world).countByBacklogIDs,
	"a fill's IDs":  (*world).countByFillIDs,
	"chunk numbers": (*world).countByChunkNumbers,
	"the ledger":    (*world).countByLedger,
	"offsets":       (*world).countByOffsets,
	"notes":         (*world).countByNotes,
}

// A disturbance comes between the two. It is given a backup from before the first.
var disturbances = map[string]func(*world, backup){
	"a repair":        (*world).disturbByRepair,
	"a schema change": (*world).disturbBySchemaChange,
	"an erasure":      (*world).disturbByErasure,
	"a restore":       (*world).disturbByRestore,
}

// TestEachWayOfCountingOnceOutlastsEachDisturbance checks every complete answer after the second try. One repair must
// then make all answers complete, so that no case passes for its flags alone.
func TestEachWayOfCountingOnceOutlastsEachDisturbance(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	count := max(*seeds/2, 1)
	if testing.Short() {
		count = 1
	}
	for _, way := range slices.Sorted(maps.Keys(waysOfCountingOnce)) {
		for _, disturbance := range slices.Sorted(maps.Keys(disturbances)) {
			t.Run(way+"/"+disturbance, func(t *testing.T) {
				t.Parallel()
				for seed := *firstSeed; seed < *firstSeed+count; seed++ {
					t.Log("seed", seed)
					w := newWorld(t, seed)
					w.scale, w.batchBytes, w.hasCountry = 30, 300, true
					w.sendLive()
					w.pass(11 * minute)
					b := w.backUp()
					again := waysOfCountingOnce[way](w)
					disturbances[disturbance](w, b)
					if w.chance(2) {
						w.wait()
					}
					again()
					w.check(false)
					w.repair(codec.Period{To: w.now + 2*minute + hour})
					w.vouch()
					if w.stream != nil { // the repair may have waited
						w.stream.catchUp()
					}
					w.check(true)
				}
			})
		}
	}
}

func (w *world) countByIDs() func() {
	w.sendLive()
	payments := w.export(codec.Period{From: w.now - 5*minute, To: w.now + minute})
	return func() { w.live(w.unchanged(payments)...) }
}

// countByBacklogIDs has a producer resend its records during an outage. The consumer stops between the two copies.
func (w *world) countByBacklogIDs() func() {
	s := newStream(w, false, false)
	s.produceNew()
	firsts := [2]int{len(s.logs[0].records), len(s.logs[1].records)}
	s.resend()
	w.pass(20 * minute)
	c := s.start()
	for number, count := range firsts {
		w.must(s.read(c, number, count))
	}
	s.flushAll(c)
	return s.catchUp
}

// countByOffsets has only one shard take a consumer's records.
func (w *world) countByOffsets() func() {
	s := newStream(w, false, false)
	s.produceNew()
	c := s.start()
	for number, log := range s.logs {
		w.must(s.read(c, number, len(log.records)))
	}
	_, err := c.Flush(w.t.Context(), w.shardOf("c0"))
	w.must(err)
	return s.catchUp
}

// killSoon runs a job, and kills it after a few commands if it has that many.
func (w *world) killSoon(run func() (Report, error)) {
	w.lives = 2 + w.random.IntN(4)
	_, err := run()
	w.lives = 0
	if _, refused := errors.AsType[*Refusal](err); !refused && !errors.Is(err, errKilled) {
		w.must(err)
	}
}

func (w *world) countByFillIDs() func() {
	w.load(w.invent(w.now-2*hour, w.now-hour), Import{})
	w.features[2] = false
	w.evolve(w.schemaText())
	w.features[2] = true
	w.evolve(w.schemaText())
	fill := func() (Report, error) {
		return w.job(w.all()).Fill(w.t.Context(), Fill{Objects: []string{"card.spend", "card.average", "card.recent"}})
	}
	w.killSoon(fill)
	return func() {
		if !w.features[2] {
			return
		}
		_, err := fill()
		if _, refused := errors.AsType[*Refusal](err); !refused {
			w.must(err)
		}
	}
}

// amongOthers returns new events from the minutes of others, whose IDs the cluster has forgotten.
func (w *world) amongOthers() []payment {
	from := w.now - 90*minute
	for range 3 {
		w.load(w.invent(from, from+minute), Import{Disjoint: true})
	}
	w.pass(11 * minute)
	return w.invent(from, from+minute)
}

// countByChunkNumbers has a sender of the API repeat a chunk.
func (w *world) countByChunkNumbers() func() {
	payments, chunk := w.amongOthers(), api.Import{Job: "api", Disjoint: true}
	w.chunk(chunk, payments...)
	w.accept(payments)
	return func() { w.chunk(chunk, payments...) }
}

func (w *world) interruptImport(payments []payment, options Import) (again func()) {
	w.killSoon(func() (Report, error) { return w.job(payments).Import(w.t.Context(), options) })
	w.accept(payments)
	return func() { w.load(w.unchanged(payments), options) }
}

func (w *world) countByLedger() func() {
	return w.interruptImport(w.invent(w.now-2*hour, w.now-hour), Import{UniqueIDs: w.chance(2)})
}

func (w *world) countByNotes() func() {
	return w.interruptImport(w.amongOthers(), Import{Disjoint: true, UniqueIDs: w.chance(2)})
}

// disturbByRepair corrects a period that holds some of the events, or all.
func (w *world) disturbByRepair(backup) {
	p := codec.Period{From: w.now - []int64{10 * minute, 101 * minute, 3 * hour}[w.random.IntN(3)], To: w.now + minute}
	w.settle(p.To)
	w.correct(p, func(payment) bool { return true })
	w.repairOnce(p)
}

func (w *world) disturbBySchemaChange(backup) {
	if w.chance(2) {
		w.changeSchema()
		return
	}
	w.evolve(withCountry(w.schemaText()))
}

func (w *world) disturbByErasure(backup) { w.eraseKey("card", fmt.Sprint("c", w.random.IntN(3))) }

// disturbByRestore goes back to before the first try, or to just after it.
func (w *world) disturbByRestore(b backup) {
	if w.chance(2) || w.stream != nil || w.codec.Schema().Version > 1 {
		b = w.backUp()
	}
	w.pass(minute)
	w.restore(b)
	w.vouchIsDue = true
}

package backfill

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// TestTheWhole draws all that can change a cluster's history, on real shards with a real archive and a fake clock. After each step, every
// complete answer must equal what a plain list of the events gives, and no answer may show an erased key. Now and then, and at the end, an
// operator runs what the status and the refusals print, which must make every answer complete.
//
//	go test ./internal/tools/backfill -run TestTheWhole -first 1000 -seeds 2000
func TestTheWhole(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		synctest.Test(t, func(t *testing.T) {
			r := newRegion(t, seed)
			steps := r.steps()
			for step := range 60 {
				if steps[r.random.IntN(len(steps))](); step == 30 && seed%32 == 8 {
					r.restoreFullCatalog()
				}
				r.check(false)
				r.checkErased()
			}
			r.heal()
		})
	})
}

func newRegion(t *testing.T, seed uint64) *region {
	r := &region{world: newWorldWith(t, seed, tables{"profile": {}, "latest": {}})}
	if r.tables.follow(r.features[2], 0); seed%32 != 7 { // large objects and full blocklists take ten times as long
		r.scale, r.sparesBlocklists = min(r.scale, 30), seed%4 != 2
	}
	if seed%3 > 0 {
		for shard, pages := range r.backUp().pages { // what a correction completes depends on the schema's store, so both copies need the same
			r.goBackTo(shard, pages)
		}
		newStream(r.world, seed%3 == 1, seed%5 == 0).mapping.UnreadableIsJunk = true
	}
	r.beginArchive()
	r.afterKill = func() { []func(){r.shipSome, r.feedStandby, r.switchSealed, func() {}}[r.random.IntN(4)]() }
	return r
}

func (r *region) steps() []func() {
	steps := []func(){
		r.sendLive, r.sendLive, r.sendLive, r.retry, r.wait, r.wait, r.wait, r.importFile, r.importFile, r.importChunk, r.importCorrected,
		r.changeSchema, r.fill, r.addAndFill, r.repairPeriod, r.repairCard, r.eraseOne, r.eraseOne, r.loadSomeTable, r.loadSomeTable,
		r.losePending, r.losePending, r.heal, r.heal, r.heal, r.shipSome, r.feedStandby, r.switchSealed,
		r.shedIDs, r.abandonFill, r.restoreBackup, r.loseRegion, r.loseMajority, r.rollBack,
	}
	if s := r.stream; s != nil {
		steps = append(steps,
			s.produceNew, s.produceNew, s.produceNew, s.resend, s.produceBad, s.produceLate, s.produceInvalid, s.produceInvalid,
			s.consumeSome, s.consumeSome, s.consumeSome, s.catchUp, s.catchUp, s.catchUp, s.catchUp, s.catchUp, s.catchUp,
			s.kill, s.outage, s.expire, s.truncate, s.recreate, s.repairTooSoon)
	}
	return steps
}

// addAndFill fills while late events from before the change still arrive.
func (w *world) addAndFill() {
	w.sendLive()
	w.changeSchema()
	for range 2 {
		w.pass(w.between(0, 3*minute))
		w.sendLive()
	}
	w.fill()
}

// abandonFill kills a fill, which nobody runs again.
func (w *world) abandonFill() {
	w.changeSchema()
	w.pass(w.between(0, 3*minute))
	w.lives = 2 + w.random.IntN(11)
	_, err := w.job(w.all()).Fill(w.t.Context(), Fill{Objects: w.someObjects(), Since: time.UnixMilli(1)})
	w.lives = 0
	w.t.Logf("%d: abandoned fill: %v", w.now, err)
}

// shedIDs is a node that is short of memory.
func (w *world) shedIDs() {
	if w.apply(w.random.IntN(len(w.copies)), codec.ShedIDs()); w.stream != nil {
		w.stream.mayLose = true
	}
	w.t.Logf("%d: a shard sheds its IDs", w.now)
}

// produceInvalid produces an event with an amount that is invalid or unknown. Its correction may follow, by the topic or live.
func (s *stream) produceInvalid() {
	for _, p := range s.some(slices.Collect(slices.Chunk(s.invent(s.now-minute, s.now), 3))[0]) {
		amount := []string{"1.5", unknownAmount}[s.random.IntN(2)]
		bad := strings.Replace(jsonOf(p), fmt.Sprint(`"amount":`, p.amount), `"amount":`+amount, 1)
		s.due[bad], s.due[jsonOf(p)], s.arrived[p.id] = false, false, s.now
		s.produce(bad, s.now)
		s.accept([]payment{p})
		s.t.Logf("%d: produced %+v with the amount %.4s", s.now, p, amount)
		if s.chance(2) {
			s.catchUp()
			s.check(false)
		}
		switch s.pass(s.between(0, minute)); s.random.IntN(3) {
		case 0:
			s.produce(jsonOf(p), s.now)
			s.t.Log("corrected by the topic")
		case 1:
			s.t.Log("corrected live:", s.live(p))
		}
	}
}

// checkErased also looks at the answers that are incomplete.
func (w *world) checkErased() {
	for _, key := range askedKeys["card"] {
		for _, q := range []api.Question{{Object: "long", Last: 300}, {Object: "profile"}, {Object: "latest"}} {
			q.Entity, q.Key = "card", key[0]
			for item := range w.ask(q).Items.All() {
				if p := (payment{time: item.Time.UnixMilli(), shop: item.Get("shop").Text()}); w.isErased(q.Key, p) || w.isErased(p.shop, p) {
					w.t.Fatalf("%d: %s of %s shows %+v, although the cutoffs are %v", w.now, q.Object, q.Key, p, w.erased)
				}
			}
		}
	}
}

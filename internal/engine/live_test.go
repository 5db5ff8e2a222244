package engine

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"weak"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A shard with a snapshot under way never takes the short way, so it shows what the long way does.
func TestTheShortWayForLiveUpdatesAgreesWithTheLongWay(t *testing.T) {
	w := newWorld(t, 7)
	w.must(codec.SetRules(codec.NewestRules))
	long := w.other.Snapshot()
	defer long.Close()
	var sent []api.Event
	for range 300 {
		w.pass(int64(w.skewed(20_000)))
		switch {
		case w.chance(40):
			w.erase("user", w.user())
		case w.chance(40):
			w.evolve(randomSchema(w.random))
		}
		events := make([]api.Event, 20)
		for i := range events {
			events[i] = w.newEvent(w.now + int64(w.skewed(int(2*minute))-w.skewed(int(7*minute))))
			if len(sent) > 0 && w.chance(10) {
				events[i] = sent[w.random.IntN(len(sent))]
			}
		}
		sent = append(sent, events...)
		w.apply(w.live(events...)) // the world compares the two shards' outcomes
	}
	if w.shard.Digest() != w.other.Digest() {
		t.Fatal("the digests differ")
	}
}

func TestBothParsersOfInputsAgree(t *testing.T) {
	r := newRig(t, `
fields: {k: string, m: string, n: int}
entities:
  e:
    key: k
    seen: {keep: 1h}
    objects:
      count: {counter: {}, keep: 1h, bucket: 1s}
      sum: {counter: {sum: n}, keep: 1h, bucket: 1s}
      set: {distinct: {of: m}, keep: 1h, bucket: 1s}
      log: {sequence: {fields: [m, n], limit: 10}, keep: 1h}
`)
	e, random, accepted := &r.shard.store.entities[0], rand.New(rand.NewPCG(1, 1)), 0
	for range 100_000 {
		body := make([]byte, codec.IDBytes+random.IntN(24))
		for i := range body {
			body[i] = byte(random.Uint32() >> random.IntN(32))
		}
		var plain, general [schema.MaxObjects + 1]input
		n := e.parsePlainInputs(arena.MemOf(body[:len(body):len(body)]), len(body), plain[:])
		if n < 0 {
			continue
		}
		accepted++
		same := func(a, b input) bool {
			return a.object == b.object && a.value == b.value && bytes.Equal(a.cells, b.cells)
		}
		if e.parseAnyInputs(body, general[:]) != n || !slices.EqualFunc(plain[:], general[:], same) {
			t.Fatalf("they differ on %x", body)
		}
	}
	if accepted < 100 {
		t.Fatalf("only %d bodies were valid", accepted)
	}
}

func TestATableMovesToSmallLeavesAndBackIntoItsRecord(t *testing.T) {
	for _, test := range []struct {
		name, object string
		inline       int // the most rows that stay in the record
	}{
		{"a set, by its bytes", "{distinct: {of: m}, keep: 1h, bucket: 1m}", 452},
		{"a counter, by its rows", "{counter: {}, keep: 1h, bucket: 1s}", maxInlineRows},
	} {
		t.Run(test.name, func(t *testing.T) {
			r := newRig(t, "{fields: {k: string, m: int}, entities: {e: {key: k, objects: {o: "+test.object+"}}}}")
			r.pool.inlineBytes = maxInlineBytes
			sent := 0
			add := func(count int) {
				for ; count > 0; count, sent = count-1, sent+1 {
					r.pass(second)
					r.must(r.live(event(strconv.Itoa(sent), r.now, api.String("k", "key"), api.Int("m", int64(sent)))))
				}
			}
			check := func(rows int, inTree bool) {
				t.Helper()
				for range 2 {
					st := r.shard.store
					v := st.viewOf([]byte("\x01key"), st.objects[0])
					if v.isTree != inTree {
						t.Fatalf("with %d rows, being a tree is %v", rows, v.isTree)
					}
					if inTree {
						st.trees.EachLeaf(st.treeAt(v.data, 0), func(leaf block.Block) {
							if len(leaf.Body()) > v.content.LeafBytes() {
								t.Errorf("a leaf has %d bytes", len(leaf.Body()))
							}
						})
					}
					r.want(hits("o", hour), strconv.Itoa(rows))
					r.restart()
				}
			}
			add(test.inline - 70)
			r.pass(40 * minute)
			add(70)
			check(test.inline, false)
			add(1)
			check(test.inline+1, true)

			r.pass(30 * minute)
			sweepAll(r.shard)
			sweepAll(r.shard)
			check(71, false)
		})
	}
}

// A shard's log begins with its first primary's empty entry. The applier then still has another shard's batch open.
func TestAnEmptyEntryNeedsNoSchema(t *testing.T) {
	r := newRig(t, "fields: {card: string}\nentities: {card: {key: card, objects: {attempts: {counter: {}, keep: 1h, bucket: 1s}}}}")
	r.must(codec.SetRules(codec.NewestRules))
	r.expect(codec.Saved, r.live(event("e1", r.now, api.String("card", "c1"))))
	fresh := NewShard(r.pool, testSecret, 0, 1)
	r.applier.Apply([]Job{{Shard: fresh, Index: 1, Stamp: r.now, Data: codec.AppendCommand(nil, codec.SetRules(codec.NewestRules))}})
	r.applier.Apply([]Job{{Shard: fresh, Index: 2, Stamp: r.now}})
	if fresh.index != 2 {
		t.Errorf("the shard is at entry %d", fresh.index)
	}
	fresh.Close()
}

func TestAnIdleApplierKeepsNoEntry(t *testing.T) {
	w := newWorld(t, 7)
	events := make([]api.Event, 200)
	for i := range events {
		events[i] = w.newEvent(w.now)
	}
	var applier Applier
	data := codec.AppendCommand(nil, w.live(events...))
	entry := weak.Make(&data[0])
	jobs := []Job{{Shard: w.shard, Index: w.index + 1, Stamp: w.now, Data: data}}
	applier.Apply(jobs)
	if !slices.Contains(jobs[0].Outcomes, codec.Saved) {
		t.Fatal("nothing was saved")
	}
	jobs[0].Data = nil // as the store does, which reuses its jobs
	runtime.GC()
	if entry.Value() != nil {
		t.Error("the entry is still in memory")
	}
	runtime.KeepAlive(&applier)
}

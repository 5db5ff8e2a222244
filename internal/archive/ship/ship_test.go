package ship

import (
	"errors"
	"flag"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/archive/follow"
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

var seeds = flag.Uint64("seeds", 6, "how many seeds the random tests run")

func eachSeed(t *testing.T, test func(t *testing.T, seed uint64)) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { test(t, seed) })
		})
	}
}

func (w *world) source(until int64) *follow.Source {
	return must(follow.OpenSource(w.t.Context(), archive.New(w.bucket, archive.Key{}, "memory"), until, func(error) {}))
}

func (w *world) setLinks(state link, nodes ...int) {
	w.locked(func() {
		for _, number := range nodes {
			w.nodes[number].link = state
		}
	})
}

func (w *world) disturb() {
	switch node, shard := w.random.IntN(len(w.nodes)), w.random.IntN(len(w.shards)); w.random.IntN(8) {
	case 0, 1:
		w.failOver(shard)
	case 2:
		w.restart(node)
	case 3:
		w.locked(func() { w.checkpoint(shard) })
	case 4:
		w.setLinks(link(w.random.IntN(4)), node)
	case 5:
		w.setLinks(link(w.random.IntN(4)), 0, 1, 2)
	default:
		w.setLinks(works, 0, 1, 2)
	}
	w.work(time.Duration(w.random.IntN(4000)) * time.Millisecond)
}

// heal outlasts a request that hangs.
func (w *world) heal() {
	w.setLinks(works, 0, 1, 2)
	time.Sleep(25 * time.Second)
}

func (w *world) count(part string) (count int) {
	for _, name := range w.bucket.Names("") {
		count += strings.Count(name, part)
	}
	return count
}

// The tails hold a few seconds, so that outages and failovers often leave gaps. Two followers feed the standby at once.
func TestTheArchiveHasAllThatItsNodesSayItHas(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		const tailBytes = 2000
		w := newWorld(t, seed, 4, []time.Duration{time.Minute, time.Hour}[seed%2], tailBytes)
		w.work(5 * time.Second)
		standby := w.newSink()
		followers := []*follow.Follower{w.source(follow.Newest).Follower(standby), w.source(follow.Newest).Follower(standby)}
		check := func(s *sink, followers ...*follow.Follower) {
			var claims []*Progress
			for _, n := range w.nodes {
				if claims = append(claims, n.Progress(func(shardmap.ShardID) bool { return true })); n.budget.used > tailBytes+500 {
					t.Fatalf("a node holds %d bytes", n.budget.used)
				}
			}
			var running sync.WaitGroup
			for _, f := range followers {
				running.Go(func() { must(0, f.CatchUp(t.Context())) })
			}
			running.Wait()
			for shard, h := range w.shards {
				for _, claim := range claims {
					if held, p := w.held(s, shard), claim.Shards[shardmap.ShardID(shard)]; held < max(int(p.Whole.Index), h.countUpTo(p.AsOf-1)) {
						t.Fatalf("shard %d is restored up to entry %d, and a node says %+v", shard, held, p)
					}
				}
			}
		}
		for step := range 40 {
			w.disturb()
			synctest.Wait()
			if step%10 == 9 {
				fresh := w.newSink()
				check(fresh, w.source(follow.Newest).Follower(fresh))
			} else if w.random.IntN(3) == 0 {
				check(standby, followers[w.random.IntN(2):]...)
			}
		}
		w.heal()
		for _, n := range w.nodes {
			if n.Age() > time.Second {
				t.Fatalf("the archive works again, and stays %v behind", n.Age())
			}
		}
		synctest.Wait()
		check(standby, followers...)
	})
}

func TestARestoreStopsExactlyAtItsTime(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		const retention = 20 * time.Second
		w := newWorld(t, seed, 3, retention, 1<<20)
		for range 6 {
			w.work(retention / 2)
			w.failOver(w.random.IntN(len(w.shards)))
		}
		synctest.Wait()
		for _, name := range w.bucket.Names("") {
			limit := retention + retention/2
			if strings.Contains(name, "/catalog/") { // it has no entity's key, and may precede the oldest checkpoint
				limit += retention / 4
			}
			if age := time.Since(w.bucket.PutAt[name]); age > limit {
				t.Errorf("%s is %v old", name, age)
			}
		}
		restored := w.source(time.Now().Add(-retention).UnixMilli()).Follower(w.newSink())
		if must(0, restored.CatchUp(t.Context())); must(restored.LaterErasures(t.Context())).MayLackSome {
			t.Error("checkpoints and failovers have left a gap in the log")
		}
		for _, back := range []int64{retention.Milliseconds(), 1000 + w.random.Int64N(retention.Milliseconds()-1000)} {
			restored, until := w.newSink(), time.Now().UnixMilli()-back
			must(0, w.source(until).Follower(restored).CatchUp(t.Context()))
			for shard, h := range w.shards {
				if held := w.held(restored, shard); held != h.countUpTo(until) {
					t.Errorf("%d ms back, shard %d has %d entries, want %d", back, shard, held, h.countUpTo(until))
				}
			}
		}
	})
}

func TestALostOrDamagedObjectLeavesAPrefixAndIsReported(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 3, 40*time.Second, 1<<20)
		w.work(16 * time.Second)
		names := w.bucket.Names("")
		for shard := range w.shards { // the loss of a shard's very last segment only makes it older
			w.locked(func() { w.commit(shard, nil) })
		}
		time.Sleep(time.Second)
		synctest.Wait()
		for range 25 {
			name := names[w.random.IntN(len(names))]
			whole := w.bucket.Objects[name]
			switch w.bucket.Objects[name] = slices.Clone(whole); w.random.IntN(3) {
			case 0:
				delete(w.bucket.Objects, name)
			case 1:
				w.bucket.Objects[name][w.random.IntN(len(whole))] ^= 1
			default:
				w.bucket.Objects[name] = w.bucket.Objects[names[w.random.IntN(len(names))]]
			}
			restored := w.newSink()
			f := w.source(follow.Newest).Follower(restored)
			err := f.CatchUp(t.Context())
			for shard, h := range w.shards {
				isReported := errors.Is(err, follow.ErrNoCheckpoint) || slices.ContainsFunc(f.Status().Gaps, func(g follow.Gap) bool { return g.Shard == shard })
				if held := w.held(restored, shard); held < len(h.entries) && !isReported {
					t.Errorf("without %s, shard %d has %d of %d entries, and the restore says %v", name, shard, held, len(h.entries), err)
				}
			}
			w.bucket.Objects[name] = whole
		}
	})
}

// An older catalog could have a token that was revoked.
func TestARestoreNeedsTheNewestCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, 3, 40*time.Second, 1<<20)
		w.work(16 * time.Second)
		synctest.Wait()
		must(0, w.check(follow.Newest))
		catalogs := slices.DeleteFunc(w.bucket.Names(""), func(name string) bool { return !strings.Contains(name, "/catalog/") })
		last := catalogs[len(catalogs)-1]
		w.bucket.Objects[last][50]++
		w.bucket.Objects[path.Dir(last)+"/Thumbs.db"] = []byte("x")
		must(0, w.check(follow.Newest))
		must(0, w.bucket.Delete(t.Context(), catalogs[len(catalogs)-2:]))
		if err := w.check(follow.Newest); !errors.Is(err, archive.ErrUnreadable) {
			t.Errorf("without the last two of %d catalogs, a check gives %v", len(catalogs), err)
		}
	})
}

func TestShardsFailoversAndShortOutagesCostNoRequestsOrCheckpoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shards, seconds = 60, 20
		w := newWorld(t, 1, shards, time.Hour, 1<<20)
		w.work(5 * time.Second)
		w.locked(func() { w.nodes[0].puts = 0 })
		for second := range seconds {
			w.setLinks([]link{works, refuses}[second/4%2], 0, 1, 2)
			w.failOver(second)
			w.work(time.Second - 200*time.Millisecond)
		}
		synctest.Wait()
		if puts, checkpoints := w.nodes[0].puts, w.count("/checkpoints/"); puts > 2*seconds || checkpoints != shards {
			t.Errorf("a node wrote %d objects in %d s, and %d shards have %d checkpoints", puts, seconds, shards, checkpoints)
		}
	})
}

func TestAnOutageCostsASecondaryNoAllocations(t *testing.T) {
	var secondary tail
	spent, h, entry := &budget{used: 60, limit: 100}, head{size: 50}, make([]byte, 50)
	if allocations := testing.AllocsPerRun(100, func() {
		h.Index++
		secondary.append(h, entry, spent)
	}); allocations > 0 {
		t.Errorf("each entry allocates %v times", allocations)
	}
}

func TestALogThatEndsBeforeALaterCheckpointIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, 3, 40*time.Second, 1<<20)
		w.work(16 * time.Second)
		synctest.Wait()
		must(0, w.bucket.Delete(t.Context(), slices.DeleteFunc(w.bucket.Names(""), func(name string) bool { return !strings.Contains(name, "/log/00002/") })))
		f := w.source(time.Now().Add(-8 * time.Second).UnixMilli()).Follower(w.newSink())
		must(0, f.CatchUp(t.Context()))
		if gaps, later := f.Status().Gaps, must(f.LaterErasures(t.Context())); len(gaps) != 1 || gaps[0].Shard != 1 || !later.MayLackSome {
			t.Errorf("without the log of shard 1, the restore has the gaps %v and the erasures %+v", gaps, later)
		}
	})
}

func TestAnArchiveThatIsEmptiedIsWrittenAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, 6, DefaultRetention, 1<<20)
		w.work(7 * time.Second)
		must(0, w.bucket.Delete(t.Context(), w.bucket.Names("")))
		w.work(10 * time.Second)
		time.Sleep(time.Second)
		synctest.Wait()
		restored := w.newSink()
		must(0, w.source(follow.Newest).Follower(restored).CatchUp(t.Context()))
		for shard, h := range w.shards {
			if held := w.held(restored, shard); held != len(h.entries) {
				t.Errorf("shard %d has %d of %d entries", shard, held, len(h.entries))
			}
		}
	})
}

// Its lease may have been revoked since, and a successor may have acknowledged writes.
func TestAPrimaryVouchesForTheArchiveOnlyUpToItsLastGrant(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		const age = 400 * time.Millisecond
		w := newWorld(t, seed, 1, time.Hour, 1<<20)
		w.confirmedAgo.Store(int64(age))
		w.work(5 * time.Second)
		for range 20 {
			time.Sleep(50 * time.Millisecond)
			var asOf int64
			for _, n := range w.nodes {
				asOf = max(asOf, n.Progress(func(shardmap.ShardID) bool { return true }).Shards[0].AsOf)
			}
			if ago := time.Since(time.UnixMilli(asOf)); ago < age || asOf == 0 {
				t.Fatalf("the archive is said to be whole up to %v ago", ago)
			}
		}
	})
}

package ship

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/archive/bucket/buckettest"
	"github.com/latelydb/lately/internal/archive/follow"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
)

// lose deletes the objects whose names have a part.
func (w *world) lose(part string) {
	must(0, w.bucket.Delete(w.t.Context(), slices.DeleteFunc(w.bucket.Names(""), func(name string) bool { return !strings.Contains(name, part) })))
}

// One of the three nodes leads the catalog.
func TestANodeWithoutTheArchivesMountIsBehindAndSpoilsNothing(t *testing.T) {
	for stray := range 3 {
		t.Run(fmt.Sprint(stray), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 1, 3, time.Hour, 1<<20)
				w.work(7 * time.Second)
				before := time.Now().Add(-time.Second).UnixMilli()
				w.elsewhere[stray] = buckettest.NewMemory()
				w.restart(stray)
				w.work(40 * time.Second)
				if age, written := w.age(), w.elsewhere[stray].Names(""); age < 30*time.Second || len(written) > 0 {
					t.Fatalf("the archive is said to be %v behind, and the bare mount point has %d objects", age, len(written))
				}
				w.wantRestore(before)
				clear(w.elsewhere)
				w.restart(stray)
				w.heal()
				w.wantRestore(follow.Newest)
			})
		})
	}
}

func TestAMoveToAnotherArchiveIsBehindUntilItsLastNode(t *testing.T) {
	for last := range 3 {
		for _, oldKey := range []archive.Key{{}, {1}} {
			t.Run(fmt.Sprint(last, oldKey[0]), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					w, old := newWorld(t, 1, 3, time.Hour, 1<<20), buckettest.NewMemory()
					for node := range w.nodes {
						w.elsewhere[node], w.keys[node] = old, oldKey
						w.restart(node)
					}
					w.lose("")
					for _, node := range []int{(last + 1) % 3, (last + 2) % 3, last} {
						if w.work(40 * time.Second); (w.age() > 30*time.Second) != (len(w.elsewhere) < 3) {
							t.Errorf("%d nodes have the old archive, which is said to be %v behind", len(w.elsewhere), w.age())
						}
						delete(w.elsewhere, node)
						delete(w.keys, node)
						w.restart(node)
					}
					if w.heal(); w.age() > time.Second {
						t.Errorf("after the move, the archive stays %v behind", w.age())
					}
					w.wantRestore(follow.Newest)
				})
			})
		}
	}
}

func TestAMoveToACopyOfTheArchiveLeavesNoHole(t *testing.T) {
	for last := range 3 {
		for _, sinceCopy := range []time.Duration{0, 3 * time.Second} {
			t.Run(fmt.Sprint(last, sinceCopy), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					w, copied := newWorld(t, 1, 3, time.Hour, 1<<20), buckettest.NewMemory()
					w.work(7 * time.Second)
					for _, name := range w.bucket.Names("") {
						must(0, copied.Put(t.Context(), name, must(w.bucket.Get(t.Context(), name))))
					}
					w.work(sinceCopy)
					for _, node := range []int{(last + 1) % 3, (last + 2) % 3, last} {
						w.elsewhere[node] = copied
						w.restart(node)
						if w.work(40 * time.Second); (w.age() > 30*time.Second) != (node != last) {
							t.Errorf("%d nodes have moved, and the archive is said to be %v behind", len(w.elsewhere), w.age())
						}
					}
					w.bucket = copied
					w.heal()
					w.wantRestore(follow.Newest)
				})
			})
		}
	}
}

func TestARollingRestartInAnOutageKeepsTheArchivesAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, 3, time.Hour, 1<<20)
		w.work(7 * time.Second)
		w.listingsFail.Store(true)
		w.setLinks(refuses, 0, 1, 2)
		began := time.Now()
		for node := range w.nodes {
			w.work(10 * time.Second)
			w.restart(node)
			w.setLinks(refuses, node)
		}
		w.work(10 * time.Second)
		if age, outage := w.age(), time.Since(began); age < outage {
			t.Errorf("after an outage of %v, the archive is said to be %v behind", outage, age)
		}
		w.listingsFail.Store(false)
		w.heal()
		w.wantRestore(follow.Newest)
	})
}

func TestNodesReplaceWhatTheArchiveLoses(t *testing.T) {
	for _, part := range []string{"/catalog/", "/checkpoints/00004/", "/files/00001/", "/log/00002/"} {
		t.Run(part, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 1, 6, DefaultRetention, 1<<20)
				w.work(12 * time.Second)
				w.lose(part)
				w.work(5 * time.Second)
				w.heal()
				w.wantRestore(follow.Newest)
			})
		})
	}
}

func TestAnArchiveThatAnotherRecoveryHasWrittenCountsAsBehind(t *testing.T) {
	for _, isRival := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, 3, time.Hour, 1<<20)
			w.work(5 * time.Second)
			w.stopAll()
			first := w.m.Clone()
			if first.Forks, w.m.Forks = (shardmap.Forks{{ID: 1}}), (shardmap.Forks{{ID: 1}, {ID: 2}}); isRival {
				w.m.Forks = w.m.Forks[1:]
			}
			must(w.nodes[0].timeline.PutCatalog(t.Context(), &archive.Catalog{Map: first}, 1, time.Now().UnixMilli()))
			w.startAll()
			if w.work(45 * time.Second); (w.age() > 30*time.Second) != isRival || (w.nodes[0].Fault() != nil) != isRival {
				t.Errorf("with a rival %v, the archive is said to be %v behind: %v", isRival, w.age(), w.nodes[0].Fault())
			}
			if err := w.source(follow.Newest).CheckLineages(t.Context()); errors.Is(err, follow.ErrRivals) != isRival {
				t.Errorf("with a rival %v, a reader is told: %v", isRival, err)
			}
			w.bucket = buckettest.NewMemory()
			w.startAll()
			if w.heal(); w.age() > time.Second {
				t.Errorf("the new archive stays %v behind", w.age())
			}
			w.wantRestore(follow.Newest)
		})
	}
}

func (w *world) stopAll() {
	for _, n := range w.nodes {
		n.stop()
	}
}

func (w *world) startAll() {
	for node := range w.nodes {
		w.restart(node)
	}
}

// Each bubble's clock starts at the same time, so the second one sets all clocks back.
func TestTheArchiveGoesOnAfterClocksWereSetBack(t *testing.T) {
	const retention = time.Minute
	var w *world
	var standby *sink
	var remembered *Progress
	synctest.Test(t, func(bubble *testing.T) {
		time.Sleep(time.Hour)
		w = newWorld(t, 1, 3, retention, 1<<20)
		w.work(5 * time.Second)
		standby = w.newSink()
		w.t = bubble // only the shards outlast it
		must(0, w.source(follow.Newest).Follower(standby).CatchUp(bubble.Context()))
		w.stopAll()
		remembered = w.nodes[0].Progress(func(shardmap.ShardID) bool { return true })
	})
	synctest.Test(t, func(t *testing.T) {
		w.t = t
		clear(w.nodes)
		for shard := range w.shards {
			w.commit(shard, codec.Rewind())
		}
		w.startAll()
		defer w.stopAll()
		w.nodes[0].merge(remembered)
		w.work(8 * time.Second)
		w.wantRestore(time.Now().Add(-time.Second).UnixMilli())
		w.work(2 * retention)
		synctest.Wait()
		for _, name := range w.bucket.Names("") {
			if w.bucket.PutAt[name].After(time.Now()) && !strings.Contains(name, "/catalog/") {
				t.Fatalf("%s has outlasted the retention", name)
			}
		}
		w.heal()
		synctest.Wait()
		if must(0, w.source(follow.Newest).Follower(standby).CatchUp(t.Context())); w.held(standby, 0) != len(w.shards[0].entries) {
			t.Errorf("the standby has %d of %d entries", w.held(standby, 0), len(w.shards[0].entries))
		}
		w.setLinks(refuses, 0, 1, 2)
		if w.work(10 * time.Second); w.age() < 5*time.Second {
			t.Errorf("the archive is down, and is said to be %v behind", w.age())
		}
	})
}

func TestACatalogThatWentBackDoesNotBecomeTheArchivesNewest(t *testing.T) {
	for name, goBack := range map[string]func(*world){
		"an earlier version":   func(w *world) { w.m.Version = 8 },
		"a lost revocation":    func(w *world) { w.m.Version, w.m.TokensChanged, w.revoked = 12, 12, []string{"b"} },
		"a lost token":         func(w *world) { w.m.TokensChanged = 1 },
		"a lost schema":        func(w *world) { w.m.SchemaChanged = 1 },
		"only shards can tell": func(w *world) { w.awaitsShards.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 1, 3, time.Hour, 1<<20)
				restartAfter := func(change func(*world)) (newest archive.CatalogName, fault error) {
					for _, n := range w.nodes {
						n.stop()
					}
					change(w)
					clear(w.nodes)
					for node := range w.nodes {
						w.restart(node)
					}
					w.work(3 * time.Second)
					for _, n := range w.nodes {
						fault = errors.Join(fault, n.Fault())
					}
					return slices.Max(must(w.nodes[0].timeline.Catalogs(t.Context(), ""))), fault
				}
				before, _ := restartAfter(func(w *world) {
					w.m.Version, w.m.TokensChanged, w.m.SchemaChanged, w.revoked = 9, 5, 6, []string{"a", "b"}
				})
				if after, fault := restartAfter(goBack); after != before || (fault == nil) != w.awaitsShards.Load() {
					t.Errorf("the newest catalog was %s and is %s, with the fault %v", before, after, fault)
				}
				if _, fault := restartAfter(func(w *world) { w.lose(""); w.awaitsShards.Store(false) }); fault != nil {
					t.Errorf("with a new archive: %v", fault)
				}
				w.heal()
				w.wantRestore(follow.Newest)
			})
		})
	}
}

func TestACatalogFromBeforeAnArchivedRecoveryIsToldToRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, 3, time.Hour, 1<<20)
		w.work(3 * time.Second)
		w.stopAll()
		recovered := w.m.Clone()
		recovered.Forks = shardmap.Forks{{ID: 1, After: w.m.Version}}
		must(w.nodes[0].timeline.PutCatalog(t.Context(), &archive.Catalog{Map: recovered}, 1, time.Now().UnixMilli()))
		before := w.bucket.Names("")
		clear(w.nodes)
		w.startAll()
		w.work(10 * time.Second)
		if fault := w.nodes[0].Fault(); !strings.Contains(fmt.Sprint(fault), "lately restore") || !slices.Equal(w.bucket.Names(""), before) {
			t.Errorf("the archive had %d objects and has %d, with the fault %v", len(before), len(w.bucket.Names("")), fault)
		}
	})
}

func TestARecoveredCatalogIsArchivedOnlyWithTheArchivesRevocations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, 1, time.Hour, 1<<20)
		for _, forks := range [][]shardmap.Fork{nil, {{ID: 7, After: 1}}} {
			for _, n := range w.nodes {
				n.stop()
			}
			if w.m.Rules, w.m.Forks, w.revoked = codec.RulesV6, forks, nil; forks == nil {
				w.revoked = []string{"stolen"}
			}
			clear(w.nodes)
			for node := range w.nodes {
				w.restart(node)
			}
			w.work(3 * time.Second)
		}
		timeline, recovered := w.nodes[0].timeline, 0
		for _, name := range must(timeline.Catalogs(t.Context(), "")) {
			if c := must(timeline.Catalog(t.Context(), name)); len(c.Map.Forks) > 0 {
				if recovered++; !slices.Contains(c.Revoked, "stolen") {
					t.Errorf("the catalog %s lacks the revocation", name)
				}
			}
		}
		if recovered == 0 {
			t.Error("the recovered catalog was never archived")
		}
	})
}

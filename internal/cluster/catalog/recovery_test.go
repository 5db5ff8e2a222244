package catalog

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

var lineageSeeds = flag.Uint64("seeds", 100, "how many seeds TestNobodyMixesTwoHistories runs")

// history lists the changes that led to a map. It is the test's own record, and uses neither versions nor lineages.
type history []int

func (h history) continues(earlier history) bool {
	return len(earlier) <= len(h) && slices.Equal(h[:len(earlier)], earlier)
}

// published is a map as a catalog made it. recoveries lists those of its changes that were recoveries.
type published struct {
	*shardmap.Map
	changes, recoveries history
	lost                ids
}

// TestNobodyMixesTwoHistories recovers catalogs at random, while those that were given up go on changing, and shows every map to
// nodes and clients in any order. A node may only ever extend its history. A client may lose changes, but never a recovery.
func TestNobodyMixesTwoHistories(t *testing.T) {
	first := firstMap(t)
	first.Rules, first.Schema = codec.NewestRules, &schema.Schema{Version: 1}
	for seed := range *lineageSeeds {
		w := &forkingWorld{T: t, rand: rand.New(rand.NewPCG(seed, 0)), nodes: map[shardmap.NodeID]*published{}}
		w.maps, w.catalogs = []*published{{Map: first}}, []*State{{current: first}}
		w.latest, w.client = slices.Clone(w.maps), w.maps[0]
		for _, n := range first.Nodes {
			w.nodes[n.ID] = w.maps[0]
		}
		for range 80 {
			steps := []func(){w.recover, w.change, w.change, w.tellNode, w.tellNode, w.tellNode, w.tellClient, w.tellClient}
			steps[w.rand.IntN(len(steps))]()
		}
		if t.Failed() {
			t.Fatalf("seed %d failed", seed)
		}
	}
}

type forkingWorld struct {
	*testing.T
	rand     *rand.Rand
	catalogs []*State
	latest   []*published // of each catalog
	maps     []*published
	nodes    map[shardmap.NodeID]*published
	client   *published
}

func (w *forkingWorld) anyNode() shardmap.NodeID {
	return shardmap.NodeID(1 + w.rand.IntN(len(w.nodes)))
}

func (w *forkingWorld) apply(catalog int, c Command) {
	if reply := (harness{w, w.catalogs[catalog]}).run(c); reply.Err != nil {
		w.Fatal(reply.Err)
	}
	next := *w.latest[catalog]
	next.Map, next.changes = w.catalogs[catalog].Map(), append(slices.Clip(next.changes), len(w.maps))
	if c.Fork != nil {
		next.recoveries, next.lost = append(slices.Clip(next.recoveries), len(w.maps)), slices.Concat(next.lost, c.Fork.Lost)
	}
	w.latest[catalog], w.maps = &next, append(w.maps, &next)
}

func (w *forkingWorld) recover() {
	survivor := w.anyNode()
	fork := &Fork{LineageID: w.rand.Uint64(), Map: w.nodes[survivor].Map, Holder: survivor}
	if lost := w.anyNode(); lost != survivor {
		fork.Lost = ids{lost}
	}
	w.catalogs, w.latest = append(w.catalogs, New()), append(w.latest, w.nodes[survivor])
	w.apply(len(w.catalogs)-1, Command{Fork: fork})
}

func (w *forkingWorld) change() {
	catalog, name := w.rand.IntN(len(w.catalogs)), fmt.Sprint("x", len(w.maps))
	next := &schema.Schema{Version: w.latest[catalog].Schema.Version + 1, Fields: []schema.Field{{Name: name, Type: schema.String}}}
	commands := []Command{join(name), {Schema: next}, {AddToken: &shardmap.Token{Name: name, Hash: name}}}
	w.apply(catalog, commands[w.rand.IntN(len(commands))])
}

// offer sends the holder of a map the changes up to any other, and reports whether it took them. It must then have just that map.
func (w *forkingWorld) offer(held *published) (offered *published, taken bool) {
	offered = w.maps[w.rand.IntN(len(w.maps))]
	var delta shardmap.Delta
	if err := json.Unmarshal(encode(offered.Since(held.Version)), &delta); err != nil {
		w.Fatal(err)
	}
	merged, err := held.Merge(&delta)
	if err != nil && !errors.Is(err, shardmap.ErrOtherLineage) {
		w.Errorf("the holder of %v can't read %v: %v", held.changes, offered.changes, err)
	}
	taken = err == nil && merged != held.Map
	if taken && !slices.Equal(encode(merged), encode(offered.Map)) {
		w.Errorf("the changes %v and %v were merged into a map that no catalog made", held.changes, offered.changes)
	}
	return offered, taken
}

func (w *forkingWorld) tellNode() {
	id := w.anyNode()
	held := w.nodes[id]
	offered, taken := w.offer(held)
	if taken {
		_, excluded := offered.GivesUp(id, held.Map)
		taken = !excluded
	}
	if want := offered != held && offered.changes.continues(held.changes) && !slices.Contains(offered.lost, id); taken != want {
		w.Errorf("node %d has %v, and goes on with %v, which gave up %v: %t", id, held.changes, offered.changes, offered.lost, taken)
	}
	if taken {
		w.nodes[id] = offered
	}
}

func (w *forkingWorld) tellClient() {
	held := w.client
	offered, taken := w.offer(held)
	isLater := len(offered.recoveries) > len(held.recoveries) || len(offered.changes) > len(held.changes)
	if want := offered.recoveries.continues(held.recoveries) && isLater; taken != want {
		w.Errorf("a client knows the recoveries %v, and takes a map with %v: %t", held.recoveries, offered.recoveries, taken)
	}
	if taken {
		w.client = offered
	}
}

func TestARecoveredCatalogKeepsTheChangesThatOnlyItsLogHas(t *testing.T) {
	h := start(t)
	survivors := h.Map()
	h.accept(Command{AddToken: &shardmap.Token{Name: "late", Hash: "2"}})
	h.run(Command{Fork: &Fork{LineageID: 7, Map: survivors, Lost: ids{2, 3}, Holder: 1}})
	if m := h.Map(); len(m.Tokens) != 2 || m.Lineage() != (shardmap.Lineage{Generation: 1, ID: 7}) {
		t.Errorf("lineage %v has the tokens %v", m.Lineage(), m.Tokens)
	}
}

func TestACatalogThatWasGivenUpDoesNotAdoptItsSuccessorsMap(t *testing.T) {
	givenUp, successor := start(t), start(t)
	successor.run(Command{Fork: &Fork{LineageID: 7, Map: successor.Map(), Holder: 1}})
	givenUp.refuse(Command{Adopt: successor.Map()}, "another lineage")
}

func TestANodeThatWasGivenUpReturnsOnlyAsANewOne(t *testing.T) {
	h := start(t)
	h.accept(Command{Rules: codec.RulesV5})
	h.accept(Command{Expel: ids{3}})
	h.ignore(Command{SetState: &StateChange{Node: 3, From: shardmap.Dead, To: shardmap.Active}})
	h.refuse(Command{Join: &shardmap.Node{ID: 3, Name: "c", Addr: "c:2"}}, "was removed")
	h.accept(join("c"))
	h.accept(Command{Place: []Placement{
		{Shard: 0, Want: ids{1, 2, 4}, PlannedOn: h.Map().Version}, {Shard: shardmap.Catalog, Want: ids{1, 2, 4}, PlannedOn: h.Map().Version},
	}})
	h.accept(Command{Settle: []Membership{{Shard: 0, Voters: ids{1, 2, 4}, Epoch: 2}, {Shard: shardmap.Catalog, Voters: ids{1, 2, 4}, Epoch: 2}}})
	if n, _ := h.Map().NodeNamed("c"); n.ID != 4 || len(h.Map().Nodes) != 3 || !h.Map().WasRemoved(3) {
		t.Errorf("the nodes are %v", h.Map().Nodes)
	}
}

func TestARecoveredCatalogDropsEvenItsLastAdminIfTheArchiveHasItsRevocation(t *testing.T) {
	for rules, want := range map[codec.Rules]int{codec.RulesV5: 1, codec.RulesV6: 0} {
		h := start(t)
		h.accept(Command{Rules: rules})
		admin := h.Map().Tokens[0]
		h.run(Command{Fork: &Fork{LineageID: 7, Map: h.Map(), Holder: 1, Revoked: []string{admin.Fingerprint()}}})
		if got := h.Map().Tokens; len(got) != want {
			t.Errorf("under rules %d, the tokens are %v", rules, got)
		}
		if want == 0 {
			h.refuse(Command{AddToken: &admin}, "has been revoked")
		}
	}
}

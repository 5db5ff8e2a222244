package catalog

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/schema"
)

type ids = []shardmap.NodeID

const stamp = 1_800_000_000_000

func firstMap(t testing.TB) *shardmap.Map {
	s, err := schema.Parse(examples.Tallowmere)
	if err != nil {
		t.Fatal(err)
	}
	group := shardmap.Shard{Want: ids{1, 2, 3}, Have: ids{1, 2, 3}, Changed: 1}
	m := &shardmap.Map{
		Version: 1, Schema: s, Shards: []shardmap.Shard{group}, Catalog: group,
		Tokens: []shardmap.Token{{Name: "root", Hash: "1", Rights: []string{"admin"}}},
	}
	for i, name := range []string{"a", "b", "c"} {
		m.Nodes = append(m.Nodes, shardmap.Node{ID: shardmap.NodeID(i + 1), Name: name, Addr: name + ":1", State: shardmap.Active})
	}
	return m
}

type harness struct {
	testing.TB
	*State
}

func start(t testing.TB) harness {
	h := harness{t, New()}
	h.accept(Command{Adopt: firstMap(t)})
	return h
}

func (h harness) run(c Command) Reply {
	reply, err := ParseReply(h.Apply(c.Encode(), stamp))
	if err != nil {
		h.Fatal(err)
	}
	return reply
}

// accept also checks that a repeat changes nothing, as after a timeout.
func (h harness) accept(c Command) Reply {
	h.Helper()
	reply := h.run(c)
	if reply.Err != nil || reply.Behind {
		h.Fatalf("%s was refused: %+v", c.Encode(), reply)
	}
	h.ignore(c)
	return reply
}

func (h harness) ignore(c Command) Reply {
	h.Helper()
	before := h.Marshal()
	reply := h.run(c)
	if !bytes.Equal(before, h.Marshal()) {
		h.Fatalf("%s changed the catalog", c.Encode())
	}
	return reply
}

func (h harness) refuse(c Command, because string) {
	h.Helper()
	if err := h.ignore(c).Err; err == nil || !strings.Contains(err.Message, because) {
		h.Errorf("%s gave %v, not %q", c.Encode(), err, because)
	}
}

func join(name string) Command { return Command{Join: &shardmap.Node{Name: name, Addr: name + ":1"}} }

func drain(id shardmap.NodeID) Command {
	return Command{SetState: &StateChange{Node: id, To: shardmap.Draining}}
}

func TestCatalogThatIsBehindTakesOnlyAMap(t *testing.T) {
	if empty := (harness{t, New()}); !empty.ignore(join("d")).Behind {
		t.Error("a catalog without a map took a command")
	}
	h := start(t)
	newer := firstMap(t)
	newer.Version = 9
	c := join("d")
	c.Seen = newer.Version
	if !h.ignore(c).Behind {
		t.Error("a catalog that has lost changes took a command")
	}
	if version := h.accept(Command{Adopt: newer}).Version; version != 9+recoveryVersionGap || h.Map().Base != version {
		t.Errorf("the recovered map has version %d and base %d", version, h.Map().Base)
	}
	h.accept(c)
	h.ignore(Command{Adopt: firstMap(t)})
}

func TestLifeOfANode(t *testing.T) {
	h := start(t)
	h.refuse(drain(3), "add a node first")
	h.refuse(join("two words"), "name:")
	h.accept(join("d"))
	h.refuse(Command{Remove: 3}, "must be drained")
	h.accept(drain(3))
	h.ignore(Command{SetState: &StateChange{Node: 3, From: shardmap.Active, To: shardmap.Dead}})
	for _, id := range []shardmap.ShardID{0, shardmap.Catalog} {
		h.accept(Command{Place: []Placement{{Shard: id, Want: ids{1, 2, 4}, PlannedOn: h.Map().Version}}})
		h.refuse(Command{Remove: 3}, "still holds")
		h.accept(Command{Settle: []Membership{{Shard: id, Voters: ids{1, 2, 4}, Epoch: 1, Index: 5}}})
	}
	h.accept(Command{Remove: 3})
	h.refuse(Command{Join: &shardmap.Node{ID: 3, Name: "c", Addr: "c:2"}}, "was removed")
	h.accept(join("c"))
	if n, _ := h.Map().NodeNamed("c"); n.ID != 5 {
		t.Errorf("a new node with an old name has ID %d", n.ID)
	}
}

func TestStalePlansAndReportsChangeNothing(t *testing.T) {
	h := start(t)
	h.accept(Command{Settle: []Membership{{Voters: ids{1, 2}, Epoch: 3, Index: 5}}})
	h.ignore(Command{Settle: []Membership{{Voters: ids{1, 3}, Epoch: 2, Index: 9}}})
	h.ignore(Command{Place: []Placement{{Want: ids{3, 2, 1}, PlannedOn: 1}}})
	h.refuse(Command{Place: []Placement{{Want: ids{1, 2, 9}, PlannedOn: 2}}}, "unknown")
}

func TestSchemaChangesDoNotOverwriteEachOther(t *testing.T) {
	h := start(t)
	evolve := func(keep string) *schema.Schema {
		wanted, err := schema.Parse(bytes.Replace(examples.Tallowmere, []byte("keep: 30d"), []byte(keep), 1))
		if err == nil {
			wanted, _, err = schema.Evolve(h.Map().Schema, wanted, false)
		}
		if err != nil {
			t.Fatal(err)
		}
		return wanted
	}
	first, second := evolve("keep: 40d"), evolve("keep: 50d")
	h.accept(Command{Schema: first})
	h.refuse(Command{Schema: second}, "changed meanwhile")
}

func TestJobKeepsItsFirstCutOff(t *testing.T) {
	h := start(t)
	h.accept(Command{Job: &Job{Name: "j", Note: []byte("rows")}})
	got := h.accept(Command{Job: &Job{Name: "j", Before: time.Unix(5, 0), Done: true}}).Job
	if got.Before.UnixMilli() != stamp || string(got.Note) != "rows" || !got.Done {
		t.Errorf("the job is %+v", got)
	}
	if jobs := h.ignore(Command{ListJobs: true}).Jobs; len(jobs) != 1 || h.Map().Version != 1 {
		t.Errorf("there are %d jobs, and the map has version %d", len(jobs), h.Map().Version)
	}
}

func TestLastAdminTokenStays(t *testing.T) {
	h := start(t)
	h.refuse(Command{RevokeToken: "root"}, "last admin")
	h.refuse(Command{AddToken: &shardmap.Token{Name: "root", Hash: "2"}}, "exists")
	h.accept(Command{AddToken: &shardmap.Token{Name: "next", Hash: "2", Rights: []string{"admin"}}})
	h.accept(Command{RevokeToken: "root"})
	if slices.ContainsFunc(h.Map().Tokens, func(t shardmap.Token) bool { return t.Name == "root" }) {
		t.Error("the revoked token is still in the map")
	}
}

// Any command leaves a valid state, which a copy loaded from a checkpoint shares byte for byte.
func FuzzApply(f *testing.F) {
	for _, c := range []Command{
		join("d"), drain(1), {Remove: 1}, {Job: &Job{Name: "j"}}, {RevokeToken: "root"}, {Adopt: firstMap(f)},
		{Place: []Placement{{Want: ids{2, 1}, PlannedOn: 1}}}, {Settle: []Membership{{Voters: ids{1}, Epoch: 1}}},
	} {
		f.Add(c.Encode())
	}
	checkpoint := start(f).Marshal()
	f.Fuzz(func(t *testing.T, command []byte) {
		s, err := Unmarshal(checkpoint)
		if err != nil {
			t.Fatal(err)
		}
		s.Apply(command, stamp)
		loaded, err := Unmarshal(s.Marshal())
		if err != nil || !bytes.Equal(loaded.Marshal(), s.Marshal()) {
			t.Errorf("the state doesn't survive a checkpoint: %v", err)
		}
	})
}

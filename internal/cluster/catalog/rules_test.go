package catalog

import (
	"bytes"
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestRulesOnlyRiseAndReachEveryMap(t *testing.T) {
	h := start(t)
	before := h.Map()
	if saved := h.Marshal(); bytes.Contains(saved, []byte("rules")) || !bytes.HasPrefix(saved, []byte(`{"format":1,`)) {
		t.Errorf("before the switch the catalog is not as the first release saves it: %.40s", saved)
	}

	h.accept(Command{Rules: codec.RulesV2})
	h.accept(Command{Rules: codec.RulesV1})
	merged, err := before.Merge(h.Map().Since(before.Version))
	if err != nil || merged.Rules != codec.RulesV2 {
		t.Fatalf("the changes give %+v (%v)", merged, err)
	}
	if saved := h.Marshal(); !bytes.HasPrefix(saved, []byte(`{"format":2,`)) {
		t.Errorf("the first release would load %.40s", saved)
	}

	// A recovery may bring a later version from a node that missed the switch.
	missed := before.Clone()
	missed.Version = h.Map().Version + 1
	h.run(Command{Adopt: missed})
	if h.Map().Version <= missed.Version || h.Map().Rules != codec.RulesV2 {
		t.Errorf("after adopting it the map has version %d and rules %d", h.Map().Version, h.Map().Rules)
	}
}

func TestTokensAreCappedOnceTheFirstReleaseIsGone(t *testing.T) {
	e := newEdit(start(t).Map(), 0)
	e.Tokens = make([]shardmap.Token, maxTokens)
	if err := e.addToken(shardmap.Token{Name: "old", Hash: "1"}); err != nil {
		t.Errorf("the first release takes any number, and this one says %v", err)
	}
	e.Rules = codec.RulesV2
	if e.addToken(shardmap.Token{Name: "new", Hash: "2"}) == nil {
		t.Error("a token past the limit was taken")
	}
}

func TestALateCommandUndoesNoChangeOfTokens(t *testing.T) {
	h := start(t)
	h.accept(Command{Rules: codec.RulesV4})
	create := Command{AddToken: &shardmap.Token{Name: "service", Hash: "2"}}
	revoke := Command{RevokeToken: "service", Fingerprint: "2"}
	h.accept(create)
	h.accept(revoke)
	var err error
	if h.State, err = Unmarshal(h.Marshal()); err != nil {
		t.Fatal(err)
	}
	h.refuse(create, "has been revoked")
	h.accept(Command{AddToken: &shardmap.Token{Name: "service", Hash: "3"}})
	if reply := h.ignore(revoke); reply.Err != nil {
		t.Errorf("a repeated revocation got %v", reply.Err)
	}
}

func TestTheMapHasTheRecentRevocationsFromTheFourthRulesOn(t *testing.T) {
	h := start(t)
	revoke := func(name string, at int64) (listed []string) {
		h.accept(Command{AddToken: &shardmap.Token{Name: name, Hash: name}})
		before := h.Map()
		h.Apply(Command{RevokeToken: name}.Encode(), at)
		merged, err := before.Merge(h.Map().Since(before.Version))
		if err != nil {
			t.Fatal(err)
		}
		for _, r := range merged.Revoked {
			listed = append(listed, r.Name)
		}
		return listed
	}
	if got := revoke("a", stamp); got != nil {
		t.Errorf("earlier rules list %v", got)
	}
	h.accept(Command{Rules: codec.RulesV4})
	revoke("b", stamp)
	revoke("c", stamp+60_000)
	if got := revoke("d", stamp+120_000); !slices.Equal(got, []string{"c", "d"}) {
		t.Errorf("the map lists %v", got)
	}
}

package catalog

import (
	"testing"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestASealedCatalogTakesNothingThatItsStandbyWouldLack(t *testing.T) {
	const standby = 77
	h := start(t)
	h.accept(Command{Rules: codec.RulesV7})
	h.accept(Command{Standby: &shardmap.Standby{Lineage: shardmap.Lineage{Generation: 1, ID: standby}, Addrs: []string{"west:1"}}})
	h.ignore(Command{Seal: standby})
	h.accept(Command{StandbyInForce: standby})
	h.accept(Command{Seal: standby})
	addToken := Command{AddToken: &shardmap.Token{Name: "new", Hash: "2", Rights: []string{"read"}}}
	for _, c := range []Command{addToken, {RevokeToken: "root"}, {Job: &Job{Name: "import"}}, {Schema: h.Map().Schema}, {ReleaseStandby: standby}} {
		h.refuse(c, "is sealed")
	}
	h.accept(Command{Join: &shardmap.Node{Name: "d", Addr: "d:1"}})

	h.accept(Command{ReleaseStandby: standby, SealIsRevoked: true})
	h.ignore(Command{Seal: standby})
	h.accept(addToken)
}

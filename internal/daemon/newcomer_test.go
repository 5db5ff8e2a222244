package daemon_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/health"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/tools/dev"
)

func TestANodeThatDiedJoiningASingleOneIsTakenOutAsRemoveAdvises(t *testing.T) {
	c := start(t, dev.Options{Nodes: 1})
	client, cluster := c.dial(""), c.currentMap().Cluster
	c.save(client)

	// The newcomer reports room for copies, and never takes one.
	newcomer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/peer/report" {
			http.NotFound(w, r)
			return
		}
		answer := health.Answer{Cluster: cluster, Node: 2, Report: admin.Report{Vitals: admin.Vitals{MemoryBudget: 1 << 30}}}
		_ = json.NewEncoder(w).Encode(answer) // the node asks again
	}))
	defer newcomer.Close()
	joiner := shardmap.Node{Name: "n2", Addr: newcomer.Listener.Addr().String()}
	c.must(c.Admin().Of(cluster).From(joiner.Addr).Call(c.ctx(), http.MethodPost, "/v1/peer/join", joiner, nil))
	c.await("copies ordered for n2", func(*admin.Status) bool { return c.currentMap().Copies() == 2 })
	newcomer.Close()

	c.fails("lately give-up", "remove", "n2")
	c.succeeds("give-up", "n2", "--vouch")
	c.awaitSettled(1)
	c.save(client)
	c.verify(client)
}

func TestANewcomerThatVotesIsNotGivenUp(t *testing.T) {
	c := start(t, dev.Options{Nodes: 1})
	c.add(1)
	c.awaitSettled(2)
	c.kill("n2")
	c.fails("lately recover", "give-up", "n2", "--vouch")
	c.restart("n2")
	c.awaitSettled(2)
	c.save(c.dial(""))
}

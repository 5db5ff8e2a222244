package daemon_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/daemon/httpapi"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/retry"
)

func (c *cluster) eventually(try func(context.Context) error) {
	c.t.Helper()
	c.must(retry.Every(50*time.Millisecond, retry.NeverFinal).Until(c.ctx(), try))
}

// addToken changes the catalog that the node at an address reaches.
func (c *cluster) addToken(name, addr string) {
	c.t.Helper()
	token := shardmap.Token{Name: name, Hash: fmt.Sprintf("%x", sha256.Sum256([]byte(name))), Rights: []string{"read"}}
	c.must(c.Admin().At(addr).AddToken(c.ctx(), token))
}

func (c *cluster) expectOnlyToken(name string, addrs ...string) {
	c.t.Helper()
	for _, addr := range addrs {
		list, err := c.Admin().At(addr).Tokens(c.ctx())
		c.must(err)
		if len(list.Tokens) != 1 || list.Tokens[0].Name != name {
			c.t.Errorf("%s should have only the token %q, and has %v", addr, name, list.Tokens)
		}
	}
}

func (c *cluster) applySchemaAt(addr, text string) {
	c.t.Helper()
	c.eventually(func(ctx context.Context) error {
		_, err := c.Admin().At(addr).ApplySchema(ctx, admin.SchemaRequest{YAML: text, AllowDrop: true})
		return err
	})
}

// counting adds an object that counts a card's events of one type.
func counting(kind string) string {
	added := fmt.Sprintf("      %ss: {counter: {}, where: {type: %[1]s}, keep: 1h, bucket: 1s}\n  device:\n", kind)
	return strings.Replace(string(examples.Tallowmere), "  device:\n", added, 1)
}

// storeAt makes an HTTP call that names a store, and returns the status and the store of the reply.
func (c *cluster) storeAt(addr, named string) (status int, store string) {
	request, err := http.NewRequestWithContext(c.ctx(), http.MethodPost, "http://"+addr+"/v1/events", strings.NewReader(`{"events": []}`))
	c.must(err)
	request.Header.Set("Lately-Store", named)
	response, err := http.DefaultClient.Do(request)
	c.must(err)
	defer response.Body.Close()
	status, store = response.StatusCode, response.Header.Get("Lately-Store")
	if follows := response.Header.Get("Lately-Store-Follows") != ""; follows != (status == http.StatusOK && named != "" && named != store) {
		c.t.Errorf("%s answers a request for %s with %d, and follows it: %v", store, named, status, follows)
	}
	return status, store
}

func TestABusyCatalogThatWasGivenUpUndoesNoChange(t *testing.T) {
	c, network := startWithFirstNodeCutOff(t)
	c.recoverOnFirstNode()
	c.addToken("after", c.Addrs()[0])
	for i := range 50 {
		c.addToken(fmt.Sprint("lost", i), c.Addrs()[1])
	}
	c.addNodeBeside("n4", c.Addrs()[0])
	network.Heal(false)
	c.awaitRefusal("n2", "n3")
	c.rejoinEmpty("n2", "n3")
	c.awaitSettled(4)
	c.expectOnlyToken("after", c.Addrs()...)
}

func TestRecoveriesOnBothSidesOfACutStayTwoWholeClusters(t *testing.T) {
	c, network := startWithFirstNodeCutOff(t)
	c.kill("n3")
	sides := c.Addrs()[:2]
	var clients []*transport.Client
	var stores []string
	for i, addr := range sides {
		c.addrs = []string{addr}
		c.awaitNote("n3 don't answer")
		c.recoverOnFirstNode()
		c.addToken(fmt.Sprint("side", i), addr)
		c.addNodeBeside(fmt.Sprint("new", i), addr) // both get the same ID
		_, store := c.storeAt(addr, "")
		clients, stores = append(clients, c.dial("")), append(stores, store)
	}
	network.Heal(false)
	c.kill("n1", "n2")
	c.restart("n1", "n2") // each asks the other for its map

	for i, addr := range sides {
		c.addrs = []string{addr}
		c.await("every shard to serve", func(s *admin.Status) bool {
			return s.Condition != admin.Waiting && s.Catalog.Condition != admin.Waiting
		})
		c.expectOnlyToken(fmt.Sprint("side", i), addr)
		before, err := askAll(c.ctx(), clients[1-i])
		c.must(err)
		c.save(clients[i])
		after, err := askAll(c.ctx(), clients[1-i])
		c.must(err)
		if !slices.EqualFunc(before, after, func(a, b api.Answer) bool { return a.Value == b.Value }) {
			t.Errorf("events of side %d reached the other", i)
		}
		if status, _ := c.storeAt(addr, stores[1-i]); status != http.StatusServiceUnavailable {
			t.Errorf("side %d gave the other's HTTP caller the status %d", i, status)
		}
		if _, err := c.Admin().Refresh(c.ctx(), clients[1-i].Map()); err == nil || !strings.Contains(err.Error(), "lineage") {
			t.Errorf("side %d answered the other's client with %v", i, err)
		}
	}
}

// Each side adds its own object as version 2, under one ID. The clients have used the side that is given up, and it stays alive.
func TestAClientLeavesTheSchemaAndTheNodesThatWereGivenUp(t *testing.T) {
	c, _ := startWithFirstNodeCutOff(t)
	all := c.Addrs()
	c.applySchemaAt(all[1], counting("payment"))
	c.addrs = all[1:]
	client := c.dial("")
	c.save(client)
	job, err := transport.DialCluster(c.ctx(), transport.Config{Addrs: all[1:]}, transport.Binding{OneJob: true})
	c.must(err)
	defer job.Close()
	_, oldStore := c.storeAt(all[1], "")

	c.addrs = all[:1]
	c.recoverOnFirstNode()
	c.addNodeBeside("n4", all[0])
	c.applySchemaAt(all[0], counting("refund"))
	c.eventually(func(context.Context) error {
		client.SuggestRefresh()
		job.SuggestRefresh()
		if len(client.Map().Forks) == 0 || len(job.Map().Forks) == 0 {
			return shardmap.ErrOtherLineage
		}
		return nil
	})
	recovered := c.dial("")
	ask := func(of *transport.Client, object string) (int64, error) {
		result, err := of.Check(c.ctx(), api.Check{Questions: []api.Question{{Entity: "card", Key: "c0", Object: object, Window: time.Hour}}})
		if err != nil {
			return 0, err
		}
		return result.Answers[0].Value, nil
	}
	before, err := ask(recovered, "attempts")
	c.must(err)
	c.save(client)
	for object, want := range map[string]int64{"attempts": before + 1, "refunds": 0} {
		if got, err := ask(recovered, object); got != want || err != nil {
			t.Errorf("after a payment, the recovered cluster has %d %s, want %d: %v", got, object, want, err)
		}
	}
	if got, err := ask(client, "payments"); err == nil {
		t.Errorf("an object of the lost schema has the value %d", got)
	}
	if _, err := ask(job, "attempts"); err == nil || !strings.Contains(err.Error(), "since this job began") {
		t.Errorf("a job that began before the recovery got %v", err)
	}

	// The client behind n2's HTTP interface may have found the recovery by a routine refresh. n3 has yet to make its own.
	status, newStore := c.storeAt(all[0], oldStore)
	if back, _ := c.storeAt(all[2], newStore); status != http.StatusOK || back != http.StatusServiceUnavailable {
		t.Errorf("an HTTP caller gets %d on its way to the recovered cluster, and %d on its way back", status, back)
	}
}

// One token's client follows the recovery. Another's has connections only to the side that was given up, as a new one may get.
func TestAGatewayNeverGoesBackBeforeARecovery(t *testing.T) {
	c, _ := startWithFirstNodeCutOff(t)
	all := c.Addrs()
	log := slog.New(slog.DiscardHandler)
	gateway := httpapi.NewGateway(transport.Config{Addrs: all[1:]}, httpapi.Options{}, httpapi.NewConnections(100, log, prometheus.NewRegistry()), log)
	defer gateway.Close()
	storeFor := func(token, named string) string {
		request, reply := httptest.NewRequest(http.MethodPost, "http://localhost/v1/events", strings.NewReader(`{"events": []}`)), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+token)
		request.Header.Set("Lately-Store", named)
		gateway.ServeHTTP(reply, request)
		return reply.Header().Get("Lately-Store")
	}
	old := storeFor("idle", "")
	storeFor("busy", "")

	c.addrs = all[:1]
	c.recoverOnFirstNode()
	_, recovered := c.storeAt(all[0], "")
	if old == "" || old == recovered {
		t.Fatalf("the store was %q, and is %q", old, recovered)
	}
	c.eventually(func(context.Context) error {
		if got := storeFor("busy", recovered); got != recovered {
			return fmt.Errorf("the gateway uses %s", got)
		}
		return nil
	})
	storeFor("busy", "")
	for _, token := range []string{"idle", "new"} {
		if got := storeFor(token, ""); got != recovered {
			t.Errorf("for the token %q, the gateway uses %q", token, got)
		}
	}
}

// The only survivor holds no copy of the catalog, and its map is from before the change that its shards have logged.
func TestARecoveredCatalogTakesASchemaThatOnlyShardsHave(t *testing.T) {
	c := start(t, dev.Options{Nodes: 6})
	lost := c.awaitSettled(6).Catalog.Nodes
	survivor := c.Processes()[slices.IndexFunc(c.Processes(), func(p dev.Process) bool { return !slices.Contains(lost, p.Name) })]
	mapFile := filepath.Join(survivor.Data, "map")
	oldMap, err := os.ReadFile(mapFile)
	c.must(err)
	c.applySchemaAt(survivor.HTTP, counting("payment"))
	c.save(c.dial(""))
	status := c.awaitSettled(6)
	c.await("every copy to have everything", func(*admin.Status) bool { return c.copiesAgree(status) })
	c.kill(append(lost, survivor.Name)...)
	c.must(os.WriteFile(mapFile, oldMap, 0o600))
	c.restart(survivor.Name)
	c.addrs = []string{survivor.HTTP}
	c.awaitNote("don't answer")

	c.succeeds("recover", "--accept-loss")
	c.await("the shards' schema", func(s *admin.Status) bool { return s.SchemaVersion == 2 })
	if c.currentMap().Schema.Entity("card").Object("payments") == nil {
		t.Error("version 2 is not the one that the shards have")
	}
}

// The catalog that is given up drops the devices, so its side's events have no update for them. All that is before the recovery.
func TestATypeThatTheLosingSideDroppedHasItsLostEventsMarked(t *testing.T) {
	c, network := startWithFirstNodeCutOff(t)
	all := c.Addrs()
	c.applySchemaAt(all[1], regexp.MustCompile(`(?s)  device:\n.*?(  account:\n)`).ReplaceAllString(string(examples.Tallowmere), "$1"))
	c.kill("n2", "n3")
	c.addrs = all[:1]
	c.recoverOnFirstNode()
	c.addNodeBeside("n4", all[0])
	network.Heal(true)
	c.restart("n2", "n3")
	c.awaitRefusal("n2", "n3")
	for shard := range shards {
		c.must(c.awaitLoss(c.ctx(), shard, time.Now().Add(-time.Hour))) // nothing records when the type was dropped
	}
}

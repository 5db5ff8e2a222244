package server_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/proof/verify/faults"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

// addToken changes the catalog that the node at an address reaches.
func (c *cluster) addToken(name, addr string) error {
	token := shardmap.Token{Name: name, Hash: fmt.Sprintf("%x", sha256.Sum256([]byte(name))), Rights: []string{"read"}}
	return c.Admin().At(addr).AddToken(c.ctx(), token)
}

// passOnFirstNodesMap has n2 and n3 fetch it past the cut, as they would from a new node that reaches both sides.
func (c *cluster) passOnFirstNodesMap() {
	m := c.currentMap()
	for _, addr := range c.Addrs()[1:] {
		node, hint := c.Admin().At(addr).Of(m.Cluster).From(c.Addrs()[0]), map[string]any{"addr": c.Addrs()[0], "since": uint64(math.MaxUint64)}
		c.must(retry.Every(50*time.Millisecond, retry.NeverFinal).Until(c.ctx(), func(ctx context.Context) error {
			var theirs shardmap.Delta
			err := node.Call(ctx, http.MethodPost, "/v1/peer/map", hint, &theirs)
			if err == nil && theirs.Version < m.Version {
				err = fmt.Errorf("%s has version %d of the map, and n1 has %d", addr, theirs.Version, m.Version)
			}
			return err
		}))
	}
}

func (c *cluster) expectToken(name string) {
	c.t.Helper()
	for _, addr := range c.Addrs() {
		list, err := c.Admin().At(addr).Tokens(c.ctx())
		c.must(err)
		if !slices.ContainsFunc(list.Tokens, func(t admin.TokenName) bool { return t.Name == name }) {
			c.t.Errorf("%s lacks the token %q, and has %v", addr, name, list.Tokens)
		}
	}
}

func TestABusyCatalogThatWasGivenUpUndoesNoChange(t *testing.T) {
	c, network := startWithFirstNodeCutOff(t)
	c.recoverOnFirstNode()
	c.must(c.addToken("after", c.Addrs()[0]))
	for i := range 50 {
		c.must(c.addToken(fmt.Sprint("lost", i), c.Addrs()[1]))
	}
	network.Heal(true)
	c.awaitSettled(3)
	c.expectToken("after")
}

func TestACatalogThatHearsOfItsSuccessorUndoesNoChange(t *testing.T) {
	c, network := startWithFirstNodeCutOff(t)
	c.must(c.addToken("lost", c.Addrs()[1]))
	c.recoverOnFirstNode()
	c.passOnFirstNodesMap()
	c.must(c.addToken("after", c.Addrs()[0]))
	if c.addToken("refused", c.Addrs()[1]) == nil {
		t.Error("the catalog that was given up took a change")
	}
	network.Heal(true)
	c.awaitSettled(3)
	c.expectToken("after")
}

func TestACatalogThatWasGivenUpIsRecoveredIfItsSuccessorIsLost(t *testing.T) {
	c, _ := startWithFirstNodeCutOff(t)
	c.recoverOnFirstNode()
	c.must(c.addToken("after", c.Addrs()[0]))
	c.passOnFirstNodesMap()
	c.kill("n1")
	c.addrs = c.Addrs()[1:]
	if out := c.succeeds("recover", "--accept-loss"); !strings.Contains(out, "The catalog: go on") {
		t.Errorf("the plan was:\n%s", out)
	}
	c.expectToken("after")
}

// recoverOnBothSides recovers through n2 and then through n1, which are cut off from each other, and ends the cut. Meanwhile n1
// adds many tokens, and n2 one. It reports whose tokens the cluster has once it has settled.
func recoverOnBothSides(t *testing.T) (ofN1, ofN2 bool) {
	c, network := startWithFirstNodeCutOff(t)
	c.kill("n3")
	all := c.Addrs()
	c.addrs = all[1:2]
	c.awaitNote("n1 and n3 don't answer")
	c.recoverOnFirstNode()
	c.must(c.addToken("n2", all[1]))
	c.addrs = all[:1]
	c.recoverOnFirstNode()
	for i := range 50 {
		c.must(c.addToken(fmt.Sprint("n1-", i), all[0]))
	}
	c.addrs = all

	network.Heal(true)
	c.restart("n3")
	c.awaitSettled(3)
	c.save(c.dial(""))
	list, err := c.Admin().Tokens(c.ctx())
	c.must(err)
	has := func(prefix string) bool {
		return slices.ContainsFunc(list.Tokens, func(t admin.TokenName) bool { return strings.HasPrefix(t.Name, prefix) })
	}
	return has("n1"), has("n2")
}

// Each side's recovery gives the other side up, so only one can last.
func TestRecoveriesOnBothSidesOfACutEndAsOneCluster(t *testing.T) {
	if ofN1, ofN2 := recoverOnBothSides(t); ofN1 == ofN2 {
		t.Errorf("the cluster has tokens of n1: %t, and of n2: %t", ofN1, ofN2)
	}
}

func TestKnownTheLaterOfTwoRecoveriesInOneCutKeepsItsChanges(t *testing.T) {
	bug := knownbug.Open(t, "a-given-up-catalog-overrules-the-recovered-one")
	if ofN1, _ := recoverOnBothSides(t); !ofN1 {
		bug.Error("the node that was given up last has undone the other's changes")
	}
}

// The shards stay with n2 and n3, and the catalog that lasts is n1's. Each side adds its own object to one version of the schema.
func TestShardsTakeTheSchemaOfTheCatalogThatLasts(t *testing.T) {
	c, network := startWithFirstNodeCutOff(t)
	c.recoverOnFirstNodeIf(func(group shardmap.ShardID) bool { return group == shardmap.Catalog })
	counting := func(kind string) admin.SchemaRequest {
		added := fmt.Sprintf("      %ss: {counter: {}, where: {type: %[1]s}, keep: 1h, bucket: 1s}\n  device:\n", kind)
		return admin.SchemaRequest{YAML: strings.Replace(string(examples.Tallowmere), "  device:\n", added, 1)}
	}
	for node, kind := range []string{"payment", "refund"} {
		at := c.Admin().At(c.Addrs()[node])
		c.must(retry.Every(50*time.Millisecond, retry.NeverFinal).Until(c.ctx(), func(ctx context.Context) error {
			_, refusal := at.ApplySchema(ctx, counting(kind)) // n1 records it, and reaches no shard
			if applied, err := at.Schema(ctx); err != nil || applied.Version == 1 {
				return errors.Join(errors.New("the schema is as it was"), refusal, err)
			}
			return nil
		}))
	}
	all := c.Addrs()
	c.addrs = all[1:]
	refund := api.Event{ID: "r", Time: time.Now(), Fields: []api.Field{api.String("type", "refund"), api.String("card_id", "unused")}}
	_, err := c.dial("").Record(c.ctx(), refund)
	c.must(err)
	c.addrs = all
	network.Heal(true)
	c.awaitSettled(3)

	result, err := c.dial("").Check(c.ctx(), api.Check{Questions: []api.Question{{Entity: "card", Key: "unused", Object: "payments", Window: time.Hour}}})
	c.must(err)
	if got := result.Answers[0].Value; got != 0 {
		t.Errorf("a card with only a refund has %d payments", got)
	}
}

// The catalog that lasts makes no change of its own. The other drops an object, from the shards that stay with it.
func TestShardsFollowALastingCatalogThatChangedNothing(t *testing.T) {
	c, network := startWithFirstNodeCutOff(t)
	c.recoverOnFirstNodeIf(func(group shardmap.ShardID) bool { return group == shardmap.Catalog })
	dropping := admin.SchemaRequest{YAML: "fields: {card_id: string}\nentities:\n  card: {key: card_id, seen: {keep: 1h}}\n", AllowDrop: true}
	c.must(retry.Every(50*time.Millisecond, retry.NeverFinal).Until(c.ctx(), func(ctx context.Context) error {
		_, err := c.Admin().At(c.Addrs()[1]).ApplySchema(ctx, dropping)
		return err
	}))
	network.Heal(true)
	c.awaitSettled(3)

	client := c.dial("")
	c.must(retry.Every(50*time.Millisecond, retry.NeverFinal).Until(c.ctx(), func(ctx context.Context) error {
		_, err := askAll(ctx, client)
		return err
	}))
	c.save(client)
	answers, err := askAll(c.ctx(), client)
	c.must(err)
	for i, a := range answers {
		if a.Value != 1 || a.Complete {
			t.Fatalf("card %d has one event from before the drop and one from after, and got %+v", i, a)
		}
	}
}

// The catalog and a device's shard are recovered on n1, and a card's shard stays with n2 and n3. Their catalog drops the devices.
func TestATypeThatTheLosingSideDroppedHasItsLostEventsMarked(t *testing.T) {
	c, network := startWithFirstNodeCutOff(t)
	all, keys := c.Addrs(), c.dial("").Codec()
	shardOf := func(entity, key string) int {
		shard, _ := keys.ShardOf(entity, key)
		return shard
	}
	card, deviceShard := "k", shardOf("device", "d")
	for shardOf("card", card) == deviceShard {
		card += "k"
	}
	c.recoverOnFirstNodeIf(func(group shardmap.ShardID) bool {
		return group == shardmap.Catalog || group == shardmap.ShardID(deviceShard)
	})
	withoutDevices := regexp.MustCompile(`(?s)  device:\n.*?(  account:\n)`).ReplaceAllString(string(examples.Tallowmere), "$1")
	c.must(retry.Every(50*time.Millisecond, retry.NeverFinal).Until(c.ctx(), func(ctx context.Context) error {
		_, err := c.Admin().At(all[1]).ApplySchema(ctx, admin.SchemaRequest{YAML: withoutDevices, AllowDrop: true})
		return err
	}))

	// The event is stamped as far ahead as it may be, which is past the loss that the drop's own log entry leaves.
	time.Sleep(3 * time.Second)
	c.addrs = all[1:]
	stamp := time.Now().Add(api.MaxEarliness - time.Second)
	payment := api.Event{ID: "p", Time: stamp, Fields: []api.Field{api.String("type", "payment"), api.String("card_id", card), api.String("device_id", "d")}}
	_, err := c.dial("").Record(c.ctx(), payment)
	c.must(err)
	c.addrs = all
	network.Heal(true)
	c.awaitSettled(3)

	client := c.dial("")
	var ledger *codec.Ledger
	c.must(retry.Every(50*time.Millisecond, retry.NeverFinal).Until(c.ctx(), func(ctx context.Context) error {
		answer, err := client.Query(ctx, deviceShard, new(codec.Inspection{Kind: codec.InspectLedger}).Query())
		if err == nil {
			ledger, err = codec.ParseLedger(answer)
		}
		return err
	}))
	if !slices.ContainsFunc(ledger.Losses, func(l codec.Loss) bool { return l.Contains(stamp.UnixMilli()) }) {
		t.Errorf("the device's shard lacks an acknowledged event of %d, and its losses are %v", stamp.UnixMilli(), ledger.Losses)
	}
}

// The catalog is recovered on n2, where it lasts, and on n1, which keeps the shards with n3. Each side adds a type of its own.
func TestATypeDoesNotInheritTheErasuresOfOneThatTheLosingSideAdded(t *testing.T) {
	network := faults.NewNetwork()
	t.Cleanup(network.Close)
	c := start(t, dev.Options{Nodes: 3, Advertise: network.Add})
	c.must(network.Err())
	for _, other := range []int{0, 2} {
		network.Cut(1, other)
		network.Cut(other, 1)
	}
	c.kill("n3")
	all := c.Addrs()
	eventually := func(try func(context.Context) error) {
		t.Helper()
		c.must(retry.Every(50*time.Millisecond, retry.NeverFinal).Until(c.ctx(), try))
	}
	recoverCatalog := func(addr, silent string) {
		c.addrs = []string{addr}
		c.awaitNote(silent + " don't answer")
		c.recoverOnFirstNodeIf(func(group shardmap.ShardID) bool { return group == shardmap.Catalog })
	}
	adding := func(entity, key string) admin.SchemaRequest {
		added := fmt.Sprintf("  %s: {key: %s, objects: {visits: {counter: {}, keep: 1h, bucket: 1s}}}\n", entity, key)
		return admin.SchemaRequest{YAML: string(examples.Tallowmere) + added}
	}
	stamp := time.Now()
	recoverCatalog(all[1], "n1 and n3")
	eventually(func(ctx context.Context) error {
		_, refusal := c.Admin().At(all[1]).ApplySchema(ctx, adding("buyer", "account_id")) // n2 records it, and reaches no shard
		if applied, err := c.Admin().At(all[1]).Schema(ctx); err != nil || applied.Version == 1 {
			return errors.Join(errors.New("the schema is as it was"), refusal, err)
		}
		return nil
	})
	recoverCatalog(all[0], "n2 and n3")
	c.restart("n3")
	eventually(func(ctx context.Context) error {
		_, err := c.Admin().At(all[0]).ApplySchema(ctx, adding("seller", "merchant_id"))
		return err
	})
	client := c.dial("")
	eventually(func(ctx context.Context) error {
		_, _, err := client.Erase(ctx, "seller", "k")
		return err
	})
	c.addrs = all
	network.Heal(true)
	c.awaitSettled(3)

	// These events are from before the erasure, like those of a fill, which would also make the answers complete.
	client = c.dial("")
	visits := func(key string) (count int64) {
		eventually(func(ctx context.Context) error {
			_, err := client.Record(ctx, api.Event{ID: key, Time: stamp, Fields: []api.Field{api.String("account_id", key)}})
			if err != nil && !strings.HasPrefix(err.Error(), "erased:") {
				return err
			}
			result, err := client.Check(ctx, api.Check{Questions: []api.Question{{Entity: "buyer", Key: key, Object: "visits", Window: time.Hour}}})
			if err == nil {
				count = result.Answers[0].Value
			}
			return err
		})
		return count
	}
	if got := visits("j"); got != 1 {
		t.Fatalf("a buyer whose key nobody erased has %d of 1 visit", got)
	}
	if got := visits("k"); got != 1 {
		t.Errorf("a buyer with the key of an erased seller has %d of 1 visit", got)
	}
}

// The fields have changed once before the cut. The catalog that is given up adds another, and its side saves an event that has it.
func TestARetryIsADuplicateAfterItsSchemaWasOverruled(t *testing.T) {
	network := faults.NewNetwork()
	t.Cleanup(network.Close)
	c := start(t, dev.Options{Nodes: 3, Advertise: network.Add})
	c.must(network.Err())
	all := c.Addrs()
	eventually := func(try func(context.Context) error) {
		t.Helper()
		c.must(retry.Every(50*time.Millisecond, retry.NeverFinal).Until(c.ctx(), try))
	}
	addFields := func(fields string) {
		added := admin.SchemaRequest{YAML: strings.Replace(string(examples.Tallowmere), "\nfields:\n", "\nfields:\n"+fields, 1)}
		eventually(func(ctx context.Context) error {
			_, err := c.Admin().At(all[1]).ApplySchema(ctx, added)
			return err
		})
	}
	addFields("  x: int\n")
	for _, other := range []int{1, 2} {
		network.Cut(0, other)
		network.Cut(other, 0)
	}
	c.awaitNote("n2 and n3 don't answer")
	c.recoverOnFirstNodeIf(func(group shardmap.ShardID) bool { return group == shardmap.Catalog })
	addFields("  x: int\n  y: int\n")

	c.addrs = all[1:]
	event := api.Event{ID: "e", Time: time.Now(), Fields: []api.Field{api.String("type", "payment"), api.String("card_id", "k"), api.Int("x", 1), api.Int("y", 2)}}
	_, err := c.dial("").Record(c.ctx(), event)
	c.must(err)
	c.addrs = all
	network.Heal(true)
	c.awaitSettled(3)

	client := c.dial("")
	eventually(func(ctx context.Context) error {
		_, err := client.Record(ctx, event)
		if err != nil && strings.HasPrefix(err.Error(), "id_conflict:") {
			t.Errorf("the retry of a saved event got %v", err)
			return nil
		}
		return err
	})
}

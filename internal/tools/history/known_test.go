package history

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// wantOrFlag reports a complete answer about the last day that isn't the true one.
func (c *cluster) wantOrFlag(bug testing.TB, entity, key, object string, want int64) {
	bug.Helper()
	if got := c.ask(api.Question{Entity: entity, Key: key, Object: object, Window: 24 * time.Hour}); got.Complete && got.Value != want {
		bug.Errorf("%s.%s of %s is %d of %d, and complete", entity, object, key, got.Value, want)
	}
}

func TestATypeWithANewKeyInheritsNoErasure(t *testing.T) {
	fillWithANewKey(t, codec.NewestRules).wantOrFlag(t, "user", "17", "n", 1)
}

func TestKnownATypeDroppedBeforeVersion4InheritsNoErasure(t *testing.T) {
	bug := knownbug.Open(t, "a-type-with-a-new-key-inherits-erasures")
	fillWithANewKey(t, codec.RulesV3).wantOrFlag(bug, "user", "17", "n", 1)
}

// fillWithANewKey erases the user with device 17 and drops the type, under the given rules. Under the newest, it then adds
// the type with the key shop, and fills it.
func fillWithANewKey(t *testing.T, atDrop codec.Rules) *cluster {
	userBy := func(key string) string {
		return cards("  user: {key: " + key + ", objects: {n: {counter: {}, keep: 24h, bucket: 1s}}}")
	}
	c := newCluster(t, 1, atDrop, userBy("device"))
	file := []payment{{id: "1", time: noon - hour, card: "c1", device: "17", shop: "5"}, {id: "2", time: noon - hour, card: "c2", device: "99", shop: "17"}}
	c.load(file, Import{})
	c.erase("user", "17")
	c.evolve(cards())
	c.everywhere(codec.SetRules(codec.NewestRules))
	c.evolve(userBy("shop"))
	c.pass(2 * minute)
	c.must(c.fill(file, Fill{Objects: []string{"user.n"}, Since: time.UnixMilli(noon - 2*day)}))
	return c
}

func TestAnObjectOnAYoungTypeLacksNoEventThatWasStampedAhead(t *testing.T) {
	c := start(t)
	var file []payment
	for i := range 6 { // so that some device is on another shard than the card
		file = append(file, payment{id: fmt.Sprint(i), time: noon + 50*second, card: "c1", device: fmt.Sprint("d", i), amount: 100})
	}
	c.live(file...)
	c.evolve(cards(devices))
	c.pass(5 * second)
	c.evolve(cards(strings.Replace(devices, "objects: {", "objects: {spend: {counter: {sum: amount}, keep: 24h, bucket: 1s}, ", 1)))
	c.pass(62 * second)
	c.must(c.fill(file, Fill{Objects: []string{"device.uses", "device.spend"}}))
	for _, p := range file {
		c.wantOrFlag(t, "device", p.device, "uses", 1)
		c.wantOrFlag(t, "device", p.device, "spend", 100)
	}
}
